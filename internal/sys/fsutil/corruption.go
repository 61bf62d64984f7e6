package fsutil

import (
	"errors"
	"runtime"
	"syscall"
)

// linuxCorruptionError is EUCLEAN, which other systems do not define.
const linuxCorruptionError = syscall.Errno(117)

// IsCorruption reports whether err is that of an unreadable sector, or of metadata that ext4 or XFS has found damaged.
func IsCorruption(err error) bool {
	return errors.Is(err, syscall.EIO) || errors.Is(err, syscall.EBADMSG) || runtime.GOOS == "linux" && errors.Is(err, linuxCorruptionError)
}
