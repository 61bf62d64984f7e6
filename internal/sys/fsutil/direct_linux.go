package fsutil

import (
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// SetDirectIO sets whether reads and writes of file bypass the page cache. It returns false if the file does not support that.
func SetDirectIO(file vfs.File, isDirect bool) bool {
	if file.Fd() == vfs.InvalidFd {
		return false
	}
	flags, err := unix.FcntlInt(file.Fd(), unix.F_GETFL, 0)
	if flags &^= unix.O_DIRECT; isDirect {
		flags |= unix.O_DIRECT
	}
	if err == nil {
		_, err = unix.FcntlInt(file.Fd(), unix.F_SETFL, flags)
	}
	return err == nil
}

// GetDirectIOAlignment returns the unit of direct reads and writes of file, or 1 if it does not support them.
func GetDirectIOAlignment(file vfs.File) int { return max(queryDirectIOAlignment(file), 1) }

// queryDirectIOAlignment returns zero if file does not support direct I/O.
func queryDirectIOAlignment(file vfs.File) int {
	if file.Fd() == vfs.InvalidFd {
		return 0
	}
	var status unix.Statx_t
	if err := unix.Statx(int(file.Fd()), "", unix.AT_EMPTY_PATH, unix.STATX_DIOALIGN, &status); err != nil {
		status.Mask = 0
	}
	return decodeDirectIOAlignment(&status)
}

// decodeDirectIOAlignment tells a reported zero from no report. With a zero, ext4 accepts O_DIRECT and still buffers the I/O.
func decodeDirectIOAlignment(status *unix.Statx_t) int {
	// Linux reports the alignment since 6.1, and supported no larger sectors before.
	const defaultAlignment = 4096
	if status.Mask&unix.STATX_DIOALIGN == 0 {
		return defaultAlignment
	}
	return int(status.Dio_offset_align)
}

// EnableDirectIO is SetDirectIO for a caller whose reads and writes are multiples of alignment.
// It returns false if the device needs a larger unit, for which the kernel would accept the flag and refuse the I/O.
func EnableDirectIO(file vfs.File, alignment int) bool {
	required := queryDirectIOAlignment(file)
	return required > 0 && required <= alignment && SetDirectIO(file, true)
}
