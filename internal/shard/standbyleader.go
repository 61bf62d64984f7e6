package shard

import (
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/shard/changestream"
)

// standbyLeader leads a shard that is not primary. It appends the primary's change
// stream to the log, and refills the shard if the stream cannot continue.
type standbyLeader struct {
	leader
	// receiver is nil before the shard's first Mode, and behind a rollback record.
	receiver *changestream.Receiver
}

func newStandbyLeader(r *replica) *standbyLeader {
	l := &standbyLeader{leader: newLeader(r)}
	if l.mode.Role.IsStandby() {
		l.receiver = changestream.NewReceiver(l.env, r.raft, r.shard, l.mode.Timeline, r.state.ResolvedTimestamp(), r.describeHistoryEnd())
	}
	return l
}

func (l *standbyLeader) receive(from kv.NodeID, message wire.Message) {
	switch request := message.(type) {
	case *wire.ChangeBatch:
		l.receiveChangeBatch(from, request)
	case *wire.HistoryMismatch:
		l.receiveHistoryMismatch(request)
	case *wire.FetchLost:
		l.fetchLost(from, request)
	case *wire.Lock:
		if !request.Unlock {
			l.replica.worker.reject(from, request, wire.Failure_FAILURE_WRONG_MODE)
		}
	default:
		l.replica.worker.reject(from, request, wire.Failure_FAILURE_WRONG_MODE)
	}
}

// receiveChangeBatch appends the next batch of the primary's stream to the log.
func (l *standbyLeader) receiveChangeBatch(from kv.NodeID, batch *wire.ChangeBatch) {
	if l.receiver == nil || !l.isInRole(wire.Role_ROLE_STANDBY) || l.replica.isInstallingRefill() {
		return
	}
	for _, accepted := range l.receiver.Accept(from, batch) {
		if !l.replica.state.IsStale() {
			l.appendRecords().AddChangeBatch(accepted)
		}
	}
}

func (l *standbyLeader) tick() {
	r, w := l.replica, l.replica.worker
	// A node that was removed while it was down must not take the stream from the recovered shard.
	if w.site.FindMember(uint32(w.config.Node)) == nil || l.receiver == nil || !l.isInRole(wire.Role_ROLE_STANDBY) {
		return
	}
	freeBytes := r.getFreeBacklogBytes()
	// A stale replica would discard the batches, and its refill brings the same rows.
	if w.budgets.isDiskSpaceLow || r.state.IsStale() {
		freeBytes = 0
	}
	l.receiver.SetRefillTimestamp(l.getRefillTimestamp())
	l.receiver.SetRefillHistory(r.catchUp.getRefillHistory())
	l.receiver.SetVersion(w.scratch.Version)
	l.receiver.Tick(r.state, freeBytes, w.remoteNodes)
}
