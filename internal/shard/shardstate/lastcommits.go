package shardstate

import (
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/shard/incarnation"
)

// Stored data of release 4d6bfe6 has no incarnations. The IDs of its last commits are random too, so they identify the
// history instead. Without that proof, a migrated standby would roll back, and export live commits as possibly lost (H5).

// DescribeLastCommits returns nil unless the shard is a standby with commits but no incarnation at their end.
func (s *State) DescribeLastCommits() *wire.LastCommits {
	if s.resolved == 0 || s.staleness != nil || len(s.incarnations) > 0 && s.incarnations[0].Start < uint64(s.resolved) {
		return nil
	}
	after := max(s.findLastKnownCommit(), 1) - 1
	sum := s.sumCommitHashes(after, s.resolved)
	for _, batch := range s.backlog.batches {
		commits, err := batch.DecodeCommits()
		if err != nil {
			return nil
		}
		for _, commit := range commits {
			if commit.Timestamp > s.lastCommit && uint64(commit.Timestamp) > batch.After {
				sum += incarnation.HashCommit(commit)
			}
		}
	}
	return &wire.LastCommits{After: uint64(after), HashSum: sum}
}

// findLastKnownCommit returns zero if no outcome is retained. After a fork or a refill, lastCommit is only an upper bound.
func (s *State) findLastKnownCommit() (last kv.Timestamp) {
	if s.lastCommit > 0 && s.sumCommitHashes(s.lastCommit-1, s.lastCommit) != 0 {
		return s.lastCommit
	}
	s.outcomes.visitCommits(0, s.lastCommit, func(commit kv.Commit) { last = max(last, commit.Timestamp) })
	return last
}

// HasLastCommits reports whether last, which may be nil, names at least one commit, and exactly those of the shard up to end.
func (s *State) HasLastCommits(last *wire.LastCommits, end kv.Timestamp) bool {
	return last.GetHashSum() != 0 && end <= s.resolved && last.HashSum == s.sumCommitHashes(kv.Timestamp(last.After), end)
}

// sumCommitHashes covers the commits in (after, upTo] that are in the delta, or whose outcomes are retained.
func (s *State) sumCommitHashes(after, upTo kv.Timestamp) (sum uint64) {
	checkpoint := s.CheckpointTimestamp()
	if after < checkpoint {
		s.outcomes.visitCommits(after, min(checkpoint, upTo), func(commit kv.Commit) { sum += incarnation.HashCommit(commit) })
	}
	if upTo > checkpoint {
		for commit := range s.ListCommits(max(after, checkpoint), upTo) {
			sum += incarnation.HashCommit(commit)
		}
	}
	return sum
}
