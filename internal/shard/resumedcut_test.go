package shard_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/testing/knownissue"
)

func newTwoShardCluster(t *testing.T) *testCluster {
	c := newClusterWithShards(t, 1, 2)
	c.advance(time.Second)
	// The harness derives the cut from shard 0 alone.
	c.isCutFrozen = true
	return c
}

// commitOnBothShards puts key on shards 0 and 1 in one transaction.
func (c *testCluster) commitOnBothShards(key string) (timestamp kv.Timestamp) {
	prepare := c.newCrossShardPrepare(newPut(key, "1"))
	for shard := range uint32(2) {
		part := prepare.CloneVT()
		part.Shard = shard
		timestamp = max(timestamp, c.requireVote(c.requestVote(part), prepared, noFailure))
	}
	for shard := range uint32(2) {
		c.send(c.waitForLeader(c.primary), &wire.Decide{
			Shard: shard, IdHigh: prepare.IdHigh, IdLow: prepare.IdLow, Timeline: prepare.Timeline, CommitTimestamp: uint64(timestamp),
		})
	}
	return timestamp
}

// advanceCutUntilFence pins and returns the lowest received timestamp of the standby's two shards, after 2 s or at the first HISTORY_LOST.
// The acknowledgments of shard 0 are lost for the first 500 ms.
func (c *testCluster) advanceCutUntilFence() kv.Timestamp {
	var received [2]uint64
	isFenced, firstAckTime := false, c.now+500*time.Millisecond
	c.drops = func(from *testNode, message wire.Message) bool {
		reports, _ := message.(*wire.ShardReports)
		for _, report := range reports.GetReports() {
			isFenced = isFenced || report.HistoryCheck == wire.HistoryCheck_HISTORY_LOST
			if from.site == c.standby && !isFenced {
				received[report.Shard] = report.ResolvedTimestamp
			}
		}
		ack, isAck := message.(*wire.StreamAck)
		return isAck && ack.Shard == 0 && c.now < firstAckTime
	}
	for end := c.now + 2*time.Second; c.now < end && !isFenced; {
		c.advance(timing.TickInterval)
	}
	progress := c.standby.progress.CloneVT()
	progress.Cut = max(progress.Cut, min(received[0], received[1]))
	for shard := range uint32(2) {
		c.send(c.getNode(4), &wire.Pin{Shard: shard, Timestamp: progress.Cut, Timeline: firstTimeline, TtlMs: 5000})
	}
	progress.Watermark, progress.VisibleCut, c.standby.progress = progress.Cut, progress.Cut, progress
	c.advance(100 * time.Millisecond)
	c.inbox = nil
	return kv.Timestamp(progress.Cut)
}

// checkAtomicCut commits a transaction of which only the standby's shard 0 receives its part. With isResumed,
// the primary then continues from a memory snapshot that precedes the transaction.
func checkAtomicCut(t *testing.T, isResumed bool) error {
	const key = "order"
	c := newTwoShardCluster(t)
	c.drops = func(_ *testNode, message wire.Message) bool {
		batch, _ := message.(*wire.ChangeBatch)
		return batch.GetShard() == 1
	}
	timestamp := c.commitOnBothShards(key)
	c.waitUntil("the standby's shard 0 has the commit", time.Second, func() bool { return c.getNode(4).report.ResolvedTimestamp >= uint64(timestamp) })
	if isResumed {
		resumed := newTwoShardCluster(t)
		resumed.setIsolated(resumed.getNode(4), true)
		resumed.advance(time.Second)
		resumed.adoptNode(c, 4)
		resumed.publishLiveness()
		c = resumed
	}
	cut := c.advanceCutUntilFence()
	var hasRow [2]bool
	for shard := range uint32(2) {
		read := c.newRead(key, cut)
		read.Shard, read.Pinned = shard, true
		c.send(c.getNode(4), read)
		result := take[*wire.ReadResult](c)
		require.Len(t, result.GetValues(), 1, "%v", result)
		hasRow[shard] = result.Values[0].Found
	}
	require.True(t, isResumed || hasRow[0], "the cut %v lacks the commit at %v", cut, timestamp)
	if hasRow[0] != hasRow[1] {
		return fmt.Errorf("the cut %v has the transaction on only one of its two shards", cut)
	}
	return nil
}

// The stream of shard 1 is a prefix of both histories, so no digest of that shard differs.
func TestCutSplitsNoTransactionOfResumedPrimary(t *testing.T) {
	t.Parallel()
	require.NoError(t, checkAtomicCut(t, false))
	knownissue.RequireFailure(t, `has the transaction on only one of its two shards$`, checkAtomicCut(t, true))
}
