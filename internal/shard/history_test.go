package shard_test

import (
	"testing"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/shard/shardstate"
	"github.com/jinhai-freight/plimsoll/internal/storage"
	"github.com/jinhai-freight/plimsoll/internal/sys/slowtest"
)

// Another shard may yet find that the standby has a different history, or has found it (H3).
func TestPrimaryShipsNothingUntilAllShardsHaveCheckedTheStandby(t *testing.T) {
	for name, setHold := range map[string]func(c *testCluster, isHeld bool){
		"unchecked site":    func(c *testCluster, isHeld bool) { c.primary.progress.AwaitsHistoryCheck = isHeld },
		"unchecked process": func(c *testCluster, isHeld bool) { c.primary.progress.IsProcessUnchecked = isHeld },
		"lost history": func(c *testCluster, isHeld bool) {
			c.updateSite(c.primary, func(state *wire.SiteState) {
				if state.Fence = nil; isHeld {
					state.Fence = &wire.Fence{Cause: wire.Fence_LOST_HISTORY}
				}
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 1)
			setHold(c, true)
			c.advance(100 * time.Millisecond)
			timestamp := c.commit(newPut("key", "1"))
			if c.advance(time.Second); c.isShipped(timestamp) {
				t.Fatal("the commit has reached the standby during the hold")
			}
			setHold(c, false)
			c.waitUntil("the commit to reach the standby", time.Second, func() bool { return c.isShipped(timestamp) })
		})
	}
}

func (c *testCluster) isShipped(timestamp kv.Timestamp) bool {
	return kv.Timestamp(c.standby.progress.Cut) >= timestamp
}

func TestLeaderOfALostHistoryNeitherAnswersAChallengeNorShips(t *testing.T) {
	const challenge = 7
	c := newCluster(t, 1)
	stale, majority := c.getNode(1), c.primary.nodes[1:]
	c.drops = func(_ *testNode, message wire.Message) bool {
		batch, _ := message.(*wire.ChangeBatch)
		return batch.GetUpTo() > batch.GetAfter()
	}
	c.advance(100 * time.Millisecond)
	restores := []func(bool){c.saveDisk(majority[0]), c.saveDisk(majority[1])}
	lost := c.commit(newPut("key", "lost"))
	c.waitUntil("the close records to pause", 20*time.Second, func() bool { return stale.report.ClosingPaused })
	c.setIsolated(stale, true)
	for index, n := range majority {
		restores[index](false)
		c.start(n)
	}

	// The standby has a prefix of both histories.
	c.primary.progress.HistoryChallenge = challenge
	c.waitUntil("the majority to answer", 5*time.Second, func() bool {
		return max(majority[0].report.GetHistoryChallenge(), majority[1].report.GetHistoryChallenge()) == challenge
	})
	c.drops = func(from *testNode, message wire.Message) bool {
		_, isBatch := message.(*wire.ChangeBatch)
		_, isRaft := message.(*wire.Raft)
		return isRaft && from.site == c.primary || isBatch && from != stale
	}
	stale.isIsolated = false
	if c.advance(5 * time.Second); c.isShipped(lost) || stale.report.HistoryChallenge == challenge {
		t.Fatalf("the standby's cut is %d with the lost commit at %d, and its leader reports {%v}", c.standby.progress.Cut, lost, stale.report)
	}
}

func TestChallengeDoesNotRestartTheStream(t *testing.T) {
	c := newCluster(t, 3)
	streamIDs := map[uint64]bool{}
	c.drops = func(_ *testNode, message wire.Message) bool {
		if ack, isAck := message.(*wire.StreamAck); isAck {
			streamIDs[ack.StreamId] = true
		}
		return false
	}
	for challenge := uint64(1); challenge <= 10; challenge++ {
		c.primary.progress.HistoryChallenge = challenge
		timestamp := c.commit(newPut("key", "1"))
		c.waitUntil("the answer and the commit", 5*time.Second, func() bool {
			return c.getNode(1).report.HistoryChallenge == challenge && c.isShipped(timestamp)
		})
	}
	if len(streamIDs) != 1 {
		t.Errorf("the standby has used %d streams, expected 1", len(streamIDs))
	}
}

func TestMajorityKeepsItsRowsAgainstALogThatIsTooLongToCompare(t *testing.T) {
	slowtest.Require(t)
	c := newCluster(t, 1)
	returning, majority := c.getNode(1), c.primary.nodes[1:]
	restores := []func(bool){c.saveDisk(majority[0]), c.saveDisk(majority[1])}
	// Each start without a leader skips terms, so the lost history gets the higher ones.
	for range 20 {
		for _, n := range c.primary.nodes {
			c.crash(n)
			c.start(n)
		}
		c.advance(time.Second)
	}
	const electionCount = 1100
	for lastTerm := c.findLeader(c.primary).report.Term + electionCount; returning.report.GetTerm() < lastTerm; {
		for _, nodes := range [][]uint32{{2, 1, 3}, {1, 2, 3}} {
			c.updateSite(c.primary, func(state *wire.SiteState) { state.Shards[0].Nodes = nodes })
			c.waitUntil("the handover", 10*time.Second, func() bool { return c.findLeader(c.primary) == c.getNode(kv.NodeID(nodes[0])) })
		}
	}
	c.advance(2 * timing.IdleCheckpointInterval)
	returning.log.Compact()
	c.crash(returning)
	for index, n := range majority {
		restores[index](false)
		c.start(n)
	}
	c.advance(time.Second)
	c.commit(newPut("key", "kept"))

	// With one node of the majority down, the returning replica wins the election.
	c.crash(majority[1])
	c.start(returning)
	c.advance(10 * time.Second)
	c.requireCatchUpBytes(majority[0], 0)
}

// saveLog returns a function that crashes n, and leaves its base without the later log, as a row diff does.
func (c *testCluster) saveLog(n *testNode) (restore func()) {
	log := n.log.Clone().Crash()
	return func() {
		c.crash(n)
		n.log = log
	}
}

func TestFollowerDropsTheUnloggedCommitsThatItsLeaderLacks(t *testing.T) {
	c := newClusterWithDurablePins(t)
	follower, leader := c.getNode(2), c.getNode(3)
	restoreLog := c.saveLog(follower)
	prepare := c.newCrossShardPrepare(newPut("key", "unlogged"))
	vote := c.requireVote(c.requestVote(prepare), wire.TxnState_TXN_STATE_PREPARED, noFailure)
	c.advance(2 * timing.MarkInterval)
	restoreDisk := c.saveDisk(leader)
	closed := uint64(c.issueTimestamp())
	c.isCutFrozen = true
	// Every mark up to closed must precede the decision, so that the checkpoint has an unlogged commit.
	c.advance(timing.MarkInterval)
	c.decide(prepare, vote)
	c.advance(time.Second)
	c.standby.progress.Cut = closed
	c.advance(2 * timing.IdleCheckpointInterval)

	c.crash(c.getNode(1))
	restoreLog()
	restoreDisk(false)
	c.start(follower)
	c.start(leader)
	c.advance(time.Second)
	c.decide(prepare, 0)
	c.commit(newPut("other", "1"))
	c.advance(2 * timing.MarkInterval)
	c.standby.progress.Cut = uint64(c.issueTimestamp())
	c.advance(timing.IdleCheckpointInterval)
	c.requireEqualReplicas(1, follower.id, leader.id)
}

func TestLeaderVotesAboveItsUnloggedCheckpoint(t *testing.T) {
	c := newClusterWithDurablePins(t)
	majority := c.primary.nodes[1:]
	restores := []func(){c.saveLog(majority[0]), c.saveLog(majority[1])}
	c.advance(2 * timing.IdleCheckpointInterval)
	c.crash(c.getNode(1))

	// A pinned snapshot moves the checkpoint, but not its position. The sequencer is rolled back too.
	engine := c.getNode(1).engine
	base, _ := engine.OpenBase(0) // It never fails.
	store, metadata, err := storage.Open(base, storage.Options{})
	if err != nil {
		t.Fatal(err)
	}
	state, _, err := shardstate.Open(store, metadata, &wire.Scratch{})
	if err != nil {
		t.Fatal(err)
	}
	checkpoint, _ := state.BeginCheckpoint((c.epoch + 500).Timestamp(), shardstate.Retention{After: kv.MaxTimestamp})
	if err := checkpoint.Run(); err != nil {
		t.Fatal(err)
	}
	for index, n := range majority {
		restores[index]()
		n.engine = engine.Clone()
		c.start(n)
	}
	c.advance(time.Second)
	if timestamp := c.commit(newPut("key", "1")); timestamp <= state.CheckpointTimestamp() {
		t.Fatalf("the commit at %v is not above the checkpoint at %v, so its write is skipped", timestamp, state.CheckpointTimestamp())
	}
}

// commitForRefill returns the timestamp of a commit that the standby can get only by a refill, once c.drops is replaced.
func (c *testCluster) commitForRefill() kv.Timestamp {
	c.liftLimit()
	c.drops = func(_ *testNode, message wire.Message) bool {
		_, isAck := message.(*wire.StreamAck)
		return isAck
	}
	c.advance(2 * timing.SubscriptionTimeout)
	timestamp := c.commit(newPut("key", "1"))
	c.advance(timing.LiftedRetention + 2*timing.IdleCheckpointInterval)
	return timestamp
}

// The other shards would otherwise be refilled from the new history, and install it together with this one.
func TestStagedRefillOfALostHistoryIsReported(t *testing.T) {
	c := newCluster(t, 1)
	c.commitForRefill()
	var restores []func(bool)
	for _, n := range c.primary.nodes {
		restores = append(restores, c.saveDisk(n))
	}
	c.commit(newPut("key", "lost"))
	c.drops, c.isRefillHeld, c.refillTimestamp = nil, true, c.issueTimestamp()
	c.waitUntil("the refill to be staged", 20*time.Second, func() bool { return c.getNode(4).report.Refill == wire.Refill_REFILL_STAGED })
	for index, n := range c.primary.nodes {
		restores[index](true)
		c.start(n)
	}
	c.waitUntil("the loss to be reported", 5*time.Second, func() bool { return c.waitForLeader(c.primary).report.HistoryCheck == wire.HistoryCheck_HISTORY_LOST })
}

func TestStaleVoterGetsARowDiffFromALeaderThatNeedsItToCommit(t *testing.T) {
	c := newCluster(t, 3)
	timestamp := c.commitForRefill()
	// The refill leaves the followers stale.
	c.drops = func(from *testNode, message wire.Message) bool {
		_, isRequest := message.(*wire.DiffRequest)
		return isRequest && from.id == 6
	}
	c.waitUntil("the refill", 20*time.Second, func() bool { return c.isShipped(timestamp) })
	c.crash(c.getNode(6))
	c.drops = nil
	c.truncateLogs()
	c.crash(c.getNode(5))
	c.crash(c.getNode(4))
	c.start(c.getNode(4))
	c.start(c.getNode(6))
	timestamp = c.commit(newPut("key", "2"))
	c.waitUntil("the standby to commit", 20*time.Second, func() bool { return c.isShipped(timestamp) })
}

func TestCheckpointStepsEndAtARollback(t *testing.T) {
	c := newClusterWithDurablePins(t)
	standby := c.getNode(4)
	c.pinValue("pinned", standby)
	c.advance(time.Second)
	common := standby.report.ResolvedTimestamp
	c.commit(newPut("key", "diverged"))
	standby.env.HoldsJobs = true
	c.advance(2 * timing.IdleCheckpointInterval)

	var history *wire.History
	c.drops = func(_ *testNode, message wire.Message) bool {
		if ack, isAck := message.(*wire.StreamAck); isAck {
			history = ack.History.CloneVT()
		}
		_, isBatch := message.(*wire.ChangeBatch)
		return isBatch
	}
	c.advance(time.Second)
	history.Incarnations = append(history.Incarnations, &wire.Incarnation{Id: 1, Start: common})
	c.send(standby, &wire.HistoryMismatch{Timeline: firstTimeline, History: history})
	standby.env.HoldsJobs = false
	if c.advance(time.Second); standby.report.ResolvedTimestamp != common || standby.report.FloorTimestamp > common {
		t.Fatalf("the report is {%v}, expected a rollback to %d and no checkpoint above it", standby.report, common)
	}
}
