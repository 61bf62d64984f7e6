// Package prefetch starts to load memory into the CPU cache without waiting for it, so
// that the cache misses of a batch overlap. It changes no result. See journal/cpu-per-commit.md.
package prefetch

import "unsafe"

// maxBytes bounds the request for a slice. The hardware follows a longer sequential access by itself.
const maxBytes = 1024

// Value prefetches *pointer. pointer may be nil.
func Value[T any](pointer *T) {
	if pointer != nil {
		prefetchRange(unsafe.Pointer(pointer), unsafe.Sizeof(*pointer)) //nolint:gosec // The address is not dereferenced.
	}
}

// Slice prefetches the start of elements.
func Slice[T any](elements []T) {
	if len(elements) > 0 {
		prefetchRange(unsafe.Pointer(&elements[0]), min(uintptr(len(elements))*unsafe.Sizeof(elements[0]), maxBytes)) //nolint:gosec // The address is not dereferenced.
	}
}
