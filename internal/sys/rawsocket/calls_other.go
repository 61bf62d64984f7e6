//go:build !linux

package rawsocket

import (
	"errors"
	"syscall"

	"golang.org/x/sys/unix"
)

func readDescriptor(descriptor uintptr, data []byte) (int, syscall.Errno) {
	count, err := unix.Read(int(descriptor), data)
	errno, _ := errors.AsType[syscall.Errno](err)
	return count, errno
}

func writeDescriptor(descriptor uintptr, data []byte) (int, syscall.Errno) {
	count, err := unix.Write(int(descriptor), data)
	errno, _ := errors.AsType[syscall.Errno](err)
	return count, errno
}

// isReadable also returns true if the check fails, so that the caller reads.
func isReadable(descriptor uintptr) bool {
	readyCount, _ := unix.Poll([]unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLIN}}, 0)
	return readyCount != 0
}
