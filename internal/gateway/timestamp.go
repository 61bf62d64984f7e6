package gateway

import (
	"cmp"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// acquireTimestamp sets call.timestamp from its read point and resumes it, now or later.
func (g *Gateway) acquireTimestamp(call *Call) {
	requested := kv.Timestamp(call.readPoint.GetTimestamp())
	if requested.Epoch() > g.epochs.newest {
		g.epochs.newest = max(g.epochs.newest, g.Bypass.getEpoch())
	}
	switch {
	case call.readPoint.GetStandby():
		g.acquireStandbyTimestamp(call)
	case requested != 0 && g.epochs.newest != 0 && requested.Epoch() <= g.epochs.newest:
		call.timestamp = requested
		g.resumeAtReadPoint(call)
	default:
		g.awaitFreshEpoch(call)
	}
}

// awaitFreshEpoch resumes call after a fetch that has not been sent yet.
func (g *Gateway) awaitFreshEpoch(call *Call) {
	call.fetch = g.epochs.requestFetch()
	g.epochWaiters.pushBack(&call.waitLink, call)
}

func (g *Gateway) handleEpochResponse(response *wire.EpochResponse) {
	sample, isServed := g.epochs.receiveResponse(response)
	if !isServed {
		return
	}
	g.isCutOff = false
	g.publishedEpoch.Store(uint64(g.epochs.newest))
	g.admission.lag.addSample(sample)
	g.epochs.announceResult(sample.epoch)
	g.coordinator.sendLatePrepares(g.epochs.served, sample.epoch)
	for g.epochWaiters.Len() > 0 && g.epochs.isServed(g.epochWaiters.peekFront().fetch) {
		g.useFreshEpoch(g.epochWaiters.popFront(), sample.epoch)
	}
}

// useFreshEpoch resumes call with an epoch from a fetch that was sent after its operation began.
func (g *Gateway) useFreshEpoch(call *Call, epoch kv.Epoch) {
	call.timestamp = cmp.Or(kv.Timestamp(call.readPoint.GetTimestamp()), epoch.Timestamp())
	if call.timestamp.Epoch() > g.epochs.newest {
		g.finishCall(call, newError(pb.Error_INVALID_ARGUMENT,
			"read_point.timestamp %d is above the newest timestamp %d of this timeline", call.timestamp, epoch.Timestamp()))
		return
	}
	g.resumeAtReadPoint(call)
}

// resumeAtReadPoint follows the check of call.timestamp (T4). A commit can do without the final timestamp of a direct read.
func (g *Gateway) resumeAtReadPoint(call *Call) {
	if _, isCommit := call.operation.(*commitOperation); !isCommit && getBinding(call.readPoint).GetPendingFetch() != 0 {
		g.queryBoundLeader(call)
		return
	}
	call.operation.resume(g, call)
}

func (g *Gateway) acquireStandbyTimestamp(call *Call) {
	requested, visibleCut := call.readPoint.Timestamp, g.progress.GetVisibleCut()
	switch {
	case requested != 0 && requested <= g.progress.GetCut():
		call.timestamp = kv.Timestamp(requested)
	case requested == 0 && visibleCut != 0 && visibleCut >= call.readPoint.MinTimestamp:
		call.timestamp = kv.Timestamp(visibleCut)
	default:
		g.cutWaiters.pushBack(&call.waitLink, call)
		return
	}
	call.operation.resume(g, call)
}

// newReadPoint returns the read point for call's response.
func (g *Gateway) newReadPoint(call *Call) *pb.ReadPoint {
	point := &pb.ReadPoint{
		Timestamp: uint64(call.timestamp),
		Timeline:  g.getTimeline(),
		Standby:   call.readPoint.GetStandby(),
		Pinned:    call.readPoint.GetPinned(),
		PinId:     call.readPoint.GetPinId(),
	}
	if call.bindingCheck == nil {
		point.Binding = getBinding(call.readPoint)
	}
	if wallTime := g.progress.GetVisibleWallTime(); point.Standby && wallTime != 0 {
		age := max(0, g.env.WallTime().Sub(time.Unix(0, wallTime)))
		point.AgeMs = max(uint64(age.Milliseconds()), call.readPoint.AgeMs)
	}
	return point
}

func (g *Gateway) newTxnID(epoch kv.Epoch) kv.TxnID {
	return kv.NewTxnID(epoch, uint16(g.config.NodeID), g.env.Random())
}

// beginOperation serves Begin.
type beginOperation struct{}

func (beginOperation) start(g *Gateway, call *Call) { g.acquireTimestamp(call) }

func (beginOperation) resume(g *Gateway, call *Call) {
	call.response.Begin = &pb.BeginResponse{
		ReadPoint:     g.newReadPoint(call),
		TransactionId: g.newTxnID(call.timestamp.Epoch()).Append(nil),
	}
	g.finishCall(call, nil)
}
