package gateway

import (
	"time"
	"unicode/utf8"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/gateway/planning"
)

const (
	maxPinLabelBytes = 64
	// renewalTimeoutDivisor is the ratio of a pin's TTL to the timeout of its renewal.
	renewalTimeoutDivisor = 4
)

// pinOperation serves PinSnapshot. Every replica gets the pin, so that the
// snapshot survives a leader change, but only the leaders' answers are awaited.
type pinOperation struct {
	pinID, ttlMilliseconds uint64
	holder                 *wire.PinHolder
	// awaitsStandby is set until the standby has a new snapshot. No checkpoint passes it meanwhile, so it needs no pin yet.
	awaitsStandby bool
	// sendTime is when the pin was first sent, so no replica's TTL starts earlier.
	sendTime time.Duration
}

func (p planner) planPin(call *Call, request *pb.PinSnapshotRequest, maxSnapshotCount uint32) *pb.Error {
	if request.TtlMs > uint64(timing.MaxPinTTL.Milliseconds()) {
		return newError(pb.Error_LIMIT_EXCEEDED, "ttl_ms is %d, and the limit is %d", request.TtlMs, timing.MaxPinTTL.Milliseconds())
	}
	if len(request.Label) > maxPinLabelBytes || !utf8.ValidString(request.Label) {
		return newError(pb.Error_INVALID_ARGUMENT, "label has %d bytes, and must be UTF-8 of at most %d", len(request.Label), maxPinLabelBytes)
	}
	if request.TtlMs == 0 && request.ReadPoint.GetTimestamp() == 0 {
		return newError(pb.Error_INVALID_ARGUMENT, "ttl_ms is 0, which releases a snapshot, but read_point.timestamp is not set")
	}
	call.allocateRequests(planning.ShardSet{}.AddRange(0, kv.ShardID(p.ShardCount)))
	call.readPoint, call.priority = request.ReadPoint, getReadPriority(request.ReadPoint)
	call.operation = &pinOperation{pinID: request.ReadPoint.GetPinId(), ttlMilliseconds: request.TtlMs, holder: &wire.PinHolder{
		Name: request.Holder, Label: request.Label, IsAdministrator: request.HolderIsAdmin, MaxPinCount: maxSnapshotCount,
	}, awaitsStandby: !request.Unconfirmed && !request.ReadPoint.GetPinned() && !request.ReadPoint.GetStandby() && request.TtlMs > 0}
	return nil
}

func (pin *pinOperation) start(s *services, call *Call) {
	if !call.readPoint.GetPinned() && pin.pinID == 0 {
		pin.pinID = s.env.Random()
	}
	if call.readPoint.GetStandby() && call.readPoint.Timestamp != 0 {
		// The pin must arrive before a checkpoint passes it, so it does not wait for the cut.
		call.timestamp = kv.Timestamp(call.readPoint.Timestamp)
		pin.resume(s, call)
		return
	}
	s.timestamps.acquireTimestamp(call)
}

func (pin *pinOperation) resume(s *services, call *Call) {
	pin.awaitsStandby = pin.awaitsStandby && !s.admission.isConfirmed(call.timestamp)
	if pin.awaitsStandby {
		s.lagWaiters.pushBack(&call.waitLink, call)
		return
	}
	pin.sendTime = s.env.Now()
	s.calls.pins.schedule(&call.timeoutLink, call, pin.sendTime)
	for index := range call.requests {
		request := &call.requests[index]
		request.includesFollowers = true
		pin.send(s, request)
	}
	if call.readPoint.GetPinned() {
		for _, node := range s.site.ListLocalNodes() {
			s.env.Send(node, &wire.PinRenewal{PinId: pin.pinID, Timestamp: uint64(call.timestamp), TtlMs: pin.ttlMilliseconds})
		}
	}
	if pin.ttlMilliseconds == 0 {
		// A lost release costs only the remaining TTL, so it is not awaited.
		pin.finish(s, call)
	}
}

func (pin *pinOperation) send(s *services, request *shardRequest) {
	s.router.startExchange(&request.exchange, &wire.Pin{
		Shard: uint32(request.shard), RequestId: s.requests.registerRequest(request),
		Timestamp: uint64(request.call.timestamp), Timeline: s.getTimeline(), TtlMs: pin.ttlMilliseconds, PinId: pin.pinID,
		IsRenewal: request.call.readPoint.GetPinned(), Holder: pin.holder,
	})
}

func (pin *pinOperation) handleResult(s *services, request *shardRequest, result *wire.ReadResult) {
	switch {
	case result.Failure == wire.Failure_FAILURE_OVERLOADED:
		failure := convertFailure(result.Failure, nil)
		failure.Message = "the site is overloaded with pinned snapshots, or the caller has its share of them; close one, or see `plimsoll snapshot list`"
		s.calls.finishCall(request.call, failure)
	case result.Failure != wire.Failure_FAILURE_NONE:
		s.calls.finishCall(request.call, convertFailure(result.Failure, nil))
	case request.call.pendingCount > 0:
	case !request.call.readPoint.GetPinned() && pin.mayExpireBeforeRenewal(s.env.Now()):
		s.calls.finishCall(request.call, newError(pb.Error_UNAVAILABLE, "shard %d answered after more than half of ttl_ms; repeat the request", request.shard))
	default:
		pin.finish(s, request.call)
	}
}

// mayExpireBeforeRenewal reports whether a new snapshot has used half of its TTL on the replicas that answered first.
// A TTL below timing.MinSnapshotTTL may be too short for any attempt, so it counts as that.
func (pin *pinOperation) mayExpireBeforeRenewal(now time.Duration) bool {
	return now-pin.sendTime > max(time.Duration(pin.ttlMilliseconds)*time.Millisecond, timing.MinSnapshotTTL)/2
}

// expireRenewals fails the renewals that have waited for a shard for a part of their TTL.
// The replicas that have answered would otherwise drop the pin before its holder renews it again.
func (g *Gateway) expireRenewals() {
	var expired []*Call
	for element := range g.calls.pins.All {
		call := element.Value.owner
		pin, isPin := call.operation.(*pinOperation)
		if isPin && call.readPoint.GetPinned() && g.env.Now()-call.arrivalTime >= time.Duration(pin.ttlMilliseconds)*time.Millisecond/renewalTimeoutDivisor {
			expired = append(expired, call)
		}
	}
	for _, call := range expired {
		g.calls.finishCall(call, newError(pb.Error_UNAVAILABLE,
			"node %d got no answer from %s within 1/%d of ttl_ms; repeat the renewal", g.config.NodeID, g.describeWait(call), renewalTimeoutDivisor))
	}
}

// releaseAfterFailure drops a new snapshot that only some replicas have pinned. Its caller cannot
// name it, and retries would keep every replica at its limit of pins until they expire.
func (pin *pinOperation) releaseAfterFailure(requests *requestTable, call *Call) {
	if call.timestamp == 0 || call.readPoint.GetPinned() {
		return
	}
	for index := range call.requests {
		shard := call.requests[index].shard
		requests.router.sendToReplicas(shard, &wire.Pin{Shard: uint32(shard), Timestamp: uint64(call.timestamp), Timeline: requests.view.getTimeline(), PinId: pin.pinID})
	}
}

func (pin *pinOperation) finish(s *services, call *Call) {
	point := s.newReadPoint(call)
	point.Pinned, point.PinId = true, pin.pinID
	call.response.PinSnapshot = &pb.PinSnapshotResponse{ReadPoint: point}
	s.calls.finishCall(call, nil)
}
