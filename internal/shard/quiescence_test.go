package shard_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// countStreamMessages counts the change batches and the standby's acknowledgments of one second.
func (c *testCluster) countStreamMessages() (batchCount, ackCount int) {
	c.drops = func(_ *testNode, message wire.Message) bool {
		if batch, isBatch := message.(*wire.ChangeBatch); isBatch && batch.UpTo > batch.After {
			batchCount++
		} else if ack, isAck := message.(*wire.StreamAck); isAck && ack.Subscriber == 0 {
			ackCount++
		}
		return false
	}
	c.advance(time.Second)
	return batchCount, ackCount
}

func TestSiteWithoutCommitsIsQuiescentUntilAnyShardHasOne(t *testing.T) {
	const quiescentCount = int(time.Second / timing.QuiescentCloseInterval)
	for name, wake := range map[string]func(c *testCluster){
		"a commit of this shard": func(c *testCluster) { c.commit(newPut("key", "1")) },
		"a commit of another shard": func(c *testCluster) {
			progress := c.primary.progress.CloneVT()
			progress.LastCommit = uint64(c.issueTimestamp())
			leader := c.waitForLeader(c.primary)
			leader.worker.Receive(leader.id, progress)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newVersion6Cluster(t)
			c.advance(timing.QuiescenceTimeout + 2*timing.WriteActivityTimeout)
			batchCount, ackCount := c.countStreamMessages()
			require.Equal(t, []int{quiescentCount, quiescentCount}, []int{batchCount, ackCount})
			wake(c)
			batchCount, ackCount = c.countStreamMessages()
			require.InDelta(t, int(time.Second/timing.ActiveCloseInterval), batchCount, 2)
			require.InDelta(t, int(time.Second/timing.StreamAckInterval), ackCount, 2)
		})
	}
}

func TestSiteBelowVersion6IsNeverQuiescent(t *testing.T) {
	c := newCluster(t, 1)
	c.advance(2 * timing.QuiescenceTimeout)
	batchCount, _ := c.countStreamMessages()
	require.InDelta(t, int(time.Second/timing.IdleCloseInterval), batchCount, 1)
}
