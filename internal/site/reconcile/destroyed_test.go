package reconcile_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/client"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/config"
	"github.com/jinhai-freight/plimsoll/internal/harness/localcluster"
	"github.com/jinhai-freight/plimsoll/internal/harness/localcluster/localclustertest"
	"github.com/jinhai-freight/plimsoll/internal/server/faults"
)

// waitForShards waits until every shard has a leader and has resolved timestamp, and they have inDoubtCount prepares in total.
func (c testCluster) waitForShards(node kv.NodeID, timestamp client.Timestamp, inDoubtCount uint32) (shards []*pb.ShardStatus) {
	c.t.Helper()
	c.require(c.WaitUntil(c.t.Context(), []kv.NodeID{node}, func(status *pb.SiteStatus) error {
		var count uint32
		for _, shard := range status.Shards {
			if count += shard.InDoubtCount; shard.Leader == 0 || shard.CompleteTimestamp < uint64(timestamp) {
				return fmt.Errorf("a shard has the status {%v}, expected a leader and timestamp %d", shard, timestamp)
			}
		}
		if shards = status.Shards; count != inDoubtCount {
			return fmt.Errorf("%d prepares are in doubt, expected %d", count, inDoubtCount)
		}
		return nil
	}))
	return shards
}

// newPuts returns a transaction that puts one key with prefix on each of shards.
func newPuts(database *client.Client, prefix string, shards ...uint32) *client.OneShot {
	var puts client.OneShot
	for _, shard := range shards {
		for index := 0; ; index++ {
			if key := fmt.Appendf(nil, "%s/%d", prefix, index); database.ShardOfKey(key) == int(shard) {
				puts.Put(key, []byte("1"))
				break
			}
		}
	}
	return &puts
}

func TestRejoinExportsPreparesThatOnlyDestroyedShardCouldResolve(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Options{
		PrimaryNodeCount: 3, PrimaryReplicaCount: 1, StandbyNodeCount: 1, ShardCount: 6, LagLimit: 5 * time.Minute, Debug: config.Debug{FaultControls: true},
	})
	shardsByNode := map[uint32][]uint32{}
	for _, shard := range c.waitForShards(1, 0, 0) {
		shardsByNode[shard.Leader] = append(shardsByNode[shard.Leader], shard.Shard)
	}
	destroyed := shardsByNode[2][0]
	shards := append(shardsByNode[1], destroyed)
	database := localclustertest.OpenClient(t, c.Cluster)
	_, err := database.Commit(t.Context(), newPuts(database, "kept", shards...))
	c.require(err)
	c.runCommand("verify")
	c.runCommand("local", "link", "--cut")
	acknowledged, err := database.Commit(t.Context(), newPuts(database, "acknowledged", shards...))
	c.require(err)
	c.waitForShards(1, acknowledged.CommitTimestamp, 0)

	// Node 2 never votes on the last transaction.
	c.require(c.SetFaults(t.Context(), faults.Set{LogStalled: true}, 2))
	ctx, cancel := context.WithCancel(t.Context())
	var committer sync.WaitGroup
	committer.Go(func() { _, _ = database.Commit(ctx, newPuts(database, "undecided", shards...)) }) // It ends with ctx.
	c.waitForShards(1, 0, 2)
	cancel()
	committer.Wait()
	c.require(c.Wipe(2, 3))
	waitForPromotion := c.startPromotion(localcluster.West)

	c.runCommand("local", "link", "--heal")
	c.runCommand("node", "recover", "--lost", "2,3", "--force")
	c.require(c.StartNodes(t.Context(), 2, 3))
	c.rejoin(localcluster.East, localcluster.West, "--lost", "2,3")
	waitForPromotion()
	entries := c.listEntries()
	if len(entries) != 2 {
		t.Fatalf("the log has the entries %v, expected 2", entries)
	}
	for index, prefix := range []string{"undecided", "acknowledged"} {
		entry := entries[index]
		if len(entry.Mutations) != 2 || !strings.HasPrefix(string(entry.Mutations[0].Key), prefix) || entry.OutcomeUnknown != (index == 0) ||
			entry.Complete || !slices.Equal(entry.MissingShards, []uint32{destroyed}) {
			t.Errorf("got {%v}, expected the %s transaction without its part on shard %d", entry, prefix, destroyed)
		}
	}
	if listing := c.runCommand("reconcile", "list"); strings.Count(listing, "outcome unknown") != 1 {
		t.Errorf("the listing is\n%s\nexpected one unknown outcome", listing)
	}
	if rowCount := c.countRows(); rowCount != 3+2*2 {
		t.Errorf("both sites have %d rows, expected the 3 kept ones and 2 for each entry", rowCount)
	}
}
