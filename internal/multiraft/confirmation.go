package multiraft

import (
	"slices"

	"github.com/jinhai-freight/plimsoll/internal/wire"
)

// confirmationState tracks the rounds in which a leader asks the voters whether
// a higher term exists. One round is in flight at a time, and serves every
// request made before it started. It replaces the library's ReadIndex, whose
// index a leader that tracks its own undecided writes does not need.
type confirmationState struct {
	// confirmed <= started and requested <= started+1.
	requested, started, confirmed uint64
	isInFlight                    bool
	voters                        []uint64 // those that have confirmed the round in flight
}

func (c *confirmationState) abandon() { c.requested, c.isInFlight = c.started, false }

// ConfirmLeadership returns a round that starts after this call. Once
// ConfirmedRound reaches it without a call to SetLeading in between, no other
// leader had been elected at the time of this call.
func (r *Replica) ConfirmLeadership() uint64 {
	r.confirmation.requested = r.confirmation.started + 1
	r.markDirty()
	return r.confirmation.requested
}

// ConfirmedRound returns the newest round that a majority has confirmed.
func (r *Replica) ConfirmedRound() uint64 { return r.confirmation.confirmed }

func (r *Replica) maybeStartConfirmation() {
	c := &r.confirmation
	if c.isInFlight || c.requested <= c.started || !r.IsLeading() {
		return
	}
	c.started, c.isInFlight, c.voters = c.requested, true, c.voters[:0]
	r.countConfirmation(r.id)
	r.retryConfirmation()
}

// retryConfirmation sends the round in flight to the voters that have not answered.
func (r *Replica) retryConfirmation() {
	if !r.confirmation.isInFlight {
		return
	}
	for _, voter := range r.applied.Voters {
		if !slices.Contains(r.confirmation.voters, voter) {
			query := &wire.TermQuery{Shard: uint32(r.group), From: r.id, To: voter, Term: r.leadingTerm, Round: r.confirmation.started}
			r.host.env.Send(NodeOfReplica(voter), query)
		}
	}
}

func (r *Replica) answerTermQuery(query *wire.TermQuery) {
	if r.MayAnswer() && r.Term() <= query.Term {
		r.host.env.Send(NodeOfReplica(query.From), &wire.TermConfirmation{Shard: query.Shard, From: r.id, Term: query.Term, Round: query.Round})
	}
}

func (r *Replica) receiveTermConfirmation(confirmation *wire.TermConfirmation) {
	c := &r.confirmation
	if c.isInFlight && confirmation.Round == c.started && confirmation.Term == r.leadingTerm && r.IsLeading() {
		r.countConfirmation(confirmation.From)
		r.markDirty()
	}
}

func (r *Replica) countConfirmation(replicaID uint64) {
	c := &r.confirmation
	if !slices.Contains(c.voters, replicaID) {
		c.voters = append(c.voters, replicaID)
	}
	// The membership may have changed during the round.
	count := 0
	for _, voter := range r.applied.Voters {
		if slices.Contains(c.voters, voter) {
			count++
		}
	}
	if count > len(r.applied.Voters)/2 {
		c.confirmed, c.isInFlight = c.started, false
	}
}
