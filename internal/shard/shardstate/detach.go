package shardstate

import (
	"math"
	"slices"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/storage"
)

// Detachment describes how a stopped replica becomes the first one of a shard in a new deployment.
type Detachment struct {
	// Cut is the highest timestamp whose commits stay live. It must be at least GetRollbackFloor.
	Cut kv.Timestamp
	// Start is at least the timestamp of every vote, commit and checkpoint of all shards.
	Start kv.Timestamp
	// PreviousTimelines is the history that the site leaves. Mode and Position are those of the new group.
	PreviousTimelines []*wire.Timeline
	Mode              *wire.Mode
	Position          *wire.LogPosition
	// FilterLost replaces each lost batch that the replica already has, and must not modify it. It may be nil.
	FilterLost func(*wire.LostBatch) *wire.LostBatch
}

// ApplyReceivedCommits moves the commits that have come from the other site into the store: a standby's backlog, or what `node recover` has fetched.
func (s *State) ApplyReceivedCommits() error {
	if recovered, isRecovered := s.GetRecoveredTimestamp(); isRecovered {
		if _, err := s.installFetchedCommits(recovered); err != nil {
			return err
		}
		s.recovery.completeUpTo = recovered
	}
	return s.ApplyUpTo(s.resolved, math.MaxInt)
}

// Detach writes the commits up to the cut into the base, and returns the metadata that must replace all of the base's, at
// the start timestamp. That has the later commits and the undecided prepares as lost batches, and no outcome.
// It blocks, must follow ApplyReceivedCommits, and leaves the state unusable.
func (s *State) Detach(d Detachment) ([]storage.Meta, error) {
	s.lost = slices.Clone(s.lost)
	if d.FilterLost != nil {
		for index, lost := range s.lost {
			s.lost[index] = d.FilterLost(lost)
		}
	}
	s.raiseLostForks(d)
	cause := loss{timeline: s.mode.Timeline, forkTimestamp: d.Cut, isFromStandby: s.mode.Role.IsStandby()}
	s.savePrepares(s.CheckpointTimestamp(), d.Cut)
	end := max(d.Cut, s.CheckpointTimestamp())
	s.saveCommits(s.store.Rollback(end), cause)
	for range s.ListCommits(s.CheckpointTimestamp(), end) {
		// Without a commit, the checkpoint would only delete the rows of an unfinished first copy.
		checkpoint := s.store.BeginCheckpoint(end, nil)
		if err := checkpoint.Run(); err != nil {
			return nil, err
		}
		s.store.FinishCheckpoint(checkpoint)
		break
	}
	start, wallTime := uint64(d.Start), s.GetWallTime(min(d.Cut, s.resolved))
	state := &wire.ShardCheckpoint{
		Position: d.Position, Mode: d.Mode, ClosedTimestamp: start, ResolvedTimestamp: start, LastCommitTimestamp: start, GcThreshold: start,
		LastLostSequence: s.lastLostSequence, WallTime: wallTime, EarliestWallTime: wallTime,
	}
	return new(persistedMeta).updateLost([]storage.Meta{EncodeCheckpoint(state)}, s.lost), nil
}

// raiseLostForks keeps live commits out of the reconciliation log. A site that has rejoined below the other one's fork has
// lost batches whose commits it has received again. The collector recognizes those by the timelines, which the new deployment lacks.
func (s *State) raiseLostForks(d Detachment) {
	for index, lost := range s.lost {
		descendants, isAncestor := wire.ListDescendants(d.PreviousTimelines, lost.Batch.Timeline)
		liveUpTo := uint64(min(wire.FindLowestFork(descendants), d.Cut, s.resolved))
		if isAncestor && !lost.Diverged && !lost.OutcomeUnknown && liveUpTo > lost.ForkTimestamp {
			s.lost[index] = lost.CloneVT()
			s.lost[index].ForkTimestamp = liveUpTo
		}
	}
}

// NewRecovery returns the record that must follow the rest of the log of a replica that has applied only
// committed entries, if it continues without the other voters. The caller sets what depends on the site's timelines.
func (s *State) NewRecovery() *wire.Recovery {
	return &wire.Recovery{
		CommittedUpTo: uint64(s.GetCompleteTimestamp()), LastCommittedVote: uint64(s.GetLastVote()), MissedFork: uint64(kv.MaxTimestamp),
	}
}

// GetCompleteTimestamp returns how far the applied log or the base has every commit.
func (s *State) GetCompleteTimestamp() kv.Timestamp {
	recovered, _ := s.GetRecoveredTimestamp()
	return min(max(s.resolved, s.GetUnloggedCheckpoint()), recovered)
}
