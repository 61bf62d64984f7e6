//go:build !linux

package fsutil

import (
	"errors"
	"io/fs"
	"os"
)

// createUnnamedFile fails: unnamed files need Linux.
func createUnnamedFile(string, fs.FileMode) (*os.File, error) { return nil, errors.ErrUnsupported }

func linkUnnamedFile(*os.File, string) error { return errors.ErrUnsupported }
