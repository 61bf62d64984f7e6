package shard_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/testing/knownissue"
)

// exportAfterRollback returns the keys that a restored primary exports, after it has merged its commits into its tables
// and rolled back to the standby's history. Both histories have the commit of shared.
func exportAfterRollback(t *testing.T, shared kv.Mutation, hasArchive bool) []string {
	c := newCluster(t, 1)
	if !hasArchive {
		c.updateSite(c.primary, func(state *wire.SiteState) { state.DiscardedArchiveTimeline = state.Mode.Timeline })
	}
	c.commit(newPut("kept", "1"))
	c.advance(time.Second)
	// The restored history inherits this commit, which the standby gets too.
	c.commit(shared)
	var restores []func(bool)
	for _, n := range c.primary.nodes {
		restores = append(restores, c.saveDisk(n))
	}
	c.commit(newPut("standby", "1"))
	c.advance(time.Second)
	c.crash(c.getNode(4))
	c.primary.progress.Cut, c.standby.progress.Cut = 0, 0
	for _, restore := range restores {
		restore(false)
	}
	c.restartAll(c.primary)
	c.liftLimit()
	c.commit(newPut("twice", "1"))
	c.commit(newPut("once", "1"))
	c.commit(newPut("twice", "2"))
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
	t.Parallel()
	checkExport := func(hasArchive bool) error {
		if keys := exportAfterRollback(t, newDelete("kept"), hasArchive); slices.Contains(keys, "kept") {
			return fmt.Errorf("the export %q has a deletion that both histories have", keys)
		}
		return nil
	}
	require.NoError(t, checkExport(true))
	knownissue.RequireFailure(t, `has a deletion that both histories have$`, checkExport(false))
}
