package diskread

import (
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

// controlBlock is struct iocb of linux/aio_abi.h on a little-endian machine. The opcode of a read is zero.
type controlBlock struct {
	tag        uint64
	_          uint32
	flags      uint32
	_          uint32
	descriptor uint32
	address    uint64
	length     uint64
	offset     int64
	_          [2]uint64
}

// completionEvent is struct io_event of linux/aio_abi.h.
type completionEvent struct {
	tag uint64
	_   uint64
	// result is a number of bytes, or a negated errno.
	result int64
	_      int64
}

// newControlBlock describes request, which the caller must keep reachable until it completes.
func newControlBlock(tag int, request *Request, flags uint32) controlBlock {
	return controlBlock{
		tag: uint64(tag), flags: flags, descriptor: uint32(request.handle.descriptor), offset: request.targetOffset,
		address: uint64(uintptr(unsafe.Pointer(unsafe.SliceData(request.target)))), length: uint64(len(request.target)),
	}
}

// ioContext is a context of Linux's native asynchronous I/O. Unlike io_uring, container runtimes allow that by default.
type ioContext uintptr

func createIOContext(depth int) (context ioContext, err error) {
	if _, _, errno := unix.Syscall(unix.SYS_IO_SETUP, uintptr(depth), uintptr(unsafe.Pointer(&context)), 0); errno != 0 {
		return 0, os.NewSyscallError("io_setup", errno)
	}
	return context, nil
}

func (context ioContext) destroy() error {
	if _, _, errno := unix.Syscall(unix.SYS_IO_DESTROY, uintptr(context), 0, 0); errno != 0 {
		return os.NewSyscallError("io_destroy", errno)
	}
	return nil
}

// submit returns how many of the first blocks the kernel accepted.
func (context ioContext) submit(blocks []*controlBlock) int {
	count, _, errno := unix.Syscall(unix.SYS_IO_SUBMIT, uintptr(context), uintptr(len(blocks)), uintptr(unsafe.Pointer(&blocks[0])))
	if errno != 0 {
		return 0
	}
	return int(count)
}

// pollEvents fills a prefix of events without waiting, and returns it.
func (context ioContext) pollEvents(events []completionEvent) []completionEvent {
	var timeout unix.Timespec
	count, _, errno := unix.RawSyscall6(unix.SYS_IO_GETEVENTS, uintptr(context), 0, uintptr(len(events)),
		uintptr(unsafe.Pointer(&events[0])), uintptr(unsafe.Pointer(&timeout)), 0)
	if errno != 0 {
		return nil // With valid arguments, only a signal causes this.
	}
	return events[:count]
}
