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
	file, err := createUnpublishedFile(path, permissions)
	if err != nil {
		return err
	}
	defer file.close()
	if err := write(file); err != nil {
		return err
	}
	if err := file.publish(path); errors.Is(err, fs.ErrExist) {
		return existsErr
	} else if err != nil {
		return err
	}
	return SyncDirectory(vfs.Default, filepath.Dir(path))
}

// unpublishedFile is a file that is being written. If the file system permits, it has no name, so that a crash leaves nothing of it.
type unpublishedFile struct {
	*os.File
	hasName bool
}

func createUnpublishedFile(path string, permissions fs.FileMode) (unpublishedFile, error) {
	if file, err := createUnnamedFile(filepath.Dir(path), permissions); err == nil {
		return unpublishedFile{File: file}, nil
	}
	pending, err := renameio.NewPendingFile(path, renameio.WithTempDir(filepath.Dir(path)), renameio.WithPermissions(permissions))
	if err != nil {
		return unpublishedFile{}, err
	}
	return unpublishedFile{File: pending.File, hasName: true}, nil
}

func (f unpublishedFile) publish(path string) error {
	if err := f.Sync(); err != nil {
		return err
	}
	if f.hasName {
		return PublishFile(f.Name(), path)
	}
	if err := linkUnnamedFile(f.File, path); err != nil {
		return err
	}
	// The link count has changed.
	return f.Sync()
}

func (f unpublishedFile) close() {
	if _ = f.Close(); f.hasName { // publish has reported any write error.
		_ = os.Remove(f.Name()) // A published file has lost that name.
	}
}

// PublishFile renames the file at source to target, and returns fs.ErrExist if that exists. The caller must then sync the directory.
func PublishFile(source, target string) error {
	err := os.Link(source, target)
	if errors.Is(err, errors.ErrUnsupported) || errors.Is(err, fs.ErrPermission) {
		// The file system has no hard links. link(2) would have reported an existing target first.
		return os.Rename(source, target)
	} else if err != nil {
		return err
	}
	return os.Remove(source)
}
