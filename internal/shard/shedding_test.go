package shard_test

import (
	"testing"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// holdDown is the time for which a node reports its peak load.
const holdDown = 5 * time.Second

// reportLoads sends the primary's nodes their loads, in node order, for duration.
func (c *testCluster) reportLoads(duration time.Duration, percents ...uint32) {
	const interval = 100 * time.Millisecond
	for ; duration > 0; duration -= interval {
		for index, n := range c.primary.nodes {
			n.worker.Receive(n.id, &wire.Load{Percent: percents[index], IsBusiestWorker: true, MayShed: true})
		}
		// Shard 0 is the hottest.
		c.commit(newPut(findKeyOfShard("key", 0, 3), "value"))
		c.advance(interval)
	}
}

func (c *testCluster) requireLeaderCounts(expected [3]int64) {
	c.t.Helper()
	var counts [3]int64
	for index, n := range c.primary.nodes {
		counts[index] = n.stats.LeaderCount.Load()
	}
	if counts != expected {
		c.t.Fatalf("the nodes lead %v shards, expected %v", counts, expected)
	}
}

func TestSaturatedNodeKeepsOnlyItsHottestShardUntilItsLoadFalls(t *testing.T) {
	c := newClusterWithShards(t, 1, 3)
	c.reportLoads(3*time.Second, 79, 10, 10)
	c.requireLeaderCounts([3]int64{3, 0, 0})
	c.reportLoads(time.Second, 79, 80, 80)
	c.reportLoads(3*time.Second, 95, 80, 80)
	c.requireLeaderCounts([3]int64{3, 0, 0})

	c.reportLoads(holdDown+time.Second, 94, 50, 30)
	c.requireLeaderCounts([3]int64{1, 0, 2})
	if leader := c.waitForLeader(c.primary); leader.id != 1 {
		t.Fatalf("node %d leads the hottest shard, expected node 1", leader.id)
	}
	c.reportLoads(5*time.Second, 70, 65, 50)
	c.requireLeaderCounts([3]int64{1, 0, 2})

	c.reportLoads(holdDown-time.Second, 55, 65, 50)
	c.requireLeaderCounts([3]int64{1, 0, 2})
	c.reportLoads(2*time.Second, 55, 65, 50)
	c.requireLeaderCounts([3]int64{3, 0, 0})
}

func TestFluctuatingEqualLoadsMoveNoLeadership(t *testing.T) {
	c := newClusterWithShards(t, 1, 3)
	percents := []uint32{98, 58, 80, 98, 58}
	for step := range 21 {
		c.reportLoads(700*time.Millisecond, percents[step%3:]...)
	}
	if count := c.primary.nodes[0].stats.ShedCount.Load(); count != 0 {
		t.Fatalf("node 1 has shed %d leaderships, expected none", count)
	}
}

func TestShardThatSaturatesItsWorkerAloneMoves(t *testing.T) {
	c := newCluster(t, 1)
	c.reportLoads(3*time.Second, 94, 30, 50)
	c.requireLeaderCounts([3]int64{1, 0, 0})
	c.reportLoads(time.Second, 95, 30, 50)
	c.requireLeaderCounts([3]int64{0, 1, 0})
}

func TestSlowMachineShedsAndRegainsLeadershipsWithHysteresis(t *testing.T) {
	c := newCluster(t, 1)
	for _, step := range []struct {
		delaysUs     [3]uint32
		leaderCounts [3]int64
	}{
		{[3]uint32{500, 300, 300}, [3]int64{1, 0, 0}},
		{[3]uint32{240, 50, 50}, [3]int64{1, 0, 0}},
		{[3]uint32{600, 0, 0}, [3]int64{1, 0, 0}},
		{[3]uint32{600, 400, 300}, [3]int64{0, 0, 1}},
		{[3]uint32{400, 400, 300}, [3]int64{0, 0, 1}},
		{[3]uint32{340, 300, 300}, [3]int64{1, 0, 0}},
	} {
		for sample := range 30 {
			for index, n := range c.primary.nodes {
				n.worker.Receive(n.id, &wire.Load{QueueDelayUs: step.delaysUs[index], MayBalance: sample > 2})
			}
			c.advance(100 * time.Millisecond)
		}
		c.requireLeaderCounts(step.leaderCounts)
	}
}
