package shard_test

import (
	"cmp"
	"testing"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/version"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// moveOffSilentNode places the standby's shard on node 5 while node 4, which has its only replica, is cut off.
func (c *testCluster) moveOffSilentNode(target *wire.MembershipTarget) {
	c.commit(newPut("key", "1"))
	c.advance(time.Second)
	c.setIsolated(c.getNode(4), true)
	c.updateSite(c.standby, func(state *wire.SiteState) {
		state.MembershipTarget, state.Shards = target, []*wire.Placement{{Nodes: []uint32{5}}}
	})
	c.advance(20 * time.Second)
}

func (c *testCluster) requireStandbyValue(n *testNode, key, expected string) {
	c.t.Helper()
	read := c.newRead(key, 0)
	read.Standby, read.Timestamp = true, n.report.AppliedTimestamp
	c.send(n, read)
	c.requireResult(expected)
}

func TestSilenceOfLeavingNodeDoesNotReformItsShard(t *testing.T) {
	c := newCluster(t, 1)
	c.moveOffSilentNode(&wire.MembershipTarget{Leaving: []uint32{4}})
	if n := c.findLeader(c.standby); n != nil {
		t.Fatalf("node %d has re-formed the shard without its only replica", n.id)
	}
	for _, n := range c.primary.nodes {
		c.crash(n)
	}
	c.setIsolated(c.getNode(4), false)
	c.waitForVoters(c.standby, 5)
	c.requireStandbyValue(c.getNode(5), "key", "1")
}

func TestShardOfNodeThatWasRemovedWhileDownIsRefilled(t *testing.T) {
	c := newCluster(t, 1)
	c.moveOffSilentNode(&wire.MembershipTarget{Leaving: []uint32{4}, Lost: []uint32{4}})
	c.waitForVoters(c.standby, 5)
	c.requireStandbyValue(c.getNode(5), "key", "1")
}

func TestOrderedRecoveryKeepsRowsOfLastStandbyReplica(t *testing.T) {
	c := newCluster(t, 3)
	c.commit(newPut("key", "1"))
	c.advance(time.Second)
	for _, n := range c.nodes[:5] {
		c.wipe(n)
	}
	c.drops = func(_ *testNode, message wire.Message) bool {
		_, isRequest := message.(*wire.QuorumRecoveryTermRequest)
		return isRequest
	}
	survivor := c.getNode(6)
	c.send(survivor, &wire.QuorumRecoveryOrder{LostNodes: []uint32{4, 5}})
	c.waitForVoters(c.standby, 6)
	if survivor.report.BaseStale || survivor.report.ResolvedTimestamp < c.standby.progress.Cut {
		t.Fatalf("the report is {%v}, expected a valid base with the cut %d", survivor.report, c.standby.progress.Cut)
	}
	c.requireStandbyValue(survivor, "key", "1")
}

// Deployment version 4 evacuates node 4 to node 5. That node is down at the finalization, so no formation is recorded.
func TestReplicaEvacuatedAtVersion4SuppliesNoMove(t *testing.T) {
	for name, isRestarted := range map[string]bool{"running node": false, "restarted node": true} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 1)
			evacuated, current := c.getNode(4), c.getNode(5)
			c.moveOffSilentNode(&wire.MembershipTarget{Leaving: []uint32{4}, Lost: []uint32{4}})
			c.waitForVoters(c.standby, 5)
			c.crash(current)
			if isRestarted {
				c.crash(evacuated)
			}
			var request *wire.FormationRequest
			c.drops = func(_ *testNode, message wire.Message) bool {
				sent, isRequest := message.(*wire.FormationRequest)
				request = cmp.Or(request, sent)
				return isRequest
			}
			c.updateSite(c.standby, func(state *wire.SiteState) {
				state.DeploymentVersion, state.MembershipTarget = uint32(version.V5), &wire.MembershipTarget{Lost: []uint32{5}}
				state.Shards = []*wire.Placement{{Nodes: []uint32{6}, PreviousVoters: []uint32{5}}}
			})
			if isRestarted {
				c.start(evacuated)
			}
			c.setIsolated(evacuated, false)
			c.waitUntil("node 6 requests a formation", 30*time.Second, func() bool {
				if n := c.findLeader(c.standby); n != nil && n != current {
					t.Fatalf("node %d continues the shard without a recorded formation", n.id)
				}
				return request != nil
			})
		})
	}
}
