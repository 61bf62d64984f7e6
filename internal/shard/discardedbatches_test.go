package shard_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// An idle shard checkpoints once per timing.IdleCheckpointInterval, and a diverged replica's export waits for that memory.
func TestIdleShardFreesLargeDiscardedBatchesEarly(t *testing.T) {
	const valueBytes, valueCount = 1 << 20, 9
	c := newCluster(t, 1)
	c.advance(time.Second)
	c.setIsolated(c.getNode(4), true)
	random := rand.NewChaCha8([32]byte{})
	for index := range valueCount {
		value := make([]byte, valueBytes)
		_, _ = random.Read(value) // It never fails.
		c.commit(newPut(fmt.Sprint(index), string(value)))
	}
	c.failOver()
	leader := c.waitForLeader(c.standby)
	c.advance(time.Second)
	checkpointCount := leader.stats.CheckpointCount.Load()
	c.waitUntil("a checkpoint has the lost batches", 2*timing.IdleCheckpointInterval, func() bool { return leader.stats.CheckpointCount.Load() > checkpointCount })
	require.GreaterOrEqual(t, leader.stats.RetainedBytes.Load(), int64(valueCount*valueBytes))
	c.send(c.waitForLeader(c.standby), &wire.FetchLost{DiscardUpTo: math.MaxUint64})
	c.waitUntil("the lost batches are freed", 2*timing.CheckpointInterval, func() bool { return leader.stats.RetainedBytes.Load() == 0 })
}
