package shard_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/sys/slowtest"
)

// An equal share of the backlog's budget can hold as little as one commit. With that as its bound, the
// cut of a standby that is catching up would pass only a few commits per round trip between the sites.
func TestStandbyShardUsesBacklogBudgetOfIdleShards(t *testing.T) {
	slowtest.Require(t)
	const shardCount = 384
	c, key := newClusterWithShards(t, 1, shardCount), "key"
	for index := 0; kv.ShardOfKey([]byte(key), shardCount) != 0; index++ {
		key = fmt.Sprint("key-", index)
	}
	random, value := rand.NewChaCha8([32]byte{}), make([]byte, 32<<10)
	c.isCutFrozen = true
	var lastCommit kv.Timestamp
	for range 8 {
		_, _ = random.Read(value)
		lastCommit = c.commit(newPut(key, string(value)))
	}
	c.advance(2 * time.Second)
	if report := c.waitForLeader(c.standby).report; report.ResolvedTimestamp < uint64(lastCommit) {
		t.Fatalf("the stream has stopped at a backlog of %d bytes", report.BacklogBytes)
	}
}
