package demo

import (
	"strings"
	"testing"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/harness/workload"
)

func TestReconciliationCheckFindsEachDefect(t *testing.T) {
	newEntry := func(id string, isComplete bool) *pb.LostTransaction {
		return &pb.LostTransaction{TransactionId: []byte(id), Timeline: 1, CommitTimestamp: 7, Complete: isComplete}
	}
	lostCommits := []workload.CommitPoint{{Timeline: 1, Timestamp: 7}, {Timeline: 1, Timestamp: 7}}
	for _, test := range []struct {
		name     string
		entries  []*pb.LostTransaction
		expected string
	}{
		{"correct", []*pb.LostTransaction{newEntry("a", true), newEntry("b", true), newEntry("unacknowledged", true)}, ""},
		{"missing", []*pb.LostTransaction{newEntry("a", true)}, "1 lost commits have no complete entry in the reconciliation log"},
		{"incomplete", []*pb.LostTransaction{newEntry("a", true), newEntry("b", false)}, "1 lost commits have no complete entry in the reconciliation log"},
		{"duplicate", []*pb.LostTransaction{newEntry("a", true), newEntry("a", true)}, "1 entries of the reconciliation log repeat a transaction"},
	} {
		if violations := strings.Join(checkReconciliationLog(test.entries, lostCommits), "; "); violations != test.expected {
			t.Errorf("%s: got %q, expected %q", test.name, violations, test.expected)
		}
	}
}
