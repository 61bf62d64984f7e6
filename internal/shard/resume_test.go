package shard_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/version"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/storage/diffpb"
	"github.com/jinhai-freight/plimsoll/internal/sys/slowtest"
)

// checkpointDelay lets the checkpoints of a primary with a lifted limit pass its standby.
const checkpointDelay = 2*timing.LiftedRetention + time.Minute

func newClusterAtVersion4(t *testing.T) *testCluster {
	c := newCluster(t, 1)
	c.setVersion4()
	return c
}

func (c *testCluster) setVersion4() {
	for _, site := range []*testSite{c.standby, c.primary} {
		c.updateSite(site, func(state *wire.SiteState) { state.DeploymentVersion = uint32(version.V4) })
	}
}

// commitIntoTables leaves commits of the primary only in its tables and its archive, and restarts it.
func (c *testCluster) commitIntoTables(keys ...string) {
	c.liftLimit()
	for _, key := range keys {
		c.commit(newPut(key, "1"))
		c.advance(3 * time.Second)
	}
	c.advance(checkpointDelay)
	c.restartAll(c.primary)
}

// watchRefills returns a function that reports whether a refill has used the lists of changed keys since.
func (c *testCluster) watchRefills() (hasUsedKeyLists func() bool) {
	isUsed := false
	c.drops = func(_ *testNode, message wire.Message) bool {
		if request, _ := message.(*wire.DiffRequest); request.GetTimeline() != 0 {
			body := &diffpb.Request{}
			require.NoError(c.t, body.UnmarshalVT(request.Body))
			isUsed = isUsed || body.GetChangedRows() != nil
		}
		return false
	}
	return func() bool { return isUsed }
}

// checkResumedPrimaryAfterRestart requires the loss to be reported, or else the sites to become equal.
func checkResumedPrimaryAfterRestart(t *testing.T, hasArchive bool) error {
	c, _ := newResumedCluster(t, func(c *testCluster) {
		c.setArchiveDiscarded(!hasArchive)
		c.commitIntoTables("early", "late")
	})
	c.setIsolated(c.getNode(4), false)
	c.advance(5 * time.Second)
	if verdict := c.waitForLeader(c.primary).report.HistoryCheck; verdict != wire.HistoryCheck_HISTORY_LOST {
		c.isCutFrozen = false
		c.requireEqualReplicas(3, 1, 4)
		return fmt.Errorf("the verdict is %v, and a refill has removed the standby's commit", verdict)
	}
	return nil
}

func TestResumedPrimaryFindsItsDigestInTheArchive(t *testing.T) {
	t.Parallel()
	require.NoError(t, checkResumedPrimaryAfterRestart(t, true))
}

func TestResumedPrimaryWithoutArchiveDetectsLostHistory(t *testing.T) {
	t.Parallel()
	require.NoError(t, checkResumedPrimaryAfterRestart(t, false))
}

func TestResumedPrimaryWithTablesPastTheForkRejoinsWithEqualRows(t *testing.T) {
	slowtest.Require(t)
	t.Parallel()
	c, cut := newResumedCluster(t, func(c *testCluster) { c.commitIntoTables("below-fork", "above-fork") })
	c.standby.progress.Cut = cut
	c.failOver()
	c.setIsolated(c.getNode(4), false)
	c.advance(20 * time.Second)
	keys, _ := c.collectLostRows()
	require.Equal(t, []string{"below-fork", "above-fork"}, keys)
	c.advance(10 * time.Second)
	c.requireEqualReplicas(1, 4, c.waitForLeader(c.standby).id)
}

func TestRefillUsesKeyListsOnlyAfterEqualDigests(t *testing.T) {
	slowtest.Require(t)
	t.Parallel()
	for _, test := range []struct{ hasArchive, hasDigest bool }{{true, true}, {false, true}, {false, false}} {
		c := newClusterAtVersion4(t)
		c.setArchiveDiscarded(!test.hasArchive)
		c.commit(newPut("common", "1"))
		c.advance(2 * timing.IdleCheckpointInterval)
		c.setIsolated(c.getNode(4), true)
		c.commitIntoTables("early", "late")
		hasUsedKeyLists := c.watchRefills()
		observeMessage := c.drops
		c.drops = func(from *testNode, message wire.Message) bool {
			if response, isResponse := message.(*wire.DiffResponse); isResponse && !test.hasDigest {
				response.TargetEndDigest = 0
			}
			return observeMessage(from, message)
		}
		c.setIsolated(c.getNode(4), false)
		c.advance(10 * time.Second)
		require.Equal(t, test.hasDigest, hasUsedKeyLists())
		c.requireEqualReplicas(3, 1, 4)
	}
}

func TestStandbyLogsNoBatchWithoutDigest(t *testing.T) {
	t.Parallel()
	c := newClusterAtVersion4(t)
	c.isRefillHeld = true
	c.drops = func(_ *testNode, message wire.Message) bool {
		if batch, isBatch := message.(*wire.ChangeBatch); isBatch {
			batch.AfterDigest = 0
		}
		return false
	}
	timestamp := c.commit(newPut("key", "1"))
	c.advance(time.Second)
	report := c.getNode(4).report
	require.Less(t, report.ResolvedTimestamp, uint64(timestamp))
	require.Equal(t, wire.Refill_REFILL_FETCHING, report.Refill)
}
