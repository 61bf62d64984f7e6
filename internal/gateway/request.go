package gateway

import (
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// shardRequest is a call's exchange with one shard, matched to its answer by a
// request ID. A call uses it for successive messages, each under a new ID.
type shardRequest struct {
	exchange
	call *Call
	// index is the position in call.requests.
	index int
	id    uint64
	// pinHolders are the nodes that redirectToPinHolder has not tried yet.
	pinHolders  []kv.NodeID
	pinEvidence pinEvidence
}

// resultHandler is an operation that sends shardRequests.
type resultHandler interface {
	handleResult(s *services, request *shardRequest, result *wire.ReadResult)
}

// allocateSlice returns length zero elements: those of unused if it has enough, and otherwise new ones.
func allocateSlice[Element any](unused []Element, length int) []Element {
	if length <= len(unused) {
		return unused[:length]
	}
	return make([]Element, length)
}

// allocateRequests gives call one shardRequest for each of shards.
func (call *Call) allocateRequests(shards []kv.ShardID) {
	call.requests = allocateSlice(call.requests, len(shards))
	for index, shard := range shards {
		request := &call.requests[index]
		request.shard, request.call, request.index = shard, call, index
	}
}

// requestTable sends shardRequests, and holds those that await an answer.
type requestTable struct {
	router *router
	view   *siteView
	byID   map[uint64]*shardRequest
	lastID uint64
}

// registerRequest returns the request ID for the message that the caller sends next.
func (t *requestTable) registerRequest(request *shardRequest) uint64 {
	request.call.pendingCount++
	return t.assignRequestID(request)
}

func (t *requestTable) assignRequestID(request *shardRequest) uint64 {
	t.lastID++
	request.id = t.lastID
	t.byID[request.id] = request
	return request.id
}

func (t *requestTable) cancelRequest(request *shardRequest) {
	if request.isPending() {
		request.call.pendingCount--
		t.stopRequest(request)
	}
}

func (t *requestTable) stopRequest(request *shardRequest) {
	request.stop()
	delete(t.byID, request.id)
}

// startRead completes read with its call's read point and sends it.
func (t *requestTable) startRead(request *shardRequest, read *wire.Read) {
	t.registerRead(request, read)
	t.router.startExchange(&request.exchange, read)
}

// registerRead completes read with its call's read point and a request ID.
func (t *requestTable) registerRead(request *shardRequest, read *wire.Read) {
	call := request.call
	read.Shard, read.RequestId = uint32(request.shard), t.registerRequest(request)
	read.Timestamp, read.Timeline = uint64(call.timestamp), t.view.getTimeline()
	read.StrictByteLimit, request.isLarge = true, call.reservation.isLarge()
	read.Standby, read.Pinned = call.readPoint.GetStandby(), call.readPoint.GetPinned()
	if read.Range != nil || read.Pinned {
		read.Caller = call.caller.getNameHash()
	}
}

func (g *Gateway) handleReadResult(from kv.NodeID, result *wire.ReadResult) {
	request := g.requests.byID[result.RequestId]
	if request == nil {
		g.resubmitBypassedRead(result.RequestId)
		return
	}
	if request.includesFollowers && from != g.router.routes[request.shard].leader {
		return
	}
	if request.call.readPoint.GetPinned() && g.redirectToPinHolder(request, from, result) {
		return
	}
	get, isGet := request.call.operation.(*getOperation)
	if result.Failure == wire.Failure_FAILURE_NOT_LEADER {
		g.router.invalidateRoute(request.shard, from)
		if !isGet || !get.isDirect {
			return
		}
	}
	if check := request.call.bindingCheck; check != nil && request == &check.request {
		g.finishBindingCheck(check, result)
		return
	}
	g.requests.cancelRequest(request)
	request.call.standby.timestamp = max(request.call.standby.timestamp, kv.Timestamp(result.UnconfirmedTimestamp))
	if isGet && len(result.FailedKey) > 0 {
		get.handleLockRefusal(g.services, request, result.Failure, result.FailedKey)
		return
	}
	if _, isPin := request.call.operation.(*pinOperation); result.Failure != wire.Failure_FAILURE_NONE && request.replica == 0 && !isPin {
		g.calls.finishCall(request.call, convertFailure(result.Failure, nil))
		return
	}
	g.calls.fanOut.refundResult(&request.call.fanOut, result)
	request.call.operation.(resultHandler).handleResult(g.services, request, result)
}
