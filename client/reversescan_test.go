package client_test

import (
	"fmt"
	"iter"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/client"
	"github.com/jinhai-freight/plimsoll/internal/harness/localcluster"
	"github.com/jinhai-freight/plimsoll/internal/harness/localcluster/localclustertest"
)

// Each writer appends the successor of the last row. A missed phantom would make two of them write the same key.
func testReverseScanPreventsPhantoms(t *testing.T, db *client.Client) {
	const writerCount = 12
	for _, prefix := range []string{"sequence/{one-shard}/", "sequence/all-shards/"} {
		lastRow := client.PrefixRange([]byte(prefix))
		lastRow.Reverse, lastRow.Limit = true, 1
		require.NoError(t, db.Put(t.Context(), []byte(prefix), nil))
		require.NoError(t, runConcurrently(writerCount, func(int) error {
			return db.Update(t.Context(), func(txn *client.Txn) error {
				rows, err := collectRows(txn.Scan(lastRow))
				if err == nil {
					txn.Put(append(rows[0].Key, 'x'), nil)
				}
				return err
			})
		}))
		rows, err := collectRows(db.Scan(t.Context(), client.PrefixRange([]byte(prefix))))
		require.NoError(t, err)
		require.Len(t, rows, 1+writerCount, prefix)
	}
}

func putNumberedRows(t testing.TB, db *client.Client, prefix string, rowCount int) client.Result {
	var transaction client.OneShot
	for index := range rowCount {
		transaction.Put(fmt.Appendf(nil, "%s%06d", prefix, index), fmt.Appendf(nil, "%0100d", index))
	}
	result, err := db.Commit(t.Context(), &transaction)
	require.NoError(t, err)
	return result
}

func testReverseScanReadsEverySource(t *testing.T, db *client.Client) {
	const rowCount = 1500 // These are three pages.
	_, err := db.WaitForStandby(t.Context(), putNumberedRows(t, db, "reverse/", rowCount))
	require.NoError(t, err)
	keyRange := client.PrefixRange([]byte("reverse/"))
	expected, err := collectRows(db.Scan(t.Context(), keyRange))
	require.NoError(t, err)
	require.Len(t, expected, rowCount)
	slices.Reverse(expected)
	keyRange.Reverse = true
	compareRows := func(scan iter.Seq2[client.Row, error]) error {
		rows, err := collectRows(scan)
		if err == nil {
			require.Equal(t, expected, rows)
		}
		return err
	}
	require.NoError(t, compareRows(db.Scan(t.Context(), keyRange)))
	require.NoError(t, db.ViewStandby(t.Context(), func(txn *client.Txn) error { return compareRows(txn.Scan(keyRange)) }))
	for _, standby := range []bool{false, true} {
		snapshot, err := db.OpenSnapshot(t.Context(), client.SnapshotOptions{Standby: standby})
		require.NoError(t, err)
		require.NoError(t, compareRows(snapshot.Scan(t.Context(), keyRange)))
		require.NoError(t, snapshot.Close())
	}
}

// BenchmarkScanDirection reads the first or last 20 of 50,000 rows.
func BenchmarkScanDirection(b *testing.B) {
	db := localclustertest.OpenClient(b, localclustertest.Start(b, localcluster.Options{}))
	for _, prefix := range []string{"{one-shard}/", "all-shards/"} {
		putNumberedRows(b, db, prefix, 50_000)
		for _, reverse := range []bool{false, true} {
			keyRange := client.PrefixRange([]byte(prefix))
			keyRange.Reverse, keyRange.Limit = reverse, 20
			b.Run(fmt.Sprintf("%sreverse=%t", prefix, reverse), func(b *testing.B) {
				for b.Loop() {
					rows, err := collectRows(db.Scan(b.Context(), keyRange))
					require.NoError(b, err)
					require.Len(b, rows, keyRange.Limit)
				}
			})
		}
	}
}
