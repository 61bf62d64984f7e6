package shard_test

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/jinhai-freight/plimsoll/internal/base/actor/actortest"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

func isJoinRequest(_ *testNode, message wire.Message) bool {
	_, matches := message.(*wire.JoinRequest)
	return matches
}

// The replica has the ID of a current voter, and has applied entries that the recovered group lacks.
func TestOldDiskFromBeforeQuorumRecoveryIsRebuilt(t *testing.T) {
	c := newCluster(t, 1)
	first, second := c.getNode(4), c.getNode(5)
	setPlacement := func(nodes ...uint32) {
		c.updateSite(c.standby, func(state *wire.SiteState) { state.Shards[0].Nodes = nodes })
	}
	// Node 5 survives with a prefix of the log, and node 4 then joins under its old ID.
	setPlacement(4, 5)
	c.waitForVoters(c.standby, 4, 5)
	restoreFirstEarly, restoreSecond := c.saveDisk(first), c.saveDisk(second)
	c.advance(20 * time.Second)
	restoreLate := c.saveDisk(first)
	c.wipe(first)
	restoreSecond(false)
	setPlacement(5)
	c.start(first)
	c.start(second)
	c.waitForVoters(c.standby, 5)
	restoreFirstEarly(true)
	setPlacement(5, 4)
	c.start(first)
	c.waitForVoters(c.standby, 4, 5)
	c.writeRows(0, 10)
	restoreLate(true)
	c.start(first)
	c.advance(3 * time.Second)
	c.waitForVoters(c.standby, 4, 5)
	c.requireEqualReplicas(10, 1, first.id, second.id)
}

func TestPrimaryRecoversQuorumOnlyOnOperatorsOrder(t *testing.T) {
	c := newCluster(t, 1)
	c.commit(newPut("key", "1"))
	c.advance(time.Second)
	for _, id := range []kv.NodeID{1, 2} {
		c.wipe(c.getNode(id))
	}
	c.start(c.getNode(1))
	c.advance(20 * time.Second)
	if leader := c.findLeader(c.primary); leader != nil {
		t.Fatalf("node %d leads without a majority or an order", leader.id)
	}
	for _, id := range []kv.NodeID{1, 3} {
		c.send(c.getNode(id), &wire.QuorumRecoveryOrder{LostNodes: []uint32{2}})
	}
	c.waitForVoters(c.primary, 1, 3)
	c.forkPrimary(77, kv.Timestamp(c.waitForLeader(c.primary).report.GetRecoveredUpTo()))
	c.requireValue("key", "1")
}

func TestRepeatedOrderDoesNotSplitRecoveredGroup(t *testing.T) {
	c := newCluster(t, 1)
	c.commit(newPut("key", "1"))
	for _, id := range []kv.NodeID{1, 2} {
		c.wipe(c.getNode(id))
	}
	survivor, order := c.getNode(3), &wire.QuorumRecoveryOrder{LostNodes: []uint32{1, 2}}
	c.send(survivor, order)
	c.waitForVoters(c.primary, 3)
	c.start(c.getNode(1))
	c.start(c.getNode(2))
	c.waitForVoters(c.primary, 1, 2, 3)
	c.setIsolated(survivor, true)
	c.send(survivor, order)
	c.advance(5 * time.Second)
	if voters := survivor.report.GetVoters(); len(voters) == 1 {
		t.Fatalf("node 3 leads a second group with the voters %v", voters)
	}
}

func TestUnusedOrderDoesNotSplitGroupWithNewVoters(t *testing.T) {
	c := newCluster(t, 1)
	c.commit(newPut("key", "1"))
	c.wipe(c.getNode(1))
	c.wipe(c.getNode(2))
	survivor, order := c.getNode(3), &wire.QuorumRecoveryOrder{LostNodes: []uint32{1, 2}, IsNew: true}
	c.send(survivor, order)
	c.waitForVoters(c.primary, 3)
	c.send(survivor, order)
	c.start(c.getNode(1))
	c.start(c.getNode(2))
	c.waitForVoters(c.primary, 1, 2, 3)
	c.setIsolated(survivor, true)
	c.advance(5 * time.Second)
	if voters := survivor.report.GetVoters(); len(voters) == 1 {
		t.Fatalf("node 3 leads a second group with the voters %v", voters)
	}
}

// The voters do not change, because the nodes return with their disks before a survey is complete.
func TestUnusedOrderDoesNotSplitGroupWhoseLostNodesReturned(t *testing.T) {
	c := newCluster(t, 1)
	c.commit(newPut("key", "1"))
	c.crash(c.getNode(1))
	c.crash(c.getNode(2))
	survivor := c.getNode(3)
	c.send(survivor, &wire.QuorumRecoveryOrder{LostNodes: []uint32{1, 2}, IsNew: true})
	c.start(c.getNode(1))
	c.start(c.getNode(2))
	c.advance(2 * time.Second)
	c.waitForVoters(c.primary, 1, 2, 3)
	c.setIsolated(survivor, true)
	c.advance(5 * time.Second)
	if voters := survivor.report.GetVoters(); len(voters) == 1 {
		t.Fatalf("node 3 leads a second group with the voters %v", voters)
	}
}

// The old log is longer than the new one, and no append reveals that they differ.
func TestOldDiskFromBeforeQuorumRecoveryIsRebuiltInIdleGroup(t *testing.T) {
	c := newCluster(t, 2)
	first, second := c.getNode(4), c.getNode(5)
	restoreEarly := c.saveDisk(second)
	c.advance(20 * time.Second)
	restoreLate := c.saveDisk(second)
	c.wipe(first)
	restoreEarly(false)
	c.start(first)
	c.start(second)
	c.advance(5 * time.Second)
	c.waitUntil("node 4 leads", 30*time.Second, func() bool { return c.findLeader(c.standby) == first })
	c.drops = func(_ *testNode, message wire.Message) bool {
		_, isBatch := message.(*wire.ChangeBatch)
		return isBatch
	}
	c.advance(time.Second)
	// The leader does not learn of the restart, which would make it probe the follower.
	first.isIsolated = true
	restoreLate(true)
	restored, _ := second.log.GetGroup(0)
	first.isIsolated = false
	c.start(second)
	c.waitUntil("the replica is rebuilt", 10*time.Second, func() bool {
		group, _ := second.log.GetGroup(0)
		return group.ReplicaID != restored.ReplicaID
	})
	c.drops = nil
	c.waitForVoters(c.standby, 4, 5)
}

// The restored voters are a majority, but vote for nobody who is behind the learner.
func TestLearnerRecoversGroupWhoseVotersAreBehindIt(t *testing.T) {
	c := newCluster(t, 3)
	c.writeRows(0, 10)
	survivor, learner, third := c.getNode(4), c.getNode(5), c.getNode(6)
	restoreSurvivor, restoreThird := c.saveDisk(survivor), c.saveDisk(third)
	c.wipe(learner)
	c.wipe(third)
	c.start(learner)
	c.start(third)
	c.waitUntil("the learner has entries", 10*time.Second, func() bool {
		group, _ := learner.log.GetGroup(0)
		return group.LastIndex > 1
	})
	restoreSurvivor(true)
	restoreThird(true)
	c.start(survivor)
	c.start(third)
	c.waitForVoters(c.standby, 4, 5, 6)
	c.requireEqualReplicas(10, 1, 4, 5, 6)
}

// The refill record can never commit, and must not keep the leader from recovering the group.
func TestLeaderRecoversQuorumWhileItsRefillIsProposed(t *testing.T) {
	c := newCluster(t, 3)
	c.commit(newPut("key", "1"))
	for _, n := range c.standby.nodes {
		c.crash(n)
	}
	c.liftLimit()
	c.writeRows(0, 10)
	c.advance(7 * time.Minute)
	c.isRefillHeld, c.refillTimestamp = true, c.issueTimestamp()
	for _, n := range c.standby.nodes {
		c.start(n)
	}
	leader := c.getNode(4)
	c.waitUntil("the refill is staged", 10*time.Second, func() bool { return leader.report.GetRefill() == wire.Refill_REFILL_STAGED })
	for _, id := range []kv.NodeID{5, 6} {
		// The leader does not learn of the restart, which would end its refill.
		leader.isIsolated = true
		c.wipe(c.getNode(id))
		leader.isIsolated = false
		c.start(c.getNode(id))
	}
	c.isRefillHeld = false
	c.advance(3 * time.Second)
	c.waitForVoters(c.standby, 4, 5, 6)
}

// The best survivor does not campaign behind the log of a learner that is gone, and the others not behind its own.
func TestGroupIsRecoveredWhenRestoredVotersBlockEachOther(t *testing.T) {
	c := newCluster(t, 3)
	survivor, second, third := c.getNode(4), c.getNode(5), c.getNode(6)
	restoreSecond, restoreThird := c.saveDisk(second), c.saveDisk(third)
	c.writeRows(0, 10)
	c.advance(time.Second)
	restoreSurvivor := c.saveDisk(survivor)
	c.wipe(second)
	c.wipe(third)
	c.start(second)
	c.start(third)
	c.waitUntil("the learner has entries", 10*time.Second, func() bool {
		group, _ := second.log.GetGroup(0)
		return group.LastIndex > 1
	})
	restoreSurvivor(true)
	c.start(survivor)
	c.advance(100 * time.Millisecond)
	restoreSecond(true)
	restoreThird(true)
	c.start(second)
	c.start(third)
	c.waitForVoters(c.standby, 4, 5, 6)
	c.requireEqualReplicas(10, 1, 4, 5, 6)
}

// The group cannot elect a leader for a while, but has lost no disk. Quorum recovery would cost the site its cut.
func TestIntactGroupWithoutLeaderIsNotRecovered(t *testing.T) {
	c := newCluster(t, 3)
	c.drops = func(from *testNode, message wire.Message) bool {
		if _, isRequest := message.(*wire.QuorumRecoveryTermRequest); isRequest {
			t.Errorf("node %d requests a term to recover the group", from.id)
		}
		_, isRaft := message.(*wire.Raft)
		return isRaft && from.site == c.standby
	}
	c.advance(10 * time.Second)
}

// All disks are rolled back to one backup. One of them is then replaced by a backup from before the rollback.
func TestRolledBackGroupRepeatsNoTerm(t *testing.T) {
	for name, isDeclared := range map[string]bool{"declared": true, "undeclared": false} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 3)
			restartStandby := func(stop func(*testNode)) {
				for _, n := range c.standby.nodes {
					stop(n)
				}
				for _, n := range c.standby.nodes {
					c.start(n)
				}
				c.waitForVoters(c.standby, 4, 5, 6)
			}
			restores := map[*testNode]func(bool){}
			for _, n := range c.standby.nodes {
				restores[n] = c.saveDisk(n)
			}
			restartStandby(c.crash)
			c.advance(time.Second)
			late := c.getNode(6)
			restoreLate := c.saveDisk(late)
			// One batch brings these rows, at an index at which the late backup has an empty one.
			c.writeRows(0, 10)
			c.advance(100 * time.Millisecond)
			restartStandby(func(n *testNode) { restores[n](isDeclared) })
			c.advance(3 * time.Second)
			restoreLate(isDeclared)
			c.start(late)
			c.advance(3 * time.Second)
			c.waitForVoters(c.standby, 4, 5, 6)
			c.requireEqualReplicas(10, 1, 4, 5, 6)
		})
	}
}

// Only the report of a lost voter keeps the restored voter from electing the third one, until a learner recovers the group.
func TestVotersOfRecoveredGroupElectNoCompetingLeader(t *testing.T) {
	c := newCluster(t, 3)
	restored, learner := c.getNode(4), c.getNode(5)
	c.writeRows(0, 10)
	restore := c.saveDisk(restored)
	c.wipe(learner)
	c.drops = func(from *testNode, message wire.Message) bool {
		raft, _ := message.(*wire.Raft)
		// The learner is never promoted.
		return from == learner && raft.GetType() == uint32(raftpb.MsgHeartbeatResp) && raft.Index > 1
	}
	c.start(learner)
	c.advance(2 * time.Second)
	restore(true)
	c.start(restored)
	leaders := map[kv.NodeID]bool{}
	c.drops = func(from *testNode, message wire.Message) bool {
		if _, isReport := message.(*wire.ShardReports); isReport && from.site == c.standby {
			leaders[from.id] = true
		}
		return isJoinRequest(from, message)
	}
	c.advance(10 * time.Second)
	if len(leaders) != 1 {
		t.Fatalf("nodes %v have led, expected only the one that has recovered the group", leaders)
	}
	c.drops = nil
	c.waitForVoters(c.standby, 4, 5, 6)
	c.requireEqualReplicas(10, 1, 4, 5, 6)
}

// The followers could still elect a competing leader when the network returns.
func TestLeaderRecoversQuorumWhenRestoredFollowersDoNotCatchUp(t *testing.T) {
	c := newCluster(t, 3)
	c.writeRows(0, 10)
	restoreSecond, restoreThird := c.saveDisk(c.getNode(5)), c.saveDisk(c.getNode(6))
	c.advance(time.Second)
	restoreSecond(true)
	restoreThird(true)
	c.drops = func(from *testNode, message wire.Message) bool {
		_, isRaft := message.(*wire.Raft)
		return isRaft && from.site == c.standby
	}
	c.start(c.getNode(5))
	c.start(c.getNode(6))
	c.waitForVoters(c.standby, 4)
	c.drops = nil
	c.waitForVoters(c.standby, 4, 5, 6)
	c.requireEqualReplicas(10, 1, 4, 5, 6)
}

// The replica has learned a membership from a disk that is then replaced by an older one.
func TestStartupCheckForgetsMembershipOfLostDisk(t *testing.T) {
	c := newCluster(t, 3)
	waiting, source, third := c.getNode(4), c.getNode(5), c.getNode(6)
	restoreWaiting, restoreSource, restoreThird := c.saveDisk(waiting), c.saveDisk(source), c.saveDisk(third)
	c.wipe(waiting)
	c.wipe(third)
	c.start(waiting)
	c.start(third)
	c.advance(5 * time.Second)
	c.waitForVoters(c.standby, 4, 5, 6)
	c.crash(third)
	restoreWaiting(true)
	c.drops = isJoinRequest
	c.start(waiting)
	c.advance(100 * time.Millisecond)
	restoreSource(false)
	restoreThird(false)
	c.drops = nil
	c.start(source)
	c.start(third)
	c.waitForVoters(c.standby, 4, 5, 6)
}

// The library acknowledges its commit index for any append that starts below it, without comparing the entries.
func TestLearnerThatIsAheadOfRestoredSoleVoterIsRebuilt(t *testing.T) {
	c := newCluster(t, 1)
	voter, learner := c.getNode(4), c.getNode(5)
	c.updateSite(c.standby, func(state *wire.SiteState) { state.Shards[0].Nodes = []uint32{4, 5} })
	c.waitUntil("the learner has entries", 10*time.Second, func() bool {
		group, _ := learner.log.GetGroup(0)
		return group.LastIndex > 1
	})
	restore := c.saveDisk(voter)
	c.advance(150 * time.Millisecond)
	diverged, _ := learner.log.GetGroup(0)
	// No later batch reveals that the logs differ.
	c.drops = func(_ *testNode, message wire.Message) bool {
		_, isBatch := message.(*wire.ChangeBatch)
		return isBatch
	}
	restore(true)
	c.start(voter)
	c.waitUntil("the learner is promoted", 10*time.Second, func() bool { return len(voter.report.GetVoters()) == 2 })
	if group, _ := learner.log.GetGroup(0); group.ReplicaID == diverged.ReplicaID {
		t.Fatalf("replica %x is a voter, although the leader lacks entries that it has applied", group.ReplicaID)
	}
}

// The old voters learn the term of the recovered group from its only voter, and both groups elect a leader in the next.
func TestOneOfTwoLeadersInOneTermIsRebuilt(t *testing.T) {
	c := newCluster(t, 3)
	sole, second, third := c.getNode(4), c.getNode(5), c.getNode(6)
	restoreSecond, restoreThird := c.saveDisk(second), c.saveDisk(third)
	c.drops = isJoinRequest
	for _, n := range []*testNode{second, third} {
		c.wipe(n)
		c.start(n)
	}
	c.advance(5 * time.Second)
	c.waitForVoters(c.standby, 4)
	c.crash(sole)
	restoreSecond(false)
	restoreThird(false)
	c.start(second)
	c.start(third)
	// No later handover ends the term.
	c.advance(5 * time.Second)
	c.start(sole)
	c.advance(2 * time.Second)
	c.drops = nil
	c.advance(5 * time.Second)
	c.waitForVoters(c.standby, 4, 5, 6)
	c.writeRows(0, 10)
	c.requireEqualReplicas(10, 1, 4, 5, 6)
}

func TestReplicaWithUnconfirmedLogRepairsNoStalePeer(t *testing.T) {
	c := newCluster(t, 1)
	c.writeRows(0, 1000)
	c.advance(time.Minute)
	source := c.getNode(3)
	for index, isConfirmed := range []bool{true, false} {
		if !isConfirmed {
			c.crash(source)
			c.start(source)
		}
		source.env.Deliver(source.worker, 1, &wire.DiffRequest{TransferId: uint64(index + 1), Sequence: 1, MinIndex: 2})
		if response := actortest.Take[*wire.DiffResponse](source.env)[0].Message; (response.InitialPosition != nil) != isConfirmed {
			t.Errorf("the response is {%v}, and the source's log is confirmed: %t", response, isConfirmed)
		}
	}
}
