package gateway

import (
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/version"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// A direct read (T6) goes to a leader on this node before its fetch has started, and
// names that fetch. The gateway tells the workers the result. See shard/directread.go.

// canReadDirectly is false while a fetch would keep the writers of the keys waiting.
func (g *Gateway) canReadDirectly(shard kv.ShardID) bool {
	route := &g.router.routes[shard]
	return route.isActive && route.leader == g.config.NodeID && g.epochs.newest != 0 && g.epochs.isHealthy() && g.site.Allows(version.V2)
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
