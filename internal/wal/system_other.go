//go:build !linux

package wal

import "github.com/cockroachdb/pebble/v2/vfs"

// Other systems are for development only: they have no restore detection, no
// direct I/O and no preallocation.

func getFileIdentity(vfs.File) (fileIdentity, error) { return fileIdentity{}, nil }

func enableDirectIO(vfs.File) {}

func extendFile(uintptr, int64) error { return nil }
