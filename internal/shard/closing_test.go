package shard_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// requireLogStopsGrowing waits until the GC threshold has reached the watermark, and then expects no further entry.
func (c *testCluster) requireLogStopsGrowing() {
	c.t.Helper()
	c.advance(time.Minute)
	log := c.waitForLeader(c.primary).log
	before, _ := log.GetGroup(0)
	c.advance(time.Minute)
	if after, _ := log.GetGroup(0); after.LastIndex != before.LastIndex {
		c.t.Fatalf("the log grew from index %d to %d in a minute without requests", before.LastIndex, after.LastIndex)
	}
}

func TestLogStopsGrowingWhileStandbyIsDown(t *testing.T) {
	c := newCluster(t, 1)
	c.commit(newPut("first", "1"))
	c.crash(c.getNode(4))
	c.commit(newPut("second", "1"))
	c.requireLogStopsGrowing()

	// A snapshot needs a close record on every replica.
	c.requireEqualReplicas(2, 1, 2, 3)
	c.requireValue("second", "1")
	c.commit(newPut("third", "1"))
	c.requireLogStopsGrowing()

	returnTimestamp := c.issueTimestamp()
	c.start(c.getNode(4))
	c.waitUntil("the visible cut is current", 2*time.Second, func() bool {
		return kv.Timestamp(c.primary.progress.VisibleCut) > returnTimestamp
	})
	c.requireEqualReplicas(3, 1, 4)
}

func TestLogStopsGrowingWhileWatermarkIsHeldBack(t *testing.T) {
	c := newCluster(t, 1)
	c.liftLimit()
	undecided := c.newCrossShardPrepare(newPut("key", "1"))
	vote := c.requireVote(c.requestVote(undecided), prepared, noFailure)
	// This pin cannot be served before the decision, however many timestamps are closed.
	c.send(c.waitForLeader(c.primary), &wire.Pin{Timestamp: uint64(c.issueTimestamp()), Timeline: firstTimeline, TtlMs: 1000})
	c.requireLogStopsGrowing()

	decisionTimestamp := c.issueTimestamp()
	c.decide(undecided, vote)
	c.waitUntil("the watermark is current", time.Second, func() bool {
		return kv.Timestamp(c.primary.progress.Watermark) > decisionTimestamp
	})
}

// The shard cannot checkpoint, and closes timestamps for a running procedure or for the commits of other shards.
func TestIdleShardDropsOnlyWallTimesThatDateNoCommit(t *testing.T) {
	for _, hasOtherCommits := range []bool{false, true} {
		c := newCluster(t, 1)
		start := c.commit(newPut("key", "1"))
		c.isCutFrozen = true
		c.updateSite(c.primary, func(state *wire.SiteState) { state.SiteProcedure = &pb.Procedure{State: pb.Procedure_RUNNING} })
		for range 200 {
			if c.advance(time.Second); hasOtherCommits {
				c.primary.progress.LastCommit = c.primary.progress.Watermark
			}
		}
		var wallTimes []int64
		for after, end := uint64(start), c.primary.progress.Watermark; after < end; {
			c.send(c.waitForLeader(c.primary), &wire.FetchChanges{FeedId: 1, Timeline: firstTimeline, After: after, UpTo: end})
			reply := take[*wire.Changes](c)
			require.Equal(t, wire.Changes_FOUND, reply.GetStatus())
			after, wallTimes = reply.UpTo, append(wallTimes, reply.SampleWallTimes...)
		}
		var longestGap time.Duration
		for index := 1; index < len(wallTimes); index++ {
			longestGap = max(longestGap, time.Duration(wallTimes[index]-wallTimes[index-1]))
		}
		if hasOtherCommits {
			require.Less(t, longestGap, time.Second)
		} else {
			require.InDelta(t, 2048, len(wallTimes), 64)
		}
	}
}
