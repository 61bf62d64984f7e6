package shard_test

import (
	"testing"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/sys/slowtest"
)

func isDiffRequest(_ *testNode, message wire.Message) bool {
	_, isRequest := message.(*wire.DiffRequest)
	return isRequest
}

// beginDelayedRound starts a round at which "key" has the value "at the round", and lets the primary's
// checkpoint pass it. Requests for row diffs are lost until the caller resets drops.
func (c *testCluster) beginDelayedRound() {
	c.commit(newPut("key", "at the old cut"))
	c.advance(2 * time.Minute)
	for _, n := range c.standby.nodes {
		c.crash(n)
	}
	c.liftLimit()
	c.commit(newPut("key", "early"))
	c.advance(7 * time.Minute)
	c.commit(newPut("key", "at the round"))
	c.advance(time.Second)
	c.isRefillHeld, c.drops, c.refillTimestamp = true, isDiffRequest, kv.Timestamp(c.primary.progress.Watermark)
	for _, n := range c.standby.nodes {
		c.start(n)
	}
	c.advance(3 * time.Second)
	c.commit(newPut("key", "late"))
	c.advance(12 * time.Minute)
	// Only a leader holds its checkpoint back for the stream.
	c.crash(c.waitForLeader(c.primary))
	c.advance(time.Second)
	if floor := c.waitForLeader(c.primary).report.FloorTimestamp; floor <= uint64(c.refillTimestamp) {
		c.t.Fatalf("the primary's checkpoint is at %d, expected it to be above %d", floor, c.refillTimestamp)
	}
}

// waitForStagedRefill returns the timestamp of the staged rows.
func (c *testCluster) waitForStagedRefill() kv.Timestamp {
	c.t.Helper()
	c.drops = nil
	c.waitUntil("the diff is staged", time.Minute, func() bool {
		n := c.findLeader(c.standby)
		return n != nil && n.report.Refill == wire.Refill_REFILL_STAGED
	})
	return kv.Timestamp(c.findLeader(c.standby).report.RefillTimestamp)
}

func TestPinOfRoundOutlastsRestartOfStandbyNode(t *testing.T) {
	c := newCluster(t, 1)
	c.beginDelayedRound()
	// The restarted node acknowledges the stream before it has heard of the round.
	round := c.refillTimestamp
	c.refillTimestamp = 0
	c.crash(c.getNode(4))
	c.start(c.getNode(4))
	c.advance(2 * time.Second)
	c.refillTimestamp = round
	if staged := c.waitForStagedRefill(); staged != round {
		t.Fatalf("the staged rows are as of %v, expected the round's timestamp %v", staged, round)
	}
}

func TestRefillAfterRestartOfPrimaryReportsLaterRowsAndFollowsNextRound(t *testing.T) {
	c := newCluster(t, 1)
	c.beginDelayedRound()
	for _, n := range c.primary.nodes[1:] {
		c.crash(n)
		c.start(n)
	}
	if staged := c.waitForStagedRefill(); staged <= c.refillTimestamp {
		t.Fatalf("the staged rows are as of %v, expected a checkpoint above %v", staged, c.refillTimestamp)
	}
	c.refillTimestamp = c.issueTimestamp()
	c.advance(time.Second)
	if staged := c.waitForStagedRefill(); staged != c.refillTimestamp {
		t.Fatalf("the staged rows are as of %v, expected the next round's timestamp %v", staged, c.refillTimestamp)
	}
}

// stageRefillAndLosePrimary leaves a standby of the latest version with a staged diff, and returns its leader.
func stageRefillAndLosePrimary(t *testing.T, standbyReplicaCount int) (*testCluster, *testNode) {
	c := newCluster(t, standbyReplicaCount)
	c.beginDelayedRound()
	c.waitForStagedRefill()
	for _, n := range c.primary.nodes {
		c.crash(n)
	}
	return c, c.waitForLeader(c.standby)
}

func (c *testCluster) requireCutOfRound() {
	c.t.Helper()
	c.isRefillHeld = false
	c.waitUntil("the round's cut is visible", 20*time.Second, func() bool { return c.standby.progress.VisibleCut == uint64(c.refillTimestamp) })
	c.requireStandbyValue(c.waitForLeader(c.standby), "key", "at the round")
}

func TestStagedRefillIsInstalledAfterRestartWithoutThePrimary(t *testing.T) {
	c, n := stageRefillAndLosePrimary(t, 1)
	c.crash(n)
	c.start(n)
	c.advance(3 * time.Second)
	c.requireStandbyValue(c.waitForLeader(c.standby), "key", "at the old cut")
	c.requireCutOfRound()
}

func TestCrashBetweenRefillRecordAndInstallationLeavesCut(t *testing.T) {
	slowtest.Require(t)
	for _, replicaCount := range []int{1, 3} {
		c, n := stageRefillAndLosePrimary(t, replicaCount)
		n.env.HoldsJobs, c.isRefillHeld = true, false
		c.advance(time.Second)
		c.crash(n)
		c.advance(time.Second)
		c.start(n)
		c.requireCutOfRound()
	}
}

func TestFollowerWithStagedRefillTakesLeadershipToInstallIt(t *testing.T) {
	c, n := stageRefillAndLosePrimary(t, 3)
	c.updateSite(c.standby, func(state *wire.SiteState) { state.Shards[0].Nodes = []uint32{6, 5, 4} })
	c.waitUntil("another node leads", 20*time.Second, func() bool { return c.findLeader(c.standby) == c.getNode(6) && n != c.getNode(6) })
	c.requireCutOfRound()
	c.waitForVoters(c.standby, 4, 5, 6)
}

func TestStagedRefillOutlastsFailedPromotion(t *testing.T) {
	c, _ := stageRefillAndLosePrimary(t, 1)
	for _, role := range []wire.Role{wire.Role_ROLE_FENCED_STANDBY, wire.Role_ROLE_STANDBY} {
		c.updateSite(c.standby, func(state *wire.SiteState) { state.Mode.Role, state.Mode.Version = role, state.Mode.Version+1 })
		c.advance(time.Second)
	}
	c.requireCutOfRound()
}
