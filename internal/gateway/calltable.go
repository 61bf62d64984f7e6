package gateway

import (
	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/actor"
	"github.com/jinhai-freight/plimsoll/internal/base/stagetime"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
)

// callTable holds the calls between Submit and their reply, and the capacity that they occupy.
type callTable struct {
	env         actor.Env
	stats       *Stats
	requests    *requestTable
	overload    overloadLimiter
	reads       readBudget
	fanOut      fanOutBudget
	largeWrites largeWriteWindow
	pacer       writePacer
	slots       slotPool
	// waitForStandby is services.waitForStandby.
	waitForStandby func(call *Call, err *pb.Error) bool

	// Every unfinished call is in one of these queues.
	ordinary, pins, digests timeoutQueue[Call]
	// woundable has the Gets that are requesting several locks, by lock owner.
	woundable map[uint64]*Call
	// lockRenewals has the same Gets, in the order of their next renewal.
	lockRenewals timeoutQueue[Call]
}

func newCallTable(env actor.Env, config Config, stats *Stats, requests *requestTable) *callTable {
	return &callTable{
		env: env, stats: stats, requests: requests,
		overload:    newOverloadLimiter(config),
		reads:       newReadBudget(config),
		fanOut:      fanOutBudget{limitBytes: fanOutLimitFactor * config.MaxInFlightBytes},
		largeWrites: newLargeWriteWindow(),
		ordinary:    timeoutQueue[Call]{timeout: timing.GatewayCallTimeout},
		pins:        timeoutQueue[Call]{timeout: timing.PinTimeout},
		digests:     timeoutQueue[Call]{timeout: timing.DigestTimeout},
		woundable:   make(map[uint64]*Call),

		lockRenewals: timeoutQueue[Call]{timeout: timing.LockRenewalAge},
	}
}

// finishCall releases what call holds and replies with err or, if err is nil, with call.response.
func (t *callTable) finishCall(call *Call, err *pb.Error) {
	if call.isFinished || call.standby.isPresent() && t.waitForStandby(call, err) {
		return
	}
	call.isFinished = true
	call.timeoutLink.unlink()
	call.waitLink.unlink()
	for index := range call.requests {
		t.requests.cancelRequest(&call.requests[index])
	}
	if call.bindingCheck != nil {
		t.requests.stopRequest(&call.bindingCheck.request)
	}
	if get, isGet := call.operation.(*getOperation); isGet && get.lock.phase != lockPhaseDone {
		get.lock.setPhase(t, call, lockPhaseDone)
	}
	if pin, isPin := call.operation.(*pinOperation); isPin && err != nil {
		pin.releaseAfterFailure(t.requests, call)
	}
	call.settleRangeDelete(err)
	t.overload.removeCall(call, err)
	t.reads.release(&call.reservation)
	t.fanOut.release(&call.fanOut)
	if call.largeWrite != nil {
		t.largeWrites.release(*call.largeWrite, err == nil, t.env.Now())
	}
	t.sendResponse(call, err)
	if call.slot != nil && err == nil {
		t.slots.finished = append(t.slots.finished, call.slot)
	}
}

// finishRead replies to a successful Get or Scan.
func (t *callTable) finishRead(call *Call, indicatesLoad bool) {
	if check := call.bindingCheck; check != nil && check.request.isPending() {
		check.hasResponse = true
		return
	}
	t.stats.ReadCount.Add(1)
	t.recordLatency(call, &t.stats.ReadLatency, indicatesLoad && !call.reservation.isLarge())
	t.finishCall(call, nil)
}

func (t *callTable) sendResponse(call *Call, err *pb.Error) {
	if call.isAnswered {
		return
	}
	if call.isAnswered = true; err != nil {
		// A read may have its result already, while its binding check has failed.
		call.response.Error, call.response.Get, call.response.Scan = err, nil, nil
		// So may a commit or a resolution whose wait for the standby has failed.
		call.response.Commit, call.response.Resolve = nil, nil
		t.stats.ErrorCounts[err.Code].Add(1)
		if call.caller != nil && err.Code == pb.Error_THROTTLED {
			call.caller.ThrottledCount.Add(1)
		}
	} else if call.maxBytesPerSecond != 0 {
		call.chargeBytes(call.response.SizeVT(), t.env.Now())
	}
	if err != nil && call.fanOut.byteCount > 0 {
		// A refusal that waits to be sent must not retain the call's state for each shard.
		call.sink.Reply(&pb.Response{Id: call.response.Id, Error: err})
		return
	}
	if err == nil && call.slot != nil {
		call.replyFromSlot()
	} else {
		call.sink.Reply(&call.response)
	}
}

// abandonCall fails call with err, or with OUTCOME_UNKNOWN if it is a commit that may have taken effect.
func (t *callTable) abandonCall(call *Call, err *pb.Error) {
	if call.mayHaveCommitted {
		err = &pb.Error{Code: pb.Error_OUTCOME_UNKNOWN, Message: err.Message}
	}
	t.finishCall(call, err)
}

func (t *callTable) abandonCalls(err *pb.Error) {
	for _, queue := range t.listCallQueues() {
		queue.drain(func(call *Call) { t.abandonCall(call, err) })
	}
}

func (t *callTable) listCallQueues() [3]*timeoutQueue[Call] {
	return [...]*timeoutQueue[Call]{&t.ordinary, &t.pins, &t.digests}
}

// recordLatency adds a successful call to histogram and, unless its latency
// includes a wait for something other than capacity, to overload control.
func (t *callTable) recordLatency(call *Call, histogram *stagetime.Histogram, indicatesLoad bool) {
	latency := max(0, t.env.Now()-call.arrivalTime)
	histogram.Record(latency, 1)
	if indicatesLoad && call.largeWrite == nil {
		t.overload.recordLatency(latency)
	}
}

// growCall adds the byteCount that a commit also writes to its memory and to its caller's rates,
// unless a request of the resulting size would be refused.
func (t *callTable) growCall(call *Call, byteCount int) *pb.Error {
	callLimit, byteLimit := t.overload.getLimits(call.priority)
	if byteCount > maxSmallCallBytes && t.overload.byteCount-call.byteCount >= byteLimit && !t.overload.isBelowFairShare(call.caller, callLimit, byteLimit) {
		t.stats.OverloadRefusalCount.Add(1)
		return errTooManyBytes
	}
	if call.maxBytesPerSecond != 0 {
		call.chargeBytes(byteCount, t.env.Now())
	}
	if call.isPaced() {
		call.caller.pacing.usedBytes += byteCount
	}
	call.byteCount, t.overload.byteCount = call.byteCount+byteCount, t.overload.byteCount+byteCount
	t.overload.addCallerUsage(call.caller, 0, byteCount)
	if share := call.largeWrite; share != nil {
		share.byteCount, t.largeWrites.usedBytes = share.byteCount+byteCount, t.largeWrites.usedBytes+byteCount
	}
	return nil
}

// continueRead runs sendReads once call may hold totalBytes of results, or refuses call.
func (t *callTable) continueRead(call *Call, totalBytes int, sendReads func()) {
	t.reads.reserve(&call.reservation, totalBytes, t.env.Now(), func(isGranted bool) {
		if isGranted {
			sendReads()
		} else {
			t.stats.OverloadRefusalCount.Add(1)
			t.finishCall(call, errTooManyReadBytes)
		}
	})
}
