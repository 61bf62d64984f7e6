package shardstate

import (
	"sort"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/shard/incarnation"
)

// GetCheckedTimestamp returns how far a standby's log is known to have the history of the cut:
// it has been applied up to there, or continued with a batch from an outage log.
func (s *State) GetCheckedTimestamp() kv.Timestamp {
	return max(s.backlog.checkedUpTo, s.applied, s.CheckpointTimestamp())
}

// ComputeBacklogDigest returns the commit digest at timestamp, or zero unless an unapplied batch contains it.
func (s *State) ComputeBacklogDigest(timestamp kv.Timestamp) uint64 {
	batches := s.backlog.batches
	index := sort.Search(len(batches), func(index int) bool { return kv.Timestamp(batches[index].UpTo) >= timestamp })
	if index == len(batches) || timestamp <= kv.Timestamp(batches[index].After) {
		return 0
	}
	return incarnation.ComputeBatchDigest(batches[index].ChangeBatch, timestamp)
}
