package shard_test

import (
	"testing"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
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
