package shardstate

import (
	"errors"
	"math"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/shard/incarnation"
	"github.com/jinhai-freight/plimsoll/internal/storage"
)

// voteKey identifies a commit or prepare record.
type voteKey struct {
	timestamp kv.Timestamp
	hash      uint64
}

// isOverridden reports whether a Replay must skip vote.
func (s *State) isOverridden(vote *kv.Commit) bool {
	return len(s.skippedVotes) > 0 && s.skippedVotes[voteKey{vote.Timestamp, incarnation.HashCommit(*vote)}]
}

// Replay derives old commits by applying a replica's log again, from a seek point,
// to a State without a base. It shares no mutable memory with the replica.
type Replay struct {
	state *State
	forks []*wire.Mode
}

// NewReplay returns a Replay that expects the entries after point. It is valid until
// the replica applies a fork or a rollback.
func (s *State) NewReplay(point *wire.SeekPoint) *Replay { return s.logIndex.newReplay(point) }

func (index *logIndex) newReplay(point *wire.SeekPoint) *Replay {
	start := kv.Timestamp(point.Timestamp)
	state := &State{
		store: storage.NewVolatileStore(), scratch: &wire.Scratch{}, mode: point.Mode, resolved: start, applied: start,
		skippedVotes: map[voteKey]bool{},
	}
	if point.PreviousWallTime != 0 {
		state.closed, state.wallTimes = start, []wallTimeSample{{wallTime: point.PreviousWallTime}}
	}
	for _, vote := range index.overriddenVotes {
		state.skippedVotes[voteKey{kv.Timestamp(vote.Timestamp), vote.Hash}] = true
	}
	state.store.DiscardCommits(start)
	return &Replay{state: state, forks: index.forks}
}

// getNextFork returns the timestamp above which a later entry removes the commits.
func (r *Replay) getNextFork() kv.Timestamp {
	lowest := kv.MaxTimestamp
	for _, fork := range r.forks {
		if fork.Version > r.state.mode.Version {
			lowest = min(lowest, kv.Timestamp(fork.ForkTimestamp))
		}
	}
	return lowest
}

// Apply executes the next log entry.
func (r *Replay) Apply(entry []byte) error {
	if err := r.state.Apply(entry, nil); err != nil {
		return err
	}
	if r.state.IsStale() || r.state.rollbackCount > 0 {
		return errors.New("the log has a refill or a rollback that its index lacks")
	}
	return r.state.ApplyUpTo(r.getNextFork(), math.MaxInt)
}

// GetEnd returns the timestamp up to which the commits are complete and final.
func (r *Replay) GetEnd() kv.Timestamp { return min(r.state.applied, r.getNextFork()) }

// GetState returns the state whose commits and wall times up to GetEnd may be read.
func (r *Replay) GetState() *State { return r.state }

// GetBufferedBytes returns the size of the commits that have not been discarded.
func (r *Replay) GetBufferedBytes() int { return r.state.store.DeltaBytes() }

// Discard frees what is needed only for the timestamps up to end.
func (r *Replay) Discard(end kv.Timestamp) {
	s := r.state
	// A fork below the discarded commits would take them for a checkpoint.
	end = min(end, r.getNextFork())
	s.store.DiscardCommits(end)
	s.discardWallTimes(end)
	// The outcomes serve only to override votes, and skippedVotes has those.
	s.outcomes, s.lost, s.incarnations = outcomeTable{}, nil, nil
}
