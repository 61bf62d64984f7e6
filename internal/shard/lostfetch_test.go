package shard_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// The successor may have applied a rollback, whose common timestamp the deposed leader's batches lack (H4).
func TestDeposedStandbyLeaderServesNoLostBatch(t *testing.T) {
	c := newCluster(t, 1)
	c.isCutFrozen = true
	c.commit(newPut("lost", "1"))
	c.advance(time.Second)
	c.failOver()
	c.requireLostKeys(c.standby, "lost")

	// A node without a worker gets no tick and no message, like a paused process.
	deposed := c.waitForLeader(c.standby)
	pausedWorker := deposed.worker
	deposed.worker = nil
	c.publishLiveness()
	c.advance(5 * time.Second)
	require.NotEqual(t, deposed.id, c.waitForLeader(c.standby).id)
	deposed.worker = pausedWorker
	c.send(deposed, &wire.FetchLost{Timeline: secondTimeline})
	c.advance(time.Second)
	require.Nil(t, take[*wire.FetchLostResult](c), "the deposed leader has answered")
	c.requireLostKeys(c.standby, "lost")
}
