package wal

import (
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

func getFileIdentity(file vfs.File) (fileIdentity, error) {
	if file.Fd() == vfs.InvalidFd {
		return fileIdentity{}, nil
	}
	var status unix.Statx_t
	if err := unix.Statx(int(file.Fd()), "", unix.AT_EMPTY_PATH, unix.STATX_INO|unix.STATX_BTIME, &status); err != nil {
		return fileIdentity{}, err
	}
	identity := fileIdentity{Inode: status.Ino}
	if status.Mask&unix.STATX_BTIME != 0 {
		identity.BirthTime = time.Unix(status.Btime.Sec, int64(status.Btime.Nsec)).UnixNano()
	}
	return identity, nil
}

func extendFile(descriptor uintptr, size int64) error { return unix.Ftruncate(int(descriptor), size) }
