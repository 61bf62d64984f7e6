package shardstate

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/storage"
)

const checkpointFormatVersion = 1

// The metadata that a checkpoint stores with the base. Outcomes and lost batches
// are written when they change, not with every checkpoint.
const (
	stateKey      = "state"
	lostKeyPrefix = "lost/"
)

// mark is the protocol state at one log position, and a candidate for a
// checkpoint at timestamp. No commit up to that position is above timestamp, so
// replay can start right after it (S2). Commits at or below timestamp that come
// later in the log are in the base by then, and replay skips their mutations.
type mark struct {
	timestamp kv.Timestamp
	state     *wire.ShardCheckpoint
	lost      []*wire.LostBatch
	// outcomes is the journal since the previous mark. A standby learns outcomes
	// as it applies, so there the mark is sealed once timestamp is applied.
	outcomes []byte
	// highestExpiry bounds the expiry timestamps of the outcomes up to this mark.
	highestExpiry kv.Timestamp
	isSealed      bool
	// eligibleAt is when a checkpoint may use the mark, or zero while the limit is below it.
	eligibleAt time.Duration
}

// persistedMeta describes the metadata in the base.
type persistedMeta struct {
	timeline      uint64
	resolved      kv.Timestamp
	origin        *wire.CheckpointOrigin
	outcomeChunks outcomeChunks
	lost          []*wire.LostBatch
}

// Open restores the state from a store's metadata. It returns the log position
// to replay from, or nil if the store has never been checkpointed.
func Open(store *storage.Store, metadata []storage.Meta, scratch *wire.Scratch) (*State, *wire.LogPosition, error) {
	s := &State{store: store, scratch: scratch, mode: &wire.Mode{}}
	var position *wire.LogPosition
	for _, meta := range metadata {
		var err error
		switch {
		case meta.Key == stateKey:
			position, err = s.restoreState(metadata)
		case meta.Key == originKey:
			s.persisted.origin = &wire.CheckpointOrigin{}
			err = s.persisted.origin.UnmarshalVT(meta.Value)
		case strings.HasPrefix(meta.Key, outcomesKeyPrefix):
			err = s.persisted.outcomeChunks.restore(meta, &s.outcomes)
		case strings.HasPrefix(meta.Key, lostKeyPrefix):
			lost := &wire.LostBatch{}
			err = lost.UnmarshalVT(meta.Value)
			s.lost = append(s.lost, lost)
		}
		if err != nil {
			return nil, nil, fmt.Errorf("checkpoint metadata %q: %w", meta.Key, err)
		}
	}
	s.persisted.timeline, s.persisted.resolved, s.persisted.lost = s.mode.Timeline, s.resolved, s.lost
	s.UpdateLogIndex(0, max(position.GetIndex(), initialLogIndex))
	return s, position, nil
}

// EncodeCheckpoint returns the metadata entry that holds state.
func EncodeCheckpoint(state *wire.ShardCheckpoint) storage.Meta {
	state.FormatVersion = checkpointFormatVersion
	return storage.Meta{Key: stateKey, Value: wire.Marshal(state)}
}

// DecodeCheckpoint returns the state in metadata, or nil if there is none.
func DecodeCheckpoint(metadata []storage.Meta) (*wire.ShardCheckpoint, error) {
	index := slices.IndexFunc(metadata, func(meta storage.Meta) bool { return meta.Key == stateKey })
	if index < 0 {
		return nil, nil
	}
	state := &wire.ShardCheckpoint{Mode: &wire.Mode{}}
	if err := state.UnmarshalVT(metadata[index].Value); err != nil {
		return nil, err
	}
	if state.FormatVersion != checkpointFormatVersion {
		return nil, fmt.Errorf("format version %d is not supported; this version reads %d", state.FormatVersion, checkpointFormatVersion)
	}
	return state, nil
}

func (s *State) restoreState(metadata []storage.Meta) (*wire.LogPosition, error) {
	state, err := DecodeCheckpoint(metadata)
	if err != nil {
		return nil, err
	}
	s.mode, s.lastLostSequence = state.Mode, state.LastLostSequence
	s.closed, s.resolved = kv.Timestamp(state.ClosedTimestamp), kv.Timestamp(state.ResolvedTimestamp)
	s.lastCommit, s.gcThreshold = kv.Timestamp(state.LastCommitTimestamp), kv.Timestamp(state.GcThreshold)
	s.applied = s.resolved
	s.restoreWallTimes(state)
	s.refillWallTime, s.incarnations = state.RefillWallTime, state.Incarnations
	s.logIndex, s.uncheckedEpoch = decodeLogIndex(state.LogIndex), kv.Epoch(state.UncheckedEpoch)
	s.digests = decodeCommitDigests(state.CommitDigests)
	for _, body := range state.Prepares {
		if _, _, ok := kv.CutCommit(body); !ok {
			return nil, errTruncatedRecord
		}
		s.prepares.add(body)
	}
	return state.Position, nil
}

// AddMark records the current state, which is that of position, as a candidate
// for a later checkpoint.
func (s *State) AddMark(position *wire.LogPosition) {
	// While the cut is stuck, more marks would add nothing but memory.
	const maxMarkCount = 64
	if s.mode.Version == 0 || s.staleness != nil || s.recovery != nil || len(s.marks) >= maxMarkCount {
		return
	}
	s.marks = append(s.marks, &mark{timestamp: max(s.closed, s.resolved, s.lastCommit), lost: s.lost, state: s.describe(position)})
	s.sealMarks()
}

func (s *State) describe(position *wire.LogPosition) *wire.ShardCheckpoint {
	state := &wire.ShardCheckpoint{
		Position: position, Mode: s.mode,
		ClosedTimestamp: uint64(s.closed), ResolvedTimestamp: uint64(s.resolved), GcThreshold: uint64(s.gcThreshold),
		LastLostSequence: s.lastLostSequence, WallTime: s.GetWallTime(s.resolved), EarliestWallTime: s.GetEarliestWallTime(s.resolved),
		RefillWallTime: s.refillWallTime, Incarnations: s.incarnations, LogIndex: s.logIndex.encode(), UncheckedEpoch: uint64(s.uncheckedEpoch),
		CommitDigests: s.digests.encode(), PreviousWallTime: s.GetPreviousWallTime(max(s.closed, s.resolved)),
	}
	for prepare := range s.ListPrepares() {
		state.Prepares = append(state.Prepares, prepare.body)
	}
	return state
}

func (s *State) sealMarks() {
	for _, m := range s.marks {
		if !m.isSealed && (s.mode.Role.IsPrimary() || m.timestamp <= s.applied) {
			m.isSealed, m.outcomes, m.highestExpiry = true, s.outcomes.takeJournal(), s.outcomes.highestExpiry
			m.state.LastCommitTimestamp = uint64(s.lastCommit)
		}
	}
}

// dropMarksAbove removes the marks and journaled commits that a fork invalidates.
func (s *State) dropMarksAbove(forkTimestamp kv.Timestamp) {
	var journal []byte
	keep := func(element []byte, _ kv.TxnID, result outcome) {
		if result.commitTimestamp <= forkTimestamp {
			journal = append(journal, element...)
		}
	}
	s.marks = slices.DeleteFunc(s.marks, func(m *mark) bool {
		isInvalid := m.timestamp > forkTimestamp || !m.isSealed
		if isInvalid {
			visitJournal(m.outcomes, keep)
		}
		return isInvalid
	})
	visitJournal(s.outcomes.journal, keep)
	s.outcomes.journal = journal
}

// AdvanceCheckpointLimit records that a checkpoint may go up to limit. It
// returns the timestamp of the newest mark that has been allowed for at least
// timing.SnapshotLifetime (S1), and false if there is none.
func (s *State) AdvanceCheckpointLimit(limit kv.Timestamp, now time.Duration) (newest kv.Timestamp, found bool) {
	if s.recovery != nil {
		limit = min(limit, s.recovery.completeUpTo)
	}
	for _, m := range s.marks {
		if !m.isSealed || m.timestamp > min(limit, s.applied) {
			break
		}
		if m.eligibleAt == 0 {
			m.eligibleAt = now + timing.SnapshotLifetime
		}
		if now >= m.eligibleAt {
			newest, found = m.timestamp, true
		}
	}
	return newest, found
}

// CanCheckpointAt reports whether a checkpoint may end at timestamp, which is at most the one
// that AdvanceCheckpointLimit has just returned. It gets the newest mark at or below timestamp.
// No fork may follow that mark, or the replay would take the base's rows for the old timeline's.
func (s *State) CanCheckpointAt(timestamp kv.Timestamp) bool {
	timeline := s.persisted.timeline
	for _, m := range s.marks {
		if m.timestamp >= timestamp {
			return m.timestamp == timestamp || m.state.Mode.Timeline == timeline
		}
		timeline = m.state.Mode.Timeline
	}
	return false
}

// BeginCheckpoint starts a checkpoint at a timestamp that AdvanceCheckpointLimit has just returned
// or CanCheckpointAt has accepted. Once it is durable, the log up to replayIndex is not needed.
func (s *State) BeginCheckpoint(timestamp kv.Timestamp, retention Retention) (checkpoint *storage.Checkpoint, replayIndex uint64) {
	var newest *mark
	var marks []*mark
	for len(s.marks) > 0 && s.marks[0].isSealed && s.marks[0].timestamp <= timestamp {
		newest, marks = s.marks[0], append(marks, s.marks[0])
		s.marks = slices.Delete(s.marks, 0, 1)
	}
	if newest == nil {
		return s.beginStoreCheckpoint(timestamp, s.updateOrigin(nil, timestamp), retention), 0
	}
	s.persisted.timeline, s.persisted.resolved = newest.state.Mode.Timeline, kv.Timestamp(newest.state.ResolvedTimestamp)
	metadata := s.updateOrigin([]storage.Meta{EncodeCheckpoint(newest.state)}, timestamp)
	metadata = s.persisted.outcomeChunks.removeExpired(metadata, kv.Timestamp(newest.state.GcThreshold))
	metadata = s.persisted.updateLost(metadata, newest.lost)
	// A mark from the replay after a restart can be below the checkpoint that it started from.
	checkpoint = s.beginStoreCheckpoint(max(timestamp, s.store.CheckpointTimestamp()), metadata, retention)
	s.discardWallTimes(timestamp)
	s.persisted.outcomeChunks.add(checkpoint, marks)
	return checkpoint, newest.state.Position.Index
}

// updateLost appends the changes that turn the stored lost batches into lost.
func (p *persistedMeta) updateLost(metadata []storage.Meta, lost []*wire.LostBatch) []storage.Meta {
	formatKey := func(batch *wire.LostBatch) string { return fmt.Sprintf("%s%016x", lostKeyPrefix, batch.Sequence) }
	isStored := make(map[*wire.LostBatch]bool, len(p.lost))
	for _, stored := range p.lost {
		isStored[stored] = true
		if len(lost) == 0 || stored.Sequence < lost[0].Sequence {
			metadata = append(metadata, storage.Meta{Key: formatKey(stored)})
		}
	}
	for _, batch := range lost {
		if !isStored[batch] {
			metadata = append(metadata, storage.Meta{Key: formatKey(batch), Value: wire.Marshal(batch)})
		}
	}
	p.lost = lost
	return metadata
}
