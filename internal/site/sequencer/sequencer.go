// Package sequencer issues a primary's epochs, and derives from them the terms of its standby's recovered groups.
//
// Invariant: an epoch is issued only from a range that its leader has committed in its own term, above all earlier ranges.
package sequencer

import (
	"sync"

	"github.com/jinhai-freight/plimsoll/internal/base/actor"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/multiraft"
)

// RangeSize is the number of epochs that a leader reserves at a time.
const RangeSize kv.Epoch = 1 << 24

// Sequencer lasts for one leadership of the control group. It issues the epochs in [next, limit], which that leader has reserved.
type Sequencer struct {
	env     actor.Env
	replica *multiraft.Replica
	propose func(*wire.ControlRecord) bool

	// mutex guards next and limit, which a Responder uses outside the agent's loop.
	mutex       sync.Mutex
	next, limit kv.Epoch

	isReserving bool
	handover    Handover
	// termRequests are in the order of their rounds.
	termRequests []termRequest
}

// New returns the Sequencer of replica, which is leading. propose reports whether replica has accepted a record.
func New(env actor.Env, replica *multiraft.Replica, propose func(*wire.ControlRecord) bool) *Sequencer {
	return &Sequencer{env: env, replica: replica, propose: propose}
}

// GetNextEpoch returns the lowest epoch that may still be issued.
func (s *Sequencer) GetNextEpoch() kv.Epoch {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.next
}

// RaiseFloor skips the epochs up to floor.
func (s *Sequencer) RaiseFloor(floor kv.Epoch) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.next = max(s.next, floor+1)
}

// issueEpochs returns the first of count consecutive epochs, or zero if the range has too few.
func (s *Sequencer) issueEpochs(count kv.Epoch) kv.Epoch {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.next+count-1 > s.limit {
		return 0
	}
	s.next += count
	return s.next - count
}

// MaybeReserve extends the range before it runs out.
func (s *Sequencer) MaybeReserve() {
	// Only this goroutine writes limit.
	if next := s.GetNextEpoch(); !s.isReserving && s.limit < next+RangeSize/2 {
		s.isReserving = s.propose(&wire.ControlRecord{EpochCeiling: uint64(next + RangeSize)})
	}
}

// CompleteReservation is called when the record of MaybeReserve has been applied.
func (s *Sequencer) CompleteReservation(ceiling kv.Epoch) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.limit, s.isReserving = ceiling, false
}
