//go:build (amd64 || arm64) && !purego

package prefetch

import "unsafe"

// prefetchRange prefetches the 64-byte lines that overlap byteCount bytes from start.
//
//go:noescape
func prefetchRange(start unsafe.Pointer, byteCount uintptr)
