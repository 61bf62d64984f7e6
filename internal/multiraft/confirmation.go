package multiraft

import "github.com/jinhai-freight/plimsoll/internal/wire"

// maxRoundCount bounds the rounds in flight. With only one, a read would wait for
// the rest of the previous round before its own could start.
const maxRoundCount = 4

// confirmationState tracks the rounds in which a leader asks the voters whether
// a higher term exists. A round serves every request made before it started, so
// an answer to it also answers all earlier rounds. This replaces the library's
// ReadIndex, whose index a leader that tracks its own undecided writes does not need.
type confirmationState struct {
	// confirmed <= settled <= started and requested <= started+1. The rounds in
	// (settled, started] are in flight.
	requested, started, settled, confirmed uint64
	// answered has each voter's newest round since the leadership last changed.
	answered map[uint64]uint64
}

func (c *confirmationState) abandon() {
	c.requested, c.settled, c.answered = c.started, c.started, map[uint64]uint64{}
}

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
	if c.requested <= c.started || c.started-c.settled >= maxRoundCount || !r.IsLeading() {
		return
	}
	c.started = c.requested
	r.countConfirmation(r.id, c.started)
	r.retryConfirmation()
}

// retryConfirmation sends the newest round in flight to the voters that have not answered it.
func (r *Replica) retryConfirmation() {
	c := &r.confirmation
	if c.settled == c.started {
		return
	}
	for _, voter := range r.applied.Voters {
		if c.answered[voter] < c.started {
			r.host.env.Send(NodeOfReplica(voter), &wire.TermQuery{Shard: uint32(r.group), From: r.id, To: voter, Term: r.leadingTerm, Round: c.started})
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
	if c.settled < confirmation.Round && confirmation.Round <= c.started && confirmation.Term == r.leadingTerm && r.IsLeading() {
		r.countConfirmation(confirmation.From, confirmation.Round)
		r.markDirty()
	}
}

func (r *Replica) countConfirmation(replicaID, round uint64) {
	c := &r.confirmation
	c.answered[replicaID] = max(c.answered[replicaID], round)
	for ; round > c.settled; round-- {
		// The membership may have changed during the round.
		count := 0
		for _, voter := range r.applied.Voters {
			if c.answered[voter] >= round {
				count++
			}
		}
		if count > len(r.applied.Voters)/2 {
			c.settled, c.confirmed = round, round
			return
		}
	}
}
