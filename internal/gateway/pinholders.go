package gateway

import (
	"slices"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// pinEvidence is what the nodes that could not serve a request have shown about its pin.
type pinEvidence struct {
	// isAlive means that one has the pin without the rows, and hasEnded that one has seen it expire or be released.
	isAlive, hasEnded bool
	// hasSkippedNode means that a node was not asked, because it was down.
	hasSkippedNode bool
}

// redirectToPinHolder handles the result of a request for a pinned snapshot. A leader whose
// replica is newer than the snapshot lacks it, so the request then goes to the other replicas,
// and then to the nodes that the shard may have moved from. It returns false if the caller must handle result.
func (g *Gateway) redirectToPinHolder(request *shardRequest, from kv.NodeID, result *wire.ReadResult) bool {
	isRedirected := request.replica != 0
	if isRedirected && from != request.replica {
		return true
	}
	cannotServe := result.Failure == wire.Failure_FAILURE_NOT_LEADER || result.Failure == wire.Failure_FAILURE_WRONG_MODE
	if result.Failure == wire.Failure_FAILURE_EXPIRED || isRedirected && cannotServe {
		if !isRedirected {
			request.pinHolders = g.requests.listPinHolders(request.shard, from)
			request.pinEvidence = pinEvidence{hasSkippedNode: slices.ContainsFunc(g.site.ListLocalNodes(), g.isDead)}
		}
		evidence := &request.pinEvidence
		evidence.isAlive, evidence.hasEnded = evidence.isAlive || result.HasPin, evidence.hasEnded || result.HasPinEnded
		if len(request.pinHolders) == 0 {
			g.calls.finishCall(request.call, describeMissingSnapshot(request))
			return true
		}
		request.replica, request.pinHolders, request.includesFollowers = request.pinHolders[0], request.pinHolders[1:], false
		g.router.startExchange(&request.exchange, request.message)
		return true
	}
	request.replica = 0
	return false
}

// listPinHolders returns the live nodes of the site except excluded, those with a replica of shard first.
func (t *requestTable) listPinHolders(shard kv.ShardID, excluded kv.NodeID) []kv.NodeID {
	var replicas, others []kv.NodeID
	for _, node := range t.view.site.ListLocalNodes() {
		switch {
		case node == excluded || t.view.isDead(node):
		case slices.Contains(t.router.listReplicas(shard), uint32(node)):
			replicas = append(replicas, node)
		default:
			others = append(others, node)
		}
	}
	return append(replicas, others...)
}

// describeMissingSnapshot returns the error for a request that no live node could serve.
// A node that does not know the pin proves nothing, because it may have missed it.
func describeMissingSnapshot(request *shardRequest) *pb.Error {
	if evidence := request.pinEvidence; evidence.hasSkippedNode && (evidence.isAlive || !evidence.hasEnded) {
		return newError(pb.Error_UNAVAILABLE, "no live node has the snapshot of shard %d, but a node that is down may", request.shard)
	}
	return newError(pb.Error_SNAPSHOT_EXPIRED, "the pinned snapshot has expired or was released, or no node has its rows of shard %d any more", request.shard)
}
