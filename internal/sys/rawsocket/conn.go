// Package rawsocket lets any goroutine poll a TCP connection, without waking a thread for each packet.
//
// Its system calls bypass Go's scheduler, which is safe because the socket never blocks. An ordinary call
// wakes the runtime's monitor thread, and loses its processor if it takes over 20 µs, as a large write does.
package rawsocket

import (
	"errors"
	"io"
	"net"
	"os"
	"syscall"
)

// ErrWouldBlock is the result of a polled read that has no data. It is a
// temporary net.Error, so a TLS connection above the socket stays usable.
var ErrWouldBlock error = wouldBlockError{}

type wouldBlockError struct{}

func (wouldBlockError) Error() string   { return "the socket has no data" }
func (wouldBlockError) Timeout() bool   { return true }
func (wouldBlockError) Temporary() bool { return true }

// Conn is a TCP connection. Calls of Read and AllowReads must not overlap, nor may calls of Write.
type Conn struct {
	*net.TCPConn
	raw           syscall.RawConn
	input, output transfer
	// isPolled means that Read does not wait, and makes at most remainingReadCount system calls.
	isPolled           bool
	remainingReadCount int
}

// transfer holds the arguments and results of a system call, so that its callbacks are allocated only once.
type transfer struct {
	data  []byte
	count int
	errno syscall.Errno
	// attempt returns false if the socket is not ready.
	attempt     func(descriptor uintptr) bool
	attemptOnce func(descriptor uintptr)
}

func (t *transfer) bind(call func(descriptor uintptr, data []byte) (int, syscall.Errno)) {
	t.attemptOnce = func(descriptor uintptr) {
		for t.errno = syscall.EINTR; t.errno == syscall.EINTR; {
			t.count, t.errno = call(descriptor, t.data)
		}
	}
	t.attempt = func(descriptor uintptr) bool {
		t.attemptOnce(descriptor)
		return t.errno != syscall.EAGAIN
	}
}

// Wrap takes ownership of socket.
func Wrap(socket *net.TCPConn) *Conn {
	c := &Conn{TCPConn: socket}
	c.raw, _ = socket.SyscallConn() // It fails only for a nil socket.
	c.input.bind(readDescriptor)
	c.output.bind(writeDescriptor)
	return c
}

// finishTransfer returns the result of t as package net would. waitErr is the result of the syscall.RawConn.
func (c *Conn) finishTransfer(operation string, t *transfer, waitErr error) (int, error) {
	t.data = nil
	if waitErr == nil && t.errno == 0 {
		return t.count, nil
	}
	cause := os.NewSyscallError(operation, t.errno)
	if waitErr != nil {
		cause = errors.Unwrap(waitErr)
	}
	return 0, &net.OpError{Op: operation, Net: "tcp", Source: c.LocalAddr(), Addr: c.RemoteAddr(), Err: cause}
}

// Read implements net.Conn. After AllowReads, it returns ErrWouldBlock instead of waiting.
func (c *Conn) Read(data []byte) (int, error) {
	if len(data) == 0 {
		return 0, nil
	}
	var waitErr error
	if c.input.data = data; !c.isPolled {
		waitErr = c.raw.Read(c.input.attempt)
	} else if waitErr = c.pollInput(); errors.Is(waitErr, ErrWouldBlock) {
		c.input.data = nil
		return 0, waitErr
	}
	count, err := c.finishTransfer("read", &c.input, waitErr)
	if count == 0 && err == nil {
		return 0, io.EOF
	}
	return count, err
}

func (c *Conn) pollInput() error {
	if c.remainingReadCount == 0 {
		return ErrWouldBlock
	}
	err := c.raw.Control(c.input.attemptOnce)
	if c.remainingReadCount--; c.input.count < len(c.input.data) {
		// A short read has emptied the socket.
		c.remainingReadCount = 0
	}
	if err == nil && c.input.errno == syscall.EAGAIN {
		return ErrWouldBlock
	}
	return err
}

// AllowReads starts a poll: Read returns what at most count system calls find, and then ErrWouldBlock.
func (c *Conn) AllowReads(count int) { c.isPolled, c.remainingReadCount = true, count }

// WaitUntilReadable returns once the socket has the input that SetLowWater requires, or has ended, or its
// read deadline has passed. It may overlap with a polled Read, which may have taken that input already.
func (c *Conn) WaitUntilReadable() error {
	err := c.raw.Read(isReadable)
	if err != nil {
		_, err = c.finishTransfer("read", &transfer{}, err)
	}
	return err
}

// SetLowWater makes less than byteCount bytes of input wake no thread. Only a poll finds them.
func (c *Conn) SetLowWater(byteCount int) error {
	var optionErr error
	err := c.raw.Control(func(descriptor uintptr) {
		optionErr = syscall.SetsockoptInt(int(descriptor), syscall.SOL_SOCKET, syscall.SO_RCVLOWAT, byteCount)
	})
	return errors.Join(err, optionErr)
}

// Write implements net.Conn.
func (c *Conn) Write(data []byte) (total int, err error) {
	for count := 0; total < len(data) && err == nil; total += count {
		c.output.data = data[total:]
		count, err = c.finishTransfer("write", &c.output, c.raw.Write(c.output.attempt))
	}
	return total, err
}
