package shard_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// fetchChanges returns the first reply of the primary's leader about (after, upTo].
func (c *testCluster) fetchChanges(after, upTo kv.Timestamp) *wire.Changes {
	c.t.Helper()
	c.send(c.waitForLeader(c.primary), &wire.FetchChanges{FeedId: 1, Timeline: firstTimeline, After: uint64(after), UpTo: uint64(upTo)})
	var reply *wire.Changes
	c.waitUntil("a reply", time.Second, func() bool { reply = take[*wire.Changes](c); return reply != nil })
	require.Equal(c.t, wire.Changes_FOUND, reply.Status)
	return reply
}

// Otherwise the other shards' later samples would date the start, and with it the commits that this shard's next sample dates earlier.
func TestFeedThatStartsAtEndOfHistoryGetsItsTime(t *testing.T) {
	c := newCluster(t, 1)
	start := c.commit(newPut("key", "1"))
	c.advance(time.Second)
	c.holdEpochs(c.waitForLeader(c.primary))
	c.advance(time.Second)
	all := c.fetchChanges(start, kv.MaxTimestamp)
	end := kv.Timestamp(all.UpTo)
	reply := c.fetchChanges(end, end)
	require.Equal(t, []uint64{all.UpTo}, reply.SampleTimestamps)
	require.Equal(t, all.SampleWallTimes[len(all.SampleWallTimes)-1:], reply.SampleWallTimes)
}

func TestCloseTimesAscendUnlessClockIsCorrected(t *testing.T) {
	for name, test := range map[string]struct {
		step                        time.Duration
		changesLeader, isCorrection bool
	}{
		"earlier reading":          {step: -time.Millisecond},
		"slower leader":            {step: -time.Millisecond, changesLeader: true},
		"clock step":               {step: -5 * time.Second},
		"slow leader after a step": {step: -5 * time.Second, changesLeader: true},
		"corrected fast clock":     {step: -2 * time.Minute, isCorrection: true},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 3)
			start := c.commit(newPut("key", "1"))
			// The corrected clock of every node stands at wallTime.
			wallTime := c.waitForLeader(c.primary).env.WallTime().Add(time.Hour)
			c.drops = func(from *testNode, message wire.Message) bool {
				request, isEpochRequest := message.(*wire.FreshEpochRequest)
				if isEpochRequest {
					origin := wallTime.Add(-from.env.Now()).UnixNano()
					from.worker.Receive(from.id, &wire.FreshEpoch{
						Worker: request.Worker, Sequence: request.Sequence, Epoch: uint64(c.issueTimestamp().Epoch()),
						Timeline: from.site.state.Mode.Timeline, MinClockOrigin: origin, MaxClockOrigin: origin,
					})
				}
				return isEpochRequest
			}
			c.advance(time.Second)
			before := c.fetchChanges(start, kv.MaxTimestamp)
			if test.changesLeader {
				c.crash(c.waitForLeader(c.primary))
			}
			wallTime = wallTime.Add(test.step)
			c.advance(5 * time.Second)
			wallTimes := slices.Concat(before.SampleWallTimes, c.fetchChanges(kv.Timestamp(before.UpTo), kv.MaxTimestamp).SampleWallTimes)
			require.Greater(t, len(wallTimes), len(before.SampleWallTimes)+10)
			if test.isCorrection {
				// Beside a clock that stands, the times advance at half rate.
				require.WithinRange(t, time.Unix(0, wallTimes[len(wallTimes)-1]), wallTime, wallTime.Add(5*time.Second/2))
			} else {
				require.True(t, slices.IsSorted(wallTimes), "the times %v do not ascend", wallTimes)
			}
		})
	}
}
