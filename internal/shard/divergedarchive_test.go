package shard_test

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/sys/slowtest"
)

// exportAfterRollback returns the keys that a restored primary exports, after it has merged its commits into its tables
// and rolled back to the standby's history. Both histories have the commit of shared.
func exportAfterRollback(t *testing.T, shared kv.Mutation, hasArchive bool) []string {
	c := newCluster(t, 1)
	c.setArchiveDiscarded(!hasArchive)
	c.commit(newPut("kept", "1"))
	c.advance(time.Second)
	// The restored history inherits this commit, which the standby gets too.
	c.commit(shared)
	restorePrimary := c.savePrimaryDisks()
	c.commit(newPut("standby", "1"))
	c.advance(time.Second)
	restorePrimary()
	c.liftLimit()
	c.commit(newPut("twice", "1"))
	c.commit(newPut("once", "1"))
	c.commit(newPut("twice", "2"))
	return c.exportFromTables()
}

// savePrimaryDisks returns a function that stops the standby, and restarts the primary from the saved disks.
func (c *testCluster) savePrimaryDisks() (restorePrimary func()) {
	var restores []func(bool)
	for _, n := range c.primary.nodes {
		restores = append(restores, c.saveDisk(n))
	}
	return func() {
		c.crash(c.getNode(4))
		c.primary.progress.Cut, c.standby.progress.Cut = 0, 0
		for _, restore := range restores {
			restore(false)
		}
		c.restartAll(c.primary)
	}
}

// exportFromTables returns the keys that the primary exports after its log has lost its commits, and the stopped standby is promoted.
func (c *testCluster) exportFromTables() []string {
	c.advance(12 * time.Minute)
	for _, n := range c.primary.nodes {
		n.log.Compact()
	}
	c.start(c.getNode(4))
	c.setRole(c.standby, wire.Role_ROLE_FENCED_STANDBY)
	c.advance(time.Second)
	c.failOver()
	c.advance(20 * time.Second)
	c.inbox = nil
	keys, _ := c.collectLostRows()
	return keys
}

// An export of rows would have one write of "twice".
func TestRollbackExportsArchivedCommitsWhole(t *testing.T) {
	t.Parallel()
	require.Equal(t, []string{"twice", "once", "twice"}, exportAfterRollback(t, newPut("shared", "1"), true))
}

// The collector compares only puts with the primary's rows, so each exported deletion gets an entry.
func TestKeptDeletionIsNotExportedWithoutLogOrArchive(t *testing.T) {
	slowtest.Require(t)
	t.Parallel()
	require.Equal(t, []string{"twice", "once", "twice"}, exportAfterRollback(t, newDelete("kept"), true))
	require.Equal(t, []string{"once", "twice"}, exportAfterRollback(t, newDelete("kept"), false))
}

// The collector's comparison misses a row that the primary has overwritten since.
func TestKeptPutIsNotExportedWithoutLogOrArchive(t *testing.T) {
	slowtest.Require(t)
	t.Parallel()
	require.Equal(t, []string{"once", "twice"}, exportAfterRollback(t, newPut("standby", "0"), false))
}

// The prepare commits above every timestamp on the restored disks, and their first leader closes none.
func TestKeptCommitOfInheritedPrepareIsNotExportedAsRows(t *testing.T) {
	t.Parallel()
	c := newClusterAtVersion4(t)
	c.setArchiveDiscarded(true)
	c.commit(newPut("kept", "1"), newPut("again", "1"))
	c.advance(time.Second)
	shared := c.newCrossShardPrepare(newDelete("again"), newDelete("kept"), newPut("standby", "0"))
	c.requireVote(c.requestVote(shared), prepared, noFailure)
	commitTimestamp := c.issueTimestamp() + 1
	restorePrimary := c.savePrimaryDisks()
	c.decide(shared, commitTimestamp)
	c.commit(newPut("standby", "1"))
	c.advance(time.Second)
	// The restored history reissues timestamps, so its commits are below the fork.
	c.advance(time.Minute)
	c.isSequencerDown, c.epoch = true, commitTimestamp.Epoch()
	restorePrimary()
	c.restartAll(c.primary)
	c.isSequencerDown = false
	c.liftLimit()
	c.commit(newDelete("first"))
	c.decide(shared, commitTimestamp)
	c.commit(newDelete("again"))
	require.Equal(t, []string{"again", "first"}, c.exportFromTables())
}

func TestDeletionBelowForkIsNotExportedAsRow(t *testing.T) {
	t.Parallel()
	c := newClusterAtVersion4(t)
	c.setArchiveDiscarded(true)
	c.advance(time.Second)
	// Some of these deletions lie between the last mark and the fork, so one checkpoint has both kept and lost ones.
	versions := map[string]kv.Timestamp{}
	for index := range 50 {
		if index == 40 {
			c.crash(c.getNode(4))
			c.liftLimit()
		}
		key := fmt.Sprint(index)
		versions[key] = c.commit(newDelete(key))
		c.advance(timing.MarkInterval / 30)
	}
	c.advance(12 * time.Minute)
	c.truncateLogs()
	c.promoteStandby()
	keys, _ := c.collectLostRows()
	maps.DeleteFunc(versions, func(_ string, version kv.Timestamp) bool {
		return uint64(version) <= c.primary.state.Mode.ForkTimestamp
	})
	require.GreaterOrEqual(t, len(versions), 10)
	require.ElementsMatch(t, slices.Collect(maps.Keys(versions)), keys)
}
