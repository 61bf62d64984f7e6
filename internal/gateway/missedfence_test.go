package gateway

import (
	"testing"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/actor/actortest"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/gateway/planning"
)

// pauseDuringFence stops the process for as long as a promotion waits for a fenced site. The read lease stays valid.
func (h *harness) pauseDuringFence() {
	h.env.Clock += timing.LeaseMargin
	h.isSequencerFenced = true
}

func (h *harness) newEarlierReadPoint() *pb.ReadPoint {
	return &pb.ReadPoint{Timeline: testTimeline, Timestamp: uint64(h.epoch.Timestamp())}
}

func TestCallAtEarlierReadPointIsRefusedAfterMissedFence(t *testing.T) {
	h := newLeaseHarness(t)
	point := h.newEarlierReadPoint()
	h.pauseDuringFence()
	// The later requests follow a fetch that has shown the fence.
	for _, request := range []*pb.Request{
		newBegin(point), newBypassRequest(), {Get: &pb.GetRequest{Keys: [][]byte{findKey(0)}, ReadPoint: point}},
		{Scan: &pb.ScanRequest{Range: &pb.KeyRange{}, ReadPoint: point}}, {Commit: &pb.CommitRequest{ReadPoint: point}},
	} {
		_, sink := h.newReply()
		requireEqual(t, "the bypass is open", h.gateway.Bypass.PlanRead(newBypassRequest(), sink, &CallOptions{ArrivalTime: h.env.Now()}) != nil, false)
		h.requireError(h.submit(request), pb.Error_WRONG_SITE, "has been fenced")
		takeMessages[*wire.Read](h, 0)
	}
}

func TestCallAtEarlierReadPointWaitsOnlyAfterOldFetch(t *testing.T) {
	h := newLeaseHarness(t)
	point := h.newEarlierReadPoint()
	requireEqual(t, "Begin succeeds without a fetch", h.submitWithoutEpoch(newBegin(point)).GetBegin() != nil, true)
	h.env.Clock += timing.MaxFetchAge
	result := h.submitWithoutEpoch(newBegin(point))
	h.requirePending(result)
	h.answerEpochFetch()
	requireEqual(t, "Begin succeeds after the fetch", result.GetBegin() != nil, true)
}

// The response has waited in a socket during the pause.
func TestFetchFromBeforeMissedFenceStartsNoCall(t *testing.T) {
	h := newLeaseHarness(t)
	point := h.newEarlierReadPoint()
	h.submitWithoutEpoch(newBegin(nil))
	h.env.Clock += timing.LeaseMargin
	h.answerEpochFetch()
	h.requirePending(h.submitWithoutEpoch(newBegin(point)))
}

// The vote precedes the fence. A deposed leader repeats it, or the repeat joins the first call's prepare in that leader or in this gateway.
func TestVoteFromBeforeMissedFenceAcknowledgesNoRepeat(t *testing.T) {
	for _, hasFirstCall := range []bool{false, true} {
		h := newLeaseHarness(t)
		h.advance(timing.LeaseRequestInterval)
		h.grantLease()
		key, request := h.newRepeatableCommit()
		request.Commit.ReadPoint, request.Commit.ReadKeys = h.newEarlierReadPoint(), [][]byte{findKey(0)}
		key.fingerprint = planning.ComputeFingerprint(request.Commit)
		if hasFirstCall {
			h.submit(request.CloneVT())
			takeMessages[*wire.Prepare](h, 1)
		}
		h.pauseDuringFence()
		result := h.submitWithoutEpoch(request)
		h.deliverVote(key, 0, committed, 9)
		h.requirePending(result)
		h.answerEpochFetch()
		h.deliverVote(key, 0, committed, 9)
		h.answerEpochFetch()
		h.requireError(result, pb.Error_OUTCOME_UNKNOWN, "has been fenced")
		requireEqual(t, "the repeat's prepare count", len(actortest.Take[*wire.Prepare](h.env)), 0)
	}
}

func TestResolveReportsUnconfirmedCommitOnlyAfterRecentFetch(t *testing.T) {
	for _, isFenced := range []bool{false, true} {
		h := newLeaseHarness(t)
		h.advance(timing.LeaseRequestInterval)
		h.grantLease()
		key, request := h.newCommit(0)
		h.env.Clock += timing.LeaseMargin
		h.isSequencerFenced = isFenced
		result := h.submitWithoutEpoch(newResolve(request))
		h.deliverVote(key, 0, committed, uint64(h.epoch.Timestamp())+1)
		h.requirePending(result)
		h.answerEpochFetch()
		requireEqual(t, "the commit is reported", result.GetResolve().GetCommitted(), !isFenced)
	}
}
