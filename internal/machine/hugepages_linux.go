package machine

import (
	"runtime"
	"runtime/debug"

	"golang.org/x/sys/unix"
)

// UseHugePages asks the kernel to back the next heapBytes of the Go heap with
// transparent huge pages, which most distributions grant only on request. It
// must run before the heap grows. See journal/performance.md.
//
// It allocates that much, advises the addresses and frees them; the advice stays
// when the runtime reuses them. The runtime clears an allocation only if part of
// it was used before, so nearly all chunks cost address space only.
func UseHugePages(heapBytes int64) {
	const chunkBytes = 16 << 20
	previousPercent := debug.SetGCPercent(-1)
	chunks := make([][]byte, heapBytes/chunkBytes)
	for i := range chunks {
		chunks[i] = make([]byte, chunkBytes)
		_ = unix.Madvise(chunks[i], unix.MADV_HUGEPAGE) // Without huge pages the process is only slower.
	}
	runtime.KeepAlive(chunks)
	debug.SetGCPercent(previousPercent)
	debug.FreeOSMemory()
}
