package heap

import (
	"runtime"
	"runtime/debug"
	"unsafe"

	"golang.org/x/sys/unix"
)

const chunkBytes = 16 << 20

// region lists the addresses of the chunks that the heap will grow into, in order.
type region []uintptr

// reserveRegion asks for transparent huge pages, which most distributions grant
// only on request. It allocates byteCount, advises the addresses and frees them;
// the advice stays when the runtime reuses them. The runtime clears an allocation
// only if part of it was used before, so nearly all chunks cost address space only.
func reserveRegion(byteCount int64) region {
	previousPercent := debug.SetGCPercent(-1)
	chunks, addresses := make([][]byte, byteCount/chunkBytes), make(region, byteCount/chunkBytes)
	for i := range chunks {
		chunks[i] = make([]byte, chunkBytes)
		addresses[i] = uintptr(unsafe.Pointer(unsafe.SliceData(chunks[i])))
		_ = unix.Madvise(chunks[i], unix.MADV_HUGEPAGE) // Without huge pages the process is only slower.
	}
	runtime.KeepAlive(chunks)
	debug.SetGCPercent(previousPercent)
	debug.FreeOSMemory()
	return addresses
}

// prefault maps the pages between two offsets. It changes no contents, so it is
// safe whatever the runtime has put there, and the runtime never unmaps its heap.
func (r region) prefault(start, end int64) {
	for index := start / chunkBytes; index < min(end/chunkBytes, int64(len(r))); index++ {
		_, _, _ = unix.Syscall(unix.SYS_MADVISE, r[index], chunkBytes, unix.MADV_POPULATE_WRITE) // Best effort; needs Linux 5.14.
	}
}
