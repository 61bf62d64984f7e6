package gateway

import (
	"cmp"
	"fmt"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/gateway/planning"
)

// Sink receives the responses of calls.
type Sink interface {
	// Reply runs once per request, for a call on the gateway's loop. It must not block
	// or call Submit, and must not modify the fields that response points to.
	Reply(response *pb.Response)
}

// SinkFunc adapts a function to a Sink.
type SinkFunc func(response *pb.Response)

// Reply implements Sink.
func (function SinkFunc) Reply(response *pb.Response) { function(response) }

// CallOptions describes the origin of a call.
type CallOptions struct {
	// Internal permits writes to system keys, and scans that reach them.
	Internal bool
	// IgnoresLag exempts a call from the lag limit and the read lease. It is for writes that the
	// standby's refill waits for, and of which no client learns.
	IgnoresLag bool
	// ArrivalTime is when the request reached this node, on the clock of
	// actor.Env.Now. Zero means at Submit.
	ArrivalTime time.Duration
	// Caller is nil without authentication, and for the node's own calls.
	Caller *Caller
	// These limits apply to Caller. Zero means no limit.
	MaxBytesPerSecond, MaxSnapshotCount uint32
	// Scope is nil unless Caller has key prefixes.
	Scope WriteScope
	// EncodedBytes is the size of the request's encoding, or zero if that is unknown.
	EncodedBytes int
	// Slots, unless it is nil, lets the call reuse memory. The sink must then not retain a response with a Commit,
	// and may get that to a Get as a ReadSink.
	Slots *SlotCache
}

func (options *CallOptions) measureRequest(request *pb.Request) int {
	if options.EncodedBytes == 0 {
		return request.SizeVT()
	}
	return options.EncodedBytes
}

// operation is the part of a call that depends on the kind of request.
type operation interface {
	// start runs once, after the call has passed the checks of Submit.
	start(s *services, call *Call)
	// resume runs when what the call waited for may be available. Call.timestamp is set by then.
	resume(s *services, call *Call)
}

// Call is a request that has been validated and split by shard.
type Call struct {
	sink      Sink
	response  pb.Response
	operation operation
	// slot is the memory of the call if that may be reused, and otherwise nil.
	slot *callSlot
	// rejection is set in place of operation if the request is invalid.
	rejection *pb.Error
	// finalError is the response, if the site proves that it is the current primary.
	finalError *pb.Error
	// readPoint is as requested, and may be nil.
	readPoint *pb.ReadPoint
	priority  callPriority
	byteCount int
	// encodedBytes is the request's size for the caller's byte rate.
	encodedBytes int
	fanOut       fanOutReservation
	arrivalTime  time.Duration
	keyBuckets   keyBuckets
	// hasHotKey means that one of keyBuckets was hot when the call started.
	hasHotKey bool
	// These are as in CallOptions.
	maxBytesPerSecond uint32
	caller            *Caller

	// timestamp is the read or start timestamp in use.
	timestamp kv.Timestamp
	// cutWallTime dates the visible cut at the choice of timestamp on a standby. The cut can have risen far by the reply.
	cutWallTime int64
	// fetch is the latest that the call has waited for.
	fetch    fetchNumber
	requests []shardRequest
	// pendingCount is the number of requests that await an answer.
	pendingCount int
	reservation  readReservation
	// largeWrite is set once a large commit has started.
	largeWrite *largeWriteShare
	// bindingCheck is set for a read at a bound read point, and is not in requests.
	bindingCheck *bindingCheck
	standby      standbyWait
	// mayHaveCommitted is set once failing with anything but OUTCOME_UNKNOWN would be wrong.
	mayHaveCommitted bool
	// isAnswered precedes isFinished for a commit that has reported votes.
	isAnswered, isFinished bool
	ignoresLag             bool

	timeoutLink link[Call]
	// waitLink is in the list of calls that wait for the same event.
	waitLink link[Call]
}

// NewCall validates request and splits it by shard. Submit reports a validation
// error through sink. The caller may reuse the memory that a grpccodec.RequestDecoder
// does. The call aliases all else, which must not be modified afterwards.
// Any goroutine may call NewCall, which keeps its cost off the loop.
func (g *Gateway) NewCall(request *pb.Request, sink Sink, options CallOptions) *Call {
	var call *Call
	var slot *callSlot
	if needsSlot(request, &options) {
		slot = g.calls.slots.takeSlot(options.Slots)
		call = &slot.call
	} else {
		call = new(Call)
	}
	call.sink, call.encodedBytes, call.arrivalTime, call.ignoresLag = sink, options.measureRequest(request), options.ArrivalTime, options.IgnoresLag
	call.byteCount = call.encodedBytes + measureLists(request)
	call.caller, call.reservation.caller, call.maxBytesPerSecond = options.Caller, options.Caller, options.MaxBytesPerSecond
	call.response.Id = request.GetId()
	planner := planner{planning.Planner{ShardCount: g.config.ShardCount, IsInternal: options.Internal}, options.Scope}
	if options.Slots != nil {
		planner.Arena = &options.Slots.Arena
	}
	switch count := countOperations(request); {
	case count != 1:
		call.rejection = newError(pb.Error_INVALID_ARGUMENT, "the request sets %d operation fields, expected 1", count)
	case request.Commit != nil:
		call.rejection = planner.planCommit(slot, request.Commit)
	case request.Get != nil:
		call.rejection = planner.planGet(call, request.Get)
	case request.Scan != nil:
		call.rejection = planner.planScan(call, request.Scan)
	case request.Resolve != nil:
		call.rejection = planner.planResolve(call, request.Resolve)
	case request.PinSnapshot != nil:
		call.rejection = planner.planPin(call, request.PinSnapshot, options.MaxSnapshotCount)
		call.fanOut = newFanOutReservation(fanOutClassPin, g.config.ShardCount*(shardRequestBytes+minReadBytes), 0)
	case request.Begin != nil:
		call.readPoint, call.operation = request.Begin.ReadPoint, beginOperation{}
	default:
		call.response.GetTopology = g.GetTopology()
	}
	if call.rejection == nil {
		call.rejection = call.planStandbyWait(request, options.Internal)
	}
	if call.rejection = cmp.Or(call.rejection, planner.checkReadPoint(call.readPoint)); call.rejection != nil {
		call.operation = nil
	}
	if options.Internal {
		// The node's own work must not wait for clients without authentication, whose share it would have.
		call.fanOut = fanOutReservation{}
	}
	if request.GetCommit().GetRepeatable() {
		call.sink = &repeatableCommit{site: &g.siteView, admission: g.admission, followUps: &g.followUps, sink: sink, commit: call}
	}
	return call
}

// measureLists estimates the memory that a call holds beyond the request's encoding. Mutations are packed, and the other lists stay decoded.
func measureLists(request *pb.Request) int {
	const elementBytes = 96
	commit := request.GetCommit()
	elementCount := len(request.GetGet().GetKeys()) + len(commit.GetReadKeys()) + len(commit.GetReadRanges()) + len(commit.GetConditions())
	return elementCount * elementBytes
}

// GetByteCount returns the approximate memory of the call before it has started.
func (call *Call) GetByteCount() int { return call.byteCount + call.fanOut.byteCount/fanOutQueueFactor }

func (p planner) checkReadPoint(point *pb.ReadPoint) *pb.Error {
	switch shard := point.GetBinding().GetShard(); {
	case point.GetPinned() && point.Timestamp == 0:
		return newError(pb.Error_INVALID_ARGUMENT, "read_point.pinned is set without read_point.timestamp")
	case (point.GetTimestamp() != 0 || point.GetMinTimestamp() != 0) && point.Timeline == 0:
		// After a forced promotion, the same timestamp names another snapshot.
		return newError(pb.Error_INVALID_ARGUMENT, "read_point has a timestamp or min_timestamp without read_point.timeline")
	case int64(shard) >= int64(p.ShardCount):
		return newError(pb.Error_INVALID_ARGUMENT, "read_point.binding.shard is %d, and there are %d shards", shard, p.ShardCount)
	}
	return nil
}

func countOperations(request *pb.Request) (count int) {
	for _, isSet := range [...]bool{
		request.GetBegin() != nil, request.GetGet() != nil, request.GetScan() != nil, request.GetCommit() != nil,
		request.GetResolve() != nil, request.GetPinSnapshot() != nil, request.GetGetTopology() != nil,
	} {
		if isSet {
			count++
		}
	}
	return count
}

// Submit starts call. The sink may get the response before Submit returns.
func (g *Gateway) Submit(call *Call) {
	if call.rejection == nil && call.operation != nil {
		call.arrivalTime = cmp.Or(call.arrivalTime, g.env.Now())
		if call.rejection = cmp.Or(g.checkSite(call), g.checkDurability(call), call.checkRateLimit(g.env.Now())); call.rejection == nil {
			if call.rejection = g.calls.overload.checkCall(call, g.env.Now()); call.rejection != nil {
				g.stats.OverloadRefusalCount.Add(1)
			}
		}
	}
	if call.rejection != nil || call.operation == nil {
		g.calls.sendResponse(call, call.rejection)
		return
	}
	if call.maxBytesPerSecond != 0 {
		call.chargeBytes(call.encodedBytes, g.env.Now())
	}
	g.calls.overload.addCall(call)
	g.calls.ordinary.schedule(&call.timeoutLink, call, g.env.Now())
	g.startUnderLease(call)
}

func (g *Gateway) startOperation(call *Call) {
	if call.fanOut.byteCount > 0 {
		g.admitFanOut(call)
	} else if !call.isPaced() || !g.calls.pacer.delayCall(call, g.env.Now()) {
		g.startAdmittedCall(call)
	}
}

// startAdmittedCall continues with a call that has passed the writePacer.
func (g *Gateway) startAdmittedCall(call *Call) {
	if call.isLargeWrite() {
		g.calls.largeWrites.waiters.schedule(&call.waitLink, call, g.env.Now())
		return
	}
	call.operation.start(g.services, call)
}

// describeWait names what call is waiting for, for its timeout error.
func (g *Gateway) describeWait(call *Call) string {
	switch call.waitLink.getList() {
	case &g.timestamps.epochWaiters, &g.lease.fetchWaiters:
		return "the sequencer"
	case &g.timestamps.cutWaiters:
		return "the primary that raises the standby's cut to the read point"
	case &g.lease.waiters:
		return "the standby that grants its read lease"
	case &g.standbyWaiters:
		return "the standby, which must confirm the durable rows,"
	case &g.lagWaiters:
		return "the standby, whose lag exceeds the limit,"
	}
	for index := range call.requests {
		if request := &call.requests[index]; request.isPending() {
			return fmt.Sprintf("shard %d", request.shard)
		}
	}
	return "a shard leader"
}
