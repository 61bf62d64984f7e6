package shard_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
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

func TestFollowerWithStalledCheckpointStopsAcceptingEntries(t *testing.T) {
	const memoryBytes, rowCount = 512 << 10, 6000
	c := newCluster(t, 1)
	stalled := c.getNode(3)
	c.restartWithMemory(stalled, memoryBytes)
	c.advance(time.Second)
	stalled.env.HoldsJobs = true
	c.writeRowsOverTime(rowCount / 2)
	deltaBytes := stalled.stats.DeltaBytes.Load()
	c.writeRowsOverTime(rowCount)
	if laterBytes := stalled.stats.DeltaBytes.Load(); laterBytes > deltaBytes {
		t.Fatalf("the delta grew from %d to %d bytes with a memory budget of %d", deltaBytes, laterBytes, memoryBytes)
	}
	stalled.env.HoldsJobs = false
	c.waitUntil("node 3 is synchronized", 2*time.Minute, func() bool { return slices.Contains(c.waitForLeader(c.primary).report.Synchronized, 3) })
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

// Both followers have restored disks, so the leader cannot commit before one of them has installed a row diff.
func TestVoterKeepsItsLogAtLowSpaceUntilLeaderCommitsWithoutIt(t *testing.T) {
	c := newCluster(t, 1)
	c.writeRows(0, 10)
	leader := c.waitForLeader(c.primary)
	followers := slices.DeleteFunc(slices.Clone(c.primary.nodes), func(n *testNode) bool { return n == leader })
	restoreFirst, restoreSecond := c.saveDisk(followers[0]), c.saveDisk(followers[1])
	c.writeRows(10, 20)
	c.truncateLogs()
	diffCount := 0
	c.drops = func(_ *testNode, message wire.Message) bool {
		_, isDiff := message.(*wire.DiffResponse)
		if isDiff {
			diffCount++
		}
		return isDiff
	}
	restoreFirst(true)
	restoreSecond(true)
	c.start(followers[0])
	c.start(followers[1])
	lagging := followers[0]
	before, _ := lagging.log.GetGroup(0)
	lagging.log.Stats.LowSpace = true
	c.advance(3 * time.Second)
	if diffCount == 0 {
		t.Fatal("no follower waits for a row diff")
	}
	lagging.log.Compact()
	c.drops, lagging.log.Stats.LowSpace = nil, false
	c.crash(lagging)
	c.start(lagging)
	c.advance(5 * time.Second)
	if after, _ := lagging.log.GetGroup(0); after.ReplicaID != before.ReplicaID {
		t.Fatalf("the replica ID is %d, expected the voter %d to survive the restart", after.ReplicaID, before.ReplicaID)
	}
	c.writeRows(20, 21)
	c.requireEqualReplicas(21, 1, 2, 3)
}

func TestLostCommitsShrinkTheOtherBudgetsUntilDiscarded(t *testing.T) {
	const memoryBytes, valueBytes, lostCount = 4 << 20, 50 << 10, 40
	c := newCluster(t, 1)
	for _, n := range c.primary.nodes {
		c.restartWithMemory(n, memoryBytes)
	}
	random := rand.NewChaCha8([32]byte{})
	writeValues := func(count int) {
		for index := range count {
			value := make([]byte, valueBytes)
			_, _ = random.Read(value) // It never fails.
			c.commit(newPut(fmt.Sprint(index), string(value)))
			c.advance(200 * time.Millisecond)
		}
	}
	c.advance(2 * time.Second)
	c.isCutFrozen = true
	writeValues(lostCount)
	c.failOver()
	c.advance(time.Second)
	// The stream now fills the old primary's backlog.
	c.isCutFrozen = true
	writeValues(2 * lostCount)
	stats := c.waitForLeader(c.standby).stats
	retainedBytes, backlogBytes := stats.RetainedBytes.Load(), stats.BacklogBytes.Load()
	if retainedBytes < lostCount*valueBytes || backlogBytes == 0 || backlogBytes > memoryBytes/5 {
		t.Fatalf("%d bytes are retained and %d in the backlog, expected at least %d and at most %d",
			retainedBytes, backlogBytes, lostCount*valueBytes, memoryBytes/5)
	}
	c.isCutFrozen = false
	c.send(c.waitForLeader(c.standby), &wire.FetchLost{DiscardUpTo: math.MaxUint64})
	c.waitUntil("the lost batches are freed", 2*time.Minute, func() bool { return stats.RetainedBytes.Load() == 0 })
	c.requireEqualReplicas(2*lostCount, 4, 1, 2, 3)
}

func TestAbortRecordsStopWhileWatermarkIsHeldBack(t *testing.T) {
	const memoryBytes, batchCount, batchSize = 1 << 20, 60, 500
	c := newCluster(t, 1)
	for _, n := range c.primary.nodes {
		c.restartWithMemory(n, memoryBytes)
	}
	c.liftLimit()
	c.advance(5 * time.Second)
	var announced *wire.Leaders
	c.drops = func(from *testNode, message wire.Message) bool {
		if leaders, isAnnouncement := message.(*wire.Leaders); isAnnouncement && from.site == c.primary {
			announced = leaders
		}
		return false
	}
	undecided := c.newCrossShardPrepare(newPut("key", "1"))
	vote := c.requireVote(c.requestVote(undecided), prepared, noFailure)
	leader := c.waitForLeader(c.primary)
	// Like a gateway, the test sends no prepare whose refusal has been announced.
	for batch := 0; batch < batchCount && announced.GetValidationFailure() == noFailure; batch++ {
		for range batchSize {
			prepare := c.newPrepare()
			prepare.Conditions = []*plimsollv1.Condition{{Kind: plimsollv1.Condition_PRESENT, Key: []byte("absent")}}
			c.requireVote(c.requestVote(prepare), aborted, wire.Failure_FAILURE_CONDITION)
		}
		c.advance(time.Second)
	}
	if byteCount := leader.stats.OutcomeBytes.Load(); byteCount > memoryBytes*3/5 || announced.WriteFailure != wire.Failure_FAILURE_OVERLOADED || !announced.IsOutcomeMemoryLow {
		t.Fatalf("the outcomes take %d bytes with a budget of %d, and the announcement is {%v}", byteCount, memoryBytes, announced)
	}

	c.decide(undecided, vote)
	c.waitUntil("the leader announces capacity", time.Minute, func() bool {
		return announced.WriteFailure == noFailure && announced.ValidationFailure == noFailure && !announced.IsOutcomeMemoryLow
	})
	c.inbox = nil
	c.commit(newPut("key", "2"))
}

func TestDeltasKeepTheirBudgetDuringShortageAndNoMore(t *testing.T) {
	const memoryBytes = 8 << 20
	c := newCluster(t, 1)
	for _, n := range c.primary.nodes {
		c.restartWithMemory(n, memoryBytes)
	}
	c.advance(5 * time.Second)
	c.memoryLimit, c.isCutFrozen = 0, true
	leader := c.waitForLeader(c.primary)
	for value := strings.Repeat("x", 20<<10); c.requestVote(c.newPrepare(newPut("key", value))).State == committed; c.advance(10 * time.Millisecond) {
		if byteCount := leader.stats.DeltaBytes.Load(); byteCount > memoryBytes {
			t.Fatalf("a write was accepted with %d bytes of deltas and a budget of %d", byteCount, memoryBytes)
		}
	}
	if byteCount := leader.stats.DeltaBytes.Load(); byteCount < memoryBytes*2/3 {
		t.Fatalf("a write was refused with %d bytes of deltas and a budget of %d", byteCount, memoryBytes)
	}
	c.isCutFrozen = false
	c.advance(15 * time.Second)
	c.commit(newPut("key", "1"))
}

func TestFullLeaderHandsOverOnlyToFollowerWithRoom(t *testing.T) {
	const smallBytes = 2 << 20
	for fullCount, expectedLeaders := range map[int][]kv.NodeID{1: {2, 3}, 2: {3}, 3: {1}} {
		c := newCluster(t, 1)
		for _, n := range c.primary.nodes[:fullCount] {
			c.restartWithMemory(n, smallBytes)
		}
		c.waitUntil("node 1 leads", 10*time.Second, func() bool { return c.findLeader(c.primary) == c.getNode(1) })
		c.isCutFrozen = true
		c.writeRows(0, smallBytes*3/4/rowBytes)
		for range 30 {
			c.advance(100 * time.Millisecond)
			for _, n := range c.primary.nodes {
				n.worker.Receive(n.id, &wire.Load{})
			}
		}
		if leader := c.waitForLeader(c.primary).id; !slices.Contains(expectedLeaders, leader) {
			t.Errorf("node %d leads with %d full nodes, expected one of %v", leader, fullCount, expectedLeaders)
		}
	}
}

func TestSmallDeltaOfLargeBaseIsCheckpointedLessOften(t *testing.T) {
	// In 40 s these writes add less than 2% to the large base.
	const rowsPerSecond, secondCount = 6, 120
	countCheckpoints := func(baseRowCount int) uint64 {
		c := newCluster(t, 1)
		c.writeRows(0, baseRowCount)
		c.advance(75 * time.Second)
		stats := c.getNode(1).stats
		countBefore := stats.CheckpointCount.Load()
		for range secondCount {
			c.writeRows(0, rowsPerSecond)
			c.advance(time.Second)
		}
		return stats.CheckpointCount.Load() - countBefore
	}
	if smallCount, largeCount := countCheckpoints(100), countCheckpoints(16000); largeCount == 0 || 2*largeCount > smallCount {
		t.Fatalf("a small base had %d checkpoints and a large one %d, expected at least one and at most half as many", smallCount, largeCount)
	}
}

func TestRowCacheUsesWhatDeltasLeaveDuringShortage(t *testing.T) {
	const memoryBytes, rowCount = 8 << 20, 4000
	c := newCluster(t, 1)
	c.writeRows(0, rowCount)
	c.truncateLogs()
	for _, n := range c.primary.nodes {
		c.restartWithMemory(n, memoryBytes)
	}
	c.memoryLimit = memoryBytes / 2
	c.advance(5 * time.Second)
	leader := c.waitForLeader(c.primary)
	for index := range rowCount {
		c.send(leader, c.newRead(fmt.Sprintf("row/%05d", index), c.issueTimestamp()))
	}
	c.inbox = nil
	c.advance(time.Second)
	if byteCount := leader.stats.RowCacheBytes.Load(); byteCount < c.memoryLimit/2 {
		t.Fatalf("the row cache has %d bytes beside an empty delta, expected most of the limit %d", byteCount, c.memoryLimit)
	}
	c.writeRows(0, 2500)
	c.advance(time.Second)
	if byteCount := leader.stats.GetUsedBytes(); byteCount > c.memoryLimit {
		t.Fatalf("the worker uses %d bytes with a limit of %d", byteCount, c.memoryLimit)
	}
}
