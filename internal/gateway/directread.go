package gateway

import (
	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// A direct read (T6) goes to a leader on this node before its fetch has started, and
// names that fetch. The gateway tells the workers the result. See shard/directread.go.

func (get *getOperation) startDirectRead(s *services, call *Call) {
	call.fetch, call.timestamp = s.epochs.requestAnnouncedFetch(), s.epochs.newest.Timestamp()
	// The fetch's number means nothing to the leader that another node may become.
	call.requests[0].replica = s.node
	get.startBoundRead(s, call)
}

// handleDirectFailure falls back to a bound read if this node no longer leads the shard.
func (get *getOperation) handleDirectFailure(s *services, call *Call, failure wire.Failure) {
	if failure != wire.Failure_FAILURE_NOT_LEADER || get.binding != nil {
		s.calls.finishCall(call, convertFailure(failure, nil))
		return
	}
	get.isDirect, call.requests[0].replica = false, 0
	get.lock.setPhase(s.calls, call, lockPhaseDone)
	get.start(s, call)
}

// resubmitBypassedRead starts an ordinary call for the read with requestID, if that is in the bypass.
func (g *Gateway) resubmitBypassedRead(requestID uint64) {
	if r := g.Bypass.removeRead(requestID); r != nil {
		g.countBypassedReads()
		request := newDirectGet(r.id, r.read.Keys, &pb.ReadPoint{Timeline: r.requestedTimeline}, r.read.ReadPendingWrites)
		request.Get.DefersStandbyWait = r.defersStandbyWait
		g.Submit(g.NewCall(request, r.sink, CallOptions{ArrivalTime: r.arrivalTime, Caller: r.caller}))
	}
}

// expireBypassedReads takes over the reads that may never be answered.
func (g *Gateway) expireBypassedReads() {
	for r := range g.Bypass.listReads {
		if g.env.Now()-r.arrivalTime >= timing.RequestRetransmitTimeout || !g.router.isLeader(r.shard) {
			g.resubmitBypassedRead(r.requestID)
		}
	}
}

// countBypassedReads makes overload control count the bypassed reads like calls.
func (g *Gateway) countBypassedReads() {
	b, overload := &g.Bypass, &g.calls.overload
	successCount, readCount := b.successCount.Load(), b.countReads()
	overload.completedCount += int(successCount - b.reportedSuccessCount)
	overload.callCount += readCount - b.reportedReadCount
	b.reportedSuccessCount, b.reportedReadCount = successCount, readCount
}

// publishBypassView keeps the bypass open only for as many reads as Submit would start.
func (g *Gateway) publishBypassView() {
	g.countBypassedReads()
	callLimit, byteLimit := g.calls.overload.getLimits(newWork)
	if !g.epochs.allowsDirectReads() || !g.isServingPrimary() || g.calls.overload.byteCount >= byteLimit {
		g.Bypass.view.Store(nil)
		return
	}
	view, topology := g.Bypass.view.Load(), g.topology.Load()
	if view == nil || view.topology != topology {
		view = &bypassView{timeline: g.getTimeline(), clientTimeline: g.clientTimeline, topology: topology}
	}
	view.raiseEpoch(g.epochs.newest)
	view.leaseExpiry.Store(int64(g.getBypassExpiry()))
	view.maxReadCount.Store(int64(callLimit - (g.calls.overload.callCount - g.Bypass.reportedReadCount)))
	g.Bypass.view.Store(view)
}
