package storage_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/storage"
)

func TestChangeReaderFindsRowsAndDeletions(t *testing.T) {
	runOnBothEngines(t, func(t *testing.T, newEngine engineFactory) {
		rapid.Check(t, func(t *rapid.T) {
			commits := drawHistory(t, nil, "commitCount")
			at, hasKeyLists := kv.Timestamp(len(commits)), true
			store := drawReplica(t, func(t testContext, smallKeyHistory bool) storage.Engine {
				hasKeyLists = !smallKeyHistory
				return newEngine(t, smallKeyHistory)
			}, commits, at)
			since := drawTimestamp(t, 0, at)
			rows, deletedKeys := readChanges(t, store.Freeze().NewChangeReader(since), rapid.SampledFrom([]int{1, 100, 1 << 20}).Draw(t, "pageBytes"))

			var expectedRows []kv.Row
			for _, row := range commits.scan(kv.Range{}, at) {
				if row.Version > since {
					expectedRows = append(expectedRows, row)
				}
				requireEqual(t, "an existing key is reported as deleted", deletedKeys[string(row.Key)], false)
			}
			requireEqual(t, "rows", rows, expectedRows)
			finalRows := commits.getRows(at)
			for key := range commits.getRows(since) {
				if _, exists := finalRows[key]; !exists && hasKeyLists {
					requireEqual(t, "the deletion of "+key+" is reported", deletedKeys[key], true)
				}
			}
		})
	})
}

func readChanges(t testContext, reader *storage.ChangeReader, pageBytes int) (rows []kv.Row, deletedKeys map[string]bool) {
	deletedKeys = map[string]bool{}
	for hasMore := true; hasMore; {
		changes, more, err := reader.ReadPage(pageBytes)
		require.NoError(t, err)
		for _, change := range changes {
			if row, exists := change.ApplyTo(nil); exists {
				rows = append(rows, row)
			} else {
				deletedKeys[string(change.Key)] = true
			}
		}
		hasMore = more
	}
	return rows, deletedKeys
}
