package shardstate

import (
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// recoveryState lasts from a wire.Recovery record to the fork that answers it (H7). The replica
// takes no mark meanwhile, so a restart replays the record, and no checkpoint has to store it.
type recoveryState struct {
	timeline uint64
	// completeUpTo is how far the shard has every commit.
	completeUpTo kv.Timestamp
	// lastCertainVote is kv.MaxTimestamp unless a later leader may have dropped the entries that follow that vote.
	lastCertainVote kv.Timestamp
	// fetched has consecutive batches of the standby, from completeUpTo on.
	fetched      []*wire.ChangeBatch
	fetchedBytes int
}

// GetRecoveredTimestamp returns the timestamp above which the shard may lack commits that other shards have.
// It returns kv.MaxTimestamp and false unless `node recover` has continued the shard since its last fork.
func (s *State) GetRecoveredTimestamp() (kv.Timestamp, bool) {
	if s.recovery == nil {
		return kv.MaxTimestamp, false
	}
	if fetched := s.recovery.fetched; len(fetched) > 0 {
		return kv.Timestamp(fetched[len(fetched)-1].UpTo), true
	}
	return s.recovery.completeUpTo, true
}

// IsRecovered returns the second result of GetRecoveredTimestamp.
func (s *State) IsRecovered() bool { return s.recovery != nil }

// IsRecoveredWithoutHistory reports whether `node recover` has continued the shard from a survivor that had resolved nothing.
func (s *State) IsRecoveredWithoutHistory() bool {
	return s.recovery != nil && s.recovery.completeUpTo == 0
}

// GetRollbackFloor returns the lowest timestamp at which a primary can fork and keep its base.
func (s *State) GetRollbackFloor() kv.Timestamp {
	if s.GetUnloggedCheckpoint() != 0 {
		return s.CheckpointTimestamp()
	}
	return min(s.CheckpointTimestamp(), s.lastCommit)
}

// GetLastVote returns the highest vote or commit timestamp in the log or the base.
func (s *State) GetLastVote() kv.Timestamp {
	lastVote := max(s.lastCommit, s.GetUnloggedCheckpoint())
	for prepare := range s.ListPrepares() {
		lastVote = max(lastVote, prepare.Timestamp)
	}
	return lastVote
}

// applyRecovery follows the survivor's whole log, whose last entries may never have been committed.
//
// That holds for a follower too, because a leader sends an entry before its own sync. Only earlier releases set
// BlockingVoter, and all replicas must apply their records alike.
func (s *State) applyRecovery(record *wire.Recovery) {
	s.updateResolved()
	complete, lastCertainVote := kv.Timestamp(record.CommittedUpTo), kv.Timestamp(record.LastCommittedVote)
	if count := len(s.incarnations); count > 0 {
		last := s.incarnations[count-1]
		// A leader begins its incarnation when all earlier entries are committed.
		lastCertainVote = max(lastCertainVote, kv.Timestamp(last.LastVote))
		if record.BlockingVoter != 0 && last.LeaderNode != 0 && last.LeaderNode != record.BlockingVoter {
			complete, lastCertainVote = max(complete, s.resolved), kv.MaxTimestamp
		}
	}
	if s.recovery != nil {
		complete, lastCertainVote = min(complete, s.recovery.completeUpTo), s.recovery.lastCertainVote
	}
	s.recovery = &recoveryState{timeline: record.Timeline, completeUpTo: min(complete, kv.Timestamp(record.MissedFork)), lastCertainVote: lastCertainVote}
}

// IsUncertain reports whether status may be from an entry that only `node recover` has committed, so
// that the lost replicas may have reported another. An abort has no timestamp that would show its position.
func (s *State) IsUncertain(status Status) bool {
	if s.recovery == nil || s.recovery.lastCertainVote == kv.MaxTimestamp {
		return false
	}
	return status.State == wire.TxnState_TXN_STATE_ABORTED || status.Timestamp > s.recovery.lastCertainVote
}

// splitUncertainVotes separates the commits, or the prepares if arePrepares is set, that a later leader may have aborted.
// The decision of a cross-shard commit is true even in a dropped entry.
func (s *State) splitUncertainVotes(commits []kv.Commit, arePrepares bool) (certain, uncertain []kv.Commit) {
	if s.recovery == nil {
		return commits, nil
	}
	for _, commit := range commits {
		if commit.Timestamp > s.recovery.lastCertainVote && (arePrepares || commit.Participants.Len() == 0) {
			uncertain = append(uncertain, commit)
		} else {
			certain = append(certain, commit)
		}
	}
	return certain, uncertain
}

// maybeEndRecovery is called for the fork to mode. A fork that was decided without the recovery leaves it in force.
func (s *State) maybeEndRecovery(mode *wire.Mode) {
	if s.recovery == nil {
		return
	}
	isWhole := kv.Timestamp(mode.ForkTimestamp) <= s.recovery.completeUpTo
	if mode.Role.IsStandby() || mode.Timeline != s.recovery.timeline && (isWhole || mode.KeepsPartialTransactions) {
		s.recovery = nil
	}
}
