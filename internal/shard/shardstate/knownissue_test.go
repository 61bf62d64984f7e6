package shardstate_test

import (
	"fmt"
	"testing"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/shard/shardstate"
	"github.com/jinhai-freight/plimsoll/internal/testing/knownissue"
)

// A feed dates the commits of other shards by these times too. A live feed and the standby get each while it is the newest.
func TestIdleShardKeepsTheTimesThatItHasReported(t *testing.T) {
	const closeCount = 2000
	state := openPrimary(t)
	for timestamp := kv.Timestamp(1); timestamp <= closeCount; timestamp++ {
		apply(t, state, func(b *shardstate.EntryBuilder) { b.AddClose(timestamp, 0, int64(timestamp)) })
	}
	var failure error
	for timestamp := kv.Timestamp(1); timestamp <= closeCount && failure == nil; timestamp++ {
		if wallTime := state.GetWallTime(timestamp); wallTime != int64(timestamp) {
			failure = fmt.Errorf("the time of timestamp %d has changed to %d", timestamp, wallTime)
		}
	}
	knownissue.RequireFailure(t, "^the time of timestamp 1025 has changed", failure)
}
