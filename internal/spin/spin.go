// Package spin is a prototype of polling without a patched runtime: a socket's reader
// polls for a bounded time after each message, because another usually follows.
package spin

import (
	"net"
	"os"
	"runtime"
	"syscall"
	"time"
	"unsafe"
)

const duration = time.Millisecond

var isEnabled = os.Getenv("PLIMSOLL_SPIN") != ""

// Conn polls before it blocks in Read.
type Conn struct{ *net.TCPConn }

// Wrap returns socket as a Conn.
func Wrap(socket net.Conn) net.Conn { return Conn{socket.(*net.TCPConn)} }

func (c Conn) Read(data []byte) (int, error) {
	if !isEnabled {
		return c.TCPConn.Read(data)
	}
	raw, err := c.SyscallConn()
	if err != nil {
		return 0, err
	}
	var length uintptr
	errno := syscall.EAGAIN
	for start := time.Now(); errno == syscall.EAGAIN && time.Since(start) < duration; {
		runtime.Gosched()
		if raw.Control(func(descriptor uintptr) {
			length, _, errno = syscall.RawSyscall(syscall.SYS_READ, descriptor, uintptr(unsafe.Pointer(&data[0])), uintptr(len(data)))
		}) != nil {
			break
		}
	}
	if errno == 0 && length > 0 {
		return int(length), nil
	}
	return c.TCPConn.Read(data)
}
