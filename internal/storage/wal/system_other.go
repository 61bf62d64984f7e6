//go:build !linux

package wal

import "github.com/cockroachdb/pebble/v2/vfs"

// Other systems are for development only: they have no restore detection
// and no preallocation.

func getFileIdentity(vfs.File) (fileIdentity, error) { return fileIdentity{}, nil }

func extendFile(uintptr, int64) error { return nil }
