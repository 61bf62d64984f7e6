package gateway

import (
	"runtime/debug"
	"slices"
	"testing"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// submitInSlot returns the response, which the sink copies only if it has a Commit, and the call's slot.
func (h *harness) submitInSlot(request *pb.Request, cache *SlotCache) (*reply, *callSlot) {
	result, sink := h.newReply()
	call := h.gateway.NewCall(request, SinkFunc(func(response *pb.Response) {
		if response.Commit != nil {
			response = response.CloneVT()
		}
		sink(response)
	}), CallOptions{Slots: cache})
	slot := call.slot
	h.gateway.Submit(call)
	h.env.Flush(h.gateway)
	h.answerEpochFetch()
	return result, slot
}

func TestSlotOfASuccessfulCommitIsReusedWithoutChangingItsMessages(t *testing.T) {
	h, cache := newHarness(t), &SlotCache{}
	var previousSlot *callSlot
	for _, shards := range [][]kv.ShardID{{0, 1, 2}, {3}, {1, 2}, {0, 1, 2, 3}} {
		key, request := h.newCommit(shards...)
		result, slot := h.submitInSlot(request, cache)
		if previousSlot != nil {
			requireEqual(t, "slot", slot, previousSlot)
		}
		for _, sent := range takeMessages[*wire.Prepare](h, len(shards)) {
			h.requirePending(result)
			expected := sent.Message.String()
			t.Cleanup(func() { requireEqual(t, "prepare", sent.Message.String(), expected) })
			h.deliverVote(key, sent.Message.Shard, prepared, 7)
		}
		requireEqual(t, "commit timestamp", result.GetCommit().GetCommitTimestamp(), 7)
		previousSlot = slot
	}
}

func TestSlotOfAFailedCommitIsNotReused(t *testing.T) {
	h, cache := newHarness(t), &SlotCache{}
	key, request := h.newCommit(0)
	result, failedSlot := h.submitInSlot(request, cache)
	h.deliverRefusal(key, 0, wire.Failure_FAILURE_CONFLICT, nil)
	h.requireError(result, pb.Error_CONFLICT, "")

	_, request = h.newCommit(0)
	_, slot := h.submitInSlot(request, cache)
	requireEqual(t, "the slot is reused", slot == failedSlot, false)
}

func TestSlotOfAGetIsReusedOnlyIfItsResponseWasCopied(t *testing.T) {
	h, cache := newHarness(t), &SlotCache{}
	var slots []*callSlot
	for _, valueBytes := range []int{1, maxBypassValueBytes + 1, 2} {
		result, sink := h.newReply()
		call := h.gateway.NewCall(&pb.Request{Get: &pb.GetRequest{Keys: [][]byte{findKey(0)}}}, sink, CallOptions{Slots: cache})
		slots = append(slots, call.slot)
		h.gateway.Submit(call)
		h.env.Flush(h.gateway)
		h.answerEpochFetch()
		read := takeMessages[*wire.Read](h, 1)[0].Message
		h.deliver(2, &wire.ReadResult{RequestId: read.RequestId, Values: []*pb.Value{{Value: make([]byte, valueBytes)}}})
		requireEqual(t, "value size", len(result.Get.Values[0].Value), valueBytes)
		requireEqual(t, "key of the sent message", string(read.Keys[0]), string(findKey(0)))
	}
	requireEqual(t, "the slot of a small value is reused", slots[1] == slots[0], true)
	requireEqual(t, "the slot of a large value is reused", slots[2] == slots[1], false)
}

// Another gateway can complete the transaction while this one still holds back the late prepares.
func TestCommitThatEndsBeforeItsEpochLeavesNoReferenceToItsSlot(t *testing.T) {
	h, cache := newHarness(t), &SlotCache{}
	key, request := h.newCommit(0, 1)
	h.gateway.Submit(h.gateway.NewCall(request, SinkFunc(func(*pb.Response) {}), CallOptions{Slots: cache}))
	h.deliverVote(key, 1, committed, 7)
	requireEqual(t, "transactions that await an epoch", h.gateway.coordinator.awaitingEpoch.Len(), 0)
	requireEqual(t, "free slots", len(h.gateway.calls.slots.free), 1)
}

func TestTableSeparatesTheRequestsWithOneID(t *testing.T) {
	var table transactionTable
	transactions := make([]transaction, 4)
	for index := range transactions {
		transactions[index].transactionKey = transactionKey{kv.TxnID{High: 1}, kv.Fingerprint(index)}
		table.add(&transactions[index])
	}
	isRemoved := map[int]bool{}
	for _, removed := range []int{1, 3, 0, 2} {
		table.remove(&transactions[removed])
		isRemoved[removed] = true
		for index := range transactions {
			requireEqual(t, "the table has the transaction", table.find(transactions[index].transactionKey) == &transactions[index], !isRemoved[index])
		}
	}
	requireEqual(t, "ID count", table.byID.Len(), 0)
}

func TestCallKeepsNoMemoryOfTheDecoder(t *testing.T) {
	d := newFreightDriver(t, true)
	request := newDirectGet(1, [][]byte{[]byte("key")}, &pb.ReadPoint{Timeline: testTimeline}, false)
	decoded, _ := d.decoder.Decode(wire.Marshal(request))
	call := d.gateway.NewCall(decoded, d, CallOptions{})
	d.decoder.Reset()
	requireEqual(t, "timeline", call.readPoint.Timeline, testTimeline)
	d.gateway.Submit(call)
	requireEqual(t, "key", string(takeMessages[*wire.Read](d.harness, 1)[0].Message.Keys[0]), "key")
}

func TestReadThatTheGatewayTakesOverIsNotReused(t *testing.T) {
	h := newBypassHarness(t)
	_, delayed := h.startBypass()
	expected := delayed.String()
	h.advance(timing.RequestRetransmitTimeout + timing.TickInterval)
	h.env.Sent = nil
	for range ringSlotCount {
		_, read := h.startBypass()
		h.answerEpochFetch()
		requireEqual(t, "FinishRead", h.gateway.Bypass.FinishRead(newDirectResult(read, h.epoch.Timestamp()), h.env.Now()), true)
	}
	requireEqual(t, "the message in the worker's mailbox", delayed.String(), expected)
}

func TestSteadyCommitAllocatesOnlyForItsMessages(t *testing.T) {
	d := newFreightDriver(t, true)
	d.runRound()
	// A commit has a list of read keys or of conditions. One across shards also has its participants and its decisions.
	const maxAllocationsPerCommit = 3
	if count := testing.AllocsPerRun(20, d.runRound) / freightCommitCount; count > maxAllocationsPerCommit && !isRaceDetectorEnabled() {
		t.Errorf("a commit takes %.1f allocations, expected at most %d", count, maxAllocationsPerCommit)
	}
}

// isRaceDetectorEnabled reports whether pools drop their elements at random.
func isRaceDetectorEnabled() bool {
	info, _ := debug.ReadBuildInfo()
	return slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
}
