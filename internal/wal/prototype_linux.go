package wal

import (
	"io"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

var (
	isZeroing       = os.Getenv("PLIMSOLL_ZERO_SEGMENTS") != ""
	isDataSyncWrite = os.Getenv("PLIMSOLL_DSYNC") != ""
)

// writeWithDataSync writes and syncs in one system call.
func writeWithDataSync(file vfs.File, data []byte, offset int64) error {
	count, err := unix.Pwritev2(int(file.Fd()), [][]byte{data}, offset, unix.RWF_DSYNC)
	if err == nil && count < len(data) {
		return io.ErrShortWrite
	}
	return err
}
