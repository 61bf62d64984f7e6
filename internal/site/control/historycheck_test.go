package control

import (
	"testing"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

func TestHistoryCheckOfLeaderThatCommitsNothingIsIgnored(t *testing.T) {
	table := make(shardTable, 1)
	table.record(1, &wire.ShardReport{Term: 5, ResolvedTimestamp: 10, HistoryCheck: wire.HistoryCheck_HISTORY_PENDING}, time.Second)
	// Node 3 led the lost history, and has been paused since.
	for _, now := range []time.Duration{2 * time.Second, 3 * time.Second} {
		table.record(3, &wire.ShardReport{Term: 9, ResolvedTimestamp: 20, HistoryCheck: wire.HistoryCheck_HISTORY_PROVEN}, now)
	}
	if table[0].acceptedAt != 0 {
		t.Errorf("acceptedAt is %v after outdated reports, expected 0", table[0].acceptedAt)
	}
	table.record(3, &wire.ShardReport{Term: 9, ResolvedTimestamp: 21, HistoryCheck: wire.HistoryCheck_HISTORY_PROVEN}, 4*time.Second)
	if table[0].acceptedAt != 4*time.Second {
		t.Errorf("acceptedAt is %v after a commit, expected 4s", table[0].acceptedAt)
	}
}
