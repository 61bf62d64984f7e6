package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/internal/base/actor"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

func TestFreshEpochHasTheTimeOfMostClocks(t *testing.T) {
	for name, test := range map[string]struct {
		// offsets are those of the clocks of nodes 2 and 3 from that of node 1.
		offsets                   [2]time.Duration
		delay, expectedCorrection time.Duration
	}{
		"slow local clock":  {[2]time.Duration{time.Hour, time.Hour}, 0, time.Hour},
		"fast local clock":  {[2]time.Duration{-time.Hour, -time.Hour}, 0, -time.Hour},
		"slow other clock":  {[2]time.Duration{-time.Hour, 0}, 0, 0},
		"fast other clock":  {[2]time.Duration{0, time.Hour}, 0, 0},
		"delayed responses": {[2]time.Duration{0, 0}, time.Second, 0},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t)
			h.submitWithoutEpoch(newBegin(nil))
			request := takeMessages[*wire.EpochRequest](h, 3)[0].Message
			h.env.Clock += test.delay
			for index, offset := range test.offsets {
				h.deliver(kv.NodeID(index+2), &wire.EpochResponse{
					Sequence: request.Sequence, ReplicaId: uint64(index + 2), RequestWallTime: request.SendWallTime, WallTime: request.SendWallTime + int64(offset),
				})
			}
			h.deliver(1, &wire.EpochResponse{Sequence: request.Sequence, ReplicaId: 1, Term: 1, Epoch: 200, Voters: []uint64{1}, Timeline: testTimeline})
			h.deliver(1, &wire.FreshEpochRequest{Worker: 2, Sequence: 1})
			h.advance(timing.TickInterval)
			fresh := takeMessages[*wire.FreshEpoch](h, 1)[0].Message
			corrected := wire.ClampWallTime(h.env.WallTime(), h.env.Now(), fresh.MinClockOrigin, fresh.MaxClockOrigin)
			require.Equal(t, test.expectedCorrection, time.Unix(0, corrected).Sub(h.env.WallTime()))
			require.WithinDuration(t, h.env.WallTime().Add(test.expectedCorrection), time.Unix(0, fresh.FetchWallTime), timing.TickInterval)
		})
	}
}

// steppedEnv has a wall clock that is ahead by step.
type steppedEnv struct {
	actor.Env
	step time.Duration
}

func (env steppedEnv) WallTime() time.Time { return env.Env.WallTime().Add(env.step) }

func TestLocalClockStepIsCorrectedWhileOneNodeIsSilent(t *testing.T) {
	for _, step := range []time.Duration{-time.Hour, time.Hour} {
		h := newHarness(t)
		fetcher := newEpochFetcher(h.env, 1)
		fetcher.setSite(h.gateway.site)
		startFetch := func(respondingNodes ...kv.NodeID) (startWallTime int64) {
			fetcher.reset()
			fetcher.requestFetch()
			require.True(t, fetcher.maybeStartFetch(0))
			request := takeMessages[*wire.EpochRequest](h, 3)[0].Message
			for _, node := range respondingNodes {
				fetcher.compareClock(node, &wire.EpochResponse{Sequence: request.Sequence, RequestWallTime: request.SendWallTime, WallTime: h.env.WallTime().UnixNano()})
			}
			return fetcher.getFetch(fetcher.started).startWallTime
		}
		startFetch(2, 3)
		fetcher.env = steppedEnv{h.env, step}
		for range 2 {
			h.env.Clock += time.Second
			require.Equal(t, h.env.WallTime().UnixNano(), startFetch(2), "after a step of %s", step)
		}
	}
}
