package shardstate

import (
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/shard/incarnation"
)

// A recovered shard that is behind the standby's cut logs the standby's commits up to that cut. They take effect only with
// the fork that ends the recovery, so a fetch that fails halfway leaves the survivor's own commits as they were (H7).

// GetFetchStart returns the history that the next fetched batch must continue, or nil if the shard can take none.
func (s *State) GetFetchStart() *wire.History {
	r := s.recovery
	if r == nil || s.staleness != nil || s.GetRollbackFloor() > r.completeUpTo {
		return nil
	}
	if count := len(r.fetched); count > 0 {
		return r.fetched[count-1].History
	}
	return s.incarnations.Describe(r.completeUpTo, r.completeUpTo)
}

// GetFetchedBytes returns the memory of the fetched batches.
func (s *State) GetFetchedBytes() int {
	if s.recovery == nil {
		return 0
	}
	return s.recovery.fetchedBytes
}

// applyFetchedBatch takes the start of the first batch from its record, because a Replay cannot derive it.
func (s *State) applyFetchedBatch(batch *wire.ChangeBatch) {
	r := s.recovery
	if count := len(r.fetched); batch.Timeline == s.mode.Timeline && (count == 0 || r.fetched[count-1].UpTo == batch.After) {
		r.fetched, r.fetchedBytes = append(r.fetched, batch), r.fetchedBytes+batch.SizeVT()
	}
}

// installFetchedCommits replaces the end of the survivor's history, up to forkTimestamp, with the standby's. A commit there
// that the standby lacks is from an entry that a later leader has dropped. It returns the timestamp up to which nothing has changed.
func (s *State) installFetchedCommits(forkTimestamp kv.Timestamp) (kv.Timestamp, error) {
	r := s.recovery
	if r == nil || len(r.fetched) == 0 {
		return forkTimestamp, nil
	}
	batches := r.fetched
	r.fetched, r.fetchedBytes = nil, 0
	after, upTo := kv.Timestamp(batches[0].After), min(kv.Timestamp(batches[len(batches)-1].UpTo), forkTimestamp)
	if upTo <= after || s.staleness != nil {
		return forkTimestamp, nil
	}
	later := s.takeCommitsAbove(after, upTo)
	s.incarnations = s.incarnations.Truncate(after)
	s.truncateWallTimes(after)
	for _, batch := range batches {
		commits, err := batch.DecodeCommits()
		if err != nil {
			return 0, err
		}
		due, _ := splitCommits(commits, upTo)
		for _, commit := range due {
			s.prepares.decide(commit.ID)
			s.storeCommit(commit)
		}
		s.incarnations = s.incarnations.Extend(kv.Timestamp(batch.After), batch.History)
		s.addBatchSamples(batch)
	}
	// The fork exports these.
	for commit, rest, ok := kv.CutCommit(later); ok; commit, rest, ok = kv.CutCommit(rest) {
		if s.GetStatus(commit.ID).State != wire.TxnState_TXN_STATE_COMMITTED {
			s.storeCommit(commit)
		}
	}
	s.prepares.removeDecided()
	s.resolved, r.completeUpTo = max(s.resolved, upTo), upTo
	return after, nil
}

// takeCommitsAbove removes the commits above after, and returns the encoding of those above keptAfter.
func (s *State) takeCommitsAbove(after, keptAfter kv.Timestamp) (encoded []byte) {
	if s.digests.start >= after {
		// The standby's history has another seed.
		s.digests = commitDigests{}
	}
	for _, commit := range s.removeCommitsAbove(after) {
		if s.digests.sum != 0 {
			s.digests.sum -= incarnation.DigestCommit(commit)
		}
		if commit.Timestamp > keptAfter {
			encoded = kv.AppendCommit(encoded, commit)
		}
	}
	return encoded
}
