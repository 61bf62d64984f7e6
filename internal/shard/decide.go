package shard

import (
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/shard/shardstate"
)

// receiveDecide appends a decision. It waits for neither admission nor the sequencer (C5).
func (l *primaryLeader) receiveDecide(request *wire.Decide) {
	if !l.isPrimaryOf(request.Timeline) {
		return
	}
	id, fingerprint, commitTimestamp := request.TxnID(), kv.Fingerprint(request.Fingerprint), kv.Timestamp(request.CommitTimestamp)
	t, _ := l.transactions.byID.Get(id)
	switch {
	case t != nil && t.fingerprint != fingerprint:
		// The decision is about a different request with the same ID (C7).
	case request.Unresolvable:
		if t != nil && t.phase == phasePrepared {
			t.isUnresolvable = true
		}
	case t != nil && t.vote != 0 && t.isCrossShard():
		if commitTimestamp < t.vote {
			// Only the repeat of a request whose commit `node recover` has dropped here gets a commit
			// below the vote. It would change what has been read, shipped or checkpointed.
			commitTimestamp = 0
		}
		if t.phase != phaseDeciding {
			t.phase, l.maxTimestamp = phaseDeciding, max(l.maxTimestamp, commitTimestamp)
			// The failure on another shard is a read of t's keys here too (C9).
			l.maxTimestamp = max(l.maxTimestamp, kv.Timestamp(request.RefusalTimestamp))
			l.transactions.inDoubt.remove(t)
			if request.IsUnchecked {
				l.holdShipping(id)
			}
			l.appendDecision(t, commitTimestamp)
			l.expediteGrant(t)
			if commitTimestamp != 0 {
				l.publishPendingWrites(t, commitTimestamp)
			}
		}
	case commitTimestamp == 0 && l.state.GetStatus(id).State == wire.TxnState_TXN_STATE_UNKNOWN && !l.transactions.isLogSaturated():
		l.forceVote(id, fingerprint)
	}
}

// receiveQuery answers with the transaction's applied state, once it has one.
func (l *primaryLeader) receiveQuery(from kv.NodeID, request *wire.Query) {
	id, fingerprint := request.TxnID(), kv.Fingerprint(request.Fingerprint)
	if l.site.isRejoining() && l.hasLostTimeline(request.Timeline) {
		l.reportLostVote(from, id, fingerprint)
		return
	}
	if !l.isPrimaryOf(request.Timeline) {
		l.responder.reject(from, request, wire.Failure_FAILURE_WRONG_MODE)
		return
	}
	status := l.state.GetStatus(id)
	isUnknown := status.State == wire.TxnState_TXN_STATE_UNKNOWN
	switch {
	case l.mayHaveLostVotes() && (isUnknown || l.state.IsUncertain(status)):
		l.reportLostVote(from, id, fingerprint)
	case !isUnknown:
		l.repeatVote(from, id, fingerprint, status)
	case !l.transactions.isLogSaturated():
		l.forceVote(id, fingerprint).addInquirer(from, fingerprint)
	}
}

// reportLostVote tells node that the shard cannot know whether it has voted on id.
func (l *primaryLeader) reportLostVote(node kv.NodeID, id kv.TxnID, fingerprint kv.Fingerprint) {
	l.env.Send(node, l.transactions.newVote(id, fingerprint, shardstate.Status{State: wire.TxnState_TXN_STATE_LOST, Fingerprint: fingerprint}))
}

// repeatVote sends the applied status of id to node. The timestamp of a refusal is not stored, so it sends an upper bound (C9).
func (l *primaryLeader) repeatVote(node kv.NodeID, id kv.TxnID, fingerprint kv.Fingerprint, status shardstate.Status) {
	vote := l.transactions.newVote(id, fingerprint, status)
	if vote.State == wire.TxnState_TXN_STATE_ABORTED {
		vote.Timestamp = uint64(l.maxTimestamp)
	}
	vote.IsUnchecked = vote.IsUnchecked || l.mayHaveUncheckedOutcome(id)
	l.env.Send(node, vote)
}

// forceVote aborts an ID that has no applied record, unless its vote is
// already in replication.
func (l *primaryLeader) forceVote(id kv.TxnID, fingerprint kv.Fingerprint) *transaction {
	t, _ := l.transactions.byID.Get(id)
	if t == nil {
		t = &transaction{id: id, fingerprint: fingerprint}
		l.transactions.byID.Put(id, t)
	}
	if t.phase == phaseWaiting {
		l.voteNo(t, wire.Failure_FAILURE_NONE, nil)
	}
	return t
}
