package gateway

import (
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/kv"
	"github.com/jinhai-freight/plimsoll/internal/wire"
)

// maxPinTTL bounds how long an abandoned snapshot keeps disk space.
const maxPinTTL = 24 * time.Hour

// pinOperation serves PinSnapshot. Every replica gets the pin, so that the
// snapshot survives a leader change, but only the leaders' answers are awaited.
type pinOperation struct{ pinID, ttlMilliseconds uint64 }

func (p planner) planPin(call *Call, request *pb.PinSnapshotRequest) *pb.Error {
	if request.TtlMs > uint64(maxPinTTL.Milliseconds()) {
		return newError(pb.Error_LIMIT_EXCEEDED, "ttl_ms is %d, and the limit is %d", request.TtlMs, maxPinTTL.Milliseconds())
	}
	if request.TtlMs == 0 && request.ReadPoint.GetTimestamp() == 0 {
		return newError(pb.Error_INVALID_ARGUMENT, "ttl_ms is 0, which releases a snapshot, but read_point.timestamp is not set")
	}
	call.allocateRequests(shardSet{}.addRange(0, kv.ShardID(p.shardCount)))
	call.readPoint, call.priority = request.ReadPoint, getReadPriority(request.ReadPoint)
	call.operation = &pinOperation{pinID: request.ReadPoint.GetPinId(), ttlMilliseconds: request.TtlMs}
	return nil
}

func (pin *pinOperation) start(g *Gateway, call *Call) {
	if !call.readPoint.GetPinned() && pin.pinID == 0 {
		pin.pinID = g.env.Random()
	}
	if call.readPoint.GetStandby() && call.readPoint.Timestamp != 0 {
		// The pin must arrive before a checkpoint passes it, so it does not wait for the cut.
		call.timestamp = kv.Timestamp(call.readPoint.Timestamp)
		pin.resume(g, call)
		return
	}
	g.acquireTimestamp(call)
}

func (pin *pinOperation) resume(g *Gateway, call *Call) {
	g.pinCalls.schedule(&call.timeoutLink, call, g.env.Now())
	for index := range call.requests {
		request := &call.requests[index]
		request.includesFollowers = true
		pin.send(g, request)
	}
	if pin.ttlMilliseconds == 0 {
		// A lost release costs only the remaining TTL, so it is not awaited.
		pin.finish(g, call)
	}
}

func (pin *pinOperation) send(g *Gateway, request *shardRequest) {
	g.router.startExchange(&request.exchange, &wire.Pin{
		Shard: uint32(request.shard), RequestId: g.registerRequest(request),
		Timestamp: uint64(request.call.timestamp), Timeline: g.getTimeline(), TtlMs: pin.ttlMilliseconds, PinId: pin.pinID,
	})
}

func (pin *pinOperation) handleResult(g *Gateway, request *shardRequest, _ *wire.ReadResult) {
	if request.call.pendingCount == 0 {
		pin.finish(g, request.call)
	}
}

func (pin *pinOperation) finish(g *Gateway, call *Call) {
	point := g.newReadPoint(call)
	point.Pinned, point.PinId = true, pin.pinID
	call.response.PinSnapshot = &pb.PinSnapshotResponse{ReadPoint: point}
	g.finishCall(call, nil)
}

// ReplicaDigest is one replica's digest of a snapshot.
type ReplicaDigest struct {
	Shard    kv.ShardID
	Node     kv.NodeID
	Digest   []byte
	RowCount uint64
	// Failure says why there is no digest. It is empty on success.
	Failure string
}

// digestOperation waits for each replica to hold a snapshot, and then asks for its digest.
type digestOperation struct {
	pin pinOperation
	// digests is parallel to Call.requests.
	digests []ReplicaDigest
}

// CollectDigests pins timestamp on every replica of this site and passes their
// digests to done, on the loop, ordered by shard. The timestamp comes from a
// PinSnapshot call on either site, whose pin the caller releases.
func (g *Gateway) CollectDigests(timestamp kv.Timestamp, done func([]ReplicaDigest)) {
	digest := &digestOperation{pin: pinOperation{pinID: g.env.Random(), ttlMilliseconds: uint64(digestTimeout.Milliseconds())}}
	var shards []kv.ShardID
	for shard := range kv.ShardID(g.config.ShardCount) {
		for _, node := range g.router.listReplicas(shard) {
			shards = append(shards, shard)
			digest.digests = append(digest.digests, ReplicaDigest{Shard: shard, Node: kv.NodeID(node)})
		}
	}
	call := &Call{operation: digest, timestamp: timestamp}
	call.sink = SinkFunc(func(response *pb.Response) {
		for index := range digest.digests {
			replica := &digest.digests[index]
			if replica.Digest == nil && replica.Failure == "" {
				replica.Failure = response.Error.GetMessage()
			}
			g.env.Send(replica.Node, &wire.Pin{
				Shard: uint32(replica.Shard), Timestamp: uint64(timestamp), Timeline: g.getTimeline(), PinId: digest.pin.pinID,
			})
		}
		done(digest.digests)
	})
	call.allocateRequests(shards)
	g.overload.addCall(call)
	digest.start(g, call)
}

func (digest *digestOperation) start(g *Gateway, call *Call) {
	g.digestCalls.schedule(&call.timeoutLink, call, g.env.Now())
	for index := range call.requests {
		call.requests[index].replica = digest.digests[index].Node
		digest.pin.send(g, &call.requests[index])
	}
	digest.resume(g, call)
}

// resume gives up on the replicas of dead nodes, and replies if no other is pending.
func (digest *digestOperation) resume(g *Gateway, call *Call) {
	for index := range call.requests {
		if request := &call.requests[index]; request.isPending() && g.isDead(request.replica) {
			g.cancelRequest(request)
			digest.digests[index].Failure = "the node is down"
		}
	}
	if call.pendingCount == 0 {
		g.finishCall(call, nil)
	}
}

func (digest *digestOperation) handleResult(g *Gateway, request *shardRequest, result *wire.ReadResult) {
	if result.Failure != wire.Failure_FAILURE_NONE {
		digest.recordResult(g, request, &wire.DigestResult{Failure: result.Failure})
		return
	}
	g.router.startExchange(&request.exchange, &wire.Digest{
		Shard: uint32(request.shard), RequestId: g.registerRequest(request), Timestamp: uint64(request.call.timestamp),
	})
}

func (digest *digestOperation) recordResult(g *Gateway, request *shardRequest, result *wire.DigestResult) {
	replica := &digest.digests[request.index]
	replica.Digest, replica.RowCount = result.Digest, result.RowCount
	if result.Failure != wire.Failure_FAILURE_NONE {
		replica.Failure = "the replica does not hold the snapshot: " + result.Failure.String()
	}
	if request.call.pendingCount == 0 {
		g.finishCall(request.call, nil)
	}
}

func (g *Gateway) handleDigestResult(result *wire.DigestResult) {
	request := g.requests[result.RequestId]
	if request == nil {
		return
	}
	if digest, isDigest := request.call.operation.(*digestOperation); isDigest {
		g.cancelRequest(request)
		digest.recordResult(g, request, result)
	}
}
