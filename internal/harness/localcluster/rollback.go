package localcluster

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

// RollBackDisk is RestoreDisk as a volume snapshot does it: the files keep their inodes, so the node cannot notice.
func (c *Cluster) RollBackDisk(id kv.NodeID) error {
	node, err := c.Config().FindNode(id)
	if err != nil {
		return err
	}
	replaced := c.getSavedDiskPath(id) + ".replaced"
	if err := errors.Join(c.Kill(id), os.Rename(node.DataDirectory, replaced)); err != nil {
		return err
	}
	saved := os.DirFS(c.getSavedDiskPath(id))
	if err := os.CopyFS(node.DataDirectory, saved); err != nil {
		return err
	}
	err = fs.WalkDir(saved, ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		content, err := fs.ReadFile(saved, name)
		if err != nil {
			return err
		}
		path := filepath.Join(node.DataDirectory, name)
		if err := os.Rename(filepath.Join(replaced, name), path); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		return os.WriteFile(path, content, 0o600)
	})
	return errors.Join(err, os.RemoveAll(replaced))
}
