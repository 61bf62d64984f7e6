package shard_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestStartedWorkerIsUncomparedUntilItReachesItsGroup(t *testing.T) {
	c := newCluster(t, 1)
	c.commit(newPut("key", "1"))
	started := c.getNode(3)
	c.crash(started)
	c.setIsolated(started, true)
	c.start(started)
	c.advance(5 * time.Second)
	require.EqualValues(t, 1, started.stats.UncomparedWorkerCount.Load())
	c.setIsolated(started, false)
	c.advance(time.Second)
	require.Zero(t, started.stats.UncomparedWorkerCount.Load())
}
