package gateway

import (
	"bytes"
	"fmt"
	"slices"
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

// newManyShardHarness has enough shards that any read of all needs a reservation, and room for few such reads.
func newManyShardHarness(t *testing.T) (h *harness, keys [][]byte) {
	const shardCount = 16
	leaders := &wire.Leaders{}
	h = newHarness(t, func(config *Config, site *wire.SiteState) {
		config.ShardCount, config.MaxInFlightBytes, config.MaxInFlightCalls = shardCount, 1<<20, 1000
		site.Shards = slices.Repeat(site.Shards[:1], shardCount)
	})
	for number := 0; len(keys) < shardCount; number++ {
		if key := fmt.Appendf(nil, "key%d", number); int(kv.ShardOfKey(key, shardCount)) == len(keys) {
			leaders.Shards, leaders.Terms, keys = append(leaders.Shards, uint32(len(keys))), append(leaders.Terms, 1), append(keys, key)
		}
	}
	h.deliver(2, leaders)
	return h, keys
}

// answerEmptyReads answers all sent reads, except those of the shards in silentShards.
func (h *harness) answerEmptyReads(silentShards ...uint32) {
	for _, sent := range actortest.Take[*wire.Read](h.env) {
		if read := sent.Message; !slices.Contains(silentShards, read.Shard) {
			h.deliver(2, &wire.ReadResult{RequestId: read.RequestId, Values: slices.Repeat([]*pb.Value{{}}, len(read.Keys))})
		}
	}
}

func TestWaitingCallsDelayNoOtherRead(t *testing.T) {
	const waiterCount = 100
	scan := &pb.Request{Scan: &pb.ScanRequest{Range: &pb.KeyRange{Start: []byte("a"), End: []byte("b")}}}
	loseLeader := func(h *harness) {
		h.gateway.router.invalidateRoute(0, 2)
		h.env.Flush(h.gateway)
	}
	for name, startWaiters := range map[string]func(h *harness, keys [][]byte){
		"locks": func(h *harness, keys [][]byte) {
			for index := range waiterCount {
				h.submit(&pb.Request{Get: &pb.GetRequest{Keys: keys, LockOwner: uint64(index + 2)}})
			}
		},
		"locks with a previous read point": func(h *harness, keys [][]byte) {
			point := &pb.ReadPoint{Timestamp: uint64(h.epoch.Timestamp()), Timeline: testTimeline}
			for index := range waiterCount {
				h.submit(&pb.Request{Get: &pb.GetRequest{Keys: keys, LockOwner: uint64(index + 2), PreviousReadPoint: point}})
			}
		},
		"scans of a silent shard": func(h *harness, _ [][]byte) {
			for range waiterCount {
				h.submit(scan)
				h.answerEmptyReads(0)
			}
		},
		"scans after the loss of a leader": func(h *harness, _ [][]byte) {
			loseLeader(h)
			for range waiterCount {
				h.submit(scan)
			}
		},
		"scans before the loss of a leader": func(h *harness, _ [][]byte) {
			for range waiterCount {
				h.submit(scan)
			}
			loseLeader(h)
		},
	} {
		t.Run(name, func(t *testing.T) {
			h, keys := newManyShardHarness(t)
			startWaiters(h, keys)
			actortest.Take[*wire.Lock](h.env)
			actortest.Take[*wire.Read](h.env)
			require.LessOrEqual(t, h.gateway.calls.fanOut.total.startedBytes, h.gateway.calls.fanOut.limitBytes)
			for _, owner := range []uint64{0, 1} {
				result := h.submit(&pb.Request{Get: &pb.GetRequest{Keys: keys[1:], LockOwner: owner}})
				h.grantSentLocks()
				h.answerEmptyReads(0)
				require.Len(t, result.GetGet().GetValues(), len(keys)-1, "the values of a Get with lock_owner %d", owner)
			}
			h.advance(timing.GatewayCallTimeout + timing.TickInterval)
			require.Zero(t, h.gateway.calls.fanOut.total)
		})
	}
}

func (h *harness) grantSentLocks() {
	for _, sent := range actortest.Take[*wire.Lock](h.env) {
		h.deliver(2, &wire.ReadResult{RequestId: sent.Message.RequestId})
	}
}

func TestReadsAfterLockGrantsStayWithinBudget(t *testing.T) {
	h, keys := newManyShardHarness(t)
	var results []*reply
	for index := range 100 {
		results = append(results, h.submit(&pb.Request{Get: &pb.GetRequest{Keys: keys, LockOwner: uint64(index + 1)}}))
		h.grantSentLocks()
	}
	require.Less(t, len(h.gateway.requests.byID)*minReadBytes, h.gateway.calls.fanOut.limitBytes)
	for range results {
		h.answerEmptyReads()
	}
	for _, result := range results {
		require.Len(t, result.GetGet().GetValues(), len(keys))
	}
}
