package shard_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/shard"
)

const rowBytes = 1000

// writeRows commits the incompressible rows [first, end).
func (c *testCluster) writeRows(first, end int) {
	c.t.Helper()
	random := rand.NewChaCha8([32]byte{byte(c.sequence), byte(c.sequence >> 8)})
	for index := first; index < end; index++ {
		value := make([]byte, rowBytes)
		_, _ = random.Read(value) // Never fails.
		c.commit(newPut(fmt.Sprintf("row/%05d", index), string(value)))
	}
}

// truncateLogs waits for checkpoints and deletes every log entry that they release.
func (c *testCluster) truncateLogs() {
	c.advance(75 * time.Second)
	for _, n := range c.nodes {
		n.log.Compact()
	}
}

func (c *testCluster) requireCatchUpBytes(n *testNode, missedRowCount int) {
	c.t.Helper()
	if moved := int(n.stats.CatchUpBytes.Load()); moved < missedRowCount*rowBytes || moved > 2*missedRowCount*rowBytes {
		c.t.Fatalf("node %d fetched %d bytes for %d missed rows", n.id, moved, missedRowCount)
	}
}

func TestLaggingReplicaCatchesUpFromLogOnDisk(t *testing.T) {
	c := newCluster(t, 1)
	lagging := c.getNode(3)
	c.crash(lagging)
	c.writeRows(0, 2000)
	c.advance(20 * time.Second)
	c.start(lagging)
	c.waitForVoters(c.primary, 1, 2, 3)
	c.requireEqualReplicas(2000, 1, 2, 3, 4)
	c.requireCatchUpBytes(lagging, 0)
}

func TestLaggingReplicaFetchesOnlyChangedRowsAfterTruncation(t *testing.T) {
	c := newCluster(t, 1)
	c.writeRows(0, 2000)
	c.truncateLogs()
	lagging := c.getNode(3)
	c.crash(lagging)
	c.writeRows(1950, 2050)
	c.commit(newDelete("row/00007"))
	c.truncateLogs()
	c.start(lagging)
	c.waitForVoters(c.primary, 1, 2, 3)
	c.requireEqualReplicas(2049, 1, 2, 3, 4)
	c.requireCatchUpBytes(lagging, 100)
}

func TestStalledDiffFreesLogAndSlowDiffJoinsIt(t *testing.T) {
	c := newCluster(t, 1)
	lagging := c.getNode(3)
	c.crash(lagging)
	c.writeRows(0, 100)
	c.truncateLogs()
	rowCount := 100
	writeAndCompact := func(secondCount int) {
		for range secondCount {
			// This is enough for a checkpoint at every interval.
			c.writeRows(rowCount, rowCount+20)
			rowCount += 20
			c.advance(time.Second)
			for _, n := range c.nodes {
				n.log.Compact()
			}
		}
	}
	var responseCount, lostCount int
	isLost := func(*wire.DiffResponse) bool { return true }
	c.drops = func(_ *testNode, message wire.Message) bool {
		response, isResponse := message.(*wire.DiffResponse)
		if !isResponse {
			return false
		}
		responseCount++
		return isLost(response)
	}

	leader := c.waitForLeader(c.primary)
	c.start(lagging)
	before, _ := leader.log.GetGroup(0)
	writeAndCompact(60)
	if after, _ := leader.log.GetGroup(0); responseCount == 0 || after.FirstIndex <= before.LastIndex {
		t.Fatalf("after %d lost responses the log starts at %d, expected above %d", responseCount, after.FirstIndex, before.LastIndex)
	}

	// Each part now takes 7 seconds, in which the leader writes and checkpoints.
	isLost = func(response *wire.DiffResponse) bool {
		if len(response.Body) == 0 {
			return false
		}
		lostCount++
		return lostCount%8 != 0
	}
	missedRowCount := rowCount
	writeAndCompact(60)
	c.requireEqualReplicas(uint64(rowCount), 1, 2, 3, 4)
	if moved := int(lagging.stats.CatchUpBytes.Load()); moved > 2*missedRowCount*rowBytes {
		t.Errorf("node 3 fetched %d bytes for %d missed rows, so its diff was repeated", moved, missedRowCount)
	}
}

func TestReplicaThatLostAcknowledgedEntriesElectsNoStaleLeader(t *testing.T) {
	for _, fault := range []string{"wiped", "restored"} {
		t.Run(fault, func(t *testing.T) {
			c := newCluster(t, 1)
			holder, target, third := c.getNode(1), c.getNode(2), c.getNode(3)
			restore := c.saveDisk(target)
			c.setIsolated(third, true)
			c.commit(newPut("key", "acknowledged"))
			c.setIsolated(holder, true)
			if fault == "wiped" {
				c.wipe(target)
			} else {
				restore(true)
			}
			c.start(target)
			c.setIsolated(third, false)
			c.advance(10 * time.Second)
			if leader := c.findLeader(c.primary); leader != nil {
				t.Fatalf("node %d leads without the acknowledged commit", leader.id)
			}
			c.setIsolated(holder, false)
			c.advance(time.Second)
			c.waitForVoters(c.primary, 1, 2, 3)
			c.crash(holder)
			c.requireValue("key", "acknowledged")
		})
	}
}

func TestUndeclaredRollbackIsNoticedByReachablePeer(t *testing.T) {
	c := newCluster(t, 1)
	restore := c.saveDisk(c.getNode(2))
	c.setIsolated(c.getNode(3), true)
	c.commit(newPut("key", "acknowledged"))
	restore(false)
	c.start(c.getNode(2))
	c.settle()
	c.setIsolated(c.getNode(3), false)
	c.advance(time.Second)
	c.waitForVoters(c.primary, 1, 2, 3)
	c.requireEqualReplicas(1, 1, 2, 3, 4)
}

// The membership on the old disk makes the replica a majority by itself.
func TestOldDiskOfFormerSoleVoterElectsNobody(t *testing.T) {
	for name, isDeclared := range map[string]bool{"declared": true, "undeclared": false} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 1)
			setPlacement := func(nodes ...uint32) {
				c.updateSite(c.primary, func(state *wire.SiteState) { state.Shards[0].Nodes = nodes })
				c.waitForVoters(c.primary, slices.Sorted(slices.Values(nodes))...)
			}
			setPlacement(1)
			restore := c.saveDisk(c.getNode(1))
			setPlacement(2, 3, 1)
			c.advance(3 * time.Second)
			c.commit(newPut("key", "acknowledged"))
			restore(isDeclared)
			// No heartbeat of the leader reveals the rollback.
			c.drops = func(_ *testNode, message wire.Message) bool { _, isRaft := message.(*wire.Raft); return isRaft }
			c.start(c.getNode(1))
			c.advance(time.Second)
			if report := c.getNode(1).report; report != nil {
				t.Fatalf("node 1 leads with its old disk: %v", report)
			}
			c.drops = nil
			c.advance(time.Second)
			c.waitForVoters(c.primary, 1, 2, 3)
			c.requireEqualReplicas(1, 1, 2, 3, 4)
		})
	}
}

// A repeated term would give the learner and the leader different entries that Raft takes for equal.
func TestRestoredSoleVoterSkipsTermOfItsLearner(t *testing.T) {
	c := newCluster(t, 1)
	voter := c.getNode(4)
	c.writeRows(0, 10)
	restore := c.saveDisk(voter)
	c.crash(voter)
	c.start(voter)
	c.waitForVoters(c.standby, 4)
	c.updateSite(c.standby, func(state *wire.SiteState) { state.Shards[0].Nodes = []uint32{4, 5} })
	c.waitUntil("the learner has entries", 10*time.Second, func() bool {
		group, _ := c.getNode(5).log.GetGroup(0)
		return group.LastIndex > 1
	})
	c.advance(100 * time.Millisecond)
	forgottenTerm := voter.report.Term
	restore(true)
	c.start(voter)
	if term := c.waitForLeader(c.standby).report.Term; term <= forgottenTerm {
		t.Fatalf("the restored voter leads in term %d, and has led in term %d before", term, forgottenTerm)
	}
	c.waitForVoters(c.standby, 4, 5)
	c.requireEqualReplicas(10, 1, 4, 5)
}

func TestRestoredDiskCommitsNoOverwrittenEntry(t *testing.T) {
	for _, isDeclared := range []bool{true, false} {
		c := newCluster(t, 1)
		c.commit(newPut("key", "committed"))
		// Without close records, the new leader's log is as long as the saved one.
		c.isSequencerDown = true
		deposed := c.waitForLeader(c.primary)
		c.setIsolated(deposed, true)
		c.send(deposed, c.newPrepare(newPut("key", "overwritten")))
		restore := c.saveDisk(deposed)
		c.advance(500 * time.Millisecond)
		c.setIsolated(deposed, false)
		c.advance(500 * time.Millisecond)
		restore(isDeclared)
		c.start(deposed)
		c.advance(time.Second)
		c.isSequencerDown = false
		c.advance(time.Second)
		c.waitForVoters(c.primary, 1, 2, 3)
		c.requireEqualReplicas(1, 1, 2, 3, 4)
		c.requireValue("key", "committed")
	}
}

func TestRestartNeedsOnlyMajority(t *testing.T) {
	c := newCluster(t, 1)
	c.commit(newPut("key", "1"))
	for _, n := range c.primary.nodes {
		c.crash(n)
	}
	c.start(c.getNode(2))
	c.start(c.getNode(3))
	c.requireValue("key", "1")
}

func TestMovedDisksOfWholeSiteResume(t *testing.T) {
	c := newCluster(t, 1)
	c.commit(newPut("key", "1"))
	for _, n := range c.nodes {
		c.saveDisk(n)(true)
	}
	for _, n := range c.nodes {
		c.start(n)
	}
	c.requireValue("key", "1")
	c.requireEqualReplicas(1, 1, 2, 3, 4)
}

func TestMembershipFollowsPlacement(t *testing.T) {
	c := newCluster(t, 1)
	c.writeRows(0, 100)
	for _, nodes := range [][]uint32{{4, 5, 6}, {6}, {5}} {
		c.updateSite(c.standby, func(state *wire.SiteState) { state.Shards[0].Nodes = nodes })
		c.waitForVoters(c.standby, nodes...)
		c.requireEqualReplicas(100, 1, kv.NodeID(nodes[0]))
	}
	c.waitUntil("the dropped replicas are deleted", 10*time.Second, func() bool {
		return len(c.getNode(4).log.GetGroups())+len(c.getNode(6).log.GetGroups()) == 0
	})
}

func TestShardMovesToDrainingNode(t *testing.T) {
	c := newCluster(t, 1)
	c.getNode(4).worker.Receive(4, &wire.Liveness{DrainingPeers: []uint32{5}})
	c.getNode(5).worker.Receive(5, &wire.Liveness{Draining: true})
	c.updateSite(c.standby, func(state *wire.SiteState) { state.Shards[0].Nodes = []uint32{5} })
	c.waitForVoters(c.standby, 5)
}

func TestReplicaThatWasAddedAgainIgnoresItsEarlierRemoval(t *testing.T) {
	c := newCluster(t, 1)
	c.writeRows(0, 10)
	setPlacement := func(nodes ...uint32) {
		c.updateSite(c.primary, func(state *wire.SiteState) { state.Shards[0].Nodes = nodes })
	}
	isRemovalSent := false
	c.drops = func(_ *testNode, message wire.Message) bool {
		_, isRemoval := message.(*wire.Removal)
		isRemovalSent = isRemovalSent || isRemoval
		return false
	}
	setPlacement(1, 2)
	c.waitUntil("node 3 is told of its removal", 10*time.Second, func() bool { return isRemovalSent })
	// The placement returns before node 3 has deleted its replica, which then becomes the only copy.
	for _, node := range []uint32{3, 2} {
		setPlacement(node)
		c.waitForVoters(c.primary, node)
		c.advance(3 * time.Second)
	}
	c.requireEqualReplicas(10, 2, 4)
}

func TestReplicaFindsGroupThatHasLeftAllItsPeers(t *testing.T) {
	c := newCluster(t, 1)
	c.writeRows(0, 10)
	setPlacement := func(nodes ...uint32) {
		c.updateSite(c.primary, func(state *wire.SiteState) { state.Shards[0].Nodes = nodes })
		c.waitForVoters(c.primary, nodes...)
	}
	setPlacement(1, 2)
	c.advance(3 * time.Second)
	restore := c.saveDisk(c.getNode(2))
	setPlacement(3)
	c.advance(3 * time.Second)
	restore(false)
	c.updateSite(c.primary, func(state *wire.SiteState) { state.Shards[0].Nodes = []uint32{2} })
	c.start(c.getNode(2))
	c.waitForVoters(c.primary, 2)
	c.requireEqualReplicas(10, 2, 4)
}

func TestOldDiskWithReplacedReplicaRejoins(t *testing.T) {
	c := newCluster(t, 1)
	target := c.getNode(2)
	restore := c.saveDisk(target)
	c.wipe(target)
	c.start(target)
	c.advance(3 * time.Second)
	c.waitForVoters(c.primary, 1, 2, 3)
	c.commit(newPut("key", "acknowledged"))
	restore(true)
	c.start(target)
	c.advance(3 * time.Second)
	c.waitForVoters(c.primary, 1, 2, 3)
	c.requireEqualReplicas(1, 1, 2, 3, 4)
}

func TestFullCopyContinuesAfterCrash(t *testing.T) {
	const rowCount = 10_000
	c := newCluster(t, 1)
	c.writeRows(0, rowCount)
	c.truncateLogs()
	for _, n := range []*testNode{c.getNode(3), c.getNode(4)} {
		c.wipe(n)
		c.drops = func(_ *testNode, message wire.Message) bool {
			_, isDiff := message.(*wire.DiffResponse)
			return isDiff && n.stats.CatchUpBytes.Load() > rowCount*rowBytes/2
		}
		c.start(n)
		c.waitUntil("half of the rows have arrived", time.Minute, func() bool { return n.stats.CatchUpBytes.Load() > rowCount*rowBytes/2 })
		c.crash(n)
		c.drops = nil
		c.start(n)
		c.advance(10 * time.Second)
		c.requireEqualReplicas(rowCount, 1, n.id)
		if byteCount := n.stats.CatchUpBytes.Load(); byteCount > rowCount*rowBytes/2 {
			t.Fatalf("node %d fetched %d bytes after its restart, expected less than half of %d", n.id, byteCount, rowCount*rowBytes)
		}
	}
}

// A new standby shard has time for a checkpoint between two attempts, which must not delete the copied rows.
func TestFirstCopyOfStandbyContinuesAfterLongInterruption(t *testing.T) {
	const rowCount = 10_000
	c := newCluster(t, 1)
	target := c.getNode(4)
	c.wipe(target)
	target.log.Append(shard.Bootstrap(target.id, c.standby.state), nil)
	target.log.Sync()
	c.liftLimit()
	c.writeRows(0, rowCount)
	c.advance(6 * time.Minute)
	hasHalf := func() bool { return target.stats.CatchUpBytes.Load() > rowCount*rowBytes/2 }
	c.drops = func(_ *testNode, message wire.Message) bool {
		_, isDiff := message.(*wire.DiffResponse)
		return isDiff && hasHalf()
	}
	c.start(target)
	c.waitUntil("half of the rows have arrived", time.Minute, hasHalf)
	c.advance(2 * time.Minute)
	bytesBefore := target.stats.CatchUpBytes.Load()
	c.drops = nil
	c.advance(30 * time.Second)
	c.requireEqualReplicas(rowCount, 1, target.id)
	if byteCount := target.stats.CatchUpBytes.Load() - bytesBefore; byteCount > rowCount*rowBytes/2 {
		t.Fatalf("the standby fetched %d bytes after the interruption, expected less than half of %d", byteCount, rowCount*rowBytes)
	}
}
