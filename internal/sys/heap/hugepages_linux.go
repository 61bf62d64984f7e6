package heap

import (
	"reflect"
	"runtime"
	"runtime/debug"

	"golang.org/x/sys/unix"
)

// useHugePages asks for transparent huge pages, which most distributions grant
// only on request. It allocates byteCount, advises the addresses and frees them;
// the advice stays when the runtime reuses them. The runtime clears an allocation
// only if part of it was used before, so nearly all chunks cost address space only.
// It returns the chunks' addresses, in the order in which the runtime uses them.
func useHugePages(byteCount int64) (addresses []uintptr) {
	previousPercent := debug.SetGCPercent(-1)
	chunks := make([][]byte, byteCount/chunkBytes)
	for i := range chunks {
		chunks[i] = make([]byte, chunkBytes)
		_ = unix.Madvise(chunks[i], unix.MADV_HUGEPAGE) // Without huge pages the process is only slower.
		addresses = append(addresses, reflect.ValueOf(chunks[i]).Pointer())
	}
	runtime.KeepAlive(chunks)
	debug.SetGCPercent(previousPercent)
	debug.FreeOSMemory()
	return addresses
}

// populatePages makes mapped pages resident, and leaves their contents as they are. It needs Linux 5.14.
func populatePages(address, byteCount uintptr) {
	_, _, _ = unix.Syscall(unix.SYS_MADVISE, address, byteCount, unix.MADV_POPULATE_WRITE) // After a failure, the first touch does it.
}
