package shard_test

import (
	"testing"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// A refill below version 4 leaves no digest, so the migration makes the shard refill again. The primary's
// checkpoint cannot pass the standby's cut, and therefore has only the rows that the shard has installed already.
func TestRefillWithoutRoundPassesPreviousRefill(t *testing.T) {
	c := newCluster(t, 1)
	c.crash(c.getNode(4))
	limitState := c.primary.state.LimitState
	c.liftLimit()
	c.commit(newPut("key", "refilled"))
	c.advance(7 * time.Minute)
	c.updateSite(c.primary, func(state *wire.SiteState) { state.LimitState, state.LimitLiftedReason = limitState, "" })
	c.drops = func(_ *testNode, message wire.Message) bool {
		if response, isResponse := message.(*wire.DiffResponse); isResponse && response.History != nil {
			response.History.EndDigest = 0
		}
		batch, isBatch := message.(*wire.ChangeBatch)
		return isBatch && batch.UpTo > batch.After
	}
	c.start(c.getNode(4))
	c.advance(5 * time.Second)
	c.requireStandbyValue(c.waitForLeader(c.standby), "key", "refilled")

	c.drops = nil
	timestamp := c.commit(newPut("key", "streamed"))
	c.waitUntil("the cut passes the commit", 10*time.Second, func() bool { return c.standby.progress.VisibleCut >= uint64(timestamp) })
	c.requireStandbyValue(c.waitForLeader(c.standby), "key", "streamed")
}
