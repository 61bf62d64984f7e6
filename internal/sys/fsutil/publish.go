package fsutil

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/google/renameio/v2"
)

// ReplaceFile atomically and durably gives the file at path the contents data.
func ReplaceFile(path string, data []byte, permissions fs.FileMode) error {
	directory := filepath.Dir(path)
	if err := renameio.WriteFile(path, data, permissions, renameio.WithTempDir(directory)); err != nil {
		return err
	}
	return SyncDirectory(vfs.Default, directory)
}

// PublishFile gives the file at source the path target, and returns fs.ErrExist if that exists.
// The caller must then remove source, if it remains, and sync the directory.
func PublishFile(source, target string) error {
	err := os.Link(source, target)
	if errors.Is(err, errors.ErrUnsupported) || errors.Is(err, fs.ErrPermission) {
		// The file system has no hard links. link(2) would have reported an existing target first.
		return os.Rename(source, target)
	}
	return err
}
