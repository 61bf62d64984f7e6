package gateway

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/actor/actortest"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

func TestCopiesOfRangesTakeOnlyTheirCallersShare(t *testing.T) {
	const requestLimitBytes, requestCount = 1 << 20, 100
	bounds := &pb.KeyRange{Start: bytes.Repeat([]byte("a"), kv.MaxKeyBytes), End: bytes.Repeat([]byte("b"), kv.MaxKeyBytes)}
	for name, request := range map[string]*pb.Request{
		"scan": {Scan: &pb.ScanRequest{Range: bounds, Limit: 1}},
		"lock": {Get: &pb.GetRequest{LockOwner: 1, LockRanges: []*pb.KeyRange{bounds}}},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t, func(config *Config, _ *wire.SiteState) { config.MaxInFlightBytes = requestLimitBytes })
			takeRequestIDs := func() (ids []uint64) {
				for _, sent := range actortest.Take[*wire.Read](h.env) {
					ids = append(ids, sent.Message.RequestId)
				}
				for _, sent := range actortest.Take[*wire.Lock](h.env) {
					ids = append(ids, sent.Message.RequestId)
				}
				return ids
			}
			var last *reply
			for range requestCount {
				last = h.submitWithOptions(request, CallOptions{Caller: h.gateway.GetCallers().GetCaller("customs")})
			}
			started := takeRequestIDs()
			require.Less(t, len(started)*bounds.SizeVT(), fanOutLimitFactor*requestLimitBytes)
			h.requirePending(last)

			h.submitWithOptions(request, CallOptions{Caller: h.gateway.GetCallers().GetCaller("billing")})
			require.Len(t, takeRequestIDs(), testShardCount, "the second caller's messages")

			for _, id := range started[:3*testShardCount] {
				h.deliver(2, &wire.ReadResult{RequestId: id, Failure: wire.Failure_FAILURE_OVERLOADED})
			}
			h.answerEpochFetch()
			require.NotEmpty(t, takeRequestIDs(), "the messages of calls that have waited")

			h.advance(timing.ReadWaitTimeout + timing.TickInterval)
			require.Equal(t, errTooManyShardReads, last.GetError())
			h.advance(timing.GatewayCallTimeout)
			require.Zero(t, h.gateway.calls.fanOut.total)
		})
	}
}
