//go:build !linux

package fsutil

import "github.com/cockroachdb/pebble/v2/vfs"

// SetDirectIO returns false: direct I/O needs Linux.
func SetDirectIO(vfs.File, bool) bool { return false }

// GetDirectIOAlignment returns 1: direct I/O needs Linux.
func GetDirectIOAlignment(vfs.File) int { return 1 }

// EnableDirectIO returns false: direct I/O needs Linux.
func EnableDirectIO(vfs.File, int) bool { return false }
