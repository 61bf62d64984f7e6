//go:build !linux

package fsutil

import "github.com/cockroachdb/pebble/v2/vfs"

// SetDirectIO returns false: direct I/O needs Linux.
func SetDirectIO(vfs.File, bool) bool { return false }
