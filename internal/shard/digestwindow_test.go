package shard_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/sys/slowtest"
)

// requireVerdict reconnects the standby.
func (c *testCluster) requireVerdict(expected wire.HistoryCheck) {
	c.setIsolated(c.getNode(4), false)
	c.advance(10 * time.Second)
	require.Equal(c.t, expected.String(), c.waitForLeader(c.primary).report.HistoryCheck.String())
}

// The resumed leader has shipped other commits up to the standby's position, in batches that never arrived.
func TestResumedPrimaryWithoutArchiveComparesItsBatchesInFlight(t *testing.T) {
	t.Parallel()
	original, resumed := newClusterAtVersion4(t), newClusterAtVersion4(t)
	original.advance(time.Second)
	resumed.advance(time.Second)
	original.commit(newPut("order", "accepted"))
	original.advance(200 * time.Millisecond)
	resumed.setIsolated(resumed.getNode(4), true)
	resumed.isCutFrozen = true
	// Both clusters draw the same transaction ID, so only the timestamps tell the commits apart.
	resumed.advance(50 * time.Millisecond)
	resumed.commit(newPut("invoice", "paid"))
	resumed.advance(time.Second)
	resumed.setArchiveDiscarded(true)
	resumed.commitIntoTables("early", "late")
	resumed.adoptNode(original, 4)
	resumed.requireVerdict(wire.HistoryCheck_HISTORY_LOST)
}

func TestStreamAndRefillUnderLiftedLimitStayComparableWithoutArchive(t *testing.T) {
	slowtest.Require(t)
	t.Parallel()
	c := newClusterAtVersion4(t)
	c.setArchiveDiscarded(true)
	c.liftLimit()
	c.advance(time.Second)
	c.commit(newPut("streamed", "1"))
	c.advance(time.Second)
	c.setIsolated(c.getNode(4), true)
	c.commitIntoTables("refilled")

	// The standby stays at the timestamp of its refill.
	c.drops = func(_ *testNode, message wire.Message) bool {
		batch, _ := message.(*wire.ChangeBatch)
		return batch.GetUpTo() > batch.GetAfter()
	}
	c.requireVerdict(wire.HistoryCheck_HISTORY_PROVEN)
	c.setIsolated(c.getNode(4), true)
	c.commitIntoTables("late")
	hasUsedKeyLists := c.watchRefills()
	c.requireVerdict(wire.HistoryCheck_HISTORY_PROVEN)
	require.True(t, hasUsedKeyLists())
	c.requireEqualReplicas(3, 1, 4)
}

func TestResumedPrimaryWithoutArchiveExportsItsRowsBelowTheFork(t *testing.T) {
	t.Parallel()
	c, cut := newResumedCluster(t, func(c *testCluster) {
		c.setArchiveDiscarded(true)
		c.commitIntoTables("below-fork", "above-fork")
	})
	c.standby.progress.Cut = cut
	c.failOver()
	c.setIsolated(c.getNode(4), false)
	c.advance(20 * time.Second)
	keys, _ := c.collectLostRows()
	require.ElementsMatch(t, []string{"below-fork", "above-fork"}, keys)
}
