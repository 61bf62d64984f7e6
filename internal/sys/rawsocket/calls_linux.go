package rawsocket

import (
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

func readDescriptor(descriptor uintptr, data []byte) (int, syscall.Errno) {
	count, _, errno := unix.RawSyscall(unix.SYS_READ, descriptor, uintptr(unsafe.Pointer(&data[0])), uintptr(len(data)))
	return int(count), errno
}

func writeDescriptor(descriptor uintptr, data []byte) (int, syscall.Errno) {
	count, _, errno := unix.RawSyscall(unix.SYS_WRITE, descriptor, uintptr(unsafe.Pointer(&data[0])), uintptr(len(data)))
	return int(count), errno
}

// isReadable also returns true if the check fails, so that the caller reads.
func isReadable(descriptor uintptr) bool {
	request, timeout := unix.PollFd{Fd: int32(descriptor), Events: unix.POLLIN}, unix.Timespec{}
	readyCount, _, _ := unix.RawSyscall6(unix.SYS_PPOLL, uintptr(unsafe.Pointer(&request)), 1, uintptr(unsafe.Pointer(&timeout)), 0, 0, 0)
	return readyCount != 0
}
