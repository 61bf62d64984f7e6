package fsutil

import (
	"fmt"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/gofrs/flock"
)

const lockFileName = "LOCK"

// LockDataDirectory creates directory if it is missing, and excludes other processes from it until the lock is closed.
func LockDataDirectory(directory string) (*flock.Flock, error) {
	if err := CreateDirectory(vfs.Default, directory); err != nil {
		return nil, fmt.Errorf("create the data directory: %w", err)
	}
	lock := flock.New(filepath.Join(directory, lockFileName))
	if locked, err := lock.TryLock(); err != nil {
		return nil, fmt.Errorf("lock data directory %s: %w", directory, err)
	} else if !locked {
		return nil, fmt.Errorf("data directory %s is in use by another process", directory)
	}
	return lock, nil
}
