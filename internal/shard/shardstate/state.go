// Package shardstate is the replicated state machine of one shard.
//
// Every replica applies the same log entries and derives the same votes,
// outcomes and timestamps from them. Two things are local to a replica: when it
// checkpoints and, on a standby, when it applies the batches that it has logged.
//
// Invariants:
//   - Per transaction ID, the first vote or abort record in log order wins (C3). A yes
//     vote keeps the fingerprint of its request, also in a standby's outcomes (C7).
//   - Votes ascend in log order, and are above the closed timestamp before them.
//   - Unless it is stale, the store has every commit at or below Applied(), and
//     Applied() <= ResolvedTimestamp().
package shardstate

import (
	"cmp"
	"fmt"
	"iter"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/shard/incarnation"
	"github.com/jinhai-freight/plimsoll/internal/storage"
)

// Status is a transaction's state on this shard, with its vote or commit timestamp.
type Status struct {
	State     wire.TxnState
	Timestamp kv.Timestamp
	// Fingerprint identifies the request that is prepared or committed.
	Fingerprint kv.Fingerprint
}

// BelongsToOtherRequest reports whether the ID's yes vote went to a request with
// a different fingerprint. The request with fingerprint then never gets one (C7).
func (status Status) BelongsToOtherRequest(fingerprint kv.Fingerprint) bool {
	return status.Timestamp != 0 && status.Fingerprint != fingerprint
}

// Observer follows the records about transactions.
type Observer interface {
	// ObserveStatus gets the resulting Status after each record.
	ObserveStatus(id kv.TxnID, status Status)
	// PrefetchRecords announces the next records. It changes no result, and does not retain the slice.
	PrefetchRecords(records []TransactionRecord)
}

// State is one replica's copy of a shard's state.
type State struct {
	statusTable
	wallTimeIndex
	lostQueue

	store   *storage.Store
	scratch *wire.Scratch

	mode       *wire.Mode
	closed     kv.Timestamp
	resolved   kv.Timestamp
	applied    kv.Timestamp
	lastCommit kv.Timestamp
	// refillWallTime is the primary's wall time at the start of the last refill, or zero.
	refillWallTime int64

	backlog backlog
	// incarnations identify the history up to getHistoryEnd.
	incarnations  incarnation.Chain
	digests       commitDigests
	rollbackCount int
	// recovery is nil unless the shard awaits the fork that follows `node recover`.
	recovery       *recoveryState
	uncheckedEpoch kv.Epoch

	// staleness is nil while the store is valid.
	staleness *Staleness

	logIndex logIndex
	// skippedVotes replaces the outcomes from before the start of a Replay.
	skippedVotes map[voteKey]bool

	marks     []*mark
	persisted persistedMeta
}

// Mode returns the applied role and timeline.
func (s *State) Mode() *wire.Mode { return s.mode }

// Closed returns the timestamp at or below which no further vote can be.
func (s *State) Closed() kv.Timestamp { return s.closed }

// ResolvedTimestamp returns the timestamp up to which the log has every commit: the
// resolved timestamp on a primary, the received timestamp on a standby.
func (s *State) ResolvedTimestamp() kv.Timestamp { return s.resolved }

// Applied returns the timestamp up to which the store has every commit.
func (s *State) Applied() kv.Timestamp { return s.applied }

// LastCommit returns the highest commit timestamp in the store.
func (s *State) LastCommit() kv.Timestamp { return s.lastCommit }

// Apply executes the records of a committed log entry. observer may be nil; it
// must not use the state's wire.Scratch. After an error the state is unusable.
func (s *State) Apply(entry []byte, observer Observer) error {
	records, err := unpackEntry(entry, s.scratch)
	if err != nil {
		return err
	}
	var batch [MaxPrefetchedRecordCount]decodedRecord
	for reader := (recordReader{rest: records}); len(reader.rest) > 0; {
		if count := reader.readTransactionRecords(batch[:]); count > 0 {
			s.applyTransactionRecords(batch[:count], observer)
		} else if reader.err == nil {
			err = s.applyControlRecord(&reader)
		}
		if err := cmp.Or(err, reader.err); err != nil {
			return err
		}
	}
	s.updateResolved()
	return nil
}

func (s *State) applyTransactionRecords(records []decodedRecord, observer Observer) {
	s.prefetchRecords(records, observer)
	for index := range records {
		var status Status
		record := &records[index]
		if record.kind == recordDecision {
			status = s.applyDecision(record.ID, record.Timestamp)
		} else {
			status = s.applyVote(record)
		}
		if observer != nil {
			observer.ObserveStatus(record.ID, status)
		}
	}
}

// applyControlRecord applies a record that is about no transaction.
func (s *State) applyControlRecord(reader *recordReader) error {
	switch kind := reader.readBytes(1)[0]; kind {
	case recordClose:
		s.applyClose(wallTimeSample{reader.readTimestamp(), int64(reader.readUint64()), int64(reader.readUint64()), false})
	case recordGCThreshold:
		s.gcThreshold = max(s.gcThreshold, reader.readTimestamp())
		s.outcomes.forget(s.gcThreshold)
	case recordMode:
		mode := &wire.Mode{}
		if err := mode.UnmarshalVT(reader.readField()); err != nil {
			return fmt.Errorf("decode a mode record: %w", err)
		}
		return s.applyMode(mode)
	case recordChangeBatch:
		batch := &wire.ChangeBatch{}
		if err := batch.UnmarshalVT(reader.readField()); err != nil {
			return fmt.Errorf("decode a change batch record: %w", err)
		}
		switch {
		case batch.Timeline == 0:
			s.beginIncarnation(batch.History.GetIncarnations())
		case s.recovery != nil && s.mode.Role.IsPrimary():
			s.applyFetchedBatch(batch)
		default:
			s.applyChangeBatch(batch)
		}
	case recordRollback:
		rollback := &wire.Rollback{}
		if err := rollback.UnmarshalVT(reader.readField()); err != nil {
			return fmt.Errorf("decode a rollback record: %w", err)
		}
		return s.applyRollback(rollback)
	case recordRecovery:
		recovery := &wire.Recovery{}
		if err := recovery.UnmarshalVT(reader.readField()); err != nil {
			return fmt.Errorf("decode a recovery record: %w", err)
		}
		s.applyRecovery(recovery)
	case recordIncarnationSplit:
		split := &wire.IncarnationSplit{}
		if err := split.UnmarshalVT(reader.readField()); err != nil {
			return fmt.Errorf("decode an incarnation split record: %w", err)
		}
		s.incarnations = s.incarnations.Split(split)
	case recordDigestWindow:
		return s.applyDigestWindow(reader.readField())
	case recordShippingHold:
		s.uncheckedEpoch = kv.Epoch(reader.readUint64())
	case recordDivergedBatch:
		return s.applyDivergedBatch(reader.readField())
	case recordDiscardLost:
		s.discardLost(reader.readUint64())
	case recordRefill:
		s.applyRefill(reader.readTimestamp())
	default:
		return fmt.Errorf("record kind %d is unknown; it was written by a newer version", kind)
	}
	return nil
}

// admitVote returns true if vote is the shard's first record of its
// transaction. Otherwise it returns the status that overrides the vote.
func (s *State) admitVote(vote *kv.Commit) (Status, bool) {
	id := vote.ID
	if status := s.GetStatus(id); status.State != wire.TxnState_TXN_STATE_UNKNOWN {
		s.logIndex.addOverriddenVote(*vote)
		return status, false
	}
	if s.mode.Role != wire.Role_ROLE_PRIMARY {
		return s.applyDecision(id, 0), false
	}
	return Status{}, !s.isOverridden(vote)
}

// applyVote applies a commit or a prepare.
func (s *State) applyVote(record *decodedRecord) Status {
	if status, ok := s.admitVote(&record.Commit); !ok {
		return status
	}
	if record.kind == recordPrepare {
		return s.prepares.add(record.body).getStatus()
	}
	return s.storeCommit(record.Commit)
}

func (s *State) applyDecision(id kv.TxnID, commitTimestamp kv.Timestamp) Status {
	prepare := s.prepares.decide(id)
	if prepare == nil {
		status := s.GetStatus(id)
		isAbortRecord := status.State == wire.TxnState_TXN_STATE_UNKNOWN && commitTimestamp == 0 && s.mode.Role.IsPrimary()
		if !isAbortRecord {
			return status
		}
	} else if commitTimestamp == 0 {
		s.incarnations = s.incarnations.RemoveInherited(prepare.Commit)
	}
	if commitTimestamp == 0 {
		s.outcomes.add(id, outcome{})
		return outcome{}.getStatus()
	}
	commit := prepare.Commit
	commit.Timestamp = commitTimestamp
	return s.storeCommit(commit)
}

func (s *State) storeCommit(commit kv.Commit) Status {
	result := outcome{commit.Timestamp, commit.Fingerprint}
	s.store.Apply(commit)
	if s.digests.sum != 0 {
		s.digests.sum += incarnation.DigestCommit(commit)
	}
	s.outcomes.add(commit.ID, result)
	s.lastCommit = max(s.lastCommit, commit.Timestamp)
	return result.getStatus()
}

func (s *State) applyClose(closed wallTimeSample) {
	s.incarnations = s.incarnations.RecordClose(closed.timestamp)
	if s.mode.Role.IsPrimary() && closed.timestamp > s.closed {
		s.closed, s.wallTimes = closed.timestamp, append(s.wallTimes, closed)
	}
}

// updateResolved raises a primary's resolved timestamp to the closed timestamp,
// held below the lowest vote without a decision.
func (s *State) updateResolved() {
	oldest := s.prepares.removeDecided()
	if !s.mode.Role.IsPrimary() || s.staleness != nil {
		return
	}
	resolved := s.closed
	if oldest != nil {
		resolved = min(resolved, oldest.Timestamp-1)
	}
	s.resolved = max(s.resolved, resolved)
	s.applied = max(s.applied, s.resolved)
}

// CheckpointTimestamp returns the timestamp above which ListCommits has every commit.
func (s *State) CheckpointTimestamp() kv.Timestamp { return s.store.CheckpointTimestamp() }

// ListCommits returns the commits in (after, upTo] in commit order. after must be
// at or above CheckpointTimestamp.
func (s *State) ListCommits(after, upTo kv.Timestamp) iter.Seq[kv.Commit] {
	return s.store.Commits(after, upTo)
}
