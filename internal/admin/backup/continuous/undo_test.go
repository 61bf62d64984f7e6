package continuous

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/jinhai-freight/plimsoll/client"
	"github.com/jinhai-freight/plimsoll/internal/admin/backup/changelog"
	"github.com/jinhai-freight/plimsoll/internal/admin/backup/undo"
	"github.com/jinhai-freight/plimsoll/internal/admin/bulk"
	"github.com/jinhai-freight/plimsoll/internal/config"
	"github.com/jinhai-freight/plimsoll/internal/harness/localcluster"
)

func TestUndoSkipsRowThatIsWrittenAndDeletedAfterTheEndOfTheLog(t *testing.T) {
	t.Parallel()
	source := startFixture(t, t.TempDir(), withoutStandby)
	source.runCommand("txn", "put a old", "put b old", "put c old")
	stop := source.startBackup()
	mistake := source.datePoint(source.commit(func(transaction *client.OneShot) {
		for _, key := range []string{"a", "b", "c"} {
			transaction.Delete([]byte(key))
		}
	}))
	// Each page has one row.
	options := undo.Options{From: mistake, To: mistake, PageBytes: 1}
	options.Report = func(key []byte, _ undo.Action) error {
		if string(key) == "a" {
			stop()
			source.runCommand("txn", "put b new")
			source.runCommand("txn", "delete b")
		}
		return nil
	}
	require.NoError(t, undo.Run(t.Context(), source.Target, source.store, options, new(bulk.Progress)))
	source.requireRows(map[string]string{"a": "old", "c": "old"})
}

func TestUndoRestoresDeletedRowAcrossExpiredGapOnlyOnRequest(t *testing.T) {
	t.Parallel()
	source := startFixture(t, t.TempDir(), localcluster.Options{OmitStandby: true, Budgets: config.Budgets{LogRetention: config.MiB}})
	source.runCommand("put", "row", "old")
	stop := source.startBackup()
	mistake := source.datePoint(source.commit(func(transaction *client.OneShot) { transaction.Delete([]byte("row")) }))
	stop()
	source.expireLogEnd()
	source.runCommand("delete", "large")
	source.startBackup()

	options := undo.Options{From: mistake, To: mistake, PageBytes: 1 << 20, Report: func([]byte, undo.Action) error { return nil }}
	require.ErrorContains(t, undo.Run(t.Context(), source.Target, source.store, options, new(bulk.Progress)), "--ignore-gaps")
	options.IgnoresGaps = true
	require.NoError(t, undo.Run(t.Context(), source.Target, source.store, options, new(bulk.Progress)))
	source.requireRows(map[string]string{"row": "old"})
}

func TestUndoOfPartialTransactionsNeedsPermission(t *testing.T) {
	t.Parallel()
	source := startFixture(t, t.TempDir(), localcluster.Options{OmitStandby: true, Budgets: config.Budgets{LogRetention: config.MiB}})
	source.runCommand("txn", "put shipment/1 booked", "put index/booked/1 x")
	stop := source.startBackup()
	from := changelog.Point{Time: source.waitForBackup().Time.Add(time.Nanosecond)}
	// Concurrent transactions on different shards share timestamps, and are still not partial.
	var writers errgroup.Group
	for index := range 200 {
		writers.Go(func() error {
			return source.DB.Put(t.Context(), fmt.Append(nil, []string{"shipment/new", "other/"}[index%2], index), nil)
		})
	}
	require.NoError(t, writers.Wait())
	mistake := source.commit(func(transaction *client.OneShot) {
		transaction.Put([]byte("shipment/1"), []byte("cancelled"))
		transaction.Delete([]byte("index/booked/1"))
	})
	var partial []undo.PartialTransaction
	options := undo.Options{Prefix: []byte("shipment/"), From: from, To: source.waitForBackup(), PageBytes: 1 << 20, Report: func([]byte, undo.Action) error { return nil }}
	options.ReportPartial = func(transaction undo.PartialTransaction) error {
		partial = append(partial, transaction)
		return nil
	}
	runUndo := func() error {
		partial = nil
		return undo.Run(t.Context(), source.Target, source.store, options, new(bulk.Progress))
	}
	damaged := source.readRows()
	require.ErrorContains(t, runUndo(), "--allow-partial-transactions")
	require.Len(t, partial, 1)
	require.NotEmpty(t, partial[0].ID)
	expected := undo.PartialTransaction{Timestamp: mistake, ID: partial[0].ID, InsideKey: []byte("shipment/1"), OutsideKey: []byte("index/booked/1")}
	require.Equal(t, expected, partial[0])
	source.requireRows(damaged)

	// Without the change feed, the log still shows the timestamp.
	stop()
	source.expireLogEnd()
	source.startBackup()
	require.ErrorContains(t, runUndo(), "--allow-partial-transactions")
	expected.ID = ""
	require.Contains(t, partial, expected)

	options.AllowsPartialTransactions = true
	require.NoError(t, runUndo())
	require.Equal(t, "booked", source.readRows()["shipment/1"])
}

func TestUndoRefusesTimestampWithAnotherCommitTime(t *testing.T) {
	t.Parallel()
	source := startFixture(t, t.TempDir(), withoutStandby)
	source.startBackup()
	commit := source.datePoint(source.commit(func(transaction *client.OneShot) { transaction.Put([]byte("row"), nil) }))
	lost := changelog.Point{Timestamp: commit.Timestamp, CommitTime: commit.CommitTime.Add(-time.Minute)}
	for _, options := range []undo.Options{{From: lost, To: commit}, {From: commit, To: lost}} {
		options.Report = func([]byte, undo.Action) error { return nil }
		require.ErrorContains(t, undo.Run(t.Context(), source.Target, source.store, options, new(bulk.Progress)), "another history")
	}
}
