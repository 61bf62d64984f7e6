// Package sequencer issues a primary's epochs, and derives from them the terms of its standby's recovered groups.
//
// Invariant: an epoch is issued only from a range that its leader has committed in its own term, above all earlier ranges.
package sequencer

import (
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
func (s *Sequencer) GetNextEpoch() kv.Epoch { return s.next }

// RaiseFloor skips the epochs up to floor.
func (s *Sequencer) RaiseFloor(floor kv.Epoch) { s.next = max(s.next, floor+1) }

// MaybeReserve extends the range before it runs out.
func (s *Sequencer) MaybeReserve() {
	if !s.isReserving && s.limit < s.next+RangeSize/2 {
		s.isReserving = s.propose(&wire.ControlRecord{EpochCeiling: uint64(s.next + RangeSize)})
	}
}

// CompleteReservation is called when the record of MaybeReserve has been applied.
func (s *Sequencer) CompleteReservation(ceiling kv.Epoch) { s.limit, s.isReserving = ceiling, false }
