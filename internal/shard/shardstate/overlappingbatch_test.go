package shardstate

import (
	"testing"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// A fork exports the commit at 21 from both batches, and the rows of the second replace those of the first.
func TestOverlappingBatchKeepsTimeOfRepeatedCommit(t *testing.T) {
	const second = int64(time.Second)
	state := &State{}
	state.mode, state.resolved, state.wallTimes = &wire.Mode{Role: wire.Role_ROLE_STANDBY}, 20, []wallTimeSample{{20, second, second, false}}
	state.applyChangeBatch(&wire.ChangeBatch{After: 20, UpTo: 30, WallTime: second + 1})
	state.applyChangeBatch(&wire.ChangeBatch{After: 30, UpTo: 40, WallTime: 2 * second})
	state.applyChangeBatch(&wire.ChangeBatch{After: 20, UpTo: 50, WallTime: 2*second + 1})
	for _, index := range []int{0, 2} {
		batch := state.backlog.batches[index]
		state.addCommitTimes(batch)
		if wallTime := batch.FindWallTime(21); wallTime != second+1 {
			t.Errorf("batch %d has the wall time %d for timestamp 21, expected %d", index, wallTime, second+1)
		}
	}
}
