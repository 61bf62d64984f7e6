package reconcile_test

import (
	"strings"
	"testing"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/client"
	"github.com/jinhai-freight/plimsoll/internal/harness/localcluster"
	"github.com/jinhai-freight/plimsoll/internal/harness/localcluster/localclustertest"
	"github.com/jinhai-freight/plimsoll/internal/site/reconcile"
)

// listRowsWithData returns the rows of the log that hold the deletion of an invoice.
func (c testCluster) listRowsWithData() (rows []*pb.Row) {
	c.t.Helper()
	for row, err := range localclustertest.OpenClient(c.t, c.Cluster).Scan(c.t.Context(), client.PrefixRange(reconcile.KeyRange().Start)) {
		c.require(err)
		if strings.Contains(string(row.Value), "invoice/") {
			rows = append(rows, &pb.Row{Key: row.Key, Value: row.Value})
		}
	}
	return rows
}

func TestPurgeRemovesDataOfSettledEntriesAndKeepsThemSettled(t *testing.T) {
	c := startWithLostTransfers(t)
	requirePurge := func(expectedOutput string, expectedRowCount int, flags ...string) {
		t.Helper()
		output := c.runCommand(append([]string{"reconcile", "purge"}, flags...)...)
		if rows := c.listRowsWithData(); !strings.Contains(output, expectedOutput) || len(rows) != expectedRowCount {
			t.Fatalf("purge printed %q and left %d rows, expected %q and %d", output, len(rows), expectedOutput, expectedRowCount)
		}
	}
	ids, originalRows := c.requireEntries(pb.LostTransaction_PENDING), c.listRowsWithData()
	c.runCommand("reconcile", "apply", "--include-inserts", ids[0])
	c.runCommand("reconcile", "dismiss", ids[2])
	requirePurge("2 entries would be purged", transferCount, "--dry-run")
	requirePurge("Purged 2 entries", transferCount-2)
	requirePurge("Purged 0 entries", transferCount-2)
	if exported := c.runCommand("reconcile", "export"); strings.Contains(exported, ids[0]) || !strings.Contains(exported, ids[1]) {
		t.Fatalf("the export is %s, expected entry %s and not %s", exported, ids[1], ids[0])
	}
	c.waitForPendingCount(localcluster.West, transferCount-2)

	// A second merge of the lost commits writes the same rows.
	_, err := c.connect().RestoreLostTransactions(t.Context(), &pb.RestoreLostTransactionsRequest{Rows: originalRows})
	c.require(err)
	refusals := []string{"2 entries were not applied", ids[0] + ": the entry is already applied", ids[2] + ": the entry is already dismissed"}
	c.requireFailure(refusals, append([]string{"reconcile", "apply", "--allow-affected"}, ids...)...)
	c.requireBalance(transferCount - 1)
	requirePurge("Purged", 0)
}
