package storage_test

import (
	"fmt"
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
	exactVersions := map[string]storage.VersionBound{"later": {Version: 4, IsExact: true}, "twice": {Version: 7, IsExact: true}}
	for name, test := range map[string]struct {
		engine   storage.Engine
		expected map[string]storage.VersionBound
	}{
		"membase":   {membase.NewEngine(), exactVersions},
		"version 4": {openDiskEngine(version.V4), exactVersions},
		"version 3": {openDiskEngine(version.V3), map[string]storage.VersionBound{"earlier": {Version: 5}, "later": {Version: 5}, "twice": {Version: 8}}},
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
		require.Equal(t, test.expected, readDeletions(t, store, 2), name)
	}
}

func TestRowDiffCopiesVersionsOfDeletions(t *testing.T) {
	source, _ := openStore(t, membase.NewEngine(), 0)
	target, _ := openStore(t, membase.NewEngine(), 0)
	for _, store := range []*storage.Store{source, target} {
		store.Apply(newCommit(1, newPut("kept", "1"), newPut("lost", "1")))
		runCheckpoint(t, store, 1)
	}
	target.Apply(newCommit(2, newPut("abandoned", "1"), newPut("lost", "2")))
	runCheckpoint(t, target, 2)
	source.Apply(newCommit(3, kv.Mutation{Kind: kv.Delete, Key: []byte("kept")}))
	source.Apply(newCommit(5, kv.Mutation{Kind: kv.Delete, Key: []byte("lost")}))
	runCheckpoint(t, source, 6)

	diff := target.NewImport(1)
	stageDiff(t, source.Freeze(), diff)
	require.NoError(t, diff.Install(nil))
	target.FinishImport(diff)
	require.Equal(t, map[string]storage.VersionBound{"abandoned": {Version: 6}, "lost": {Version: 5, IsExact: true}}, readDeletions(t, target, 4))
}

func readDeletions(t *testing.T, store *storage.Store, since kv.Timestamp) map[string]storage.VersionBound {
	changes, _, err := store.Freeze().NewChangeReader(since).ReadPage(1 << 20)
	require.NoError(t, err)
	versions := map[string]storage.VersionBound{}
	for _, change := range changes {
		if change.Kind == kv.Delete {
			versions[string(change.Key)] = storage.VersionBound{Version: change.Version, IsExact: !change.IsVersionUnknown}
		}
	}
	return versions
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

func TestChangeReaderReportsRetainedDeletionsIfListsStartLater(t *testing.T) {
	runOnBothEngines(t, func(t *testing.T, newEngine engineFactory) {
		store, _ := openStore(t, newEngine(t, true), 0)
		const lastPut = 200
		for timestamp := kv.Timestamp(1); timestamp <= lastPut; timestamp++ {
			store.Apply(newCommit(timestamp, newPut(fmt.Sprintf("%03d", uint64(timestamp)), "1")))
			runCheckpoint(t, store, timestamp)
		}
		store.Apply(newCommit(lastPut+1, kv.Mutation{Kind: kv.Delete, Key: []byte("005")}))
		store.Apply(newCommit(lastPut+2, kv.Mutation{Kind: kv.Delete, Key: []byte("200")}))
		runCheckpoint(t, store, lastPut+2)
		_, err := store.Freeze().NewChangeReader(1).FindDeletion([]byte("005"))
		require.ErrorIs(t, err, storage.ErrNoKeyHistory)

		for _, pageBytes := range []int{1, 100, 1 << 20} {
			rows, deletedKeys := readChanges(t, store.Freeze().NewChangeReader(1), pageBytes)
			require.Len(t, rows, lastPut-3)
			require.Equal(t, map[string]bool{"005": true, "200": true}, deletedKeys)
		}
	})
}
