package diskbase

import (
	"errors"

	"golang.org/x/sys/unix"
)

// readFromPageCache fills buffer, or returns false if that would wait for the disk.
func readFromPageCache(descriptor int, buffer []byte, offset int64) (isComplete bool, err error) {
	byteCount, err := unix.Preadv2(descriptor, [][]byte{buffer}, offset, unix.RWF_NOWAIT)
	if errors.Is(err, unix.EAGAIN) || errors.Is(err, unix.EINTR) {
		return false, nil
	}
	return err == nil && byteCount == len(buffer), err
}
