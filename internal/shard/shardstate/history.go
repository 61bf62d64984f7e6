package shardstate

import (
	"math"
	"slices"
	"sort"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/shard/incarnation"
)

// GetHistory returns the proof for the commits that the replica holds. The incarnations are immutable.
func (s *State) GetHistory() *wire.History {
	return &wire.History{Incarnations: s.incarnations, End: uint64(s.getHistoryEnd())}
}

// DescribeHistory returns the part of GetHistory for the timestamps from first to last, with the inherited commits among commitHashes.
func (s *State) DescribeHistory(first, last kv.Timestamp, commitHashes ...uint64) *wire.History {
	return s.incarnations.Describe(first, min(last, s.getHistoryEnd()), commitHashes...)
}

func (s *State) getHistoryEnd() kv.Timestamp {
	if s.staleness != nil {
		return s.staleness.historyEnd
	}
	return s.resolved
}

// beginIncarnation starts the last of announced at the resolved timestamp. The others are its
// predecessors, for a replica whose checkpoint was written by the first release.
func (s *State) beginIncarnation(announced incarnation.Chain) {
	if len(announced) == 0 || !s.mode.Role.IsPrimary() || s.staleness != nil {
		return
	}
	s.updateResolved()
	predecessors, next := announced[:len(announced)-1], announced[len(announced)-1]
	if s.differsFromLeader(next) {
		s.markStale(s.resolved)
		return
	}
	next.Start, next.InheritedUpTo = uint64(s.resolved), uint64(max(s.closed, s.lastCommit))
	for commit := range s.ListCommits(max(s.resolved, s.CheckpointTimestamp()), kv.MaxTimestamp) {
		next.InheritedCommits = append(next.InheritedCommits, incarnation.HashCommit(commit))
	}
	// A replay can begin below the checkpoint, whose commits have left the store.
	s.outcomes.visitCommits(s.resolved, s.CheckpointTimestamp(), func(commit kv.Commit) {
		next.InheritedCommits = append(next.InheritedCommits, incarnation.HashCommit(commit))
	})
	for prepare := range s.ListPrepares() {
		next.InheritedCommits = append(next.InheritedCommits, incarnation.HashCommit(prepare.Commit))
	}
	slices.Sort(next.InheritedCommits)
	if len(s.incarnations) == 0 {
		s.incarnations = predecessors
	}
	s.seedDigests(next)
	s.incarnations = s.incarnations.Append(next)
}

// GetRollbackCount returns the number of rollback records that have taken effect since Open.
func (s *State) GetRollbackCount() int { return s.rollbackCount }

// applyRollback moves a standby's commits that its primary lacks into lost batches.
func (s *State) applyRollback(rollback *wire.Rollback) error {
	common := kv.Timestamp(rollback.CommonTimestamp)
	if s.mode.Role != wire.Role_ROLE_STANDBY || common >= s.getHistoryEnd() {
		return nil
	}
	// The replicas have applied different parts of the backlog, and must form the same lost batches.
	if err := s.ApplyUpTo(s.resolved, math.MaxInt); err != nil {
		return err
	}
	commonDigest, err := s.computeForkDigest(common)
	if err != nil {
		return err
	}
	if rollback.MarksLostBatches {
		s.lowerCommonTimestamps(common)
	}
	passed := s.NewPassedFork(common)
	unknown, lost := selectRolledBackCommits(rollback, s.removeCommitsAbove(common))
	s.saveCommits(unknown, loss{timeline: rollback.Timeline, forkTimestamp: common, isDiverged: true, isOutcomeUnknown: true})
	s.saveCommits(lost, loss{timeline: rollback.Timeline, forkTimestamp: common, isDiverged: true})
	if hasLostRows := s.CheckpointTimestamp() > common; hasLostRows || s.staleness != nil {
		if s.markStale(common); hasLostRows {
			s.staleness.Fork = s.staleness.Fork.addRollback(passed, rollback)
			s.staleness.LostTimeline, s.staleness.IsDiverged = rollback.Timeline, true
		}
	}
	s.resetTimestamps(min(s.resolved, common))
	s.digests.fixed = commonDigest
	s.rollbackCount++
	s.logIndex = logIndex{}
	return nil
}

// selectRolledBackCommits removes those that the primary has from commits, which ascend by timestamp. It may have the unknown ones too.
func selectRolledBackCommits(rollback *wire.Rollback, commits []kv.Commit) (unknown, lost []kv.Commit) {
	lost = slices.DeleteFunc(commits, func(commit kv.Commit) bool {
		isInherited := uint64(commit.Timestamp) <= rollback.UnknownUpTo && incarnation.ContainsCommit(rollback.InheritedCommits, commit)
		return incarnation.ContainsCommit(rollback.SharedCommits, commit) || isInherited || uint64(commit.Timestamp) <= rollback.SharedUpTo
	})
	unknownCount := sort.Search(len(lost), func(index int) bool { return uint64(lost[index].Timestamp) > rollback.UnknownUpTo })
	return lost[:unknownCount], lost[unknownCount:]
}
