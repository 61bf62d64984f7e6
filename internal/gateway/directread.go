package gateway

import (
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/actor"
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
	call.fetch, call.timestamp = g.epochs.requestFetch(), g.epochs.newest.Timestamp()
	// The fetch's number means nothing to the leader that another node may become.
	call.requests[0].replica, g.directReadFetch = g.config.NodeID, call.fetch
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

// announceFetchResult follows every served fetch.
func (g *Gateway) announceFetchResult(epoch kv.Epoch) {
	if g.directReadFetch == 0 {
		return
	}
	g.env.Send(g.config.NodeID, &wire.FetchResult{Number: uint64(g.epochs.served), Epoch: uint64(epoch), Timeline: g.getTimeline()})
	if g.epochs.isServed(g.directReadFetch) {
		g.directReadFetch = 0
	}
}

// completeReadPoint continues call, whose read point came from a direct read, at the final timestamp.
func (g *Gateway) completeReadPoint(call *Call, timestamp kv.Timestamp) {
	timestamp = max(timestamp, call.timestamp)
	call.bindingCheck, call.readPoint = nil, call.readPoint.CloneVT()
	call.readPoint.Timestamp, call.readPoint.Binding.PendingFetch = uint64(timestamp), 0
	call.timestamp, g.epochs.newest = timestamp, max(g.epochs.newest, timestamp.Epoch())
	call.operation.resume(g, call)
}

// PlanBypass returns nil unless request can do without the gateway's loop. The caller must otherwise pass
// the result to StartBypass, in place of a call, and sink then runs on any goroutine. Any goroutine may call it.
func (g *Gateway) PlanBypass(request *pb.Request, sink Sink, arrivalTime time.Duration) *wire.Read {
	if request.Get == nil || g.reads.getUnsentPercent() >= 100 {
		return nil
	}
	return g.bypass.addRead(request, g.config.NodeID, sink, arrivalTime)
}

// StartBypass sends reads to the workers, and does not retain the slice. Any goroutine may call it.
func (g *Gateway) StartBypass(reads []*wire.Read) {
	envelopes, fetch := make([]actor.Envelope, len(reads)), g.epochs.getUnsentFetch()
	for index, read := range reads {
		read.PendingFetch, read.FetchSequence = uint64(fetch), g.epochs.getSequence(fetch)
		envelopes[index] = actor.Envelope{To: g.config.NodeID, Message: read}
	}
	// If that fetch starts first, the result of the next one covers it.
	g.env.Post(func() { g.directReadFetch = g.epochs.requestFetch() })
	g.env.PostMessages(envelopes)
}

// FinishBypass runs on a worker's loop. It returns false if result must be sent to the gateway.
func (g *Gateway) FinishBypass(result *wire.ReadResult, now time.Duration) bool {
	if len(result.Values) != 1 {
		return false
	}
	r := g.bypass.removeRead(result.RequestId)
	if r == nil {
		return false
	}
	g.bypass.completedCount.Add(1)
	g.stats.ReadCount.Add(1)
	g.stats.ReadLatency.Record(now-r.arrivalTime, 1)
	r.sendResponse(result)
	return true
}

// resubmitBypassedRead starts an ordinary call for the read with requestID, if that is in the bypass.
func (g *Gateway) resubmitBypassedRead(requestID uint64) {
	if r := g.bypass.removeRead(requestID); r != nil {
		request := newDirectGet(r.response.Id, r.read.Keys, &r.point, r.read.ReadPendingWrites)
		g.Submit(g.NewCall(request, r.sink, CallOptions{ArrivalTime: r.arrivalTime}))
	}
}

// expireBypassedReads takes over the reads that may never be answered.
func (g *Gateway) expireBypassedReads() {
	for r := range g.bypass.listReads {
		if g.env.Now()-r.arrivalTime >= timing.RequestRetransmitTimeout || !g.isLeader(kv.ShardID(r.read.Shard)) {
			g.resubmitBypassedRead(r.read.RequestId)
		}
	}
}

// publishBypassView keeps the bypass open only while Submit would start any direct read, with room to spare.
func (g *Gateway) publishBypassView() {
	if !g.allowsDirectReads() || !g.isServingPrimary() || !g.overload.hasSpareCapacity() {
		g.bypass.view.Store(nil)
		return
	}
	view, topology := g.bypass.view.Load(), g.topology.Load()
	if view == nil || view.topology != topology {
		view = &bypassView{timeline: g.getTimeline(), topology: topology}
	}
	view.raiseEpoch(g.epochs.newest)
	g.bypass.view.Store(view)
}
