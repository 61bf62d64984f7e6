package gateway

import (
	"slices"

	"github.com/jinhai-freight/plimsoll/internal/kv"
)

// The commit timestamp is the highest vote, so one vote above a fresh epoch
// satisfies T1. A cross-shard commit without reads therefore sends most prepares
// at once, and only the late ones after the fetch. If those go to this node, the
// fetch overlaps the others' round trip. A participant with a condition or a bound
// is always late, because its refusal is a read. One that finds that an Add overflows
// or has no integer fetches an epoch by itself.

// maxHealthyTickCount is how many ticks a fetch may take before commits stop
// taking locks that only the fetch can release.
const maxHealthyTickCount = 1

// markLateParticipants marks those whose vote can depend on a value.
func (commit *commitOperation) markLateParticipants(writes []write, shards shardSet) {
	participants := commit.transaction.participants
	for index := range commit.prepares {
		participants[index].isLate = len(commit.prepares[index].Conditions) > 0
	}
	for index := range writes {
		if w := &writes[index]; w.kind == kv.Add && w.operand != kv.UnboundedOperand(w.operand.Amount) {
			participants[shards.findIndex(w.shard)].isLate = true
		}
	}
}

// canPrepareEarly reports whether call may start at the newest known epoch.
func (commit *commitOperation) canPrepareEarly(g *Gateway, call *Call) bool {
	f, t := &g.epochs, &commit.transaction
	return len(t.participants) > 1 && call.readPoint.GetTimestamp() == 0 && commit.hasID && t.id.Epoch() <= f.newest &&
		!f.isPaused && f.unansweredTickCount <= maxHealthyTickCount
}

// ensureLateParticipant prefers a shard that this node leads.
func (commit *commitOperation) ensureLateParticipant(g *Gateway) {
	participants := commit.transaction.participants
	if slices.ContainsFunc(participants, func(p participant) bool { return p.isLate }) {
		return
	}
	local := slices.IndexFunc(participants, func(p participant) bool { return g.router.routes[p.shard].leader == g.config.NodeID })
	participants[max(local, 0)].isLate = true
}

// sendLatePrepares takes an epoch from a fetch that was sent after the commit arrived.
func (commit *commitOperation) sendLatePrepares(g *Gateway, epoch kv.Epoch) {
	t := &commit.transaction
	if t.link.getList() != &g.preparing.list {
		// The transaction has been aborted, or queries have replaced its prepares.
		return
	}
	for index := range t.participants {
		if p, prepare := &t.participants[index], &commit.prepares[index]; p.isLate {
			prepare.StartTimestamp = uint64(epoch.Timestamp())
			g.router.startExchange(&p.exchange, prepare)
		}
	}
}
