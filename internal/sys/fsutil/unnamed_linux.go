package fsutil

import (
	"fmt"
	"io/fs"
	"os"

	"golang.org/x/sys/unix"
)

func getDescriptorPath(file *os.File) string { return fmt.Sprintf("/proc/self/fd/%d", file.Fd()) }

// createUnnamedFile fails unless linkUnnamedFile can give the file a name in directory.
func createUnnamedFile(directory string, permissions fs.FileMode) (*os.File, error) {
	file, err := os.OpenFile(directory, os.O_WRONLY|unix.O_TMPFILE, permissions)
	if err != nil {
		return nil, err
	}
	if _, err := os.Stat(getDescriptorPath(file)); err != nil {
		file.Close()
		return nil, err
	}
	return file, nil
}

// linkUnnamedFile returns fs.ErrExist if path exists.
func linkUnnamedFile(file *os.File, path string) error {
	if err := unix.Linkat(unix.AT_FDCWD, getDescriptorPath(file), unix.AT_FDCWD, path, unix.AT_SYMLINK_FOLLOW); err != nil {
		return &fs.PathError{Op: "link", Path: path, Err: err}
	}
	return nil
}
