package shard_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

func TestShardStopsAtKeyOfOtherShard(t *testing.T) {
	keys := [2]string{findKeyOfShard("key", 0, 2), findKeyOfShard("key", 1, 2)}
	for name, useKey := range map[string]func(c *testCluster, key string){
		"read": func(c *testCluster, key string) {
			c.send(c.waitForLeader(c.primary), c.newRead(key, c.issueTimestamp()))
		},
		"locked read": func(c *testCluster, key string) {
			c.send(c.waitForLeader(c.primary), &wire.Lock{Owner: 1, Read: c.newRead(key, c.issueTimestamp())})
		},
		"write": func(c *testCluster, key string) { c.commit(newPut(key, "1")) },
		"validated read": func(c *testCluster, key string) {
			prepare := c.newPrepare(newPut(keys[0], "1"))
			prepare.ReadKeys = [][]byte{[]byte(key)}
			c.requestVote(prepare)
		},
		"condition": func(c *testCluster, key string) {
			prepare := c.newPrepare(newPut(keys[0], "1"))
			prepare.Conditions = []*pb.Condition{{Kind: pb.Condition_ABSENT, Key: []byte(key)}}
			c.requestVote(prepare)
		},
		"applied batch": func(c *testCluster, key string) {
			c.drops = func(_ *testNode, message wire.Message) bool {
				if batch, _ := message.(*wire.ChangeBatch); len(batch.GetCommits()) > 0 {
					commit := kv.Commit{Timestamp: kv.Timestamp(batch.UpTo), Mutations: kv.Mutations(nil).Append(newPut(key, "1"))}
					batch.Commits = new(wire.Scratch).Compress(nil, kv.AppendCommit(nil, commit))
				}
				return false
			}
			c.commit(newPut(keys[0], "1"))
			c.advance(time.Second)
		},
	} {
		t.Run(name, func(t *testing.T) {
			useKey(newClusterWithShards(t, 1, len(keys)), keys[0])
			c := newClusterWithShards(t, 1, len(keys))
			require.PanicsWithError(t, "shard 0 got a key of shard 1", func() { useKey(c, keys[1]) })
		})
	}
}

// findKeyOfShard returns a key that starts with prefix.
func findKeyOfShard(prefix string, shard uint32, shardCount int) string {
	for index := 0; ; index++ {
		if key := fmt.Sprint(prefix, "{", index, "}"); kv.ShardOfKey([]byte(key), shardCount) == kv.ShardID(shard) {
			return key
		}
	}
}
