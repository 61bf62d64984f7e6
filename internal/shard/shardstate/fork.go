package shardstate

import (
	"cmp"
	"fmt"
	"iter"
	"math"
	"slices"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// A lost batch ends at this size, or when its commits span this much wall time.
const (
	maxLostBatchBytes = 1 << 20
	maxLostBatchSpan  = 100 * time.Millisecond
)

// LostBytes returns the memory of the lost batches, including the discarded ones that the next checkpoint frees.
func (s *State) LostBytes() (byteCount int) {
	var counted uint64
	add := func(batches []*wire.LostBatch) {
		if len(batches) == 0 || batches[len(batches)-1].Sequence <= counted {
			return
		}
		for _, lost := range batches {
			if lost.Sequence > counted {
				counted, byteCount = lost.Sequence, byteCount+measureLostBatch(lost)
			}
		}
	}
	add(s.persisted.lost)
	for _, m := range s.marks {
		add(m.lost)
	}
	add(s.lost)
	return byteCount
}

// MeasureDiscardedLostBytes returns the part of LostBytes that only checkpoints can free.
func (s *State) MeasureDiscardedLostBytes() int {
	byteCount := s.LostBytes()
	for _, lost := range s.lost {
		byteCount -= measureLostBatch(lost)
	}
	return byteCount
}

func measureLostBatch(lost *wire.LostBatch) int { return cap(lost.Batch.Commits) + batchOverheadBytes }

func (s *State) applyMode(mode *wire.Mode) error {
	if mode.Version <= s.mode.Version {
		return nil
	}
	s.updateResolved()
	// A new shard's first mode record only names its role and timeline.
	if s.mode.Version > 0 && mode.Timeline != s.mode.Timeline {
		forkTimestamp := kv.Timestamp(mode.ForkTimestamp)
		unchangedUpTo, err := s.installFetchedCommits(forkTimestamp)
		if err != nil {
			return err
		}
		passed := s.NewPassedFork(forkTimestamp)
		// On the new timeline, the standby gives up whatever differs (H4).
		s.uncheckedEpoch = 0
		// A replay must not pass unchangedUpTo before it has applied this record.
		indexed := mode.CloneVT()
		indexed.ForkTimestamp = uint64(unchangedUpTo)
		s.logIndex.addFork(indexed)
		if mode.ExportsPrepares {
			s.savePrepares(unchangedUpTo, forkTimestamp)
		}
		if err := s.fork(passed, mode); err != nil {
			return err
		}
		s.maybeEndRecovery(mode)
		if mode.Role.IsPrimary() && s.resolved < forkTimestamp {
			// The shard lost its disk during the promotion.
			s.markStale(s.resolved)
		}
	}
	s.mode = mode
	return nil
}

// fork moves the commits above passed.Timestamp into lost batches, and resets the
// timestamps and outcomes to it. Its cost depends only on that tail.
func (s *State) fork(passed *PassedFork, next *wire.Mode) error {
	forkTimestamp := passed.Timestamp
	if s.InDoubtCount() > 0 {
		return fmt.Errorf("fork at %v with %d transactions in doubt", forkTimestamp, s.InDoubtCount())
	}
	if err := s.ApplyUpTo(forkTimestamp, math.MaxInt); err != nil {
		return err
	}
	forkDigest, err := s.computeForkDigest(forkTimestamp)
	if err != nil {
		return err
	}
	cause := loss{timeline: s.mode.Timeline, forkTimestamp: forkTimestamp, isDiverged: next.IsDiverged, isFromStandby: s.mode.Role.IsStandby()}
	s.saveCommits(s.removeCommitsAbove(forkTimestamp), cause)
	for _, batch := range s.backlog.batches {
		if len(batch.Commits) > 0 {
			s.addCommitTimes(batch)
			s.saveLost(batch.ChangeBatch, cause)
		}
	}

	// A fenced primary goes on closing timestamps, so its checkpoint can pass the fork
	// of its own promotion. It has no commit there, and nobody could refill it.
	keepsEveryCommit := s.mode.Role.IsPrimary() && next.Role.IsPrimary() && s.lastCommit <= forkTimestamp
	if isPastFork := s.CheckpointTimestamp() > forkTimestamp && !keepsEveryCommit; isPastFork || s.staleness != nil {
		if s.markStale(forkTimestamp); isPastFork {
			s.staleness.LostTimeline = cmp.Or(s.staleness.LostTimeline, s.mode.Timeline)
			s.staleness.Fork = s.staleness.Fork.getLower(passed)
		}
	}

	// A primary has every commit of its timeline, even above its resolved
	// timestamp. A standby may be behind the fork, and receives the rest later.
	if s.mode.Role.IsPrimary() {
		s.resetTimestamps(forkTimestamp)
	} else {
		s.resetTimestamps(min(s.resolved, forkTimestamp))
	}
	s.digests.fixed = forkDigest
	return nil
}

// removeCommitsAbove takes the commits above timestamp out of the delta and the outcomes, and returns them in commit order.
func (s *State) removeCommitsAbove(timestamp kv.Timestamp) []kv.Commit {
	removed := s.store.Rollback(max(timestamp, s.CheckpointTimestamp()))
	for _, commit := range removed {
		s.outcomes.remove(commit.ID)
	}
	s.dropMarksAbove(timestamp)
	return removed
}

// resetTimestamps makes resolved the end of the shard's history.
func (s *State) resetTimestamps(resolved kv.Timestamp) {
	s.backlog, s.digests = backlog{}, commitDigests{}
	s.resolved, s.closed, s.lastCommit = resolved, resolved, min(s.lastCommit, resolved)
	s.incarnations = s.incarnations.Truncate(s.getHistoryEnd())
	if s.staleness == nil {
		s.applied = s.resolved
	}
	s.truncateWallTimes(resolved)
}

// savePrepares moves the undecided prepares into lost batches. Each has held the shard's resolved timestamp below its vote,
// so only fetched commits put forkTimestamp above one. Those prove that it has not committed up to there.
func (s *State) savePrepares(fetchedAfter, forkTimestamp kv.Timestamp) {
	var commits []kv.Commit
	for prepare := range s.ListPrepares() {
		commits = append(commits, prepare.Commit)
	}
	certain, uncertain := s.splitUncertainVotes(commits, true)
	for index, votes := range [][]kv.Commit{certain, uncertain} {
		for offset, vote := range votes {
			if vote.Timestamp > fetchedAfter {
				// The collector would take a lower vote for a live commit.
				votes[offset].Timestamp = max(vote.Timestamp, forkTimestamp+1)
			}
		}
		s.saveBatches(votes, loss{timeline: s.mode.Timeline, forkTimestamp: forkTimestamp, isOutcomeUnknown: true, isUncertain: index > 0})
	}
	s.prepares = prepareTable{}
}

// saveCommits packs commits, which ascend by timestamp, into lost batches.
func (s *State) saveCommits(commits []kv.Commit, cause loss) {
	certain, uncertain := s.splitUncertainVotes(commits, cause.isOutcomeUnknown)
	s.saveBatches(certain, cause)
	cause.isUncertain = true
	s.saveBatches(uncertain, cause)
}

func (s *State) saveBatches(commits []kv.Commit, cause loss) {
	// The scratch of the state may hold the entry that is being applied.
	for batch := range s.packCommits(slices.Values(commits), cause.forkTimestamp, s.scratch.Clone()) {
		batch.Timeline = cause.timeline
		s.saveLost(batch, cause)
	}
}

// packCommits divides commits, which ascend by timestamp from after, into batches without a timeline.
func (w *wallTimeIndex) packCommits(commits iter.Seq[kv.Commit], after kv.Timestamp, scratch *wire.Scratch) iter.Seq[*wire.ChangeBatch] {
	return func(yield func(*wire.ChangeBatch) bool) {
		var batch *wire.ChangeBatch
		var encoded []byte
		finishBatch := func() bool {
			batch.UpTo, batch.Commits = uint64(after), scratch.Compress(nil, encoded)
			return yield(batch)
		}
		for commit := range commits {
			wallTime := w.estimateCommitTime(commit.Timestamp)
			isFull := len(encoded) >= maxLostBatchBytes || time.Duration(wallTime-batch.GetWallTime()) > maxLostBatchSpan
			if batch == nil || isFull && commit.Timestamp > after {
				if batch != nil && !finishBatch() {
					return
				}
				batch, encoded = &wire.ChangeBatch{After: uint64(after), WallTime: wallTime}, encoded[:0]
			}
			encoded, after = kv.AppendCommit(encoded, commit), commit.Timestamp
		}
		if batch != nil {
			finishBatch()
		}
	}
}
