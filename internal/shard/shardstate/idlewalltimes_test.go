package shardstate_test

import (
	"testing"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/shard/shardstate"
)

// A feed dates the commits of other shards by these times too. A live feed and the standby get each while it is the newest.
func TestIdleShardKeepsTheTimesThatItHasReported(t *testing.T) {
	const closeCount, commitInterval = 10000, 2000
	// The site's progress reaches the replica at once, late or never.
	for _, delay := range []kv.Timestamp{0, 2 * commitInterval, closeCount} {
		state := openPrimary(t)
		for timestamp := kv.Timestamp(1); timestamp <= closeCount; timestamp++ {
			apply(t, state, func(b *shardstate.EntryBuilder) { b.AddClose(timestamp, 0, int64(timestamp)) })
			watermark := max(timestamp, delay) - delay
			state.DiscardIdleWallTimes(watermark-watermark%commitInterval, watermark)
		}
		for timestamp := kv.Timestamp(1); timestamp <= closeCount; timestamp++ {
			if wallTime := state.GetWallTime(timestamp); wallTime != int64(timestamp) {
				t.Fatalf("with a delay of %d, the time of timestamp %d has changed to %d", delay, timestamp, wallTime)
			}
		}
	}
}
