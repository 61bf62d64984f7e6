package gateway

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/version"
)

// A commit's priority is its caller's claim, which a gateway cannot verify. If it always counted, overlapping commits
// that read a read-only key could starve the key's writers. If it never did, such a commit would starve on its own keys.
// So it counts in full in some intervals, in which an old commit wins, and is limited in the others, in which an old
// writer wins. Each attempt has one priority on all shards, so wait-die stays free of deadlocks.

// unlimitedIntervalDivisor is the inverse of the fraction of intervals in which a caller's priorities count in full.
const unlimitedIntervalDivisor = 4

// limitPriority sets MinPriority and YieldsToWriters in the prepares of a commit that has read read-only keys.
func (commit *commitOperation) limitPriority(s *services, caller *Caller) {
	if len(commit.readOnlyShards) == 0 || !s.site.Allows(version.V5) || !isPriorityLimited(caller, s.env.WallTime()) {
		return
	}
	minPriority := uint64(s.epochs.findEpochBefore(s.env.Now() - timing.TrustedPriorityAge).Timestamp())
	for index := range commit.prepares {
		prepare := &commit.prepares[index]
		prepare.MinPriority, prepare.YieldsToWriters = minPriority, slices.Contains(commit.readOnlyShards, kv.ShardID(prepare.Shard))
	}
}

// isPriorityLimited is pseudorandom per caller, which may be nil, and interval. A writer whose own priority can be
// limited thus has intervals in which only the readers' is. Gateways agree if their wall clocks do, but need not.
func isPriorityLimited(caller *Caller, wallTime time.Time) bool {
	input := binary.BigEndian.AppendUint64(make([]byte, 0, 64), uint64(wallTime.UnixNano()/int64(timing.PriorityLimitInterval)))
	if caller != nil {
		input = append(input, caller.Name...)
	}
	return sha256.Sum256(input)[0]%unlimitedIntervalDivisor != 0
}

// findEpochBefore returns the newest sampled epoch that was received by maxTime, or zero.
func (f *epochFetcher) findEpochBefore(maxTime time.Duration) kv.Epoch {
	for _, sample := range slices.Backward(f.history) {
		if sample.time <= maxTime {
			return sample.epoch
		}
	}
	return f.expired
}
