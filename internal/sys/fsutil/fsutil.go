// Package fsutil makes changes to directories durable, and lets writes outlast a full disk.
// A new, renamed or deleted file survives a crash only once its directory has been synced.
package fsutil

import (
	"errors"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// SyncDirectory makes the entries of directory durable.
func SyncDirectory(fileSystem vfs.FS, directory string) error {
	file, err := fileSystem.OpenDir(directory)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

// CreateDirectory durably creates directory and any missing parents, for their owner only.
func CreateDirectory(fileSystem vfs.FS, directory string) error {
	if _, err := fileSystem.Stat(directory); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	parent := fileSystem.PathDir(directory)
	if parent != directory {
		if err := CreateDirectory(fileSystem, parent); err != nil {
			return err
		}
	}
	if err := fileSystem.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	return SyncDirectory(fileSystem, parent)
}
