package shard

import (
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/shard/changestream"
)

// standbyLeader leads a shard that is not primary. It appends the primary's change
// stream to the log, and refills the shard if the stream cannot continue. Its methods take
// the running catchUp, or nil, because that can outlast a leader.
type standbyLeader struct {
	leader
	// receiver is nil before the shard's first Mode, and behind a rollback record.
	receiver *changestream.Receiver
	outage   outageReader
	// startTime is when the leadership began.
	startTime time.Duration
	// unconfirmedFetches ascends by round.
	unconfirmedFetches []unconfirmedFetch
}

func newStandbyLeader(local *localShard, shared *resources) *standbyLeader {
	l := &standbyLeader{leader: newLeader(local, shared), startTime: local.env.Now()}
	if l.mode.Role.IsStandby() {
		l.receiver = changestream.NewReceiver(l.env, l.raft, l.shard, l.mode.Timeline, l.state.ResolvedTimestamp(), l.describeHistoryEnd())
		l.receiver.SetVersion(l.scratch.Version)
		l.updateReceivedDigest()
	}
	return l
}

func (l *standbyLeader) updateReceivedDigest() {
	received := l.state.ResolvedTimestamp()
	l.receiver.SetReceivedDigest(received, l.getDigestPoint(received).Digest, l.state.IsDigestFromRefill())
	endDigest, _ := l.findHistoryEndDigest()
	l.receiver.SetHistoryEndDigest(endDigest)
}

func (l *standbyLeader) receive(from kv.NodeID, message wire.Message, c *catchUp) {
	switch request := message.(type) {
	case *wire.ChangeBatch:
		if !c.isInstallingRefill() {
			l.receiveChangeBatch(from, request)
		}
	case *wire.OutageLogPage:
		l.receiveOutageLogPage(request, c)
	case *wire.HistoryMismatch:
		l.receiveHistoryMismatch(request)
	case *wire.FetchLost:
		l.queueFetch(from, request)
	case *wire.Lock:
		if !request.Unlock {
			l.responder.reject(from, request, wire.Failure_FAILURE_WRONG_MODE)
		}
	default:
		l.responder.reject(from, request, wire.Failure_FAILURE_WRONG_MODE)
	}
}

// receiveChangeBatch appends the next batch of the primary's stream to the log.
func (l *standbyLeader) receiveChangeBatch(from kv.NodeID, batch *wire.ChangeBatch) {
	if l.receiver == nil || !l.isInRole(wire.Role_ROLE_STANDBY) {
		return
	}
	for _, accepted := range l.receiver.Accept(from, batch) {
		if !l.state.IsStale() {
			l.appendRecords().AddChangeBatch(accepted)
		}
	}
}

func (l *standbyLeader) tick(c *catchUp) {
	// A node that was removed while it was down must not take the stream from the recovered shard.
	if !l.site.isMember() || l.receiver == nil || !l.isInRole(wire.Role_ROLE_STANDBY) {
		return
	}
	if l.isSuperseded() {
		return
	}
	if l.receiver.SetSubscription(l.site.Version, l.hasOutageLogs()); !l.hasOutageLogs() {
		l.outage = outageReader{}
	} else if l.tickOutageReader(c); !l.outage.hasGap {
		return
	}
	freeBytes := l.getFreeBacklogBytes()
	// A stale replica would discard the batches, and its refill brings the same rows.
	if !l.budgets.hasSpaceForStream(l.site.SiteState) || l.state.IsStale() {
		freeBytes = 0
	}
	l.receiver.SetDiskSpaceLow(l.budgets.isDiskSpaceLow)
	l.receiver.SetRefillTimestamp(l.getRefillTimestamp())
	l.receiver.SetSiteCut(kv.Timestamp(l.getProgress().GetCut()))
	l.receiver.SetRefillHistory(c.getRefillHistory())
	l.receiver.SetVersion(l.scratch.Version)
	l.updateReceivedDigest()
	l.receiver.SetIntervalScale(l.site.intervalScale)
	l.receiver.Tick(l.state, freeBytes, l.site.remoteNodes)
}

func (l *standbyLeader) getFreeBacklogBytes() int {
	return l.budgets.computeBacklogWindow(l.state.BacklogBytes())
}
