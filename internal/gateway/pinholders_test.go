package gateway

import (
	"slices"
	"testing"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/kv"
	"github.com/jinhai-freight/plimsoll/internal/wire"
)

func TestPinnedReadAsksEveryNodeOnceBeforeItExpires(t *testing.T) {
	for _, lastFailure := range []wire.Failure{wire.Failure_FAILURE_NONE, wire.Failure_FAILURE_NOT_LEADER} {
		h := newHarness(t)
		pinned := h.submit(&pb.Request{PinSnapshot: &pb.PinSnapshotRequest{TtlMs: 1000}})
		for _, pin := range takeMessages[*wire.Pin](h, 3*testShardCount) {
			h.deliver(pin.To, &wire.ReadResult{Shard: pin.Message.Shard, RequestId: pin.Message.RequestId})
		}
		result := h.submit(&pb.Request{Get: &pb.GetRequest{ReadPoint: pinned.PinSnapshot.ReadPoint, Keys: [][]byte{[]byte("key")}}})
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
