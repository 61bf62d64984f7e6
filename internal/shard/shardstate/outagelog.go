package shardstate

import (
	"slices"
	"sort"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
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

// MatchesProof reports whether a primary has the commits up to cut of the standby shard that proof describes. proof may be nil.
func (s *State) MatchesProof(cut kv.Timestamp, proof *wire.ShardProof) bool {
	digest := s.ComputeCommitDigest(cut, &DigestPoint{})
	index := slices.IndexFunc(s.incarnations, func(element *wire.Incarnation) bool { return element.Id == proof.GetIncarnationId() })
	// An incarnation that ends below cut was rolled back (H1).
	if digest == 0 || index < 0 || index+1 < len(s.incarnations) && s.incarnations[index+1].Start < uint64(cut) {
		return false
	}
	// The standby's batch has ended anywhere from cut on.
	for commit := range s.ListCommits(cut, s.resolved) {
		if digest == proof.Digest {
			break
		}
		digest += incarnation.DigestCommit(commit)
	}
	return digest == proof.Digest
}

// GetLastIncarnationID returns a standby's wire.ShardProof.IncarnationId.
func (s *State) GetLastIncarnationID() uint64 {
	return incarnation.GetLastID(&wire.History{Incarnations: s.incarnations})
}
