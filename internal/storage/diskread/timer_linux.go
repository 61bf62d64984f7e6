package diskread

import (
	"errors"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// preciseTimer wakes at the earlier of a timerfd and a Go timer. In an idle process a Go timer takes
// at least a millisecond, and a busy one can take 10 ms to poll the timerfd.
type preciseTimer struct {
	file *os.File
	// descriptor is that of file, whose Fd method would make it blocking.
	descriptor  int
	expiryCount [8]byte
}

func newPreciseTimer() (*preciseTimer, error) {
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("timerfd_create", err)
	}
	return &preciseTimer{file: os.NewFile(uintptr(descriptor), "timerfd"), descriptor: descriptor}, nil
}

func (timer *preciseTimer) sleep(duration time.Duration) {
	err := unix.TimerfdSettime(timer.descriptor, 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(duration.Nanoseconds())}, nil)
	if err == nil {
		err = timer.file.SetReadDeadline(time.Now().Add(duration))
	}
	if err == nil {
		_, err = timer.file.Read(timer.expiryCount[:])
	}
	if err != nil && !errors.Is(err, os.ErrDeadlineExceeded) {
		time.Sleep(duration)
	}
}
