package shard_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// scaledShardCount gives the leaders' worker the largest interval scale.
const scaledShardCount = 100

// shardZeroKey is a hash tag, so its extensions belong to shard 0 too.
var shardZeroKey = func() string {
	for tag := 0; ; tag++ {
		if key := fmt.Sprintf("{%d}", tag); kv.ShardOfKey([]byte(key), scaledShardCount) == 0 {
			return key
		}
	}
}()

func TestWorkerWithManyLeadersSendsFewerMessagesPerShard(t *testing.T) {
	countMessages := func(shardCount int) (raftCount, ackCount int) {
		c := newClusterWithShards(t, 1, shardCount)
		c.commit(newPut(shardZeroKey, "1"))
		c.drops = func(_ *testNode, message wire.Message) bool {
			if raftMessage, isRaft := message.(*wire.Raft); isRaft && raftMessage.Shard == 0 {
				raftCount++
			} else if ack, isAck := message.(*wire.StreamAck); isAck && ack.Shard == 0 && ack.Subscriber == 0 {
				ackCount++
			}
			return false
		}
		c.advance(timing.WriteActivityTimeout)
		return raftCount, ackCount
	}
	raftCount, ackCount := countMessages(1)
	scaledRaftCount, scaledAckCount := countMessages(scaledShardCount)
	require.Less(t, scaledRaftCount, raftCount/3)
	require.Less(t, scaledAckCount, ackCount/3)
}

func TestScaledWorkerDelaysMaintenanceOnlyWhileItIsSteady(t *testing.T) {
	c := newClusterWithShards(t, 1, scaledShardCount)
	node := c.waitForLeader(c.primary)
	countRuns := func(disturb func()) (runCount int) {
		for range timing.MaxIntervalScale * timing.WorkerMaintenanceInterval / timing.TickInterval {
			// Each run publishes the limit that follows from the workers' replica count.
			previous := node.stats.DeltaLimitBytes.Load()
			node.stats.ReplicaCount.Add(1)
			disturb()
			if c.advance(timing.TickInterval); node.stats.DeltaLimitBytes.Load() != previous {
				runCount++
			}
		}
		return runCount
	}
	c.advance(timing.WriteActivityTimeout)
	countRuns(func() {})
	require.Equal(t, 1, countRuns(func() {}))
	require.Equal(t, timing.MaxIntervalScale, countRuns(c.publishLiveness))
}
