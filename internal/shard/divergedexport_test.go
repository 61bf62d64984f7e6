package shard_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/internal/base/wire"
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

// describeLostCommits starts node 1, and returns the keys that its site then exports.
func (c *testCluster) describeLostCommits() (descriptions []string) {
	intact := c.getNode(1)
	c.start(intact)
	c.advance(10 * time.Second)
	c.inbox = nil
	c.send(c.waitForLeader(intact.site), &wire.FetchLost{Timeline: uint64(c.issueTimestamp())})
	for _, lost := range take[*wire.FetchLostResult](c).GetLost() {
		for _, key := range c.decodeLostKeys(lost) {
			descriptions = append(descriptions, key)
		}
	}
	return descriptions
}

func TestDivergedReplicaExportsItsCommitsAfterSwitchover(t *testing.T) {
	t.Parallel()
	// The leader removes the replica, or adds it as a learner that needs a row diff.
	for _, finalNodes := range [][]uint32{{2, 3}, {2, 3, 1}} {
		t.Run(fmt.Sprint(finalNodes), func(t *testing.T) {
			t.Parallel()
			c := newClusterAtVersion3(t)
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
			require.Equal(t, []string{"order"}, c.describeLostCommits())
		})
	}
}
