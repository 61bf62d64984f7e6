package gateway

import (
	"cmp"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

// timestampSource chooses or checks the timestamps of calls (T1, T4).
type timestampSource struct {
	view   *siteView
	epochs *epochFetcher
	bypass *ReadBypass
	calls  *callTable
	cut    cutClock
	// resume continues a call that has its timestamp.
	resume func(*Call)
	// These calls wait for a fetch, or for the standby's cut to rise.
	epochWaiters, cutWaiters list[Call]
}

// acquireTimestamp sets call.timestamp from its read point and resumes it, now or later.
func (t *timestampSource) acquireTimestamp(call *Call) {
	requested := kv.Timestamp(call.readPoint.GetTimestamp())
	if requested.Epoch() > t.epochs.newest {
		t.epochs.newest = max(t.epochs.newest, t.bypass.getEpoch())
	}
	switch {
	case call.readPoint.GetStandby():
		t.acquireStandbyTimestamp(call)
	case requested != 0 && t.epochs.newest != 0 && requested.Epoch() <= t.epochs.newest:
		call.timestamp = requested
		t.resumeAtReadPoint(call)
	default:
		t.awaitFreshEpoch(call)
	}
}

// awaitFreshEpoch resumes call after a fetch that has not been sent yet.
func (t *timestampSource) awaitFreshEpoch(call *Call) {
	call.fetch = t.epochs.requestFetch()
	t.epochWaiters.pushBack(&call.waitLink, call)
}

// resumeEpochWaiters follows a fetch that has returned epoch.
func (t *timestampSource) resumeEpochWaiters(epoch kv.Epoch) {
	for t.epochWaiters.Len() > 0 && t.epochs.isServed(t.epochWaiters.peekFront().fetch) {
		prefetchNextCall(&t.epochWaiters)
		t.useFreshEpoch(t.epochWaiters.popFront(), epoch)
	}
}

// useFreshEpoch resumes call with an epoch from a fetch that was sent after its operation began.
func (t *timestampSource) useFreshEpoch(call *Call, epoch kv.Epoch) {
	call.timestamp = cmp.Or(kv.Timestamp(call.readPoint.GetTimestamp()), epoch.Timestamp())
	if call.timestamp.Epoch() > t.epochs.newest {
		t.calls.finishCall(call, newError(pb.Error_INVALID_ARGUMENT,
			"read_point.timestamp %d is above the newest timestamp %d of this timeline", call.timestamp, epoch.Timestamp()))
		return
	}
	t.resumeAtReadPoint(call)
}

// resumeAtReadPoint follows the check of call.timestamp (T4). Only a commit that lists no range can do without the final timestamp of a direct read.
func (t *timestampSource) resumeAtReadPoint(call *Call) {
	commit, isCommit := call.operation.(*commitOperation)
	if readsRows := !isCommit || commit.isExpanding(); readsRows && getBinding(call.readPoint).GetPendingFetch() != 0 {
		t.calls.requests.queryBoundLeader(call)
		return
	}
	t.resume(call)
}

func (t *timestampSource) acquireStandbyTimestamp(call *Call) {
	requested, visibleCut := call.readPoint.Timestamp, t.view.progress.GetVisibleCut()
	confirmedCut := t.view.progress.GetCut()
	if t.view.site.IsUnadmittedStandby() {
		confirmedCut = visibleCut
	}
	switch {
	case requested != 0 && requested <= confirmedCut:
		call.timestamp = kv.Timestamp(requested)
	case requested == 0 && visibleCut != 0 && visibleCut >= call.readPoint.MinTimestamp:
		call.timestamp = kv.Timestamp(visibleCut)
	default:
		t.cutWaiters.pushBack(&call.waitLink, call)
		return
	}
	if call.cutWallTime = t.cut.getCutWallTime(t.view.progress); requested == 0 {
		if err := t.cut.checkAge(call.readPoint, call.cutWallTime, t.view.site); err != nil {
			t.calls.finishCall(call, err)
			return
		}
	}
	t.resume(call)
}

// beginOperation serves Begin.
type beginOperation struct{}

func (beginOperation) start(s *services, call *Call) { s.timestamps.acquireTimestamp(call) }

func (beginOperation) resume(s *services, call *Call) {
	epoch := call.timestamp.Epoch()
	call.response.Begin = &pb.BeginResponse{
		ReadPoint:     s.newReadPoint(call),
		TransactionId: kv.NewTaggedTxnID(epoch, s.clientTimeline, s.sequences.generateSequence(epoch)).Append(nil),
	}
	s.calls.finishCall(call, nil)
}

// completeReadPoint continues call, whose read point came from a direct read, at the final timestamp.
func (t *timestampSource) completeReadPoint(call *Call, timestamp kv.Timestamp) {
	timestamp = max(timestamp, call.timestamp)
	call.bindingCheck, call.readPoint = nil, call.readPoint.CloneVT()
	call.readPoint.Timestamp, call.readPoint.Binding.PendingFetch = uint64(timestamp), 0
	call.timestamp, t.epochs.newest = timestamp, max(t.epochs.newest, timestamp.Epoch())
	t.resume(call)
}
