package storage_test

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/version"
	"github.com/jinhai-freight/plimsoll/internal/storage"
	"github.com/jinhai-freight/plimsoll/internal/storage/diskbase"
	"github.com/jinhai-freight/plimsoll/internal/storage/membase"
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

func TestChangeReaderReportsVersionsOfDeletions(t *testing.T) {
	openDiskEngine := func(deployment version.Deployment) storage.Engine {
		engine, err := diskbase.Open("/data", diskbase.Options{FS: vfs.NewMem(), Gate: version.NewGate(deployment)})
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, engine.Close()) })
		return engine
	}
	exactVersions := map[string]kv.Timestamp{"later": 4, "twice": 7}
	for name, test := range map[string]struct {
		engine   storage.Engine
		expected map[string]kv.Timestamp
	}{
		"membase":   {membase.NewEngine(), exactVersions},
		"version 4": {openDiskEngine(version.V4), exactVersions},
		"version 3": {openDiskEngine(version.V3), map[string]kv.Timestamp{"earlier": 5, "later": 5, "twice": 8}},
	} {
		store, _ := openStore(t, test.engine, 0)
		for index, key := range []string{"twice", "earlier", "put", "later", "put", "put", "twice", "put"} {
			timestamp, mutation := kv.Timestamp(index+1), kv.Mutation{Kind: kv.Delete, Key: []byte(key)}
			if key == "put" {
				mutation = newPut(key, "1")
			}
			store.Apply(newCommit(timestamp, mutation))
			if timestamp == 5 || timestamp == 8 {
				runCheckpoint(t, store, timestamp)
			}
		}
		changes, _, err := store.Freeze().NewChangeReader(2).ReadPage(1 << 20)
		require.NoError(t, err)
		actual := map[string]kv.Timestamp{}
		for _, change := range changes {
			if change.Kind == kv.Delete {
				actual[string(change.Key)] = change.Version
			}
		}
		require.Equal(t, test.expected, actual, name)
	}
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
