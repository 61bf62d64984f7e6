package shard_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// An abandoned sibling timeline has higher epochs than the primary's, and rejoins without a proven common timestamp.
func TestBaseAboveAllTimestampsOfThePrimaryIsComparedByRows(t *testing.T) {
	lostKeys, unknownKeys := newCluster(t, 1).compareAfterLoss(newPut("lost", "2"))
	require.Equal(t, []string{"lost"}, lostKeys)
	require.Empty(t, unknownKeys)
}

func TestComparisonExportsLostDeletion(t *testing.T) {
	t.Parallel()
	lostKeys, unknownKeys := newCluster(t, 1).compareAfterLoss(newDelete("first"), newDelete("last"))
	require.Equal(t, []string{"first", "last"}, lostKeys)
	require.Empty(t, unknownKeys)
}

func TestComparisonWithoutKeyListsExportsDeletionWithUnknownOutcome(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1)
	c.disableKeyLists()
	lostKeys, unknownKeys := c.compareAfterLoss(newDelete("first"))
	require.Empty(t, lostKeys)
	require.Equal(t, []string{"first"}, unknownKeys)
}

func TestComparisonExportsDeletionFromIncompleteKeyLists(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1)
	for _, node := range c.primary.nodes {
		node.engine.KeyListLimit = 1
	}
	c.commit(newPut("early", "1"))
	c.advance(2 * timing.IdleCheckpointInterval)
	lostKeys, unknownKeys := c.compareAfterLoss(newDelete("first"))
	require.Equal(t, []string{"first"}, lostKeys)
	require.Empty(t, unknownKeys)
}

// compareAfterLoss loses a checkpointed commit of mutations in a failover, and returns the keys that the old primary exports.
func (c *testCluster) compareAfterLoss(mutations ...kv.Mutation) (lostKeys, unknownKeys []string) {
	c.loseCheckpointedCommit(mutations...)
	return c.rejoinByComparison()
}

// loseCheckpointedCommit promotes the standby without a commit of mutations, and leaves the old primary fenced.
func (c *testCluster) loseCheckpointedCommit(mutations ...kv.Mutation) {
	const epochGap = 1 << 30
	c.commit(newPut("first", "1"), newPut("kept", "1"), newPut("last", "1"))
	c.advance(time.Second)
	c.crash(c.getNode(4))
	c.liftLimit()
	c.epoch += epochGap
	c.commit(mutations...)
	c.advance(7 * time.Minute)
	c.isCutFrozen = true
	c.start(c.getNode(4))
	cut := c.standby.progress.Cut
	c.setRole(c.standby, wire.Role_ROLE_FENCED_STANDBY)
	c.setRole(c.primary, wire.Role_ROLE_FENCED_PRIMARY)
	c.epoch -= epochGap
	c.primary, c.standby, c.isCutFrozen = c.standby, c.primary, false
	c.forkSite(c.primary, wire.Role_ROLE_PRIMARY, cut)
}

// rejoinByComparison rejoins the old primary without a common timestamp, and returns the keys that it exports.
func (c *testCluster) rejoinByComparison() (lostKeys, unknownKeys []string) {
	c.forkSite(c.standby, wire.Role_ROLE_STANDBY, 0)
	c.updateSite(c.standby, func(state *wire.SiteState) { state.Timelines = c.primary.state.Timelines })
	return c.collectComparedRows()
}

func (c *testCluster) collectComparedRows() (lostKeys, unknownKeys []string) {
	request := &wire.FetchLost{BaseStale: true}
	c.waitUntil("the comparison to end", 30*time.Second, func() bool {
		c.send(c.waitForLeader(c.standby), request.CloneVT())
		result := take[*wire.FetchLostResult](c)
		if c.inbox = nil; len(result.GetLost()) == 0 || result.Lost[0].Sequence == request.AfterSequence {
			return result != nil && len(result.Lost) == 0 && request.AfterSequence != 0
		}
		for _, lost := range result.Lost {
			if request.AfterSequence = lost.Sequence; lost.OutcomeUnknown {
				unknownKeys = append(unknownKeys, c.decodeLostKeys(lost)...)
			} else {
				lostKeys = append(lostKeys, c.decodeLostKeys(lost)...)
			}
		}
		return false
	})
	return lostKeys, unknownKeys
}

// The first incarnation of a primary that has migrated from 4d6bfe6 starts above its standby's commits.
func TestOverwrittenRowOfUnprovenHistoryHasUnknownOutcome(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1)
	c.commit(newPut("equal", "1"), newPut("overwritten", "1"))
	c.advance(2 * timing.IdleCheckpointInterval)
	standby := c.getNode(4)
	c.setIsolated(standby, true)
	end := uint64(c.issueTimestamp())
	c.commitIntoTables("overwritten")
	lostKeys, unknownKeys := c.compareUnprovenHistory(standby, end)
	require.Empty(t, lostKeys)
	require.Equal(t, []string{"overwritten"}, unknownKeys)
}

// The primary's checkpoint is above the rewrite, so it cannot serve the version that the base has deleted.
func TestComparisonExportsUnlistedDeletionOfRewrittenKey(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1)
	c.disableKeyLists()
	c.loseCheckpointedCommit(newDelete("first"))
	c.commitIntoTables("first")
	lostKeys, unknownKeys := c.rejoinByComparison()
	require.Empty(t, lostKeys)
	require.Equal(t, []string{"first"}, unknownKeys)
}

func TestComparisonWithCompleteKeyListsOmitsKeyCreatedByPrimary(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1)
	c.loseCheckpointedCommit(newDelete("first"))
	c.commit(newPut("created", "1"))
	c.commitIntoTables("first")
	lostKeys, unknownKeys := c.rejoinByComparison()
	require.Equal(t, []string{"first"}, lostKeys)
	require.Empty(t, unknownKeys)
}

// compareUnprovenHistory rolls the isolated standby back as if the primary's first incarnation started at end.
func (c *testCluster) compareUnprovenHistory(standby *testNode, end uint64) (lostKeys, unknownKeys []string) {
	c.send(standby, &wire.HistoryMismatch{Timeline: c.standby.state.Mode.Timeline, History: &wire.History{
		End: end + 1, Incarnations: []*wire.Incarnation{{Id: 1, Start: end, IsAlwaysRecorded: true}},
	}})
	c.advance(time.Second)
	c.setIsolated(standby, false)
	return c.collectComparedRows()
}

// `reconcile apply --all` needs the deletion's entry to skip a later commit that has found the key absent.
func TestExportWithGapComparesRowsForUnlistedDeletions(t *testing.T) {
	for name, test := range map[string]struct {
		hasArchive, hasKeyLists, isRebuilt bool
		lostKeys, unknownKeys              []string
	}{
		"archive":          {hasArchive: true, lostKeys: []string{"first", "last", "last"}},
		"key lists":        {hasKeyLists: true, lostKeys: []string{"last", "first"}},
		"no key lists":     {lostKeys: []string{"last"}, unknownKeys: []string{"first"}},
		"rebuilt replicas": {hasKeyLists: true, isRebuilt: true, lostKeys: []string{"last"}, unknownKeys: []string{"first"}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newClusterAtVersion4(t)
			if !test.hasKeyLists {
				c.disableKeyLists()
			}
			c.setArchiveDiscarded(!test.hasArchive)
			c.commit(newPut("first", "1"), newPut("kept", "1"), newPut("last", "1"))
			c.advance(time.Second)
			c.crash(c.getNode(4))
			c.liftLimit()
			c.commit(newDelete("first"), newPut("last", "2"))
			c.advance(12 * time.Minute)
			c.setArchiveDiscarded(false)
			c.commit(newDelete("last"))
			c.advance(12 * time.Minute)
			c.truncateLogs()
			if test.isRebuilt {
				c.rebuildPrimaryReplicas()
			}
			c.promoteStandby()
			lostKeys, unknownKeys := c.collectComparedRows()
			require.Equal(t, test.lostKeys, lostKeys)
			require.Equal(t, test.unknownKeys, unknownKeys)
			c.collectLostRows()
			c.advance(30 * time.Second)
			c.requireEqualReplicas(3, 4, 1, 2, 3)
		})
	}
}

func (c *testCluster) disableKeyLists() {
	for _, node := range c.primary.nodes {
		node.engine.KeyListLimit = 0
	}
}
