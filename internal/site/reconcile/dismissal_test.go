package reconcile_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/harness/localcluster"
	"github.com/jinhai-freight/plimsoll/internal/harness/localcluster/localclustertest"
)

func TestDismissalWaitsForStandbyAndSurvivesItsLoss(t *testing.T) {
	t.Parallel()
	c := startWithLostScripts(t, "add base 1", "add base 10")
	ids, connection := []string{c.listEntries()[0].Id}, c.connect()
	requireTimeout := func(name string, call func(context.Context) error) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if err := call(ctx); status.Code(err) != codes.DeadlineExceeded {
			t.Fatalf("%s without a link returned %v, expected it to wait", name, err)
		}
	}
	dismiss := func(ctx context.Context) error {
		_, err := connection.SettleLostTransactions(ctx, &pb.SettleLostTransactionsRequest{Ids: ids, State: pb.LostTransaction_DISMISSED})
		return err
	}
	c.loseCommits(localcluster.West, localcluster.East, func() {
		for c.listEntries()[0].State == pb.LostTransaction_PENDING {
			requireTimeout("a dismissal", dismiss)
		}
		requireTimeout("a repeated dismissal", dismiss)
		requireTimeout("a purge", func(ctx context.Context) error {
			_, err := connection.PurgeLostTransactions(ctx, &pb.PurgeLostTransactionsRequest{})
			return err
		})
	})
	c.runCommand("reconcile", "apply", "--all")
	c.requireValues(map[string]string{"base": "10"})
}

func TestRejoinCompletesDismissedEntryAndLeavesPurgedOneEmpty(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Options{PrimaryNodeCount: 1, StandbyNodeCount: 3, ShardCount: 3, LagLimit: time.Minute})
	east, west := c.NodeIDsOf(localcluster.East)[0], c.NodeIDsOf(localcluster.West)
	c.runCommand("put", "base", "0")
	c.runCommand("verify")
	shards := c.waitForShards(west[0], 0, 0)
	received := shards[0]
	missed := shards[slices.IndexFunc(shards, func(shard *pb.ShardStatus) bool { return shard.Leader != received.Leader })]

	// The dead node holds the cut back, so the standby has the parts on the other shard as lost commits too.
	c.require(c.Kill(kv.NodeID(missed.Leader)))
	database := localclustertest.OpenClient(t, c.Cluster)
	_, err := database.Commit(t.Context(), newPuts(database, "purged", received.Shard))
	c.require(err)
	last, err := database.Commit(t.Context(), newPuts(database, "dismissed", received.Shard, missed.Shard))
	c.require(err)
	c.require(c.WaitUntil(t.Context(), []kv.NodeID{kv.NodeID(received.Leader)}, func(site *pb.SiteStatus) error {
		if timestamp := site.Shards[received.Shard].CompleteTimestamp; timestamp < uint64(last.CommitTimestamp) {
			return fmt.Errorf("the standby has received up to %d, expected %d", timestamp, last.CommitTimestamp)
		}
		return nil
	}))
	c.require(c.Kill(east))
	c.require(c.StartNodes(t.Context(), kv.NodeID(missed.Leader)))
	c.waitForShards(west[0], 0, 0)
	c.runCommand("promote", "--force", "--site", localcluster.West)
	c.waitForPendingCount(localcluster.West, 2)
	c.runCommand("reconcile", "dismiss", c.listEntries()[0].Id)
	c.runCommand("reconcile", "purge")
	c.runCommand("reconcile", "dismiss", "--all")

	c.require(c.StartNodes(t.Context(), east))
	c.rejoin(localcluster.East, localcluster.West)
	entries := c.listEntries()
	if len(entries) != 1 || !entries[0].Complete || entries[0].State != pb.LostTransaction_DISMISSED || !strings.HasPrefix(string(entries[0].Mutations[0].Key), "dismissed") {
		t.Fatalf("the log has the entries %v, expected only the dismissed one, with both parts", entries)
	}
}
