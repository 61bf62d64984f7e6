package audit

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
)

func TestStalledDiskBlocksNoCallAndQueueIsBounded(t *testing.T) {
	log := NewLog(t.TempDir(), MaxFileBytes)
	log.timeout = 50 * time.Millisecond
	// The writer reads the reserve first, and opening a FIFO blocks until its other end is opened.
	reservePath := filepath.Join(log.directory, "admin.reserve")
	require.NoError(t, syscall.Mkfifo(reservePath, 0o600))
	require.ErrorIs(t, log.Append(&pb.AuditRecord{UnixNs: 1, Role: "admin"}), ErrDiskStalled)
	var fifo *os.File
	require.Eventually(t, func() bool {
		fifo, _ = os.OpenFile(reservePath, os.O_WRONLY|syscall.O_NONBLOCK, 0)
		return fifo != nil
	}, time.Minute, time.Millisecond)
	for unixNs := int64(2); unixNs < 2*maxOverdueRecordCount; unixNs++ {
		require.ErrorIs(t, log.Append(&pb.AuditRecord{UnixNs: unixNs, Role: "admin"}), ErrDiskStalled)
	}
	_, err := log.ListRecords(1)
	require.ErrorIs(t, err, ErrDiskStalled)

	queued := log.getRoleLog("admin").nextBatch
	require.NoError(t, os.Remove(reservePath))
	require.NoError(t, fifo.Close())
	<-queued.done
	log.timeout = time.Minute
	records, err := log.ListRecords(2 * maxOverdueRecordCount)
	require.NoError(t, err)
	require.Len(t, records, 1+maxOverdueRecordCount+1)
	require.Equal(t, GapCommand, records[len(records)-1].Command)
}
