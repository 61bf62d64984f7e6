package shard_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

func TestReturningNodeIndexesAndTakesOneLeadershipAtATime(t *testing.T) {
	const shardCount, rowCount, minInterval = 3, 1000, 300 * time.Millisecond
	c := newClusterWithShards(t, 1, shardCount)
	c.isCutFrozen = true
	returning := c.getNode(1)
	c.crash(returning)
	c.advance(time.Second)
	for index := range shardCount * rowCount {
		shard := uint32(index % shardCount)
		prepare := c.newPrepare(newPut(findKeyOfShard(fmt.Sprint(index), shard, shardCount), strings.Repeat("x", rowBytes)))
		prepare.Shard = shard
		c.requireVote(c.requestVote(prepare), committed, noFailure)
	}

	var transferTimes []time.Duration
	c.drops = func(_ *testNode, message wire.Message) bool {
		if raft, isRaft := message.(*wire.Raft); isRaft && raftpb.MessageType(raft.Type) == raftpb.MsgTimeoutNow {
			transferTimes = append(transferTimes, c.now)
			if count := int(returning.stats.IndexedCount.Load()); count < len(transferTimes) {
				t.Errorf("shard %d was handed over with %d indexed replicas, expected at least %d", raft.Shard, count, len(transferTimes))
			}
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

func TestSuccessorKeepsIndexAndCountersOfLeader(t *testing.T) {
	const counterCount = 200
	c := newCluster(t, 1)
	for range 30 {
		for index := range counterCount {
			c.commit(newAdd(fmt.Sprint("counter/", index), kv.UnboundedOperand(1)), newPut("row", strings.Repeat("x", rowBytes)))
		}
		c.advance(time.Second)
	}
	successor, other := c.getNode(2).stats, c.getNode(3).stats
	if successor.IndexedCount.Load() != 1 || successor.RowCacheBytes.Load() < counterCount*40 {
		t.Errorf("the successor has %d indexes and %d cached bytes, expected an index and all counters", successor.IndexedCount.Load(), successor.RowCacheBytes.Load())
	}
	if other.IndexedCount.Load() != 0 || other.RowCacheBytes.Load() != 0 {
		t.Errorf("the other follower has %d indexes and %d cached bytes, expected none", other.IndexedCount.Load(), other.RowCacheBytes.Load())
	}
	c.crash(c.getNode(1))
	if leader := c.waitForLeader(c.primary); leader.id != 2 || leader.stats.RowCacheBytes.Load() < counterCount*40 {
		t.Errorf("node %d leads with %d cached bytes, expected the successor with its counters", leader.id, leader.stats.RowCacheBytes.Load())
	}
	c.requireValue("counter/7", "30")
	c.requireEqualReplicas(counterCount+1, 2, 3, 4)
}

func TestFollowerThatIsNotSuccessorIndexesBeforeHandover(t *testing.T) {
	c := newCluster(t, 1)
	c.isCutFrozen = true
	c.writeRows(0, 1000)
	target := c.getNode(3).stats
	if count := target.IndexedCount.Load(); count != 0 {
		t.Fatalf("node 3 has %d indexes before the offer, expected none", count)
	}
	c.drops = func(_ *testNode, message wire.Message) bool {
		if raft, isRaft := message.(*wire.Raft); isRaft && raftpb.MessageType(raft.Type) == raftpb.MsgTimeoutNow && target.IndexedCount.Load() == 0 {
			t.Error("the shard was handed over before node 3 had an index")
		}
		return false
	}
	// The leader learns the followers' loads before it sheds.
	c.reportLoads(time.Second, 94, 50, 30)
	c.reportLoads(2*time.Second, 95, 50, 30)
	c.requireLeaderCounts([3]int64{0, 0, 1})
}
