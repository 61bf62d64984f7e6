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

// Each test of an open bug first runs its check without the trigger.

// checkCatchUp requires node 3 to become a synchronized voter within timeout.
func (c *testCluster) checkCatchUp(timeout time.Duration) error {
	for end := c.now + timeout; c.now < end; {
		c.advance(time.Second)
		if leader := c.findLeader(c.primary); leader != nil && slices.Contains(leader.report.Synchronized, 3) {
			return nil
		}
	}
	return fmt.Errorf("node 3 has not caught up after %v, and has fetched %d bytes of row diffs", timeout, c.getNode(3).stats.CatchUpBytes.Load())
}

// adoptNode replaces a running node with its counterpart in other. Clusters have the same random
// numbers, so two of them have equal terms and incarnations until their tests treat them differently.
func (c *testCluster) adoptNode(other *testCluster, id kv.NodeID) {
	n := c.getNode(id)
	site := n.site
	*n = *other.getNode(id)
	n.site = site
}

// checkVoterOfOtherHistory gives a group a voter whose first term has extraRowCount more entries than the leader's.
func checkVoterOfOtherHistory(t *testing.T, extraRowCount int) error {
	c, other := newCluster(t, 1), newCluster(t, 1)
	other.writeRows(0, extraRowCount)
	for _, cluster := range []*testCluster{c, other} {
		cluster.setIsolated(cluster.getNode(1), true)
		cluster.advance(2 * time.Second)
		cluster.setIsolated(cluster.getNode(1), false)
		cluster.advance(5 * time.Second)
	}
	require.Equal(t, c.waitForLeader(c.primary).report.Term, other.waitForLeader(other.primary).report.Term)
	c.adoptNode(other, 3)
	c.setIsolated(c.getNode(3), true)
	c.writeRows(0, 100)
	c.truncateLogs()
	c.setIsolated(c.getNode(3), false)
	return c.checkCatchUp(2 * time.Minute)
}

func TestVoterThatDivergedUnderEqualTermIsRebuilt(t *testing.T) {
	require.NoError(t, checkVoterOfOtherHistory(t, 0))
	require.NoError(t, checkVoterOfOtherHistory(t, 10))
}

// newResumedCluster lets a primary continue from a memory snapshot that lacks a commit of its standby, which is left isolated.
// runIsolated precedes the primary's own commit.
func newResumedCluster(t *testing.T, runIsolated func(*testCluster)) (resumed *testCluster, standbyCut uint64) {
	original, resumed := newClusterAtVersion4(t), newClusterAtVersion4(t)
	// The histories diverge in an incarnation that starts above the standby's cut, so that an archive can cover it.
	original.restartAll(original.primary)
	resumed.restartAll(resumed.primary)
	original.advance(time.Second)
	original.commit(newPut("order", "accepted"))
	original.advance(time.Second)
	resumed.setIsolated(resumed.getNode(4), true)
	resumed.isCutFrozen = true
	runIsolated(resumed)
	resumed.commit(newPut("invoice", "paid"))
	resumed.adoptNode(original, 4)
	resumed.setIsolated(resumed.getNode(4), true)
	return resumed, original.standby.progress.Cut
}

// checkResumedPrimary runs a resumed primary for isolationTime before it meets its standby.
func checkResumedPrimary(t *testing.T, isolationTime time.Duration, isLimitLifted bool, crashedNodes ...kv.NodeID) error {
	resumed, _ := newResumedCluster(t, func(c *testCluster) {
		if isLimitLifted {
			c.liftLimit()
		}
		c.advance(isolationTime)
		for _, id := range crashedNodes {
			c.crash(c.getNode(id))
		}
	})
	resumed.setIsolated(resumed.getNode(4), false)
	resumed.advance(5 * time.Second)
	if verdict := resumed.waitForLeader(resumed.primary).report.HistoryCheck; verdict != wire.HistoryCheck_HISTORY_LOST {
		return fmt.Errorf("the standby has a commit that the primary lacks, and the verdict is %v", verdict)
	}
	return nil
}

func TestPrimaryResumedFromMemorySnapshotDetectsLostHistory(t *testing.T) {
	require.NoError(t, checkResumedPrimary(t, 0, false))
	require.NoError(t, checkResumedPrimary(t, 3*time.Second, false))
}

func TestResumedPrimaryWithLiftedLimitDetectsLostHistory(t *testing.T) {
	slowtest.Require(t)
	t.Parallel()
	const isolationTime = 2*timing.LiftedRetention + time.Minute
	require.NoError(t, checkResumedPrimary(t, isolationTime, false, 1))
	require.NoError(t, checkResumedPrimary(t, isolationTime, true))
	require.NoError(t, checkResumedPrimary(t, isolationTime, true, 1))
}

func TestResumedPrimaryExportsItsCommitBelowTheFork(t *testing.T) {
	t.Parallel()
	for _, meetsBeforePromotion := range []bool{true, false} {
		c, cut := newResumedCluster(t, func(c *testCluster) {
			c.commit(newPut("below-fork", "1"))
			c.advance(3 * time.Second)
		})
		c.setIsolated(c.getNode(4), !meetsBeforePromotion)
		c.advance(2 * time.Second)
		c.standby.progress.Cut = cut
		c.failOver()
		c.setIsolated(c.getNode(4), false)
		c.advance(5 * time.Second)
		c.requireLostKeys(c.standby, "invoice", "below-fork")
		c.requireEqualReplicas(1, 4, 1, 2, 3)
	}
}

// The standby's acknowledgments are lost, and the primary still streams.
func TestStandbyRefusesBatchOfResumedPrimary(t *testing.T) {
	t.Parallel()
	original, resumed := newClusterAtVersion4(t), newClusterAtVersion4(t)
	original.advance(time.Second)
	resumed.advance(time.Second)
	original.commit(newPut("order", "accepted"))
	resumed.commit(newPut("invoice", "paid"))
	resumed.commit(newPut("invoice", "sent"))
	original.advance(time.Second)
	resumed.advance(time.Second - 100*time.Millisecond)
	resumed.adoptNode(original, 4)
	resumed.drops = func(_ *testNode, message wire.Message) bool {
		_, isAck := message.(*wire.StreamAck)
		return isAck
	}
	resumed.advance(50 * time.Millisecond)
	received := resumed.getNode(4).report.ResolvedTimestamp
	resumed.advance(time.Second)
	require.Equal(t, received, resumed.getNode(4).report.ResolvedTimestamp)
}

// checkCommitBesideWaitingReads commits one key while readCount reads wait for another, which is in doubt.
func checkCommitBesideWaitingReads(t *testing.T, readCount int) error {
	c := newCluster(t, 1)
	c.requireVote(c.requestVote(c.newCrossShardPrepare(newPut("in-doubt", "1"))), prepared, noFailure)
	leader, timestamp := c.waitForLeader(c.primary), c.issueTimestamp()
	for index := range readCount {
		read := c.newRead("in-doubt", timestamp)
		read.RequestId = uint64(index)
		leader.worker.Receive(gatewayNode, read)
		if (index+1)%1000 == 0 {
			c.advance(timing.TickInterval)
		}
	}
	if vote := c.requestVote(c.newPrepare(newPut("unrelated", "1"))); vote.GetState() != committed {
		return fmt.Errorf("the commit of an unrelated key got %v", vote.GetFailure())
	}
	return nil
}

func TestReadsOfInDoubtKeyDoNotBlockOtherKeys(t *testing.T) {
	require.NoError(t, checkCommitBesideWaitingReads(t, 1000))
	require.NoError(t, checkCommitBesideWaitingReads(t, 60_000))
}

// checkDiffWithPauses lets node 3 fetch a row diff whose source is silent for pauseDuration after each part.
func checkDiffWithPauses(t *testing.T, pauseDuration time.Duration) error {
	c := newCluster(t, 1)
	c.crash(c.getNode(3))
	c.writeRows(0, 100)
	c.truncateLogs()
	var pauseEnd time.Duration
	c.drops = func(_ *testNode, message wire.Message) bool {
		response, isResponse := message.(*wire.DiffResponse)
		isDropped := isResponse && c.now < pauseEnd
		if !isDropped && len(response.GetBody()) > 0 {
			pauseEnd = c.now + pauseDuration
		}
		return isDropped
	}
	c.start(c.getNode(3))
	return c.checkCatchUp(3 * time.Minute)
}

func TestRowDiffWithinSiteResumesAfterPause(t *testing.T) {
	require.NoError(t, checkDiffWithPauses(t, timing.DiffStallTimeout/2))
	require.NoError(t, checkDiffWithPauses(t, timing.DiffStallTimeout+2*time.Second))
}

// checkUnusableLogAfterGrowth restarts node 1 with a base that its log does not continue, in a group of three voters.
// The group had the nodes initialNodes at that base's checkpoint.
func checkUnusableLogAfterGrowth(t *testing.T, initialNodes ...uint32) (err error) {
	c := newCluster(t, 1)
	n := c.getNode(1)
	c.updateSite(c.primary, func(state *wire.SiteState) { state.Shards[0].Nodes = initialNodes })
	c.waitForVoters(c.primary, initialNodes...)
	c.writeRows(0, 100)
	c.truncateLogs()
	oldEngine := n.engine.Clone()
	c.updateSite(c.primary, func(state *wire.SiteState) { state.Shards[0].Nodes = []uint32{1, 2, 3} })
	c.waitForVoters(c.primary, 1, 2, 3)
	c.writeRows(0, 100)
	c.truncateLogs()
	c.crash(n)
	n.engine = oldEngine
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("node 1 stopped: %v", cause)
		}
	}()
	c.start(n)
	c.advance(5 * time.Second)
	c.requireEqualReplicas(100, 1, 2, 3)
	return nil
}

func TestUnusableLogOfFormerSoleVoterIsRebuilt(t *testing.T) {
	require.NoError(t, checkUnusableLogAfterGrowth(t, 1, 2, 3))
	require.NoError(t, checkUnusableLogAfterGrowth(t, 1))
}
