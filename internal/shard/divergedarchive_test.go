package shard_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// The restored primary merges its commits into its tables, and then rolls back to the standby's history. An export of rows would have one write of "twice".
func TestRollbackExportsArchivedCommitsWhole(t *testing.T) {
	t.Parallel()
	c := newClusterAtVersion3(t)
	c.commit(newPut("kept", "1"))
	c.advance(time.Second)
	// The restored history inherits this commit, which the standby gets too.
	c.commit(newPut("shared", "1"))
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
	require.Equal(t, []string{"twice", "once", "twice"}, keys)
}
