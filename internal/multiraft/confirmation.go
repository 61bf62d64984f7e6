package multiraft

import (
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// maxRoundCount bounds the rounds in flight. With only one, a read would wait for
// the rest of the previous round before its own could start.
const maxRoundCount = 4

// confirmationRounds tracks the rounds in which a leader asks the voters whether
// a higher term exists. A round serves every request made before it started, so
// an answer to it also answers all earlier rounds. This replaces the library's
// ReadIndex, whose index a leader that tracks its own undecided writes does not need.
type confirmationRounds struct {
	// confirmed <= settled <= started and requested <= started+1. The rounds in
	// (settled, started] are in flight.
	requested, started, settled, confirmed uint64
	// answered has each voter's newest round since the leadership last changed.
	answered map[uint64]uint64
}

func (c *confirmationRounds) abandon() {
	c.requested, c.settled, c.answered = c.started, c.started, map[uint64]uint64{}
}

// requestRound returns the number of the next round that starts.
func (c *confirmationRounds) requestRound() uint64 {
	c.requested = c.started + 1
	return c.requested
}

// maybeStartRound starts the requested round, which self confirms, unless too many are in flight.
func (c *confirmationRounds) maybeStartRound(self uint64, voters []uint64) bool {
	if c.requested <= c.started || c.started-c.settled >= maxRoundCount {
		return false
	}
	c.started = c.requested
	return c.recordAnswer(self, c.started, voters)
}

// isAwaiting reports whether voter has yet to answer the newest round in flight.
func (c *confirmationRounds) isAwaiting(voter uint64) bool {
	return c.settled < c.started && c.answered[voter] < c.started
}

// recordAnswer returns false unless round is in flight. voters may have changed during the round.
func (c *confirmationRounds) recordAnswer(replicaID, round uint64, voters []uint64) bool {
	if round <= c.settled || round > c.started {
		return false
	}
	c.answered[replicaID] = max(c.answered[replicaID], round)
	for ; round > c.settled; round-- {
		if isMajority(voters, func(voter uint64) bool { return c.answered[voter] >= round }) {
			c.settled, c.confirmed = round, round
		}
	}
	return true
}

// ConfirmLeadership returns a round that starts after this call. Once
// ConfirmedRound reaches it without a call to SetLeading in between, no other
// leader had been elected at the time of this call.
func (r *Replica) ConfirmLeadership() uint64 {
	r.markDirty()
	return r.confirmation.rounds.requestRound()
}

// ConfirmedRound returns the newest round that a majority has confirmed.
func (r *Replica) ConfirmedRound() uint64 { return r.confirmation.rounds.confirmed }

// confirmer exchanges the messages of confirmationRounds, as a leader and as a voter.
type confirmer struct {
	*replicaState
	rounds confirmationRounds
}

func (c *confirmer) maybeStartConfirmation() {
	if c.IsLeading() && c.rounds.maybeStartRound(c.id, c.applied.Voters) {
		c.retryConfirmation()
	}
}

// retryConfirmation sends the newest round in flight to the voters that have not answered it.
func (c *confirmer) retryConfirmation() {
	for _, voter := range c.applied.Voters {
		if c.rounds.isAwaiting(voter) {
			c.env.Send(kv.NodeOfReplica(voter), &wire.TermQuery{Shard: uint32(c.group), From: c.id, To: voter, Term: c.leadingTerm, Round: c.rounds.started})
		}
	}
}

func (c *confirmer) answerTermQuery(query *wire.TermQuery) {
	if c.MayAnswer() && c.Term() <= query.Term {
		c.env.Send(kv.NodeOfReplica(query.From), &wire.TermConfirmation{Shard: query.Shard, From: c.id, Term: query.Term, Round: query.Round})
	}
}

// receiveTermConfirmation reports whether confirmation answers a round in flight.
func (c *confirmer) receiveTermConfirmation(confirmation *wire.TermConfirmation) bool {
	return confirmation.Term == c.leadingTerm && c.IsLeading() && c.rounds.recordAnswer(confirmation.From, confirmation.Round, c.applied.Voters)
}
