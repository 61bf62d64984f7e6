package audit

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
)

// blockAppends makes appends of the role admin fail, through a link into a missing directory.
func blockAppends(t *testing.T, log *Log) (unblock func()) {
	t.Helper()
	path := log.getRoleLog("admin").currentPath
	require.NoError(t, os.Symlink(filepath.Join(log.directory, "missing", "file"), path))
	return func() { require.NoError(t, os.Remove(path)) }
}

func TestReserveKeepsRecordsAcrossRestart(t *testing.T) {
	log := NewLog(t.TempDir(), MaxFileBytes)
	require.NoError(t, log.ReserveSpace("admin"))
	unblock := blockAppends(t, log)
	appendRecords(t, log, &pb.AuditRecord{UnixNs: 1, Role: "admin"})

	log = NewLog(log.directory, MaxFileBytes)
	require.NoError(t, log.ReserveSpace("admin"))
	appendRecords(t, log, &pb.AuditRecord{UnixNs: 2, Role: "admin"}, &pb.AuditRecord{UnixNs: 2, Role: "admin", Result: "ok"})
	requireTimes(t, log, 10, 1, 2)

	unblock()
	appendRecords(t, log, &pb.AuditRecord{UnixNs: 3, Role: "admin"})
	require.Equal(t, "ok", requireTimes(t, log, 10, 1, 2, 3)[1].Result)
	reserved, err := log.getRoleLog("admin").reserve.readLines()
	require.NoError(t, err)
	require.Empty(t, reserved)
}

func TestLostRecordsLeaveOneGap(t *testing.T) {
	for name, hasReserve := range map[string]bool{"exhausted reserve": true, "no reserve": false} {
		t.Run(name, func(t *testing.T) {
			log := NewLog(t.TempDir(), MaxFileBytes)
			if hasReserve {
				require.NoError(t, log.ReserveSpace("admin"))
			}
			unblock := blockAppends(t, log)
			storedCount := 0
			for time := range int64(200) {
				if log.Append(&pb.AuditRecord{UnixNs: time, NodeId: 7, Role: "admin", Arguments: strings.Repeat("a", 1000)}) == nil {
					storedCount++
				}
			}
			require.Equal(t, hasReserve, storedCount > 100)
			requireGap := func(log *Log, expectedCount int) {
				t.Helper()
				records, err := log.ListRecords(1000)
				require.NoError(t, err)
				require.Len(t, records, expectedCount)
				require.Equal(t, GapCommand, records[expectedCount-1].Command)
				require.EqualValues(t, 7, records[expectedCount-1].NodeId)
			}
			if hasReserve {
				log = NewLog(log.directory, MaxFileBytes)
			}
			requireGap(log, storedCount+1)

			unblock()
			appendRecords(t, log, &pb.AuditRecord{UnixNs: 200, Role: "admin"})
			requireGap(NewLog(log.directory, MaxFileBytes), storedCount+2)
		})
	}
}

func TestFailedSyncsKeepTheHistory(t *testing.T) {
	log := NewLog(t.TempDir(), 4<<10)
	require.NoError(t, log.ReserveSpace("admin"))
	var expectedTimes []int64
	for time := range int64(40) {
		if log.syncFile = (*os.File).Sync; time > 0 && time < 39 {
			log.syncFile = func(*os.File) error { return os.ErrInvalid }
		}
		appendRecords(t, log, &pb.AuditRecord{UnixNs: time + 1, Role: "admin"})
		expectedTimes = append(expectedTimes, time+1)
	}
	requireTimes(t, log, 100, expectedTimes...)
}
