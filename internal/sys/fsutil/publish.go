package fsutil

import (
	"errors"
	"io"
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

// CreateFile is ReplaceFile for a new file. Its error matches fs.ErrExist if path exists.
func CreateFile(path string, data []byte, permissions fs.FileMode) error {
	return WriteNewFile(path, permissions, func(file io.Writer) error {
		_, err := file.Write(data)
		return err
	})
}

// WriteNewFile is CreateFile for the contents that write produces. The file appears only when it is complete.
func WriteNewFile(path string, permissions fs.FileMode, write func(io.Writer) error) error {
	existsErr := &fs.PathError{Op: "create", Path: path, Err: fs.ErrExist}
	if _, err := os.Lstat(path); err == nil {
		return existsErr
	}
	directory := filepath.Dir(path)
	file, err := renameio.NewPendingFile(path, renameio.WithTempDir(directory), renameio.WithPermissions(permissions))
	if err != nil {
		return err
	}
	defer func() { _ = file.Cleanup() }()
	if err := write(file); err != nil {
		return err
	}
	if err := file.Sync(); err != nil {
		return err
	}
	if err := PublishFile(file.Name(), path); errors.Is(err, fs.ErrExist) {
		return existsErr
	} else if err != nil {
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
