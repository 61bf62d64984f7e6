package shard_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/internal/base/timing"
)

// A removal would take a gap in the announcements for the loss of the snapshot.
func TestRestartedNodeAnnouncesItsSnapshotWithoutGap(t *testing.T) {
	c := newClusterWithDurablePins(t)
	nodes := c.nodes[:4]
	c.pinValue("pinned", nodes...)
	for _, n := range nodes {
		c.crash(n)
		c.start(n)
		for range 3 * time.Second / timing.TickInterval {
			held := n.stats.Snapshots.List()
			require.Len(t, held, 1, "node %d", n.id)
			require.Equal(t, []uint32{0}, slices.Concat(held[0].Shards, held[0].PendingShards), "node %d", n.id)
			c.advance(timing.TickInterval)
		}
		require.Equal(t, []uint32{0}, n.stats.Snapshots.List()[0].Shards, "node %d", n.id)
	}
}
