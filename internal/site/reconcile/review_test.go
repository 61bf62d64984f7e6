package reconcile_test

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/jinhai-freight/plimsoll/client"
	"github.com/jinhai-freight/plimsoll/internal/harness/localcluster"
	"github.com/jinhai-freight/plimsoll/internal/harness/localcluster/localclustertest"
	"github.com/jinhai-freight/plimsoll/internal/site/reconcile"
)

func writeIDFile(t *testing.T, text string) string {
	path := filepath.Join(t.TempDir(), "ids")
	require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
	return path
}

func TestLookupByTransactionID(t *testing.T) {
	t.Parallel()
	c := startWithLostScripts(t, "put other 1", "if-absent order; put order open")
	database, entry := localclustertest.OpenClient(t, c.Cluster), c.listEntries()[1]
	id, unknownID := client.TransactionID(entry.TransactionId), client.TransactionID{1}
	findEntry := func() client.LostTransaction {
		lookup, err := database.FindLostTransactions(t.Context(), unknownID, id, id)
		require.NoError(t, err)
		require.Empty(t, lookup.IncompleteReason)
		require.Len(t, lookup.Transactions, 1)
		return lookup.Transactions[0]
	}
	require.Equal(t, client.LostTransaction{
		EntryID: entry.Id, ID: id, State: client.LostPending, Complete: true, Time: time.UnixMilli(entry.CommitUnixMs),
		Mutations: []client.Mutation{{Kind: client.MutationPut, Key: []byte("order"), Value: []byte("open")}},
	}, findEntry())
	require.Contains(t, c.runCommand("reconcile", "show", strings.ToUpper(id.String())), `"value":"open"`)
	c.requireFailure([]string{"has no transaction " + unknownID.String()}, "reconcile", "show", entry.Id, unknownID.String())

	c.runCommand("reconcile", "apply", "--all", "--include-inserts")
	c.runCommand("reconcile", "purge")
	require.Equal(t, client.LostTransaction{EntryID: entry.Id, ID: id, State: client.LostApplied, Purged: true}, findEntry())
	require.Contains(t, c.runCommand("reconcile", "show", id.String()), `"purged":true`)
}

func TestReviewOfMoreEntriesThanOneRequestTakes(t *testing.T) {
	t.Parallel()
	const entryCount, accountCount, repeatedCount = reconcile.MaxPageSize + 2000, 3000, 50
	const entriesPerAccount = entryCount / accountCount
	c := startCluster(t, localcluster.Options{PrimaryNodeCount: 1, StandbyNodeCount: 1, ShardCount: 4, LagLimit: 5 * time.Minute})
	c.runCommand("put", "base", "0")
	c.runCommand("verify")
	addToAccounts := func(commitCount int) {
		database := localclustertest.OpenClient(t, c.Cluster)
		var commits errgroup.Group
		commits.SetLimit(256)
		for index := range commitCount {
			commits.Go(func() error {
				var write client.OneShot
				write.Add(fmt.Appendf(nil, "account/%d", index%accountCount), 1)
				_, err := database.Commit(t.Context(), &write)
				return err
			})
		}
		require.NoError(t, commits.Wait())
	}
	c.loseCommits(localcluster.East, localcluster.West, func() { addToAccounts(entryCount) })
	addToAccounts(repeatedCount)

	const skippedCount = repeatedCount * entriesPerAccount
	output, err := localclustertest.RunCommand(t, "--dir", c.Directory(), "reconcile", "apply", "--all", "--include-inserts", "--dry-run")
	require.ErrorContains(t, err, fmt.Sprintf("%d entries would not be applied", skippedCount))
	require.Equal(t, skippedCount+1, strings.Count(output, "\n"), "stdout has each skipped entry, and the count")
	require.Contains(t, output, fmt.Sprintf("%d entries would be applied.", entryCount-skippedCount))
	require.Contains(t, c.runCommand("reconcile", "apply", "--allow-affected", "--dry-run", "--ids-from", writeIDFile(t, output)), fmt.Sprint(skippedCount))

	export := writeIDFile(t, c.runCommand("reconcile", "export"))
	require.Contains(t, c.runCommand("reconcile", "apply", "--allow-affected", "--dry-run", "--ids-from", export), fmt.Sprint(entryCount))
	const unknownID = "1-000000000048c3899bc8fb95ef8d68a7-0e957b78fb0910e4"
	output, err = localclustertest.RunCommand(t, "--dir", c.Directory(), "reconcile", "apply", "--allow-affected", unknownID, "--ids-from", export, "--output", "json")
	require.Error(t, err)
	var result map[string]any
	require.NoError(t, json.Unmarshal([]byte(output), &result))
	require.Equal(t, map[string]any{
		"settled_count": float64(entryCount), "failed_count": 1.0, "failures": []any{unknownID + ": the reconciliation log has no such entry"},
	}, result)
	c.requireValues(map[string]string{"account/0": fmt.Sprint(entriesPerAccount + 1), "account/2999": fmt.Sprint(entriesPerAccount)})
}

func TestDryRunCarriesRowsAcrossPages(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Options{PrimaryNodeCount: 1, StandbyNodeCount: 1, ShardCount: 1, LagLimit: time.Minute})
	database := localclustertest.OpenClient(t, c.Cluster)
	c.runScript("put credited 0; put empty 0; put removed 0")
	c.runCommand("verify")
	c.loseCommits(localcluster.East, localcluster.West, func() {
		c.runScript("add credited 500; delete removed")
		for index := range 3 {
			c.require(database.Put(t.Context(), fmt.Appendf(nil, "padding/%d", index), make([]byte, client.MaxValueBytes)))
		}
		c.runScript("add credited -500 min 0")
		c.runScript("put removed again")
		c.runScript("add empty 500")
		c.runScript("add empty -500 min 0")
	})
	require.Less(t, len(c.listEntries()), 5, "the first page has a later entry")
	lines := strings.Split(strings.TrimSpace(c.runCommand("reconcile", "export")), "\n")
	c.runCommand("reconcile", "dismiss", "--ids-from", writeIDFile(t, lines[len(lines)-2]))
	expected := []string{"5 entries", `creates key "removed"`, `an add to key "empty" would leave its bounds`}
	c.requireFailure(expected, "reconcile", "apply", "--all", "--dry-run")
	c.requireFailure(expected, "reconcile", "apply", "--all")
}

// findPossibleRepeat runs the check of --all in the test's process, which has the mutants.
func (c testCluster) findPossibleRepeat() string {
	reason, err := c.connect().FindPossibleRepeat(c.t.Context(), func(ctx context.Context) (*client.Client, error) { return client.Open(ctx, c.config) })
	c.require(err)
	return reason
}

func TestApplyOfAllIsRefusedOnceAClientHasCommitted(t *testing.T) {
	t.Parallel()
	c := startWithLostScripts(t, "add base -500", "put invoice due", "put receipt sent")
	entries := c.listEntries()
	// An ID waives no check, and an applied entry is no commit of a client.
	c.requireFailure([]string{"--include-inserts"}, "reconcile", "apply", entries[1].Id)
	c.runCommand("reconcile", "apply", "--include-inserts", entries[1].Id)
	c.requireFailure([]string{"1 entries were not applied", `creates key "receipt"`}, "reconcile", "apply", "--all")

	require.Empty(t, c.findPossibleRepeat())
	c.runScript("add other -500")
	require.Contains(t, c.findPossibleRepeat(), "first at timestamp")
	c.requireFailure([]string{"a client has committed since the fork", "--ids-from"}, "reconcile", "apply", "--all", "--include-inserts")
	require.Contains(t, c.runCommand("reconcile", "apply", "--all", "--include-inserts", "--dry-run"), "1 entries would be applied")
	c.requireKeys("base", "invoice", "other")
	c.runCommand("reconcile", "apply", "--include-inserts", "--ids-from", c.writePendingIDs())
	c.requireKeys("base", "invoice", "other", "receipt")
}

func TestApplyOfAllIsRefusedIfTheRepeatWasLostToo(t *testing.T) {
	t.Parallel()
	c := startWithLostScripts(t, "add card/1 -500")
	c.runCommand("verify")
	c.loseCommits(localcluster.West, localcluster.East, func() { c.runScript("add card/2 -500") })
	require.Contains(t, c.findPossibleRepeat(), "lost too")
	c.requireFailure([]string{"in a history that was lost too"}, "reconcile", "apply", "--all", "--include-inserts")
	c.requireKeys("base")
}
