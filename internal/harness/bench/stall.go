package bench

import (
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

// stallTracker finds the longest time that one shard with waiting transactions
// acknowledged none. A failed transaction counts as waiting until the shard's
// next acknowledgment, so a shard that refuses everything quickly is stalled too.
type stallTracker struct {
	// windowStart cuts off the part of a stall that lies in the warm-up.
	windowStart time.Duration
	shards      []shardStall
}

type shardStall struct {
	waitingCount int
	hasFailure   bool
	// since is the last acknowledgment, or the start of the waiting if that is later.
	since   time.Duration
	longest time.Duration
}

func newStallTracker(shardCount int, windowStart time.Duration) *stallTracker {
	return &stallTracker{windowStart: windowStart, shards: make([]shardStall, shardCount)}
}

func (t *stallTracker) beginRequest(shards []kv.ShardID, intended time.Duration) {
	for _, shard := range shards {
		state := &t.shards[shard]
		if state.waitingCount == 0 && !state.hasFailure {
			state.since = max(state.since, intended)
		}
		state.waitingCount++
	}
}

// finishRequest returns the longest stall of shards up to now.
func (t *stallTracker) finishRequest(shards []kv.ShardID, now time.Duration, isAcknowledged bool) (stall time.Duration) {
	for _, shard := range shards {
		state := &t.shards[shard]
		state.waitingCount--
		stall = max(stall, now-state.since)
		state.longest = max(state.longest, now-max(state.since, t.windowStart))
		if state.hasFailure = !isAcknowledged; isAcknowledged {
			state.since = max(state.since, now)
		}
	}
	return stall
}

// getLongest returns the longest stall. All requests must have finished.
func (t *stallTracker) getLongest() time.Duration {
	var longest time.Duration
	for shard := range t.shards {
		longest = max(longest, t.shards[shard].longest)
	}
	return longest
}
