package shard_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/kv"
	"github.com/jinhai-freight/plimsoll/internal/wire"
)

// writeRowsOverTime commits 100 KB per second, so that checkpoints can run meanwhile.
func (c *testCluster) writeRowsOverTime(rowCount int) {
	const rowsPerSecond = 100
	for first := 0; first < rowCount; first += rowsPerSecond {
		c.writeRows(first, first+rowsPerSecond)
		c.advance(time.Second)
	}
}

func TestStandbyWithoutVisibleCutAppliesMoreThanItsMemory(t *testing.T) {
	c := newCluster(t, 1)
	c.restartWithMemory(c.getNode(4), 512<<10)
	c.isBelowFloor = true
	c.writeRowsOverTime(2000)
	timestamp := c.commit(newPut("last", "1"))
	c.waitUntil("the standby has applied the last commit", time.Minute, func() bool {
		return kv.Timestamp(c.getNode(4).report.AppliedTimestamp) >= timestamp
	})
}

func TestStandbyWithFullBacklogLearnsThatItNeedsRefill(t *testing.T) {
	c := newCluster(t, 1)
	c.restartWithMemory(c.getNode(4), 512<<10)
	c.restartWithMemory(c.getNode(1), 8<<20)
	c.waitUntil("node 1 leads", 10*time.Second, func() bool { return c.findLeader(c.primary) == c.getNode(1) })
	c.liftLimit()
	c.isCutFrozen = true
	c.writeRowsOverTime(6000)
	c.waitUntil("the standby fetches a row diff", time.Minute, func() bool { return c.getNode(4).stats.CatchUpBytes.Load() > 0 })
}

func TestFollowerCatchesUpFromLogWithinItsMemory(t *testing.T) {
	const memoryBytes, rowCount = 2 << 20, 16_000
	c := newCluster(t, 1)
	lagging := c.getNode(3)
	c.crash(lagging)
	c.writeRowsOverTime(rowCount)
	c.restartWithMemory(lagging, memoryBytes)
	var peakBytes int64
	c.waitUntil("node 3 is synchronized", 2*time.Minute, func() bool {
		peakBytes = max(peakBytes, lagging.stats.DeltaBytes.Load())
		return slices.Contains(c.waitForLeader(c.primary).report.Synchronized, 3)
	})
	c.advance(time.Second)
	if peakBytes = max(peakBytes, lagging.stats.DeltaBytes.Load()); peakBytes > rowCount*rowBytes*2/3 {
		t.Fatalf("the delta reached %d bytes with a memory budget of %d", peakBytes, memoryBytes)
	}
	c.requireEqualReplicas(rowCount, 1, 2, 3)
}

func TestLeaderWithStalledLogKeepsBoundedRequests(t *testing.T) {
	const requestCount = 150_000
	c := newCluster(t, 1)
	leader := c.waitForLeader(c.primary)
	// Nothing is synced before settle.
	for index := range requestCount {
		leader.worker.Receive(gatewayNode, c.newPrepare(newPut(fmt.Sprint(index), "1")))
	}
	c.settle()
	if len(c.inbox) == 0 || len(c.inbox) >= requestCount {
		t.Fatalf("the leader answered %d of %d requests, expected it to drop some", len(c.inbox), requestCount)
	}
	c.inbox = nil
	c.requireVote(c.requestVote(c.newPrepare(newPut("key", "1"))), committed, wire.Failure_FAILURE_NONE)
}

func TestIdleShardThatPinsTheLogCheckpointsEarly(t *testing.T) {
	c := newCluster(t, 1)
	pinning, other := c.getNode(1), c.getNode(2)
	pinning.log.Stats.PinningGroups = []kv.ShardID{0}
	c.advance(30 * time.Second)
	if count, otherCount := pinning.stats.CheckpointCount.Load(), other.stats.CheckpointCount.Load(); count == 0 || otherCount != 0 {
		t.Fatalf("the pinning replica has %d checkpoints and another %d, expected only the first to have any", count, otherCount)
	}
}

func TestReplicaThatWaitsForRowDiffFreesItsLogWhenSpaceIsLow(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		c := newCluster(t, 1)
		lagging := c.getNode(3)
		c.writeRows(0, 10)
		c.crash(lagging)
		c.writeRows(10, 20)
		c.truncateLogs()
		c.drops = func(_ *testNode, message wire.Message) bool {
			_, isDiff := message.(*wire.DiffResponse)
			return isDiff
		}
		c.start(lagging)
		lagging.log.Stats.LowSpace = true
		c.advance(3 * time.Second)
		lagging.log.Compact()
		if group, _ := lagging.log.GetGroup(0); group.FirstIndex <= group.HardState.Commit {
			t.Fatalf("the log starts at %d, expected it to start above the commit index %d", group.FirstIndex, group.HardState.Commit)
		}
		c.drops, lagging.log.Stats.LowSpace = nil, false
		if restarts {
			c.crash(lagging)
			c.start(lagging)
		}
		c.waitForVoters(c.primary, 1, 2, 3)
		c.requireEqualReplicas(20, 1, 2, 3)
	}
}
