package reconcile_test

import (
	"crypto/rand"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/admin/adminclient"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/harness/localcluster"
	"github.com/jinhai-freight/plimsoll/internal/harness/localcluster/localclustertest"
)

// waitUntil polls check until it returns nil.
func (c testCluster) waitUntil(node kv.NodeID, check func() error) {
	c.t.Helper()
	c.require(c.WaitUntil(c.t.Context(), []kv.NodeID{node}, func(*pb.SiteStatus) error { return check() }))
}

// waitForMetric waits until node's metric plimsoll_NAME is at least minimum.
func (c testCluster) waitForMetric(node kv.NodeID, name string, minimum float64) {
	c.t.Helper()
	c.waitUntil(node, func() error {
		value, err := c.FetchMetric(node, name)
		if err == nil && value < minimum {
			return fmt.Errorf("the metric %s is %g, expected at least %g", name, value, minimum)
		}
		return err
	})
}

func (c testCluster) listEntries() []*pb.LostTransaction {
	c.t.Helper()
	page, err := c.connect().ListLostTransactions(c.t.Context(), &pb.ListLostTransactionsRequest{})
	c.require(err)
	return page.Transactions
}

func (c testCluster) countRows() uint64 {
	c.t.Helper()
	var verification adminclient.Verification
	c.require(json.Unmarshal([]byte(c.runCommand("verify", "--output", "json")), &verification))
	return verification.RowCount
}

func TestApplyRefusesToRecreateDeletedKeys(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Options{PrimaryNodeCount: 1, StandbyNodeCount: 1, ShardCount: 1, LagLimit: time.Minute})
	east, west := c.NodeIDsOf(localcluster.East)[0], c.NodeIDsOf(localcluster.West)[0]
	c.runCommand("txn", "put updated old", "put counter 1", "put deleted-twice old", "put deleted-before old")
	c.runCommand("delete", "deleted-before")
	c.runCommand("verify")
	c.runCommand("local", "link", "--cut")
	// Each is one entry. Only the first four keys are deleted after the fork.
	lostWrites := []string{"put updated lost", "put inserted lost", "add counter 5", "delete deleted-twice", "put deleted-before lost", "put untouched lost"}
	const deletedCount = 4
	for _, write := range lostWrites {
		c.runCommand("txn", write)
	}
	c.require(c.Kill(east))
	c.runCommand("promote", "--force", "--site", localcluster.West)
	c.runCommand("put", "inserted", "repeated")
	c.runCommand("txn", "delete updated", "delete inserted", "delete counter", "delete deleted-twice")
	c.require(c.StartNodes(t.Context(), east))
	c.rejoin(localcluster.East, localcluster.West)

	// The deletions pass through a checkpoint, a restart, a row diff and a switchover.
	padding := make([]byte, 50<<10)
	_, _ = rand.Read(padding) // It never fails.
	c.runCommand("put", "padding", hex.EncodeToString(padding))
	c.waitForMetric(west, "base_written_bytes_total", float64(len(padding)))
	c.require(c.Restart(t.Context(), west))
	c.require(c.Wipe(east))
	c.runCommand("standby", "suspend", "--allow-unreported-loss")
	c.require(c.StartNodes(t.Context(), east))
	c.waitForMetric(east, "catch_up_bytes_total", float64(len(padding)))
	c.runCommand("standby", "resume")
	c.require(c.WaitUntil(t.Context(), []kv.NodeID{east}, func(status *pb.SiteStatus) error {
		if status.Role == pb.SiteRole_PRIMARY {
			return nil
		}
		// A switchover is refused until the standby has caught up.
		_, err := localclustertest.RunCommand(t, "--dir", c.Directory(), "switchover", "--site", localcluster.West)
		return err
	}))

	entries := c.listEntries()
	if len(entries) != len(lostWrites) {
		t.Fatalf("the log has the entries %v, expected %d", entries, len(lostWrites))
	}
	for index, entry := range entries {
		if isChanged := len(entry.ChangedKeys) > 0; isChanged != (index < deletedCount) || len(entry.Mutations) != 1 {
			t.Errorf("%q has the entry {%v}, expected one mutation whose key has changed: %t", lostWrites[index], entry, index < deletedCount)
		}
	}
	_, err := localclustertest.RunCommand(t, "--dir", c.Directory(), "reconcile", "apply", "--ids-from", c.writePendingIDs(), "--include-inserts")
	if err == nil || strings.Count(err.Error(), "has been deleted since the fork") != deletedCount {
		t.Fatalf("apply returned %v, expected %d refusals that name a deletion", err, deletedCount)
	}
	c.requireKeys("deleted-before", "padding", "untouched")
	c.runCommand("reconcile", "apply", "--allow-affected", "--overwrite", entries[0].Id)
	c.runCommand("reconcile", "dismiss", "--all")
	c.requireKeys("deleted-before", "padding", "untouched", "updated")

	// With no entry pending, the tombstones are swept. Each entry keeps one part and its mark, and one row marks the end of the recording.
	expectedRowCount := uint64(4 + 2*len(lostWrites) + 1)
	c.waitUntil(east, func() error {
		if rowCount := c.countRows(); rowCount != expectedRowCount {
			return fmt.Errorf("the database has %d rows, expected %d", rowCount, expectedRowCount)
		}
		return nil
	})
	c.runCommand("delete", "padding")
	if rowCount := c.countRows(); rowCount != expectedRowCount-1 {
		t.Fatalf("a deletion left %d rows, expected %d and no tombstone", rowCount, expectedRowCount-1)
	}
}

func TestApplyInsertsNoRowIntoDeletedRange(t *testing.T) {
	t.Parallel()
	c := startWithLostScripts(t, "put a/1 lost", "put b/{7}/1 lost", "put c/1 lost", "put d/1 lost", "put e/1 lost")
	c.requireFailure([]string{"5 entries were not applied", "--include-inserts"}, "reconcile", "apply", "--all")
	c.runScript("delete-prefix a/; delete-prefix b/{7}/")
	c.runCommand("delete", "--prefix", "c/")
	c.runCommand("delete", "--start", "d/0", "--end", "e/1")
	c.requireFailure([]string{"4 entries were not applied", `key "d/1" has been deleted since the fork`}, "reconcile", "apply", "--ids-from", c.writePendingIDs(), "--include-inserts")
	c.requireKeys("base", "e/1")

	// Both keys, a part and a mark per entry, and the end of the recording remain.
	c.runCommand("reconcile", "dismiss", "--all")
	c.waitUntil(c.NodeIDsOf(localcluster.West)[0], func() error {
		if rowCount := c.countRows(); rowCount != 2+2*5+1 {
			return fmt.Errorf("the database has %d rows, expected no tombstone", rowCount)
		}
		return nil
	})
}

func (c testCluster) requireKeys(expected ...string) {
	c.t.Helper()
	var keys []string
	for line := range strings.Lines(c.runCommand("export")) {
		var row struct{ Key string }
		c.require(json.Unmarshal([]byte(line), &row))
		keys = append(keys, row.Key)
	}
	if slices.Sort(keys); !slices.Equal(keys, expected) {
		c.t.Fatalf("the database has the keys %q, expected %q", keys, expected)
	}
}
