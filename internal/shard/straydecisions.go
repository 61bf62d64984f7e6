package shard

import (
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// A gateway sends a decision once. Those that a leader change would lose are passed on to the next leader,
// which would otherwise resolve each of their transactions with a query to every participant.

const maxStrayDecisionCount = 32 << 10

// strayDecisions holds the decisions of a replica that does not lead. The zero value is empty.
type strayDecisions struct {
	messages []*wire.Decide
	expiry   time.Duration
}

func (s *strayDecisions) add(decision *wire.Decide, now time.Duration) {
	if len(s.messages) < maxStrayDecisionCount {
		s.messages, s.expiry = append(s.messages, decision), now+timing.PrepareTimeout
	}
}

// take returns the decisions once if hasLeader. Until then it keeps them, unless they have expired.
func (s *strayDecisions) take(hasLeader bool, now time.Duration) (taken []*wire.Decide) {
	if hasLeader {
		taken = s.messages
	}
	if hasLeader || now >= s.expiry {
		s.messages = nil
	}
	return taken
}

// forwardStrayDecisions cannot form a cycle, because a leader that has stepped down knows only leaders of higher terms.
func (r *replica) forwardStrayDecisions() {
	leader := r.raft.Leader()
	for _, decision := range r.strayDecisions.take(r.raft.IsLeading() || leader != 0 && leader != r.site.self, r.env.Now()) {
		r.env.Send(leader, decision)
	}
}

// keepUnappliedDecisions precedes the end of l.
func (table *transactionTable) keepUnappliedDecisions(stray *strayDecisions) {
	for prepare := range table.state.ListPrepares() {
		if t, _ := table.byID.Get(prepare.ID); t != nil && t.phase == phaseDeciding {
			stray.add(&wire.Decide{
				Shard: uint32(table.shard), IdHigh: t.id.High, IdLow: t.id.Low, Fingerprint: uint64(t.fingerprint),
				Timeline: table.timeline, CommitTimestamp: uint64(t.commitTimestamp), IsUnchecked: table.mayHaveUncheckedOutcome(t.id),
			}, table.env.Now())
		}
	}
}
