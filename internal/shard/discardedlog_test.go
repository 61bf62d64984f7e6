package shard_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/internal/base/version"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// checkMajorityAfterDiskLoss empties the disk of node 2 while node 3 waits for a row diff. The shard must regain three current voters.
func checkMajorityAfterDiskLoss(t *testing.T, isSpaceLow, restarts bool) error {
	const rowCount, timeout = 20, 30 * time.Second
	c := newCluster(t, 1)
	c.updateSite(c.primary, func(state *wire.SiteState) { state.DeploymentVersion = uint32(version.V5) })
	lagging, wiped := c.getNode(3), c.getNode(2)
	c.writeRows(0, rowCount/2)
	c.crash(lagging)
	c.writeRows(rowCount/2, rowCount)
	c.truncateLogs()
	c.drops = func(_ *testNode, message wire.Message) bool {
		_, isDiff := message.(*wire.DiffResponse)
		return isDiff
	}
	c.start(lagging)
	lagging.log.Stats.LowSpace = isSpaceLow
	c.advance(3 * time.Second)
	lagging.log.Compact()
	lagging.log.Stats.LowSpace = false
	c.wipe(wiped)
	if restarts {
		c.crash(lagging)
		c.start(lagging)
	}
	c.start(wiped)
	c.drops = nil
	c.advance(timeout)
	if leader := c.findLeader(c.primary); leader == nil || len(leader.report.Synchronized) != 3 {
		return fmt.Errorf("the shard has not regained its voters after %v", timeout)
	}
	c.writeRows(rowCount, rowCount+1)
	c.requireEqualReplicas(rowCount+1, 1, 2, 3)
	return nil
}

func TestVoterWithDiscardedLogKeepsMajorityAfterRestart(t *testing.T) {
	require.NoError(t, checkMajorityAfterDiskLoss(t, false, true))
	require.NoError(t, checkMajorityAfterDiskLoss(t, true, false))
	require.NoError(t, checkMajorityAfterDiskLoss(t, true, true))
}
