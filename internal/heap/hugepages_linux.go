package heap

import (
	"runtime"
	"runtime/debug"

	"golang.org/x/sys/unix"
)

// useHugePages asks for transparent huge pages, which most distributions grant
// only on request. It allocates byteCount, advises the addresses and frees them;
// the advice stays when the runtime reuses them. The runtime clears an allocation
// only if part of it was used before, so nearly all chunks cost address space only.
func useHugePages(byteCount int64) {
	const chunkBytes = 16 << 20
	previousPercent := debug.SetGCPercent(-1)
	chunks := make([][]byte, byteCount/chunkBytes)
	for i := range chunks {
		chunks[i] = make([]byte, chunkBytes)
		_ = unix.Madvise(chunks[i], unix.MADV_HUGEPAGE) // Without huge pages the process is only slower.
	}
	runtime.KeepAlive(chunks)
	debug.SetGCPercent(previousPercent)
	debug.FreeOSMemory()
}
