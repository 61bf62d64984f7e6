package audit

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
)

func appendRecords(t *testing.T, log *Log, records ...*pb.AuditRecord) {
	t.Helper()
	for _, record := range records {
		if err := log.Append(record); err != nil {
			t.Fatal(err)
		}
	}
}

func requireTimes(t *testing.T, log *Log, limit int, expected ...int64) []*pb.AuditRecord {
	t.Helper()
	records, err := log.ListRecords(limit)
	if err != nil || !slices.EqualFunc(records, expected, func(record *pb.AuditRecord, time int64) bool { return record.UnixNs == time }) {
		t.Fatalf("ListRecords(%d) returned %v and %v, expected the times %v", limit, records, err, expected)
	}
	return records
}

func newLogWithContent(t *testing.T, content string) *Log {
	t.Helper()
	log := NewLog(t.TempDir(), MaxFileBytes)
	if err := os.WriteFile(filepath.Join(log.directory, "admin.jsonl"), []byte(content), 0o600); err != nil {
		t.Fatal(err)
	}
	return log
}

func TestRotationKeepsResultsAndOtherRoles(t *testing.T) {
	log := NewLog(filepath.Join(t.TempDir(), "audit"), 1)
	requireTimes(t, log, 10)
	appendRecords(t, log, &pb.AuditRecord{UnixNs: 1, Role: "admin"}, &pb.AuditRecord{UnixNs: 1, Role: "admin", Result: "ok"})
	for time := int64(2); time <= 9; time++ {
		appendRecords(t, log, &pb.AuditRecord{UnixNs: time, Role: "read"})
	}
	if records := requireTimes(t, log, 10, 1, 8, 9); records[0].Result != "ok" {
		t.Errorf("the first record is %v, expected the result ok", records[0])
	}
	// The newer records of the role read do not hide that of admin.
	requireTimes(t, log, 1, 1, 9)
}

func TestRecordAfterTornLineIsKept(t *testing.T) {
	log := newLogWithContent(t, `{"format_version":1,"unix_ns":1}`+"\n"+`{"format_version":1,"uni`)
	appendRecords(t, log, &pb.AuditRecord{UnixNs: 3, Role: "admin", Arguments: "two\nlines"})
	requireTimes(t, log, 10, 1, 3)
}

func TestNewerFormatIsRefused(t *testing.T) {
	if _, err := newLogWithContent(t, `{"format_version":2}`).ListRecords(1); err == nil || !strings.Contains(err.Error(), "format version 2") {
		t.Errorf("ListRecords returned %v, expected a refusal of format version 2", err)
	}
}
