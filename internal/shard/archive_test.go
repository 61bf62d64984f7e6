package shard_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/storage"
	"github.com/jinhai-freight/plimsoll/internal/sys/slowtest"
)

// archivedRowCount rows fill several segments and pages.
const archivedRowCount = 3000

// writeWithoutStandby checkpoints commits that the standby lacks, and returns their keys in commit
// order. An export of rows would have each key once, in key order.
func writeWithoutStandby(t *testing.T, hasArchive bool) (c *testCluster, keys []string) {
	c = newCluster(t, 1)
	c.setArchiveDiscarded(!hasArchive)
	c.commit(newPut("kept", "1"), newPut("twice", "1"))
	c.advance(time.Second)
	c.crash(c.getNode(4))
	c.liftLimit()
	c.commit(newPut("twice", "2"))
	c.writeRows(0, archivedRowCount)
	c.advance(7 * time.Minute)
	c.commit(newDelete("twice"))
	c.advance(12 * time.Minute)
	keys = []string{"twice"}
	for index := range archivedRowCount {
		keys = append(keys, fmt.Sprintf("row/%05d", index))
	}
	return c, append(keys, "twice")
}

func (c *testCluster) setArchiveDiscarded(isDiscarded bool) {
	c.updateSite(c.primary, func(state *wire.SiteState) {
		if state.DiscardedArchiveTimeline = 0; isDiscarded {
			state.DiscardedArchiveTimeline = state.Mode.Timeline
		}
	})
}

// promoteStandby leaves the old primary with stale bases.
func (c *testCluster) promoteStandby() {
	c.isCutFrozen = true
	c.start(c.getNode(4))
	c.setRole(c.standby, wire.Role_ROLE_FENCED_STANDBY)
	c.failOver()
	c.advance(20 * time.Second)
	require.True(c.t, c.waitForLeader(c.standby).report.BaseStale)
}

func (c *testCluster) requireNoArchive(nodes ...*testNode) {
	c.t.Helper()
	for _, n := range nodes {
		require.Zero(c.t, c.countSegments(n), "node %d", n.id)
		require.Zero(c.t, n.stats.ArchiveBytes.Load(), "node %d", n.id)
	}
}

func (c *testCluster) restartAll(site *testSite) {
	for _, n := range site.nodes {
		c.crash(n)
	}
	for _, n := range site.nodes {
		c.start(n)
	}
	c.advance(10 * time.Second)
}

func (c *testCluster) rebuildPrimaryReplicas() {
	for _, n := range c.primary.nodes {
		c.wipe(n)
		c.start(n)
		c.advance(30 * time.Second)
		c.waitForVoters(c.primary, 1, 2, 3)
	}
}

func TestArchivedCommitsAreExportedWhole(t *testing.T) {
	for name, disturb := range map[string]func(c *testCluster){
		"undisturbed":           func(*testCluster) {},
		"restart":               func(c *testCluster) { c.restartAll(c.primary) },
		"every replica rebuilt": (*testCluster).rebuildPrimaryReplicas,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, expected := writeWithoutStandby(t, true)
			c.truncateLogs()
			disturb(c)
			c.promoteStandby()
			// The export starts over on another leader, whose archive the role of standby must not have ended.
			c.send(c.waitForLeader(c.standby), &wire.FetchLost{BaseStale: true})
			take[*wire.FetchLostResult](c)
			c.restartAll(c.standby)
			keys, _ := c.collectLostRows()
			require.Equal(t, expected, keys)
			c.advance(30 * time.Second)
			c.requireEqualReplicas(2, 4, 1, 2, 3)
			c.requireNoArchive(c.standby.nodes...)
		})
	}
}

func TestCommitsWithoutArchiveAreExportedFromLog(t *testing.T) {
	slowtest.Require(t)
	t.Parallel()
	c, expected := writeWithoutStandby(t, false)
	c.requireNoArchive(c.primary.nodes...)
	c.promoteStandby()
	keys, _ := c.collectLostRows()
	require.Equal(t, expected, keys)
}

func TestArchiveWithLateStartIsExportedWithRows(t *testing.T) {
	slowtest.Require(t)
	t.Parallel()
	c, _ := writeWithoutStandby(t, false)
	c.setArchiveDiscarded(false)
	c.commit(newPut("archived", "1"), newDelete("kept"))
	c.commit(newAdd("counter", kv.Operand{Amount: 1, Maximum: 1}))
	c.advance(12 * time.Minute)
	c.truncateLogs()
	c.promoteStandby()
	keys, _ := c.collectLostRows()
	// Of the archived writes, only the Add gets a row, whose value may include Adds that are not retained.
	require.Equal(t, []string{"archived", "kept", "counter", "counter", "row/00000"}, keys[:5])
	require.Len(t, keys, 5+archivedRowCount)
}

func TestExportSaysWhetherCommitFollowsGap(t *testing.T) {
	slowtest.Require(t)
	t.Parallel()
	for _, hasArchive := range []bool{true, false} {
		c, _ := writeWithoutStandby(t, hasArchive)
		c.setArchiveDiscarded(false)
		timestamp := c.commit(newAdd("counter", kv.UnboundedOperand(1)))
		c.advance(12 * time.Minute)
		c.truncateLogs()
		c.promoteStandby()
		var flags []bool
		c.visitLostBatches(func(lost *wire.LostBatch) {
			if len(c.listDependencies(lost, timestamp)) > 0 {
				flags = append(flags, lost.FollowsNoGap)
			}
		})
		// After a gap, the key's row follows its commit.
		require.Equal(t, map[bool][]bool{true: {true}, false: {false, false}}[hasArchive], flags)
	}
}

// listDependencies returns the dependency of each commit in lost that has timestamp.
func (c *testCluster) listDependencies(lost *wire.LostBatch, timestamp kv.Timestamp) (dependencies []kv.Dependency) {
	commits, err := lost.Batch.DecodeCommits()
	require.NoError(c.t, err)
	for _, commit := range commits {
		if commit.Timestamp == timestamp {
			dependencies = append(dependencies, commit.Participants.Dependency())
		}
	}
	return dependencies
}

func TestCommitAfterGapMayHaveReadUnexportedWrite(t *testing.T) {
	slowtest.Require(t)
	t.Parallel()
	for hasArchive, expected := range map[bool]kv.Dependency{true: kv.ConditionalOnWrittenKeys, false: kv.Conditional} {
		c, _ := writeWithoutStandby(t, hasArchive)
		c.setArchiveDiscarded(false)
		c.setVersion4()
		prepare := c.newPrepare(newPut("row/00000", "changed"))
		prepare.CheckedKeys = [][]byte{[]byte("row/00000")}
		timestamp := c.requireVote(c.requestVote(prepare), committed, noFailure)
		c.advance(12 * time.Minute)
		c.truncateLogs()
		c.promoteStandby()
		var dependencies []kv.Dependency
		c.visitLostBatches(func(lost *wire.LostBatch) {
			dependencies = append(dependencies, c.listDependencies(lost, timestamp)...)
		})
		require.Equal(t, []kv.Dependency{expected}, dependencies, "hasArchive is %v", hasArchive)
	}
}

func TestArchiveEndsWhenStandbyHasItsCommits(t *testing.T) {
	slowtest.Require(t)
	t.Parallel()
	c, _ := writeWithoutStandby(t, true)
	require.False(t, slices.ContainsFunc(c.primary.nodes, func(n *testNode) bool { return n.stats.ArchiveBytes.Load() < archivedRowCount*rowBytes }))
	c.start(c.getNode(4))
	c.advance(20 * time.Second)
	c.requireNoArchive(c.nodes...)
}

func TestDiscardedArchiveIsDeletedAtOnce(t *testing.T) {
	slowtest.Require(t)
	t.Parallel()
	c, _ := writeWithoutStandby(t, true)
	c.updateSite(c.primary, func(state *wire.SiteState) { state.DiscardedArchiveTimeline = state.Mode.Timeline })
	c.advance(time.Second)
	c.requireNoArchive(c.primary.nodes...)
	c.writeRows(0, 500)
	c.advance(7 * time.Minute)
	c.requireNoArchive(c.primary.nodes...)
}

func (c *testCluster) countSegments(n *testNode) int {
	c.t.Helper()
	base, err := n.engine.Clone().OpenBase(0)
	require.NoError(c.t, err)
	names, err := base.ListSegments()
	require.NoError(c.t, err)
	return len(names)
}

func TestExportedArchiveIsDeletedIfRowDiffNeedsItsSpace(t *testing.T) {
	slowtest.Require(t)
	t.Parallel()
	c, expected := writeWithoutStandby(t, true)
	c.promoteStandby()
	leader := c.waitForLeader(c.standby)
	setSpareBytes := func(spareBytes uint64) {
		for _, n := range c.standby.nodes {
			n.log.Stats.SpareBytes = spareBytes
		}
		c.advance(time.Second)
	}
	dropDiffs := func(isDropped func(from *testNode) bool) {
		c.drops = func(from *testNode, message wire.Message) bool {
			_, isDiff := message.(*wire.DiffResponse)
			return isDiff && isDropped(from)
		}
	}
	dropDiffs(func(*testNode) bool { return true })
	setSpareBytes(1)
	require.NotZero(t, c.countSegments(leader), "before the export")
	setSpareBytes(1 << 40)
	keys, _ := c.collectLostRows()
	require.Equal(t, expected, keys)
	c.advance(time.Second)
	require.NotZero(t, c.countSegments(leader), "with enough space")
	setSpareBytes(1)
	for _, n := range c.standby.nodes {
		require.Equal(t, n == leader, c.countSegments(n) == 0, "node %d during the leader's refill", n.id)
	}
	dropDiffs(func(from *testNode) bool { return from.site == c.standby })
	c.advance(time.Minute)
	c.requireNoArchive(c.standby.nodes...)
	c.drops = nil
	c.advance(time.Minute)
	c.requireEqualReplicas(2, 4, 1, 2, 3)
}

func TestMovedReplicaWithSnapshotDeletesItsArchive(t *testing.T) {
	slowtest.Require(t)
	t.Parallel()
	c, _ := writeWithoutStandby(t, true)
	former := c.getNode(3)
	pin := c.pinValue("pinned", former)
	c.advance(2 * time.Second)
	require.NotZero(t, c.countSegments(former))
	c.updateSite(c.primary, func(state *wire.SiteState) { state.Shards[0].Nodes = []uint32{1, 2} })
	c.waitForVoters(c.primary, 1, 2)
	c.advance(20 * time.Second)
	c.requirePinnedValue(former, pin, "pinned")
	c.requireNoArchive(former)
	require.NotZero(t, c.countSegments(c.getNode(1)))
}

func TestIntactReplicaExportsIfPreferredOnesAreDamaged(t *testing.T) {
	slowtest.Require(t)
	t.Parallel()
	c, expected := writeWithoutStandby(t, true)
	c.truncateLogs()
	c.damageArchives(c.primary.nodes[:2]...)
	c.promoteStandby()
	// The leadership must not return to a preferred replica.
	c.advance(time.Minute)
	require.Same(t, c.getNode(3), c.waitForLeader(c.standby))
	keys, _ := c.collectLostRows()
	require.Equal(t, expected, keys)
	c.advance(30 * time.Second)
	c.requireEqualReplicas(2, 4, 1, 2, 3)
	c.requireNoArchive(c.standby.nodes...)
	require.Same(t, c.getNode(1), c.waitForLeader(c.standby))
}

func TestNodeStopsIfEveryArchiveIsDamaged(t *testing.T) {
	slowtest.Require(t)
	t.Parallel()
	c, _ := writeWithoutStandby(t, true)
	c.damageArchives(c.primary.nodes...)
	defer func() {
		err, _ := recover().(error)
		require.ErrorIs(t, err, storage.ErrDamagedSegment)
	}()
	c.promoteStandby()
	c.advance(time.Minute)
}

func (c *testCluster) damageArchives(nodes ...*testNode) {
	for _, n := range nodes {
		base, err := n.engine.OpenBase(0)
		require.NoError(c.t, err)
		names, err := base.ListSegments()
		require.NoError(c.t, err)
		require.NoError(c.t, base.WriteSegment(names[0], []byte("damaged")))
	}
}
