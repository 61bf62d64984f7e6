package gateway

import (
	"bytes"
	"context"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// ReplicaDigest is one replica's digest of a snapshot.
type ReplicaDigest struct {
	Shard    kv.ShardID
	Node     kv.NodeID
	Digest   []byte
	RowCount uint64
	// Failure says why there is no digest. It is empty on success.
	Failure string
}

// digestOperation asks each replica for its digest page by page. It renews the
// replica's pin before each page, so only a page has a timeout, not the whole shard.
type digestOperation struct {
	ctx context.Context
	pin pinOperation
	// digests and nextKeys are parallel to Call.requests.
	digests  []ReplicaDigest
	nextKeys [][]byte
}

// CollectDigests pins timestamp on every replica of this site and passes their
// digests to done, on the loop, ordered by shard. The timestamp comes from a
// PinSnapshot call on either site, whose pin the caller releases. Once ctx has
// ended, no further page is requested.
func (g *Gateway) CollectDigests(ctx context.Context, timestamp kv.Timestamp, done func([]ReplicaDigest)) {
	digest := &digestOperation{ctx: ctx, pin: pinOperation{pinID: g.env.Random(), ttlMilliseconds: uint64(timing.DigestTimeout.Milliseconds())}}
	digest.pin.holder = &wire.PinHolder{Label: "verify", IsAdministrator: true}
	var shards []kv.ShardID
	for shard := range kv.ShardID(g.config.ShardCount) {
		for _, node := range g.router.listReplicas(shard) {
			shards = append(shards, shard)
			digest.digests = append(digest.digests, ReplicaDigest{Shard: shard, Node: kv.NodeID(node)})
		}
	}
	digest.nextKeys = make([][]byte, len(shards))
	call := &Call{operation: digest, timestamp: timestamp}
	call.sink = SinkFunc(func(response *pb.Response) {
		for index := range digest.digests {
			replica := &digest.digests[index]
			if isIncomplete := replica.Digest == nil || len(digest.nextKeys[index]) > 0; isIncomplete && replica.Failure == "" {
				replica.Failure = response.Error.GetMessage()
			}
			g.env.Send(replica.Node, &wire.Pin{
				Shard: uint32(replica.Shard), Timestamp: uint64(timestamp), Timeline: g.getTimeline(), PinId: digest.pin.pinID,
			})
		}
		done(digest.digests)
	})
	call.allocateRequests(shards)
	g.calls.overload.addCall(call)
	digest.start(g.services, call)
}

func (digest *digestOperation) start(s *services, call *Call) {
	s.calls.digests.schedule(&call.timeoutLink, call, s.env.Now())
	for index := range call.requests {
		call.requests[index].replica = digest.digests[index].Node
		digest.pin.send(s, &call.requests[index])
	}
	digest.resume(s, call)
}

// resume stops waiting for the replicas of dead nodes, and replies if no other is pending.
func (digest *digestOperation) resume(s *services, call *Call) {
	for index := range call.requests {
		if request := &call.requests[index]; request.isPending() && s.isDead(request.replica) {
			s.requests.cancelRequest(request)
			digest.digests[index].Failure = "the node is down"
		}
	}
	if call.pendingCount == 0 {
		s.calls.finishCall(call, nil)
	}
}

func (digest *digestOperation) handleResult(s *services, request *shardRequest, result *wire.ReadResult) {
	if result.Failure != wire.Failure_FAILURE_NONE {
		digest.recordResult(s, request, &wire.DigestResult{Failure: result.Failure})
		return
	}
	s.router.startExchange(&request.exchange, &wire.Digest{
		Shard: uint32(request.shard), RequestId: s.requests.registerRequest(request), Timestamp: uint64(request.call.timestamp),
		StartKey: digest.nextKeys[request.index], PreviousDigest: digest.digests[request.index].Digest,
	})
}

func (digest *digestOperation) recordResult(s *services, request *shardRequest, result *wire.DigestResult) {
	call, replica := request.call, &digest.digests[request.index]
	replica.Digest, digest.nextKeys[request.index] = bytes.Clone(result.Digest), bytes.Clone(result.NextKey)
	replica.RowCount += result.RowCount
	switch {
	case result.Failure != wire.Failure_FAILURE_NONE:
		replica.Failure = "the replica does not hold the snapshot: " + result.Failure.String()
	case len(result.NextKey) == 0:
	case digest.ctx.Err() != nil:
		replica.Failure = digest.ctx.Err().Error()
	default:
		s.calls.digests.schedule(&call.timeoutLink, call, s.env.Now())
		digest.pin.send(s, request)
	}
	if call.pendingCount == 0 {
		s.calls.finishCall(call, nil)
	}
}

func (g *Gateway) handleDigestResult(result *wire.DigestResult) {
	request := g.requests.byID[result.RequestId]
	if request == nil {
		return
	}
	if digest, isDigest := request.call.operation.(*digestOperation); isDigest {
		g.requests.cancelRequest(request)
		digest.recordResult(g.services, request, result)
	}
}
