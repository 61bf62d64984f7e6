package shard_test

import (
	"slices"
	"testing"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

const secondTimeline = 0x22

func (c *testCluster) setRole(site *testSite, role wire.Role) {
	c.updateSite(site, func(state *wire.SiteState) {
		state.Mode.Version++
		state.Mode.Role = role
	})
}

func (c *testCluster) forkSite(site *testSite, role wire.Role, forkTimestamp uint64) {
	site.progress = &wire.SiteProgress{Timeline: secondTimeline}
	c.updateSite(site, func(state *wire.SiteState) {
		state.Mode = &wire.Mode{Version: state.Mode.Version + 1, Role: role, Timeline: secondTimeline, ForkTimestamp: forkTimestamp}
		state.Timelines = append(state.Timelines, &wire.Timeline{Id: secondTimeline, ForkTimestamp: forkTimestamp})
	})
}

// failOver promotes the standby at its cut, and makes the old primary the standby.
func (c *testCluster) failOver() {
	cut := c.standby.progress.Cut
	c.setRole(c.standby, wire.Role_ROLE_FENCED_STANDBY)
	c.setRole(c.primary, wire.Role_ROLE_FENCED_PRIMARY)
	c.requireVote(c.requestVote(c.newPrepare(newPut("fenced", "1"))), aborted, wire.Failure_FAILURE_WRONG_MODE)
	// Until its fork, the old primary's resolved timestamp is no cut.
	c.primary, c.standby, c.isCutFrozen = c.standby, c.primary, true
	c.forkSite(c.primary, wire.Role_ROLE_PRIMARY, cut)
	c.forkSite(c.standby, wire.Role_ROLE_STANDBY, cut)
	c.isCutFrozen = false
}

// listLostKeys returns the keys that the site's lost commits write, in order.
func (c *testCluster) listLostKeys(site *testSite) (keys []string) {
	c.t.Helper()
	// A leader omits what an earlier collector of the same timeline has fetched.
	for timeline, sequence := uint64(c.issueTimestamp()), uint64(0); ; {
		c.send(c.waitForLeader(site), &wire.FetchLost{Timeline: timeline, AfterSequence: sequence})
		batches := take[*wire.FetchLostResult](c).Lost
		if len(batches) == 0 {
			return keys
		}
		lost := batches[0]
		keys, sequence = append(keys, c.decodeLostKeys(lost)...), lost.Sequence
	}
}

func (c *testCluster) decodeLostKeys(lost *wire.LostBatch) (keys []string) {
	c.t.Helper()
	commits, err := lost.Batch.DecodeCommits()
	if err != nil {
		c.t.Fatal(err)
	}
	for _, commit := range commits {
		for mutation := range commit.Mutations.All() {
			if commit.Timestamp > kv.Timestamp(lost.ForkTimestamp) {
				keys = append(keys, string(mutation.Key))
			}
		}
	}
	return keys
}

// collectLostRows simulates the collector for the standby's stale base. It returns the keys and its barrier.
func (c *testCluster) collectLostRows() (keys []string, barrier kv.Timestamp) {
	c.t.Helper()
	barrier = c.visitLostBatches(func(lost *wire.LostBatch) { keys = append(keys, c.decodeLostKeys(lost)...) })
	return keys, barrier
}

func (c *testCluster) visitLostBatches(visit func(*wire.LostBatch)) (barrier kv.Timestamp) {
	c.t.Helper()
	leader, request := c.waitForLeader(c.standby), &wire.FetchLost{BaseStale: true}
	for {
		c.send(leader, request.CloneVT())
		switch batches := take[*wire.FetchLostResult](c).Lost; {
		case len(batches) > 0:
			for _, lost := range batches {
				visit(lost)
				request.AfterSequence = lost.Sequence
			}
		case request.Barrier != 0:
			return kv.Timestamp(request.Barrier)
		default:
			request.Barrier = uint64(c.issueTimestamp())
		}
	}
}

func (c *testCluster) requireLostKeys(site *testSite, expected ...string) {
	c.t.Helper()
	if keys := c.listLostKeys(site); !slices.Equal(keys, expected) {
		c.t.Fatalf("site %s has lost keys %q, expected %q", site.state.Site, keys, expected)
	}
}

func (c *testCluster) liftLimit() {
	c.updateSite(c.primary, func(state *wire.SiteState) { state.LimitState = wire.LimitState_LIMIT_SUSPENDED })
}

func TestNewLeaderResumesStreamWithoutHearingFromStandby(t *testing.T) {
	c := newCluster(t, 1)
	c.advance(time.Second)
	c.drops = func(from *testNode, message wire.Message) bool {
		_, isAck := message.(*wire.StreamAck)
		return isAck && from.site == c.standby
	}
	c.crash(c.waitForLeader(c.primary))
	c.waitForLeader(c.primary)
	c.advance(100 * time.Millisecond)
	timestamp := c.commit(newPut("key", "1"))
	c.waitUntil("the commit to reach the standby", time.Second, func() bool {
		return kv.Timestamp(c.getNode(4).report.ResolvedTimestamp) >= timestamp
	})
}

func TestStandbyAppliesOnlyUpToCut(t *testing.T) {
	c := newCluster(t, 1)
	c.isCutFrozen = true
	timestamp := c.commit(newPut("key", "1"))
	c.advance(time.Second)
	if report := c.getNode(4).report; kv.Timestamp(report.ResolvedTimestamp) < timestamp || report.AppliedTimestamp != c.standby.progress.Cut {
		t.Fatalf("report is {%v} with the cut frozen at %d and a commit at %d", report, c.standby.progress.Cut, timestamp)
	}
	read := c.newRead("key", timestamp)
	read.Standby = true
	c.send(c.getNode(4), read)
	c.requireNoResult()
	c.isCutFrozen = false
	c.advance(100 * time.Millisecond)
	c.requireResult("1")
}

func TestForkRollsBackAndSavesEachSitesTail(t *testing.T) {
	c := newCluster(t, 1)
	kept := c.newPrepare(newPut("kept", "1"), newPut("deleted", "1"), newAdd("counter", kv.UnboundedOperand(1)))
	c.requireVote(c.requestVote(kept), committed, noFailure)
	c.advance(time.Second)
	c.isCutFrozen = true
	c.commit(newDelete("deleted"))
	// Checkpoints are due many times over, and none may pass the cut (S1).
	c.advance(90 * time.Second)
	c.setIsolated(c.getNode(4), true)
	c.commit(newAdd("counter", kv.UnboundedOperand(10)))
	c.setRole(c.standby, wire.Role_ROLE_FENCED_STANDBY)
	c.setIsolated(c.getNode(4), false)
	c.failOver()

	kept.Timeline = secondTimeline
	c.requireVote(c.requestVote(newQuery(kept)), forgotten, noFailure)
	c.commit(newPut("new", "1"))
	for range 2 {
		c.requireValue("counter", "1")
		c.requireValue("deleted", "1")
		c.requireEqualReplicas(4, 4, 1, 2, 3)
		c.requireLostKeys(c.primary, "deleted")
		c.requireLostKeys(c.standby, "deleted", "counter")
		c.truncateLogs()
		for _, n := range c.nodes {
			c.requireCatchUpBytes(n, 0)
			c.crash(n)
			c.start(n)
		}
		c.advance(time.Second)
	}
	c.send(c.waitForLeader(c.standby), &wire.FetchLost{DiscardUpTo: 1})
	take[*wire.FetchLostResult](c)
	c.requireLostKeys(c.standby, "counter")
}

func TestLeaderOmitsLostBatchesThatAreMerged(t *testing.T) {
	c := newCluster(t, 1)
	c.isCutFrozen = true
	for _, key := range []string{"merged", "pending"} {
		c.commit(newPut(key, "1"))
		c.advance(time.Second)
	}
	c.failOver()
	requireFetchedKeys := func(request *wire.FetchLost, expected ...string) []*wire.LostBatch {
		t.Helper()
		c.send(c.waitForLeader(c.standby), request)
		batches := take[*wire.FetchLostResult](c).Lost
		var keys []string
		for _, lost := range batches {
			keys = append(keys, c.decodeLostKeys(lost)...)
		}
		if !slices.Equal(keys, expected) {
			t.Fatalf("{%v} fetched the keys %q, expected %q", request, keys, expected)
		}
		return batches
	}
	merged := requireFetchedKeys(&wire.FetchLost{Timeline: secondTimeline}, "merged", "pending")[0]
	requireFetchedKeys(&wire.FetchLost{Timeline: secondTimeline, AfterSequence: merged.Sequence}, "pending")
	// A new collector starts over. On another timeline, the merged rows may have been lost.
	requireFetchedKeys(&wire.FetchLost{Timeline: secondTimeline}, "pending")
	requireFetchedKeys(&wire.FetchLost{Timeline: secondTimeline + 1}, "merged", "pending")

	c.crash(c.waitForLeader(c.standby))
	requireFetchedKeys(&wire.FetchLost{Timeline: secondTimeline, MergedDigests: []uint64{merged.ComputeDigest()}}, "pending")
}

func TestPromotedStandbyKnowsRecentOutcomes(t *testing.T) {
	c := newCluster(t, 1)
	request := c.newPrepare(newPut("key", "1"))
	timestamp := c.requireVote(c.requestVote(request), committed, noFailure)
	c.advance(time.Second)
	c.failOver()
	c.requireVote(c.requestVote(request), wire.TxnState_TXN_STATE_UNKNOWN, wire.Failure_FAILURE_WRONG_MODE)
	request.Timeline = secondTimeline
	if resolved := c.requireVote(c.requestVote(newQuery(request)), committed, noFailure); resolved != timestamp {
		t.Fatalf("the promoted site reports a commit at %v, expected %v", resolved, timestamp)
	}
}

func TestStandbyBehindPrimaryCheckpointIsRefilledOnceByRowDiff(t *testing.T) {
	c := newCluster(t, 3)
	c.writeRows(0, 2000)
	c.truncateLogs()
	for _, n := range c.standby.nodes {
		c.crash(n)
	}
	c.liftLimit()
	c.writeRows(1950, 2050)
	c.commit(newDelete("row/00007"))
	c.advance(7 * time.Minute)
	for _, n := range c.standby.nodes {
		c.start(n)
	}
	c.advance(10 * time.Second)
	c.requireEqualReplicas(2049, 1, 4, 5, 6)
	for _, n := range c.standby.nodes {
		c.requireCatchUpBytes(n, 100)
	}
}

func TestRefillReachesItsRoundsTimestampWithoutThePrimary(t *testing.T) {
	c := newCluster(t, 1)
	standby := c.getNode(4)
	c.crash(standby)
	c.liftLimit()
	c.commit(newPut("key", "early"))
	c.advance(7 * time.Minute)
	c.commit(newPut("key", "at the round"))
	c.isRefillHeld = true
	c.start(standby)
	c.advance(3 * time.Second)
	c.requireCatchUpBytes(standby, 0)
	oldCut := standby.report.ResolvedTimestamp

	// The fetch is delayed until the primary has a new leader, and has checkpointed past the round.
	c.drops = func(_ *testNode, message wire.Message) bool {
		_, isRequest := message.(*wire.DiffRequest)
		return isRequest
	}
	c.refillTimestamp = kv.Timestamp(c.primary.progress.Watermark)
	c.advance(time.Second)
	c.commit(newPut("key", "late"))
	c.advance(12 * time.Minute)
	c.crash(c.waitForLeader(c.primary))
	c.advance(time.Second)
	if floor := c.waitForLeader(c.primary).report.FloorTimestamp; floor <= uint64(c.refillTimestamp) {
		t.Fatalf("the primary's checkpoint is at %d, expected it to be above %d", floor, c.refillTimestamp)
	}
	c.drops = nil
	c.waitUntil("the diff is staged", time.Minute, func() bool { return standby.report.Refill == wire.Refill_REFILL_STAGED })
	if standby.report.ResolvedTimestamp != oldCut || standby.report.BaseStale {
		t.Fatalf("the report is {%v}, expected the old cut %d", standby.report, oldCut)
	}

	for _, n := range c.primary.nodes {
		c.crash(n)
	}
	c.isRefillHeld = false
	c.advance(3 * time.Second)
	if cut := c.standby.progress.VisibleCut; cut != uint64(c.refillTimestamp) {
		t.Fatalf("the visible cut is %d, expected %d", cut, c.refillTimestamp)
	}
	read := c.newRead("key", c.refillTimestamp)
	read.Standby = true
	c.send(standby, read)
	c.requireResult("at the round")
}

// A promotion derives its loss window from these times (P7).
func TestRefilledShardReportsWallTimesWithoutChangeBatch(t *testing.T) {
	c := newCluster(t, 3)
	c.commit(newPut("key", "early"))
	c.advance(time.Second)
	c.drops = func(_ *testNode, message wire.Message) bool {
		batch, isBatch := message.(*wire.ChangeBatch)
		return isBatch && !batch.Truncated && batch.UpTo > batch.After
	}
	before := c.waitForLeader(c.standby).report
	c.liftLimit()
	c.commit(newPut("key", "late"))
	c.advance(8 * time.Minute)
	leader := c.waitForLeader(c.standby)
	refilled := leader.report
	minWallTime := before.ResolvedWallTime + int64(time.Minute)
	if refilled.ResolvedTimestamp <= before.ResolvedTimestamp || min(refilled.EarliestWallTime, refilled.AppliedWallTime) < minWallTime ||
		refilled.ResolvedWallTime < refilled.AppliedWallTime {
		t.Fatalf("the report is {%v} after the refill, and was {%v} before it", refilled, before)
	}
	c.crash(leader)
	c.advance(time.Second)
	if successor := c.waitForLeader(c.standby).report; successor.ResolvedWallTime != refilled.ResolvedWallTime {
		t.Fatalf("the next leader reports {%v}, expected the wall times of {%v}", successor, refilled)
	}
}

func TestWipedStandbyRecoversQuorumFromPrimary(t *testing.T) {
	c := newCluster(t, 1)
	c.writeRows(0, 200)
	c.truncateLogs()
	c.wipe(c.getNode(4))
	c.commit(newPut("later", "1"))
	c.start(c.getNode(4))
	c.advance(5 * time.Second)
	c.requireEqualReplicas(201, 1, 4)
}

func TestBasePastForkIsExportedAsRowsAndRestored(t *testing.T) {
	c := newCluster(t, 1)
	c.setArchiveDiscarded(true)
	c.commit(newPut("kept", "1"), newPut("overwritten", "1"), newPut("deleted", "1"))
	c.advance(time.Second)
	c.crash(c.getNode(4))
	c.liftLimit()
	c.commit(newPut("inserted", "2"), newPut("overwritten", "2"), newDelete("deleted"))
	// These rows fill several pages.
	const rowCount = 3000
	c.writeRows(0, rowCount)
	c.advance(7 * time.Minute)
	// Without an archive, the transactions are gone with the log.
	c.truncateLogs()
	c.commit(newPut("tail", "3"))
	c.isCutFrozen = true
	c.start(c.getNode(4))
	c.setRole(c.standby, wire.Role_ROLE_FENCED_STANDBY)
	c.failOver()
	c.advance(20 * time.Second)
	leader := c.waitForLeader(c.standby)
	if retainedBytes := leader.stats.RetainedBytes.Load(); !leader.report.BaseStale || retainedBytes > rowBytes {
		t.Fatalf("the report is {%v} and %d bytes are retained, expected the lost rows to wait in the base", leader.report, retainedBytes)
	}
	keys, barrier := c.collectLostRows()
	if expected := []string{"deleted", "inserted", "overwritten", "row/00000"}; len(keys) != 3+rowCount || !slices.Equal(keys[:4], expected) {
		t.Fatalf("%d lost rows were served, starting with %q; expected %d, starting with %q", len(keys), keys[:min(len(keys), 4)], 3+rowCount, expected)
	}
	c.advance(10 * time.Second)
	if floor := c.waitForLeader(c.standby).report.FloorTimestamp; floor < uint64(barrier) {
		t.Fatalf("the standby could be promoted at %d, before the lost rows were merged at %d", floor, barrier)
	}
	c.requireValue("overwritten", "1")
	c.requireEqualReplicas(3, 4, 1, 2, 3)
	c.requireLostKeys(c.standby, "tail")
}

func TestLeaderPastForkHandsOverToReplicaWithWholeTransactions(t *testing.T) {
	const rowCount = 2000
	c := newCluster(t, 1)
	c.restartWithMemory(c.getNode(1), 4<<20)
	c.waitUntil("node 1 leads", 10*time.Second, func() bool { return c.findLeader(c.primary) == c.getNode(1) })
	c.crash(c.getNode(4))
	c.liftLimit()
	// Only node 1 is short of memory, and checkpoints past the cut.
	c.writeRowsOverTime(rowCount)
	c.isCutFrozen = true
	c.start(c.getNode(4))
	c.setRole(c.standby, wire.Role_ROLE_FENCED_STANDBY)
	c.failOver()
	c.advance(30 * time.Second)
	c.requireEqualReplicas(0, 4, 1, 2, 3)
	if c.getNode(1).stats.CatchUpBytes.Load() == 0 {
		t.Fatal("node 1 fetched no row diff, expected its base to be past the fork")
	}
	c.requireCatchUpBytes(c.getNode(2), 0)
	if keyCount := len(c.listLostKeys(c.standby)); keyCount != rowCount {
		t.Fatalf("the lost batches have %d keys, expected %d", keyCount, rowCount)
	}
}
