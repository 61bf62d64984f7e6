package shard_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/jinhai-freight/plimsoll/internal/wire"
)

func TestReturningNodeIndexesAndTakesOneLeadershipAtATime(t *testing.T) {
	const shardCount, rowCount, minInterval = 3, 1000, 300 * time.Millisecond
	c := newClusterWithShards(t, 1, shardCount)
	// Without checkpoints, the deltas of two followers differ only by their indexes.
	c.isCutFrozen = true
	returning, follower := c.getNode(1), c.getNode(3)
	c.crash(returning)
	c.advance(time.Second)
	for index := range shardCount * rowCount {
		prepare := c.newPrepare(newPut(fmt.Sprint(index), strings.Repeat("x", rowBytes)))
		prepare.Shard = uint32(index % shardCount)
		c.requireVote(c.requestVote(prepare), committed, noFailure)
	}

	var transferTimes []time.Duration
	var previousIndexBytes int64
	c.drops = func(_ *testNode, message wire.Message) bool {
		if raft, isRaft := message.(*wire.Raft); isRaft && raftpb.MessageType(raft.Type) == raftpb.MsgTimeoutNow {
			indexBytes := returning.stats.DeltaBytes.Load() - follower.stats.DeltaBytes.Load()
			if indexBytes <= previousIndexBytes {
				t.Errorf("shard %d was handed over with %d bytes of indexes, expected more than %d", raft.Shard, indexBytes, previousIndexBytes)
			}
			transferTimes, previousIndexBytes = append(transferTimes, c.now), indexBytes
		}
		return false
	}
	c.start(returning)
	c.waitUntil("node 1 leads all shards", 10*time.Second, func() bool { return returning.stats.LeaderCount.Load() == shardCount })
	for index := 1; index < shardCount; index++ {
		if transferTimes[index]-transferTimes[index-1] < minInterval {
			t.Fatalf("the handovers were at %v, expected them at least %v apart", transferTimes, minInterval)
		}
	}
}
