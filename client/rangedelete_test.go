package client_test

import (
	"context"
	"fmt"
	"iter"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/jinhai-freight/plimsoll/client"
)

func requireRowCount(t *testing.T, rows iter.Seq2[client.Row, error], expected int) {
	t.Helper()
	collected, err := collectRows(rows)
	require.NoError(t, err)
	require.Equal(t, expected, len(collected))
}

func testLargestRangeDelete(t *testing.T, db *client.Client) {
	for _, prefix := range []string{"range-delete/{one-shard}/", "range-delete/all-shards/"} {
		keyRange := client.PrefixRange([]byte(prefix))
		putNumberedRows(t, db, prefix, client.MaxTransactionKeys)
		require.NoError(t, db.Put(t.Context(), keyRange.Start, nil))
		err := db.DeleteRange(t.Context(), keyRange)
		require.ErrorIs(t, err, client.ErrLimitExceeded)
		require.ErrorContains(t, err, "plimsoll delete --start KEY --end KEY")
		checkValue(t, db, keyRange.Start, "")

		start := time.Now()
		result, err := commit(t, db, func(o *client.OneShot) { o.DeleteRange(client.Range{Start: []byte(prefix + "0"), End: keyRange.End}) })
		require.NoError(t, err)
		t.Logf("deleted %s in %v", prefix, time.Since(start))
		requireRowCount(t, db.Scan(t.Context(), keyRange), 1)
		_, err = db.WaitForStandby(t.Context(), result)
		require.NoError(t, err)
		require.NoError(t, db.ViewStandby(t.Context(), func(txn *client.Txn) error {
			requireRowCount(t, txn.Scan(keyRange), 1)
			return nil
		}))
	}
}

// The deleted values exceed the size of a transaction, and each ends a page.
func testRangeDeleteOfLargeValues(t *testing.T, db *client.Client) {
	keyRange := client.PrefixRange([]byte("documents/{1}/"))
	for index := range 1 + client.MaxTransactionBytes/client.MaxValueBytes {
		require.NoError(t, db.Put(t.Context(), fmt.Appendf(nil, "%s%d", keyRange.Start, index), make([]byte, client.MaxValueBytes)))
	}
	require.NoError(t, db.DeleteRange(t.Context(), keyRange))
	requireRowCount(t, db.Scan(t.Context(), keyRange), 0)
}

func testRangeDeleteIsNotStarved(t *testing.T, db *client.Client) {
	const prefix = "busy-range/"
	ctx, stopWriters := context.WithCancel(t.Context())
	var writers errgroup.Group
	for index := range 8 {
		writers.Go(func() (err error) {
			for err == nil && ctx.Err() == nil {
				err = db.Put(t.Context(), fmt.Appendf(nil, "%swriter/%d", prefix, index), nil)
			}
			return err
		})
	}
	defer func() {
		stopWriters()
		require.NoError(t, writers.Wait())
	}()
	putNumberedRows(t, db, prefix+"old/", 5000)
	result, err := commit(t, db, func(o *client.OneShot) { o.DeleteRange(client.PrefixRange([]byte(prefix))) })
	require.NoError(t, err)
	t.Logf("the range delete took %d attempts", result.AttemptCount)
	requireRowCount(t, db.Scan(t.Context(), client.PrefixRange([]byte(prefix+"old/"))), 0)
}
