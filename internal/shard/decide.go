package shard

import (
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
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
			l.transactions.inDoubt.remove(t)
			l.appendRecords().AddDecision(id, commitTimestamp)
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
	if !l.isPrimaryOf(request.Timeline) {
		l.responder.reject(from, request, wire.Failure_FAILURE_WRONG_MODE)
		return
	}
	id, fingerprint := request.TxnID(), kv.Fingerprint(request.Fingerprint)
	if status := l.state.GetStatus(id); status.State != wire.TxnState_TXN_STATE_UNKNOWN {
		l.env.Send(from, l.transactions.newVote(id, fingerprint, status))
		return
	}
	if !l.transactions.isLogSaturated() {
		l.forceVote(id, fingerprint).addInquirer(from, fingerprint)
	}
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
