package gateway

import (
	"slices"
	"testing"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// submitPinnedRead pins a snapshot, and reads one key from it.
func submitPinnedRead(h *harness) *reply {
	pinned := h.submit(&pb.Request{PinSnapshot: &pb.PinSnapshotRequest{TtlMs: 1000}})
	for _, pin := range takeMessages[*wire.Pin](h, 3*testShardCount) {
		h.deliver(pin.To, &wire.ReadResult{Shard: pin.Message.Shard, RequestId: pin.Message.RequestId})
	}
	return h.submit(&pb.Request{Get: &pb.GetRequest{ReadPoint: pinned.PinSnapshot.ReadPoint, Keys: [][]byte{[]byte("key")}}})
}

func TestLivePinIsUnavailableWhileItsHolderMayBeDown(t *testing.T) {
	for _, test := range []struct {
		hasPin, hasPinEnded bool
		expected            pb.Error_Code
	}{
		{hasPin: true, expected: pb.Error_UNAVAILABLE},
		{hasPin: true, hasPinEnded: true, expected: pb.Error_UNAVAILABLE},
		{expected: pb.Error_UNAVAILABLE},
		{hasPinEnded: true, expected: pb.Error_SNAPSHOT_EXPIRED},
	} {
		h := newHarness(t)
		result := submitPinnedRead(h)
		read, liveness := takeMessages[*wire.Read](h, 1)[0], &wire.Liveness{}
		for _, node := range h.gateway.requests.listPinHolders(0, read.To) {
			liveness.Dead = append(liveness.Dead, uint32(node))
		}
		h.deliver(1, liveness)
		h.deliver(read.To, &wire.ReadResult{RequestId: read.Message.RequestId, Failure: wire.Failure_FAILURE_EXPIRED, HasPin: test.hasPin, HasPinEnded: test.hasPinEnded})
		h.requireError(result, test.expected, "shard")
	}
}

func TestPinnedReadAsksEveryNodeOnceBeforeItExpires(t *testing.T) {
	for _, lastFailure := range []wire.Failure{wire.Failure_FAILURE_NONE, wire.Failure_FAILURE_NOT_LEADER} {
		h := newHarness(t)
		result := submitPinnedRead(h)
		var asked []kv.NodeID
		for nodes := h.gateway.site.ListLocalNodes(); len(asked) < len(nodes); {
			h.requirePending(result)
			read := takeMessages[*wire.Read](h, 1)[0]
			requireEqual(t, "the node was asked before", slices.Contains(asked, read.To), false)
			answer := &wire.ReadResult{RequestId: read.Message.RequestId, Failure: wire.Failure_FAILURE_EXPIRED, Values: []*pb.Value{{Found: true}}}
			if asked = append(asked, read.To); len(asked) == len(nodes) {
				answer.Failure = lastFailure
			}
			h.deliver(read.To, answer)
		}
		if lastFailure == wire.Failure_FAILURE_NONE {
			requireEqual(t, "found", result.Get.Values[0].Found, true)
		} else {
			h.requireError(result, pb.Error_SNAPSHOT_EXPIRED, "")
		}
	}
}

func TestUnansweredPinFailsBeforeTheClientTimesOut(t *testing.T) {
	h := newHarness(t)
	result := h.submit(&pb.Request{PinSnapshot: &pb.PinSnapshotRequest{TtlMs: 1000}})
	h.advance(timing.AppliedWaitTimeout + timing.MaxRetransmitInterval)
	h.requirePending(result)
	h.advance(timing.ClientCallTimeout - timing.GatewayCallTimeout - timing.AppliedWaitTimeout - timing.MaxRetransmitInterval)
	h.requireError(result, pb.Error_UNAVAILABLE, "no answer from shard 0")
}

func TestUnansweredRenewalFailsWithinItsTTL(t *testing.T) {
	h := newHarness(t)
	pinned := h.submit(&pb.Request{PinSnapshot: &pb.PinSnapshotRequest{TtlMs: 1000}})
	for _, pin := range takeMessages[*wire.Pin](h, 3*testShardCount) {
		h.deliver(pin.To, &wire.ReadResult{Shard: pin.Message.Shard, RequestId: pin.Message.RequestId})
	}
	result := h.submit(&pb.Request{PinSnapshot: &pb.PinSnapshotRequest{ReadPoint: pinned.PinSnapshot.ReadPoint, TtlMs: 1000}})
	h.advance(200 * time.Millisecond)
	h.requirePending(result)
	h.advance(100 * time.Millisecond)
	h.requireError(result, pb.Error_UNAVAILABLE, "no answer from shard 0")
}
