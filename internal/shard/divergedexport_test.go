package shard_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/sys/slowtest"
)

// rollBackMajority runs loseHistory while the standby is cut off. It then crashes node 1, and restarts nodes 2 and 3 with their earlier disks.
func (c *testCluster) rollBackMajority(loseHistory func()) {
	c.commit(newPut("common", "1"))
	c.advance(time.Second)
	c.setIsolated(c.getNode(4), true)
	c.advance(time.Second)
	require.Same(c.t, c.getNode(1), c.waitForLeader(c.primary))
	restoreSecond, restoreThird := c.saveDisk(c.getNode(2)), c.saveDisk(c.getNode(3))
	loseHistory()
	c.crash(c.getNode(1))
	restoreSecond(false)
	restoreThird(false)
	c.start(c.getNode(2))
	c.start(c.getNode(3))
	c.setIsolated(c.getNode(4), false)
	c.advance(5 * time.Second)
}

// fetchDivergedBatches starts node 1, and returns the batches that its site then exports.
func (c *testCluster) fetchDivergedBatches() []*wire.LostBatch {
	intact := c.getNode(1)
	c.start(intact)
	c.advance(10 * time.Second)
	c.inbox = nil
	c.send(c.waitForLeader(intact.site), &wire.FetchLost{Timeline: uint64(c.issueTimestamp())})
	return take[*wire.FetchLostResult](c).GetLost()
}

// describeLostCommits returns the keys of fetchDivergedBatches, with the marks of their batches.
func (c *testCluster) describeLostCommits() (descriptions []string) {
	for _, lost := range c.fetchDivergedBatches() {
		for _, key := range c.decodeLostKeys(lost) {
			descriptions = append(descriptions, fmt.Sprintf("%s uncertain=%t", key, lost.Uncertain))
		}
	}
	return descriptions
}

// The commit index reaches the disk only with the next entry. Node 1 cannot tell the two last commits apart after its crash.
func TestDivergedReplicaExportsUnappliedCommitAsUncertain(t *testing.T) {
	t.Parallel()
	for _, isAcknowledged := range []bool{true, false} {
		c := newCluster(t, 1)
		c.rollBackMajority(func() {
			c.commit(newPut("applied", "1"))
			if isAcknowledged {
				c.commit(newPut("last", "1"))
				return
			}
			c.dropReplication()
			require.Nil(t, c.requestVote(c.newPrepare(newPut("last", "1"))))
			c.drops = nil
		})
		require.Equal(t, []string{"applied uncertain=false", "last uncertain=true"}, c.describeLostCommits(), "isAcknowledged = %t", isAcknowledged)
		c.waitForVoters(c.primary, 1, 2, 3)
	}
}

func TestDivergedReplicaExportsItsCommitsAfterSwitchover(t *testing.T) {
	t.Parallel()
	// The leader removes the replica, or adds it as a learner that needs a row diff.
	for _, finalNodes := range [][]uint32{{2, 3}, {2, 3, 1}} {
		t.Run(fmt.Sprint(finalNodes), func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 1)
			c.rollBackMajority(func() {
				c.commit(newPut("order", "1"))
				c.advance(time.Second)
			})
			c.updateSite(c.primary, func(state *wire.SiteState) { state.Shards[0].Nodes = []uint32{2, 3} })
			c.waitForVoters(c.primary, 2, 3)
			c.writeRows(0, 100)
			c.truncateLogs()
			// A leader remembers the terms of deleted entries until it restarts.
			for _, n := range c.primary.nodes[1:] {
				c.crash(n)
				c.start(n)
			}
			c.advance(5 * time.Second)
			c.failOver()
			c.updateSite(c.standby, func(state *wire.SiteState) { state.Shards[0].Nodes = finalNodes })
			require.Equal(t, []string{"order uncertain=false"}, c.describeLostCommits())
		})
	}
}

// The fork has moved the commit into a lost batch of node 1. The rolled-back majority repeats the fork without that commit.
func TestDivergedReplicaExportsItsLostBatches(t *testing.T) {
	t.Parallel()
	for name, fork := range map[string]func(*testCluster){
		"primary": func(c *testCluster) {
			cut := c.standby.progress.Cut
			c.forkSite(c.primary, wire.Role_ROLE_PRIMARY, cut)
			c.forkSite(c.standby, wire.Role_ROLE_STANDBY, cut)
		},
		"standby": (*testCluster).failOver,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 1)
			c.rollBackMajority(func() {
				c.commit(newPut("order", "1"))
				fork(c)
				// A further entry stores the fork's commit index.
				c.setRole(c.getNode(1).site, c.getNode(1).site.state.Mode.Role)
				c.advance(time.Second)
				c.requireLostKeys(c.getNode(1).site, "order")
			})
			c.requireLostKeys(c.getNode(1).site)
			require.Equal(t, []string{"order uncertain=true"}, c.describeLostCommits())
		})
	}
}

// With OutcomeUnknown, the collector would take the prepare for possibly live, and no other shard's decision could complete its entry.
func TestDivergedReplicaExportsUndecidedPrepareAsUncertain(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1)
	c.rollBackMajority(func() {
		c.requireVote(c.requestVote(c.newCrossShardPrepare(newPut("in-doubt", "1"))), prepared, noFailure)
		c.advance(time.Second)
	})
	require.Equal(t, []string{"in-doubt uncertain=true"}, c.describeLostCommits())
}

// exceedIncarnationChain changes the leader between the first two of nodes until the shard has dropped every earlier incarnation.
func (c *testCluster) exceedIncarnationChain(nodes ...uint32) {
	const leaderChangeCount = 1100
	for range leaderChangeCount {
		nodes = slices.Concat([]uint32{nodes[1], nodes[0]}, nodes[2:])
		c.updateSite(c.primary, func(state *wire.SiteState) { state.Shards[0].Nodes = nodes })
		c.waitUntil("the leader change", 10*time.Second, func() bool { return c.findLeader(c.primary) == c.getNode(kv.NodeID(nodes[0])) })
	}
}

// The lost history has had so many leaders that node 1 has dropped every incarnation of the kept one.
func TestDivergedReplicaWithoutCommonIncarnationExportsItsRows(t *testing.T) {
	slowtest.Require(t)
	t.Parallel()
	c := newCluster(t, 1)
	c.rollBackMajority(func() {
		c.liftLimit()
		c.commit(newPut("order", "1"))
		c.exceedIncarnationChain(1, 2, 3)
		c.advance(timing.LiftedRetention + 2*timing.IdleCheckpointInterval)
	})
	require.Contains(t, c.describeLostCommits(), "order uncertain=false")
}

// The kept history has had so many leaders that nothing tells node 1 from a replica that has only been away.
func TestRemovedReplicaWithoutEvidenceOfDivergenceExportsDifferingRows(t *testing.T) {
	slowtest.Require(t)
	t.Parallel()
	c := newClusterAtVersion4(t)
	c.rollBackMajority(func() {
		c.liftLimit()
		c.commit(newPut("order", "1"))
		c.advance(timing.LiftedRetention + 2*timing.IdleCheckpointInterval)
	})
	c.updateSite(c.primary, func(state *wire.SiteState) { state.Shards[0].Nodes = []uint32{2, 3} })
	c.waitForVoters(c.primary, 2, 3)
	c.exceedIncarnationChain(2, 3)
	c.writeRows(0, 100)
	c.truncateLogs()
	// A leader remembers the terms of deleted entries until it restarts.
	for _, n := range c.primary.nodes[1:] {
		c.crash(n)
		c.start(n)
	}
	c.advance(5 * time.Second)
	require.Equal(t, []string{"order uncertain=false"}, c.describeLostCommits())
}

func TestDivergedCommitMayHaveReadUnlistedDeletion(t *testing.T) {
	t.Parallel()
	for hasKeyLists, expected := range map[bool]kv.Dependency{true: kv.ConditionalOnWrittenKeys, false: kv.Conditional} {
		c := newClusterAtVersion4(t)
		if !hasKeyLists {
			c.disableKeyLists()
		}
		var timestamp kv.Timestamp
		c.rollBackMajority(func() {
			c.liftLimit()
			c.commit(newDelete("common"))
			c.advance(12 * time.Minute)
			prepare := c.newPrepare(newPut("common", "2"))
			prepare.CheckedKeys = [][]byte{[]byte("common")}
			timestamp = c.requireVote(c.requestVote(prepare), committed, noFailure)
			c.advance(time.Second)
		})
		var dependencies []kv.Dependency
		for _, lost := range c.fetchDivergedBatches() {
			dependencies = append(dependencies, c.listDependencies(lost, timestamp)...)
		}
		require.Equal(t, []kv.Dependency{expected}, dependencies, "hasKeyLists is %v", hasKeyLists)
	}
}

// loseDeletion leaves node 1 with a deletion that is below its checkpoint and no longer in its log.
func loseDeletion(t *testing.T, hasArchive, hasKeyLists bool) *testCluster {
	c := newClusterAtVersion4(t)
	c.setArchiveDiscarded(!hasArchive)
	if !hasKeyLists {
		c.disableKeyLists()
	}
	c.rollBackMajority(func() {
		c.liftLimit()
		c.commit(newDelete("common"))
		c.advance(12 * time.Minute)
		c.truncateLogs()
	})
	return c
}

func TestDivergedReplicaExportsUnlistedDeletion(t *testing.T) {
	t.Parallel()
	for _, sources := range []struct{ hasArchive, hasKeyLists bool }{{true, false}, {false, true}, {false, false}} {
		c := loseDeletion(t, sources.hasArchive, sources.hasKeyLists)
		require.Equal(t, []string{"common uncertain=false"}, c.describeLostCommits(), "%+v", sources)
		c.waitForVoters(c.primary, 1, 2, 3)
	}
}

func TestDivergedComparisonContinuesWithNextLeader(t *testing.T) {
	t.Parallel()
	c := loseDeletion(t, false, false)
	source, isComparing := c.waitForLeader(c.primary), false
	c.drops = func(from *testNode, message wire.Message) bool {
		_, isResponse := message.(*wire.DiffResponse)
		isComparing = isComparing || isResponse && from == source
		return isResponse && from == source
	}
	c.start(c.getNode(1))
	c.waitUntil("the comparison", 10*time.Second, func() bool { return isComparing })
	c.advance(2 * timing.DivergedExportTimeout)
	require.True(t, source.report.AwaitsLostBatches, "the log must not count as complete during the comparison")
	// The IDs of the other voters add up to 5.
	c.updateSite(c.primary, func(state *wire.SiteState) {
		state.Shards[0].Nodes = []uint32{5 - uint32(source.id), uint32(source.id), 1}
	})
	c.advance(2 * timing.DiffStallTimeout)
	c.inbox = nil
	c.send(c.waitForLeader(c.primary), &wire.FetchLost{Timeline: uint64(c.issueTimestamp())})
	lost := take[*wire.FetchLostResult](c).GetLost()
	require.Len(t, lost, 1)
	require.Equal(t, []string{"common"}, c.decodeLostKeys(lost[0]))
	require.True(t, lost[0].OutcomeUnknown)
}
