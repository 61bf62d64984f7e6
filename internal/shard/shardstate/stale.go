package shardstate

import (
	"math"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/storage"
)

// Staleness describes a store that no longer follows the log: a refill record
// has skipped part of the timeline, or a fork or rollback is below the checkpoint, which
// takes a lifted lag limit or lost history. Such a replica still votes, but it
// serves nothing and never checkpoints, so a restart derives the same Staleness.
type Staleness struct {
	// ValidUpTo is how far the base is a prefix of the timeline.
	ValidUpTo kv.Timestamp
	// LostTimeline, if not zero, is the abandoned timeline whose rows above
	// ValidUpTo are in the base and in no lost batch.
	LostTimeline uint64
	// IsDiverged is as in wire.LostBatch, for those rows.
	IsDiverged bool
	// Fork is nil unless a fork has abandoned such rows.
	Fork *PassedFork
	// IsRefilled means that the last record that invalidated the store was a refill, which follows the shard's export.
	IsRefilled bool
	// historyEnd is how far the state's incarnations describe the store.
	historyEnd kv.Timestamp
	// replaced is nil unless one refill record is all that has invalidated the store.
	replaced *replacedLog
}

// replacedLog is what a standby had received before a refill record.
type replacedLog struct {
	backlog           backlog
	applied, received kv.Timestamp
}

// GetStaleness returns nil while the store is valid, and a new value after every record that invalidates it.
func (s *State) GetStaleness() *Staleness { return s.staleness }

// IsStale reports whether the base has to be replaced.
func (s *State) IsStale() bool { return s.staleness != nil }

func (s *State) markStale(validUpTo kv.Timestamp) {
	staleness := Staleness{ValidUpTo: s.store.CheckpointTimestamp(), historyEnd: s.resolved}
	if s.staleness != nil {
		staleness = *s.staleness
		staleness.IsRefilled, staleness.replaced = false, nil
	}
	staleness.ValidUpTo, staleness.historyEnd = min(staleness.ValidUpTo, validUpTo), min(staleness.historyEnd, validUpTo)
	s.staleness, s.marks, s.backlog, s.applied = &staleness, nil, backlog{}, 0
	s.logIndex, s.digests = logIndex{}, commitDigests{fixed: s.digests.fixed, isFixedByRefill: s.digests.isFixedByRefill}
}

func (s *State) applyRefill(timestamp kv.Timestamp) {
	var replaced *replacedLog
	if s.staleness == nil {
		replaced = &replacedLog{s.backlog, s.applied, s.resolved}
	}
	s.markStale(kv.MaxTimestamp)
	s.staleness.IsRefilled, s.staleness.replaced, s.prepares = true, replaced, prepareTable{}
	// The outcomes up to timestamp are unknown here, so they count as forgotten until the refill brings them.
	s.closed, s.resolved, s.gcThreshold = timestamp, timestamp, max(s.gcThreshold, timestamp)
}

// ApplyReplacedLog reports whether a stale store has every commit up to timestamp, once it has applied the batches that precede its refill record.
// A replay reaches that record before it knows the cut. The batches above comparedUpTo count only if they came from an outage log (O2).
func (s *State) ApplyReplacedLog(timestamp, comparedUpTo kv.Timestamp) (bool, error) {
	replaced := s.staleness.replaced
	if replaced == nil || timestamp > min(replaced.received, max(comparedUpTo, replaced.applied, replaced.backlog.checkedUpTo)) {
		return false, nil
	}
	s.backlog, s.applied = replaced.backlog, replaced.applied
	err := s.ApplyUpTo(timestamp, math.MaxInt)
	replaced.backlog, replaced.applied, s.backlog, s.applied = s.backlog, s.applied, backlog{}, 0
	return err == nil, err
}

// BuildRefillMetadata returns the metadata for a base that has every commit up
// to ResolvedTimestamp(). position must be that of the refill record.
func (s *State) BuildRefillMetadata(position *wire.LogPosition, times *wire.RefillWallTimes, history *wire.History, outcomes RefillOutcomes) []storage.Meta {
	state := s.describe(position)
	state.LastCommitTimestamp, state.Incarnations = uint64(s.resolved), history.GetIncarnations()
	digests := commitDigests{fixed: DigestPoint{kv.Timestamp(history.GetEnd()), history.GetEndDigest()}, isFixedByRefill: true}
	state.CommitDigests = digests.encode()
	// The primary has no earliest time for a pinned timestamp that its checkpoint has passed.
	state.EarliestWallTime = max(state.EarliestWallTime, times.GetEarliestWallTime())
	state.WallTime, state.PreviousWallTime, state.RefillWallTime = times.GetWallTime(), 0, times.GetStartWallTime()
	var metadata []storage.Meta
	if gcThreshold, journal, isComplete := outcomes.split(); isComplete {
		state.GcThreshold = uint64(gcThreshold)
		if len(journal) > 0 {
			metadata = append(metadata, storage.Meta{Key: refillChunkKey, Value: journal})
		}
	}
	return new(persistedMeta).updateLost(append(metadata, EncodeCheckpoint(state)), s.lost)
}
