package reconcile_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/client"
	"github.com/jinhai-freight/plimsoll/internal/admin/adminclient"
	"github.com/jinhai-freight/plimsoll/internal/harness/localcluster"
	"github.com/jinhai-freight/plimsoll/internal/harness/localcluster/localclustertest"
)

const transferCount = 20

type testCluster struct {
	*localcluster.Cluster
	t      *testing.T
	config client.Config
}

func (c testCluster) require(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
}

func (c testCluster) runCommand(arguments ...string) string {
	c.t.Helper()
	return localclustertest.MustRunCommand(c.t, append([]string{"--dir", c.Directory()}, arguments...)...)
}

// writePendingIDs returns a file for --ids-from, which selects what --all would after a client's commit.
func (c testCluster) writePendingIDs() string {
	c.t.Helper()
	return writeIDFile(c.t, c.runCommand("reconcile", "export", "--pending"))
}

// loseCommits runs write on the primary while the link is cut, and then fails over to standby and rejoins.
func (c testCluster) loseCommits(primary, standby string, write func()) {
	c.t.Helper()
	c.runCommand("local", "link", "--cut")
	write()
	waitForPromotion := c.startPromotion(standby)
	c.runCommand("local", "link", "--heal")
	waitForPromotion()
	c.rejoin(primary, standby)
}

// startPromotion returns once site has forked. The old primary's fence then ends the wait for its read lease, which lasts one lag limit.
func (c testCluster) startPromotion(site string) (wait func()) {
	c.t.Helper()
	binary, result := localclustertest.BuildBinary(c.t), make(chan error, 1)
	ctx, cancel := context.WithCancelCause(c.t.Context())
	defer cancel(nil)
	go func() {
		_, err := localclustertest.RunBinary(c.t, binary, "--dir", c.Directory(), "promote", "--force", "--site", site)
		if result <- err; err != nil {
			cancel(err)
		}
	}()
	if err := c.WaitUntil(ctx, c.NodeIDsOf(site), func(status *pb.SiteStatus) error {
		if status.Role != pb.SiteRole_PRIMARY {
			return fmt.Errorf("site %s has the role %v, expected the primary", site, status.Role)
		}
		return nil
	}); err != nil {
		c.t.Fatal(errors.Join(err, context.Cause(ctx)))
	}
	return func() { c.require(<-result) }
}

// rejoin makes primary the standby of the promoted site, and waits until all lost commits are in the log.
func (c testCluster) rejoin(primary, standby string, flags ...string) {
	c.t.Helper()
	c.runCommand("local", "link", "--heal")
	c.require(c.WaitUntil(c.t.Context(), c.NodeIDsOf(primary), func(status *pb.SiteStatus) error {
		if status.Role != pb.SiteRole_FENCED {
			return errors.New("the old primary is not fenced")
		}
		return nil
	}))
	c.runCommand(append([]string{"rejoin", "--site", primary}, flags...)...)
	c.require(c.WaitUntil(c.t.Context(), c.NodeIDsOf(standby), func(status *pb.SiteStatus) error {
		if status.LostBatchCount > 0 {
			return fmt.Errorf("%d lost batches have not been discarded", status.LostBatchCount)
		}
		return nil
	}))
}

func (c testCluster) connect() *adminclient.Connection {
	c.t.Helper()
	connection, err := adminclient.ConnectToReconciliationLog(c.t.Context(), c.config, nil)
	c.require(err)
	c.t.Cleanup(func() { connection.Close() })
	return connection
}

// requireEntries returns the IDs of the log's entries, read in small pages.
func (c testCluster) requireEntries(expectedState pb.LostTransaction_State) (ids []string) {
	c.t.Helper()
	for page, err := range c.connect().ListLostPages(c.t.Context(), &pb.ListLostTransactionsRequest{Limit: 3}) {
		c.require(err)
		for _, entry := range page {
			if entry.State != expectedState || !entry.Complete || len(entry.Mutations) != 3 {
				c.t.Fatalf("got %v, expected a whole transfer in state %v", entry, expectedState)
			}
			ids = append(ids, entry.Id)
		}
	}
	if len(ids) != transferCount {
		c.t.Fatalf("the log has %d entries, expected %d", len(ids), transferCount)
	}
	return ids
}

func (c testCluster) requireBalance(expected int) {
	c.t.Helper()
	if balance := strings.TrimSpace(c.runCommand("get", "to")); balance != fmt.Sprint(expected) {
		c.t.Fatalf("the balance is %s, expected %d", balance, expected)
	}
}

func startCluster(t *testing.T, options localcluster.Options) testCluster {
	t.Helper()
	c := testCluster{t: t, Cluster: localclustertest.Start(t, options)}
	var err error
	c.config, err = c.LoadClientConfig()
	c.require(err)
	return c
}

// startWithLostTransfers returns a cluster whose primary is West, and whose log has transferCount pending entries.
func startWithLostTransfers(t *testing.T) testCluster {
	t.Helper()
	c := startCluster(t, localcluster.Options{PrimaryNodeCount: 1, StandbyNodeCount: 1})
	c.runCommand("put", "to", "0")
	c.runCommand("verify")
	database := localclustertest.OpenClient(t, c.Cluster)
	c.loseCommits(localcluster.East, localcluster.West, func() {
		for index := range transferCount {
			var transfer client.OneShot
			transfer.Add([]byte("from"), -1)
			transfer.AddBounded([]byte("to"), 1, 0, transferCount)
			transfer.Delete(fmt.Appendf(nil, "invoice/%d", index))
			_, err := database.Commit(t.Context(), &transfer)
			c.require(err)
		}
	})
	return c
}

func TestRestoredLogKeepsItsEntriesAndTheirStates(t *testing.T) {
	source := startWithLostTransfers(t)
	ids := source.requireEntries(pb.LostTransaction_PENDING)
	source.runCommand("reconcile", "apply", "--include-inserts", ids[0])
	source.runCommand("verify")
	for _, siteFlag := range []string{"--standby=false", "--standby"} {
		directory := t.TempDir()
		source.runCommand("backup", directory, siteFlag)
		target := startCluster(t, localcluster.Options{PrimaryNodeCount: 1, OmitStandby: true, ShardCount: 3})
		target.runCommand("restore", directory)
		target.requireBalance(1)
		target.waitForPendingCount(localcluster.East, transferCount-1)
		page, err := target.connect().ListLostTransactions(t.Context(), &pb.ListLostTransactionsRequest{PendingOnly: true})
		target.require(err)
		if len(page.Transactions) != transferCount-1 || len(page.Transactions[0].ChangedKeys) != 3 {
			t.Fatalf("got the pending entries %v, expected %d whose keys all count as changed", page.Transactions, transferCount-1)
		}
		target.requireFailure([]string{fmt.Sprint(transferCount-1, " entries were not applied")}, "reconcile", "apply", "--ids-from", target.writePendingIDs(), "--include-inserts", "--overwrite")
		target.requireFailure([]string{"--all has applied nothing"}, "reconcile", "apply", "--all", "--include-inserts")
		target.runCommand("reconcile", "apply", "--allow-affected", "--ids-from", target.writePendingIDs())
		if restored := target.requireEntries(pb.LostTransaction_APPLIED); !slices.Equal(restored, ids) {
			t.Fatalf("the restored entries are %q, expected %q", restored, ids)
		}
		target.requireBalance(transferCount)

		_, err = target.connect().RestoreLostTransactions(t.Context(), &pb.RestoreLostTransactionsRequest{Rows: []*pb.Row{{Key: []byte("to")}}})
		if err == nil || !strings.Contains(err.Error(), "not in the reconciliation log") {
			t.Fatalf("restoring a key outside the log returned %v, expected a refusal", err)
		}
	}
}

func TestLostApplyFoldsIntoItsEntryAndIsAppliedOnce(t *testing.T) {
	c := startWithLostTransfers(t)
	ids := c.requireEntries(pb.LostTransaction_PENDING)
	c.requireBalance(0)

	c.loseCommits(localcluster.West, localcluster.East, func() {
		c.runCommand("reconcile", "apply", "--all", "--include-inserts")
		c.requireBalance(transferCount)
	})
	if after := c.requireEntries(pb.LostTransaction_PENDING); !slices.Equal(after, ids) {
		t.Fatalf("the entries changed from %q to %q", ids, after)
	}
	c.requireBalance(0)

	// Operators who race apply each entry once between them.
	responses := make([]*pb.SettleLostTransactionsResponse, 3)
	errs := make([]error, len(responses))
	var group sync.WaitGroup
	for index := range responses {
		connection := c.connect()
		group.Go(func() {
			responses[index], errs[index] = connection.SettleLostTransactions(t.Context(),
				&pb.SettleLostTransactionsRequest{Ids: ids, State: pb.LostTransaction_APPLIED})
		})
	}
	group.Wait()
	c.require(errors.Join(errs...))
	for index, id := range ids {
		results := []string{responses[0].Errors[index], responses[1].Errors[index], responses[2].Errors[index]}
		if slices.Sort(results); results[0] != "" || results[1] == "" {
			t.Errorf("entry %s has results %q, expected one success", id, results)
		}
	}
	c.requireEntries(pb.LostTransaction_APPLIED)
	c.requireBalance(transferCount)
	c.runCommand("verify")
}
