package continuous

import (
	"testing"

	"github.com/jinhai-freight/plimsoll/client"
	"github.com/jinhai-freight/plimsoll/internal/admin/backup/changelog"
)

func TestSnapshotThatTheLogDoesNotContinueIsRefused(t *testing.T) {
	start, snapshot := changelog.Header{Sequence: 1, Chain: 1}, client.ReadPoint{Timeline: 7, Timestamp: 100}
	for _, test := range []struct {
		chain      uint64
		timeline   client.TimelineID
		isAccepted bool
	}{{1, 7, true}, {1, 8, false}, {2, 7, false}} {
		last := changelog.Header{Sequence: 2, Chain: test.chain, End: changelog.Position{Timeline: test.timeline, Timestamp: 100}}
		writer := baseWriter{status: &status{last: last}}
		if _, err := writer.waitUntilCovered(t.Context(), snapshot, start); (err == nil) != test.isAccepted {
			t.Errorf("%+v: got error %v", test, err)
		}
	}
}
