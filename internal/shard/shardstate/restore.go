package shardstate

import (
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/shard/incarnation"
)

// FindRestorePoint is incarnation.Chain.FindRestorePoint for a primary. A standby only has copies of its primary's incarnations.
func (s *State) FindRestorePoint() (completeUpTo kv.Timestamp, isAwaited bool) {
	if !s.mode.Role.IsPrimary() {
		return 0, false
	}
	return s.incarnations.FindRestorePoint()
}

// ComputeCrossShardChecksum returns wire.RestoreReport.Checksum for the commits of the delta above after.
func (s *State) ComputeCrossShardChecksum(shard kv.ShardID, after kv.Timestamp) (checksum uint64) {
	for commit := range s.ListCommits(max(after, s.CheckpointTimestamp()), kv.MaxTimestamp) {
		checksum += ComputeChecksumTerm(shard, commit)
	}
	return checksum
}

// ComputeChecksumTerm returns what shard's part of commit adds to that checksum. Each participant adds the hash of a
// cross-shard commit, and the first one subtracts it once for every participant, so the terms of a whole commit cancel.
func ComputeChecksumTerm(shard kv.ShardID, commit kv.Commit) uint64 {
	for first := range commit.Participants.All() {
		hash := incarnation.HashCommit(commit)
		if first == shard {
			return hash - hash*uint64(commit.Participants.Len())
		}
		return hash
	}
	return 0
}
