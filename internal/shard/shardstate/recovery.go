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
}

// GetRecoveredTimestamp returns the timestamp above which the shard may lack commits that other shards have.
// It returns kv.MaxTimestamp and false unless `node recover` has continued the shard since its last fork.
func (s *State) GetRecoveredTimestamp() (kv.Timestamp, bool) {
	if s.recovery == nil {
		return kv.MaxTimestamp, false
	}
	return s.recovery.completeUpTo, true
}

// IsRecovered returns the second result of GetRecoveredTimestamp.
func (s *State) IsRecovered() bool { return s.recovery != nil }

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
// A deposed leader can close a timestamp above the votes of its successor. That is impossible
// if the leader and the survivor, which accepted the entry in the leader's term, block every election.
func (s *State) applyRecovery(record *wire.Recovery) {
	s.updateResolved()
	complete := kv.Timestamp(record.CommittedUpTo)
	if count := len(s.incarnations); count > 0 && record.BlockingVoter != 0 {
		if leader := s.incarnations[count-1].LeaderNode; leader != 0 && leader != record.BlockingVoter {
			complete = max(complete, s.resolved)
		}
	}
	earlier, _ := s.GetRecoveredTimestamp()
	s.recovery = &recoveryState{timeline: record.Timeline, completeUpTo: min(complete, earlier, kv.Timestamp(record.MissedFork))}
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
