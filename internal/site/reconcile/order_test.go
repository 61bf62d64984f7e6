package reconcile_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/client"
	"github.com/jinhai-freight/plimsoll/internal/harness/localcluster"
	"github.com/jinhai-freight/plimsoll/internal/harness/localcluster/localclustertest"
)

// startWithLostScripts returns a cluster whose log has one pending entry per element of
// scripts, which holds statements of `txn` separated by "; ".
func startWithLostScripts(t *testing.T, scripts ...string) testCluster {
	t.Helper()
	c := startCluster(t, localcluster.Options{PrimaryNodeCount: 1, StandbyNodeCount: 1, ShardCount: 4, LagLimit: time.Minute})
	c.runCommand("put", "base", "0")
	c.runCommand("verify")
	c.loseCommits(localcluster.East, localcluster.West, func() {
		for _, script := range scripts {
			c.runScript(script)
		}
	})
	return c
}

func (c testCluster) runScript(script string) {
	c.t.Helper()
	c.runCommand(append([]string{"txn"}, strings.Split(script, "; ")...)...)
}

func (c testCluster) requireValues(expected map[string]string) {
	c.t.Helper()
	for key, expectedValue := range expected {
		if value := strings.TrimSpace(c.runCommand("get", key)); value != expectedValue {
			c.t.Fatalf("key %q has the value %q, expected %q", key, value, expectedValue)
		}
	}
}

func (c testCluster) requireFailure(expectedTexts []string, arguments ...string) {
	c.t.Helper()
	_, err := localclustertest.RunCommand(c.t, append([]string{"--dir", c.Directory()}, arguments...)...)
	for _, text := range expectedTexts {
		if err == nil || !strings.Contains(err.Error(), text) {
			c.t.Fatalf("%q returned %v, expected an error with %q", arguments, err, text)
		}
	}
}

func (c testCluster) waitForPendingCount(site string, expected uint64) {
	c.t.Helper()
	c.require(c.WaitUntil(c.t.Context(), c.NodeIDsOf(site), func(status *pb.SiteStatus) error {
		if status.PendingLostTransactionCount != expected {
			return fmt.Errorf("the status counts %d pending entries, expected %d", status.PendingLostTransactionCount, expected)
		}
		return nil
	}))
}

func TestEarlierAppliesAreNotChanges(t *testing.T) {
	t.Parallel()
	scripts := []string{"put S in-transit", "put S delivered", "delete base", "put base again", "add n 1", "add n 2", "add n 4", "put n 10", "add n 5"}
	c := startWithLostScripts(t, scripts...)
	c.waitForPendingCount(localcluster.West, uint64(len(scripts)))
	c.runCommand("status", "--check")
	c.requireFailure([]string{"9 pending"}, "status", "--check", "--strict")

	entries := c.listEntries()
	c.requireFailure([]string{"the earlier entry " + entries[0].Id}, "reconcile", "apply", "--allow-affected", "--overwrite", entries[1].Id)
	c.runCommand("reconcile", "apply", "--include-inserts", entries[0].Id)
	c.runCommand("reconcile", "apply", "--include-inserts", entries[3].Id, entries[2].Id)
	c.runCommand("reconcile", "apply", "--all", "--include-inserts")
	c.requireValues(map[string]string{"S": "delivered", "base": "again", "n": "15"})
	c.waitForPendingCount(localcluster.West, 0)
}

func TestOverwriteOfAllSkipsConditionalEntriesAndTheirSuccessors(t *testing.T) {
	t.Parallel()
	const booking = "if-absent invoice; put invoice due; add balance 100"
	c := startWithLostScripts(t, booking, "put invoice paid; put receipt first", "put receipt second", "add balance 1", "put note lost", "add total 1", "put total 0")
	c.runScript(booking)
	c.runScript("put note new; add total 50")
	entries := c.listEntries()

	c.requireFailure([]string{"7 entries were not applied", entries[5].Id + `: key "total" has changed`}, "reconcile", "apply", "--ids-from", c.writePendingIDs(), "--include-inserts")
	c.requireValues(map[string]string{"balance": "100", "note": "new", "total": "50"})
	c.requireFailure([]string{
		"6 entries were not applied", entries[0].Id + `: key "invoice" has changed since the fork, and the transaction had conditions`,
		entries[1].Id + ": the earlier entry " + entries[0].Id, entries[2].Id + ": the earlier entry " + entries[1].Id,
		entries[3].Id + ": the earlier entry " + entries[0].Id, entries[6].Id + ": the earlier entry " + entries[5].Id,
	}, "reconcile", "apply", "--ids-from", c.writePendingIDs(), "--include-inserts", "--overwrite")
	c.requireValues(map[string]string{"balance": "100", "invoice": "due", "note": "lost", "total": "50"})

	c.requireFailure([]string{"2 entries were not applied", "--allow-affected"}, "reconcile", "apply", entries[3].Id, entries[5].Id)
	c.runCommand("reconcile", "apply", "--allow-affected", entries[3].Id, entries[5].Id)
	c.requireFailure([]string{"4 entries were not applied", entries[6].Id + `: key "total" has changed`}, "reconcile", "apply", "--ids-from", c.writePendingIDs(), "--include-inserts")
	c.requireValues(map[string]string{"balance": "101", "total": "51"})

	c.runCommand("reconcile", "dismiss", entries[0].Id)
	c.runCommand("reconcile", "apply", "--ids-from", c.writePendingIDs(), "--include-inserts", "--overwrite")
	c.requireValues(map[string]string{"balance": "101", "invoice": "paid", "receipt": "second", "total": "0"})
}

func TestSkippedEntryBlocksItsKeyOnLaterPages(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Options{PrimaryNodeCount: 1, StandbyNodeCount: 1, ShardCount: 1, LagLimit: time.Minute})
	database := localclustertest.OpenClient(t, c.Cluster)
	c.runCommand("put", "base", "0")
	c.runCommand("verify")
	c.loseCommits(localcluster.East, localcluster.West, func() {
		c.runScript("put contested lost; put shared first")
		for index := range 3 {
			c.require(database.Put(t.Context(), fmt.Appendf(nil, "padding/%d", index), make([]byte, client.MaxValueBytes)))
		}
		c.runScript("put shared second")
	})
	if entryCount := len(c.listEntries()); entryCount == 5 {
		t.Fatalf("the first page has all %d entries, expected several pages", entryCount)
	}
	c.runScript("put contested new")
	c.requireFailure([]string{"2 entries were not applied", `also writes key "shared"`}, "reconcile", "apply", "--ids-from", c.writePendingIDs(), "--include-inserts")
}

func TestEntriesOnHotKeysKeepTheirOrder(t *testing.T) {
	t.Parallel()
	const entryCount, keyCount = 400, 16
	c := startCluster(t, localcluster.Options{PrimaryNodeCount: 1, StandbyNodeCount: 1, ShardCount: 4, LagLimit: time.Minute})
	c.runCommand("put", "base", "0")
	c.runCommand("verify")
	database, random, expected := localclustertest.OpenClient(t, c.Cluster), rand.New(rand.NewPCG(1, 0)), map[string]string{}
	c.loseCommits(localcluster.East, localcluster.West, func() {
		for index := range entryCount {
			var write client.OneShot
			key := fmt.Sprint("hot/", random.IntN(keyCount))
			expected[key] = fmt.Sprint(index)
			write.Put([]byte(key), []byte(expected[key]))
			_, err := database.Commit(t.Context(), &write)
			c.require(err)
		}
	})
	c.runCommand("reconcile", "apply", "--all", "--include-inserts")
	c.requireValues(expected)
}
