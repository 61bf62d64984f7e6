package gateway

import (
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/version"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// A direct read (T6) goes to a leader on this node before its fetch has started, and
// names that fetch. The gateway tells the workers the result. See shard/directread.go.

// allowsDirectReads is false while a fetch would keep the writers of the keys waiting.
func (g *Gateway) allowsDirectReads() bool {
	return g.epochs.newest != 0 && g.epochs.isHealthy() && g.site.Allows(version.V2)
}

func (g *Gateway) isLeader(shard kv.ShardID) bool {
	route := &g.router.routes[shard]
	return route.isActive && route.leader == g.config.NodeID
}

func (get *getOperation) startDirectRead(g *Gateway, call *Call) {
	call.fetch, call.timestamp = g.epochs.requestAnnouncedFetch(), g.epochs.newest.Timestamp()
	// The fetch's number means nothing to the leader that another node may become.
	call.requests[0].replica = g.config.NodeID
	get.startBoundRead(g, call)
}

// handleDirectFailure falls back to a bound read if this node no longer leads the shard.
func (get *getOperation) handleDirectFailure(g *Gateway, call *Call, failure wire.Failure) {
	if failure != wire.Failure_FAILURE_NOT_LEADER || get.binding != nil {
		g.finishCall(call, convertFailure(failure, nil))
		return
	}
	get.isDirect, call.requests[0].replica = false, 0
	get.lock.setPhase(g, call, lockPhaseDone)
	get.start(g, call)
}

// completeReadPoint continues call, whose read point came from a direct read, at the final timestamp.
func (g *Gateway) completeReadPoint(call *Call, timestamp kv.Timestamp) {
	timestamp = max(timestamp, call.timestamp)
	call.bindingCheck, call.readPoint = nil, call.readPoint.CloneVT()
	call.readPoint.Timestamp, call.readPoint.Binding.PendingFetch = uint64(timestamp), 0
	call.timestamp, g.epochs.newest = timestamp, max(g.epochs.newest, timestamp.Epoch())
	call.operation.resume(g, call)
}

// resubmitBypassedRead starts an ordinary call for the read with requestID, if that is in the bypass.
func (g *Gateway) resubmitBypassedRead(requestID uint64) {
	if r := g.Bypass.removeRead(requestID); r != nil {
		request := newDirectGet(r.response.Id, r.read.Keys, &r.point, r.read.ReadPendingWrites)
		g.Submit(g.NewCall(request, r.sink, CallOptions{ArrivalTime: r.arrivalTime}))
	}
}

// expireBypassedReads takes over the reads that may never be answered.
func (g *Gateway) expireBypassedReads() {
	for r := range g.Bypass.listReads {
		if g.env.Now()-r.arrivalTime >= timing.RequestRetransmitTimeout || !g.isLeader(kv.ShardID(r.read.Shard)) {
			g.resubmitBypassedRead(r.read.RequestId)
		}
	}
}

// publishBypassView keeps the bypass open only while Submit would start any direct read, with room to spare.
func (g *Gateway) publishBypassView() {
	if !g.allowsDirectReads() || !g.isServingPrimary() || !g.overload.hasSpareCapacity() {
		g.Bypass.view.Store(nil)
		return
	}
	view, topology := g.Bypass.view.Load(), g.topology.Load()
	if view == nil || view.topology != topology {
		view = &bypassView{timeline: g.getTimeline(), topology: topology}
	}
	view.raiseEpoch(g.epochs.newest)
	g.Bypass.view.Store(view)
}
