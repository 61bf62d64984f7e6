package gateway

import (
	"testing"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// newBypassHarness makes the gateway's node the leader of shard 0.
func newBypassHarness(t *testing.T) *harness {
	h := newHarness(t)
	h.deliver(1, &wire.Leaders{Shards: []uint32{0}, Terms: []uint64{2}})
	return h
}

func newBypassRequest() *pb.Request {
	return newDirectGet(9, [][]byte{findKey(0)}, &pb.ReadPoint{Timeline: testTimeline}, false)
}

func (h *harness) startBypass() (*reply, *wire.Read) {
	result, sink := h.newReply()
	h.gateway.Bypass.StartReads([]*wire.Read{h.gateway.Bypass.PlanRead(newBypassRequest(), sink, &CallOptions{ArrivalTime: h.env.Now()})})
	sent := takeMessages[*wire.Read](h, 1)[0]
	h.env.Flush(h.gateway)
	return result, sent.Message
}

func newDirectResult(read *wire.Read, timestamp kv.Timestamp) *wire.ReadResult {
	return &wire.ReadResult{
		RequestId: read.RequestId, Values: []*pb.Value{{Found: true}}, Timestamp: uint64(timestamp),
		LeaderToken: 5, PendingFetch: read.PendingFetch, Voters: []uint64{1, 2, 3}, Leader: 1, Term: 2,
	}
}

func TestBypassedReadHasTheResponseOfAnOrdinaryOne(t *testing.T) {
	h, ordinary := newBypassHarness(t), newBypassHarness(t)
	timestamp := (h.epoch + 1).Timestamp()
	expected := ordinary.submitWithoutEpoch(newBypassRequest())
	ordinary.deliver(1, newDirectResult(takeMessages[*wire.Read](ordinary, 1)[0].Message, timestamp))

	actual, read := h.startBypass()
	requireEqual(t, "FinishRead", h.gateway.Bypass.FinishRead(newDirectResult(read, timestamp), h.env.Now()), true)
	requireEqual(t, "response", actual.String(), expected.String())

	_, commit := h.newCommit(0)
	commit.Commit.ReadKeys, commit.Commit.ReadPoint = [][]byte{findKey(0)}, actual.Get.ReadPoint
	h.submitWithoutEpoch(commit)
	takeMessages[*wire.Prepare](h, 1)
}

func TestBypassedReadNamesAFetchThatHasNotBeenSent(t *testing.T) {
	h := newBypassHarness(t)
	_, first := h.startBypass()
	_, second := h.startBypass()
	for _, read := range []*wire.Read{first, second} {
		h.answerEpochFetch()
		requireEqual(t, "announced fetch", takeMessages[*wire.FetchResult](h, 1)[0].Message.Number, read.PendingFetch)
	}
}

func TestGatewayTakesOverABypassedReadThatDoesNotSucceed(t *testing.T) {
	for name, interrupt := range map[string]func(*harness, *wire.Read){
		"timeout":    func(h *harness, _ *wire.Read) { h.advance(timing.RequestRetransmitTimeout) },
		"new leader": func(h *harness, _ *wire.Read) { h.deliver(2, &wire.Leaders{Shards: []uint32{0}, Terms: []uint64{3}}) },
		"large value": func(h *harness, read *wire.Read) {
			result := &wire.ReadResult{RequestId: read.RequestId, NextBytes: read.ByteLimit + 1}
			requireEqual(t, "FinishRead", h.gateway.Bypass.FinishRead(result, h.env.Now()), false)
			h.deliver(1, result)
		},
	} {
		t.Run(name, func(t *testing.T) {
			h := newBypassHarness(t)
			result, read := h.startBypass()
			interrupt(h, read)
			h.advance(2 * timing.TickInterval)
			requireEqual(t, "FinishRead after the takeover", h.gateway.Bypass.FinishRead(newDirectResult(read, h.epoch.Timestamp()), h.env.Now()), false)
			h.requirePending(result)
			repeated := takeMessages[*wire.Read](h, 1)[0]
			h.deliver(repeated.To, newDirectResult(repeated.Message, h.epoch.Timestamp()))
			requireEqual(t, "response ID", result.Id, 9)
			requireEqual(t, "value count", len(result.Get.GetValues()), 1)
		})
	}
}

func TestBypassedReadsCountTowardTheLimitOnCalls(t *testing.T) {
	h := newBypassHarness(t)
	h.gateway.calls.overload.callLimit = 2
	h.env.Flush(h.gateway)
	_, first := h.startBypass()
	h.startBypass()
	h.requireError(h.submitWithoutEpoch(newBypassRequest()), pb.Error_THROTTLED, "too many requests")

	h.gateway.Bypass.FinishRead(newDirectResult(first, h.epoch.Timestamp()), h.env.Now())
	h.startBypass()
	requireEqual(t, "calls in flight", h.gateway.GetStats().InFlightCount.Load(), 2)
}

func TestBypassedReadsCountTowardTheFairShareOfTheirCaller(t *testing.T) {
	h := newBypassHarness(t)
	h.gateway.calls.overload.callLimit = 2
	h.env.Flush(h.gateway)
	busy, idle := CallOptions{Caller: h.gateway.GetCallers().GetCaller("busy")}, CallOptions{Caller: h.gateway.GetCallers().GetCaller("idle")}
	for range 2 {
		h.gateway.Bypass.PlanRead(newBypassRequest(), nil, &busy)
	}
	h.env.Flush(h.gateway)
	submit := func(options CallOptions) *reply {
		result, sink := h.newReply()
		h.gateway.Submit(h.gateway.NewCall(newBypassRequest(), sink, options))
		return result
	}
	h.requireError(submit(busy), pb.Error_THROTTLED, "too many requests")
	h.requirePending(submit(idle))
}

func TestGatewayTakesOverTheReadsBeyondTheRing(t *testing.T) {
	h := newBypassHarness(t)
	for range ringSlotCount + 1 {
		h.startBypass()
	}
	h.advance(timing.RequestRetransmitTimeout + timing.TickInterval)
	requireEqual(t, "bypassed reads", h.gateway.Bypass.countReads(), 0)
	requireEqual(t, "reads beyond the ring", h.gateway.Bypass.overflowCount.Load(), 0)
	requireEqual(t, "calls in flight", h.gateway.GetStats().InFlightCount.Load(), ringSlotCount+1)
}

func TestBypassTakesEveryFormOfADirectRead(t *testing.T) {
	deferring := newDirectGet(2, [][]byte{findKey(0)}, &pb.ReadPoint{}, true)
	deferring.Get.DefersStandbyWait = true
	for _, request := range []*pb.Request{
		deferring,
		newDirectGet(0, [][]byte{findKey(0)}, nil, false),
		newDirectGet(1<<40, [][]byte{findKey(0)}, &pb.ReadPoint{}, true),
		newDirectGet(1, [][]byte{append([]byte("{"+string(findKey(0))+"}"), make([]byte, 200)...)}, &pb.ReadPoint{Timeline: testTimeline}, true),
	} {
		if newBypassHarness(t).gateway.Bypass.PlanRead(request, nil, &CallOptions{}) == nil {
			t.Errorf("the bypass has refused {%v}", request)
		}
	}
}

func TestBypassLeavesOtherRequestsToTheGateway(t *testing.T) {
	for name, change := range map[string]func(*harness, *pb.Request){
		"other leader":     func(_ *harness, r *pb.Request) { r.Get.Keys[0] = findKey(1) },
		"invalid key":      func(_ *harness, r *pb.Request) { r.Get.Keys[0] = nil },
		"other timeline":   func(_ *harness, r *pb.Request) { r.Get.ReadPoint.Timeline++ },
		"timestamp":        func(_ *harness, r *pb.Request) { r.Get.ReadPoint.Timestamp = 1 },
		"standby":          func(_ *harness, r *pb.Request) { r.Get.ReadPoint.Standby = true },
		"empty binding":    func(_ *harness, r *pb.Request) { r.Get.ReadPoint.Binding = &pb.LeaderBinding{} },
		"lock":             func(_ *harness, r *pb.Request) { r.Get.LockOwner = 1 },
		"second operation": func(_ *harness, r *pb.Request) { r.Begin = &pb.BeginRequest{} },
		"withdrawn node":   func(h *harness, _ *pb.Request) { h.deliver(1, &wire.Liveness{Withdrawn: true}) },
		"silent sequencer": func(h *harness, _ *pb.Request) {
			h.startBypass()
			for range maxHealthyTickCount + 1 {
				h.env.Advance(h.gateway, timing.TickInterval)
			}
		},
		"overload": func(h *harness, _ *pb.Request) {
			h.gateway.calls.overload.callLimit = 2
			h.startBypass()
			h.submitWithoutEpoch(newBypassRequest())
		},
		"full bypass": func(h *harness, _ *pb.Request) {
			for range bypassSlotCount {
				if h.gateway.Bypass.PlanRead(newBypassRequest(), nil, &CallOptions{}) == nil {
					t.Fatal("the bypass is full before all slots are in use")
				}
			}
		},
	} {
		h, request := newBypassHarness(t), newBypassRequest()
		change(h, request)
		requireEqual(t, "read with "+name, h.gateway.Bypass.PlanRead(request, nil, &CallOptions{ArrivalTime: h.env.Now()}), nil)
	}
}
