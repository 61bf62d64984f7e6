package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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
			require.Equal(t, test.expectedCorrection, time.Duration(fresh.ClockCorrection))
			require.WithinDuration(t, h.env.WallTime().Add(test.expectedCorrection), time.Unix(0, fresh.FetchWallTime), timing.TickInterval)
		})
	}
}
