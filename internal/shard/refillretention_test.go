package shard_test

import (
	"testing"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

func newClusterOfVersion3(t *testing.T, standbyReplicaCount int) *testCluster {
	c := newCluster(t, standbyReplicaCount)
	return c
}

// passStandbyWithCheckpoint drops the change stream and row diffs until the caller resets drops, so that it needs a refill.
func (c *testCluster) passStandbyWithCheckpoint() {
	c.drops = func(_ *testNode, message wire.Message) bool {
		switch message.(type) {
		case *wire.ChangeBatch, *wire.StreamAck, *wire.DiffRequest:
			return true
		}
		return false
	}
	c.liftLimit()
	c.commit(newPut("key", "during the outage"))
	c.advance(timing.LiftedRetention + 2*timing.IdleCheckpointInterval)
	// Only a leader holds its checkpoint back for the stream.
	c.crash(c.waitForLeader(c.primary))
	c.advance(time.Second)
}

func TestRefilledStandbyKnowsRecentOutcomes(t *testing.T) {
	for _, replicaCount := range []int{1, 3} {
		c := newClusterOfVersion3(t, replicaCount)
		old := c.newPrepare(newPut("old", "1"))
		c.requireVote(c.requestVote(old), committed, noFailure)
		c.advance(time.Second)
		c.passStandbyWithCheckpoint()
		c.commit(newPut("raises the GC threshold", "1"))
		c.advance(2 * timing.OutcomeRetention)

		// The outcomes fill several metadata entries.
		timestamps := map[*wire.Prepare]kv.Timestamp{}
		var requests []*wire.Prepare
		for range 1100 {
			request := c.newPrepare(newPut("key", "recent"))
			requests, timestamps[request] = append(requests, request), c.requireVote(c.requestVote(request), committed, noFailure)
		}
		unsent := c.newPrepare(newPut("unsent", "1"))
		c.isRefillHeld, c.refillTimestamp = true, c.issueTimestamp()
		c.waitForStagedRefill()
		// The staged outcomes must be durable too.
		for _, n := range c.standby.nodes {
			c.crash(n)
			c.start(n)
		}
		c.isRefillHeld = false
		c.waitUntil("the refill is visible", 20*time.Second, func() bool { return c.standby.progress.VisibleCut >= uint64(c.refillTimestamp) })
		c.advance(10 * time.Second)
		if replicaCount > 1 {
			c.crash(c.waitForLeader(c.standby))
			c.advance(2 * time.Second)
		}
		c.failOver()

		queryOutcome := func(request *wire.Prepare, expected wire.TxnState) kv.Timestamp {
			request.Timeline = secondTimeline
			return c.requireVote(c.requestVote(newQuery(request)), expected, noFailure)
		}
		for _, request := range requests {
			if resolved := queryOutcome(request, committed); resolved != timestamps[request] {
				t.Fatalf("the promoted site reports a commit at %v, expected %v", resolved, timestamps[request])
			}
		}
		queryOutcome(unsent, aborted)
		queryOutcome(old, forgotten)
	}
}

func TestStandbySnapshotAboveCheckpointSurvivesRefill(t *testing.T) {
	for _, replicaCount := range []int{1, 3} {
		c := newClusterOfVersion3(t, replicaCount)
		c.commit(newPut("key", "pinned"))
		c.advance(time.Second)
		pin := c.newPin()
		pin.Timestamp, c.isCutFrozen = c.standby.progress.VisibleCut, true
		c.commit(newPut("key", "above the cut"))
		c.advance(time.Second)
		nodes := c.standby.nodes[:replicaCount]
		for _, n := range nodes {
			c.requirePinResult(n, pin, noFailure)
		}
		c.passStandbyWithCheckpoint()
		if count := c.countPinnedViews(nodes[0]); count != 0 {
			t.Fatalf("the base has %d pins before the refill, expected none", count)
		}
		c.drops, c.isCutFrozen = nil, false
		c.advance(20 * time.Second)
		c.requireStandbyValue(c.waitForLeader(c.standby), "key", "during the outage")
		for _, n := range nodes {
			c.requirePinnedValue(n, pin, "pinned")
			c.crash(n)
			c.start(n)
			c.advance(2 * time.Second)
			c.requirePinnedValue(n, pin, "pinned")
		}
		pin.TtlMs = 0
		c.send(nodes[0], pin)
		c.advance(time.Second)
		if count := c.countPinnedViews(nodes[0]); count != 0 {
			t.Fatalf("the base has %d pins after the release, expected none", count)
		}
	}
}

func TestStandbySnapshotSurvivesCrashBeforeInstallation(t *testing.T) {
	c := newCluster(t, 1)
	c.commit(newPut("key", "pinned"))
	c.advance(time.Second)
	pin, n := c.newPin(), c.waitForLeader(c.standby)
	pin.Timestamp, c.isCutFrozen = c.standby.progress.VisibleCut, true
	c.commit(newPut("key", "above the cut"))
	c.advance(time.Second)
	c.requirePinResult(n, pin, noFailure)
	c.passStandbyWithCheckpoint()
	c.isRefillHeld, c.refillTimestamp = true, c.issueTimestamp()
	c.waitForStagedRefill()
	n.env.HoldsJobs, c.isRefillHeld = true, false
	c.waitUntil("the replica closes for the installation", 5*time.Second, func() bool { return n.stats.ReplicaCount.Load() == 0 })
	c.crash(n)
	// The replica leads again before its site has a control leader that could tell it the cut.
	c.standby.progress = &wire.SiteProgress{Timeline: c.standby.progress.Timeline}
	c.start(n)
	c.advance(2 * time.Second)
	c.isCutFrozen = false
	c.advance(20 * time.Second)
	c.requireStandbyValue(n, "key", "during the outage")
	c.requirePinnedValue(n, pin, "pinned")
}
