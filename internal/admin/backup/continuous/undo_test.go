package continuous

import (
	"testing"

	"github.com/stretchr/testify/require"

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
	mistake := changelog.Point{Timestamp: source.commit(func(transaction *client.OneShot) {
		for _, key := range []string{"a", "b", "c"} {
			transaction.Delete([]byte(key))
		}
	})}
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
	mistake := changelog.Point{Timestamp: source.commit(func(transaction *client.OneShot) { transaction.Delete([]byte("row")) })}
	source.waitForBackup()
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
