package gateway

import (
	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// A bound read overlaps its epoch fetch with the leader's confirmation (T5). Its
// result is strictly serializable by itself, but another leader may have voted below
// its timestamp. Whatever continues at that timestamp must therefore check the leader.

// announceBoundReads lets the leaders of the waiting bound reads confirm their terms during the fetch that is starting.
func (g *Gateway) announceBoundReads() {
	for _, shard := range g.boundReadShards {
		g.router.sendToLeader(shard, &wire.ReadNotice{Shard: uint32(shard), FetchSequence: g.epochs.getSequence(g.epochs.started)})
	}
	g.boundReadShards = g.boundReadShards[:0]
}

// getBinding returns nil unless point names a primary's snapshot that is bound to a leader.
func getBinding(point *pb.ReadPoint) *pb.LeaderBinding {
	if point.GetTimestamp() == 0 || point.Standby {
		return nil
	}
	return point.Binding
}

// bindingCheck is a read of no keys that only the bound leader answers. Like any
// unbound read, it confirms that leader's term after the timestamp was issued.
type bindingCheck struct {
	request shardRequest
	// hasResponse means that the call's own reads have finished first.
	hasResponse bool
}

// startBindingCheck runs beside the reads of call, whose response then needs no
// binding. That of a snapshot with pending writes stays until a commit has checked it.
func (t *requestTable) startBindingCheck(call *Call) {
	if binding := getBinding(call.readPoint); binding != nil && !binding.HasPendingWrites {
		t.queryBoundLeader(call)
	}
}

// queryBoundLeader sends call's bindingCheck. With a pending fetch, that asks for the final timestamp instead.
func (t *requestTable) queryBoundLeader(call *Call) {
	binding := call.readPoint.Binding
	call.bindingCheck = &bindingCheck{}
	request := &call.bindingCheck.request
	request.shard, request.call = kv.ShardID(binding.Shard), call
	t.router.startExchange(&request.exchange, &wire.Read{
		Shard: binding.Shard, RequestId: t.assignRequestID(request), LeaderToken: binding.LeaderToken,
		Timestamp: uint64(call.timestamp), Timeline: t.view.getTimeline(), PendingFetch: binding.PendingFetch,
	})
}

func (g *Gateway) finishBindingCheck(check *bindingCheck, result *wire.ReadResult) {
	g.requests.stopRequest(&check.request)
	switch call, failure := check.request.call, result.Failure; {
	case failure == wire.Failure_FAILURE_CONFLICT:
		g.calls.finishCall(call, newError(pb.Error_CONFLICT, "the leader of shard %d has changed since the first read", check.request.shard))
	case failure != wire.Failure_FAILURE_NONE:
		g.calls.finishCall(call, convertFailure(failure, nil))
	case call.readPoint.Binding.PendingFetch != 0:
		g.timestamps.completeReadPoint(call, kv.Timestamp(result.Timestamp))
	case check.hasResponse:
		g.calls.finishRead(call, false)
	}
}

// copyBinding describes the leader that has returned result.
func copyBinding(result *wire.ReadResult, binding *pb.LeaderBinding, response *pb.GetResponse) {
	binding.Shard, binding.LeaderToken, binding.HasPendingWrites, binding.PendingFetch = result.Shard, result.LeaderToken, result.HasPendingWrites, result.PendingFetch
	response.Voters, response.Leader, response.Term = result.Voters, result.Leader, result.Term
}
