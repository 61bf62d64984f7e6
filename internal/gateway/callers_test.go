package gateway

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/version"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

func (h *harness) submitWithOptions(request *pb.Request, options CallOptions) *reply {
	result, sink := h.newReply()
	h.gateway.Submit(h.gateway.NewCall(request, sink, options))
	h.env.Flush(h.gateway)
	h.answerEpochFetch()
	return result
}

func (h *harness) newSizedCommit(valueBytes int) *pb.Request {
	_, request := h.newCommit(0)
	request.Commit.Mutations[0].Value = make([]byte, valueBytes)
	return request
}

func TestByteRateRefusesOnlyNewWork(t *testing.T) {
	h := newHarness(t)
	options := CallOptions{Caller: h.gateway.GetCallers().GetCaller("uploads"), MaxBytesPerSecond: 1000}
	newGet := func(point *pb.ReadPoint) *pb.Request {
		return &pb.Request{Get: &pb.GetRequest{Keys: [][]byte{findKey(0)}, ReadPoint: point}}
	}
	commit, timestamp := h.newSizedCommit(3000), uint64(h.epoch.Timestamp())
	h.requirePending(h.submitWithOptions(commit, options))
	h.requireError(h.submitWithOptions(newGet(nil), options), pb.Error_THROTTLED, "limit of 1000 bytes per second")
	h.requireError(h.submitWithOptions(newGet(&pb.ReadPoint{Timestamp: timestamp, Timeline: testTimeline, Pinned: true}), options), pb.Error_THROTTLED, "limit")
	h.requirePending(h.submitWithOptions(newGet(&pb.ReadPoint{Timestamp: timestamp, Timeline: testTimeline}), options))
	h.advance(2 * time.Second)
	h.requireError(h.submitWithOptions(newGet(nil), options), pb.Error_THROTTLED, "limit")
	h.advance(200 * time.Millisecond)
	h.requirePending(h.submitWithOptions(newGet(nil), options))

	h.requirePending(h.submitWithOptions(newResolve(commit), options))
	h.requirePending(h.submitWithOptions(newResolve(commit), options))
	h.requireError(h.submitWithOptions(newGet(nil), options), pb.Error_THROTTLED, "limit")
	options.MaxBytesPerSecond = 1 << 20
	h.requirePending(h.submitWithOptions(newGet(nil), options))
}

func TestCallerBelowFairShareExceedsCallLimit(t *testing.T) {
	const callLimit = 8
	h := newHarness(t, func(config *Config, _ *wire.SiteState) { config.MaxInFlightCalls = callLimit })
	countAdmitted := func(name string) (count int) {
		for h.submitWithOptions(h.newSizedCommit(1), CallOptions{Caller: h.gateway.GetCallers().GetCaller(name)}).Response == nil {
			count++
		}
		return count
	}
	require.Equal(t, []int{callLimit, callLimit / 2, 0}, []int{countAdmitted("customs"), countAdmitted("billing"), countAdmitted("customs")})
}

func TestFloodOfContinuingWorkLeavesFairShare(t *testing.T) {
	h := newHarness(t, func(config *Config, _ *wire.SiteState) { config.MaxInFlightCalls = 8 })
	customs, billing := h.gateway.GetCallers().GetCaller("customs"), h.gateway.GetCallers().GetCaller("billing")
	for h.submitWithOptions(newResolve(h.newSizedCommit(1)), CallOptions{Caller: customs}).Response == nil {
	}
	h.requirePending(h.submitWithOptions(h.newSizedCommit(1), CallOptions{Caller: billing}))
}

func TestByteRateCountsEncodedBytesAndDeletedKeys(t *testing.T) {
	h := newHarness(t)
	options := CallOptions{Caller: h.gateway.GetCallers().GetCaller("customs"), MaxBytesPerSecond: 1000}
	request := h.newRangeDeleteCommit("a", "b")
	h.requirePending(h.submitWithOptions(request, options))
	require.EqualValues(t, request.SizeVT(), options.Caller.debtBytes)

	h.answerReads([]*pb.Row{{Key: bytes.Repeat([]byte("a"), 2000)}})
	refused := h.submitWithOptions(h.newSizedCommit(1), options)
	h.requireError(refused, pb.Error_THROTTLED, "limit of 1000 bytes per second")
	require.True(t, refused.Error.ByteRateExceeded)
}

func TestSnapshotRenewalsAddNoDebt(t *testing.T) {
	h := newHarness(t)
	options := CallOptions{Caller: h.gateway.GetCallers().GetCaller("customs"), MaxBytesPerSecond: 1}
	point := &pb.ReadPoint{Timestamp: uint64(h.epoch.Timestamp()), Timeline: testTimeline, Pinned: true, PinId: 1}
	h.requirePending(h.submitWithOptions(&pb.Request{PinSnapshot: &pb.PinSnapshotRequest{ReadPoint: point, TtlMs: 60_000}}, options))
	h.requirePending(h.submitWithOptions(&pb.Request{Get: &pb.GetRequest{Keys: [][]byte{findKey(0)}, ReadPoint: point}}, options))
}

func TestRangeDeleteBelowFairShareGrowsBeyondByteLimit(t *testing.T) {
	const limitBytes = 4 * maxSmallCallBytes
	for _, name := range []string{"customs", "billing"} {
		h := newHarness(t, withDeploymentVersion(version.V4), func(config *Config, _ *wire.SiteState) { config.MaxInFlightBytes = limitBytes })
		callers := h.gateway.GetCallers()
		h.requirePending(h.submitWithOptions(h.newSizedCommit(limitBytes), CallOptions{Caller: callers.GetCaller("customs")}))
		result := h.submitWithOptions(h.newRangeDeleteCommit("{a}0", "{a}9"), CallOptions{Caller: callers.GetCaller(name)})
		h.answerKeyPage(newKeyPage(2 * maxSmallCallBytes / kv.MaxKeyBytes))
		if name == "customs" {
			require.Equal(t, errTooManyBytes, result.GetError())
		} else {
			h.requirePending(result)
		}
	}
}

func TestQueuedReadsIdentifyTheirCaller(t *testing.T) {
	h := newHarness(t, withDeploymentVersion(version.V4))
	options := CallOptions{Caller: h.gateway.GetCallers().GetCaller("billing")}
	pinned := &pb.ReadPoint{Timestamp: uint64(h.epoch.Timestamp()), Timeline: h.gateway.getTimeline(), Pinned: true}
	for _, request := range []*pb.Request{
		{Scan: &pb.ScanRequest{Range: &pb.KeyRange{Shard: new(uint32(0))}}},
		{Get: &pb.GetRequest{Keys: [][]byte{findKey(0)}, ReadPoint: pinned}},
		h.newRangeDeleteCommit("{a}0", "{a}9"),
	} {
		h.requirePending(h.submitWithOptions(request, options))
		requireEqual(t, "Read.Caller", takeMessages[*wire.Read](h, 1)[0].Message.Caller, options.Caller.nameHash)
	}
}
