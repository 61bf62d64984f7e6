package storage_test

import (
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strconv"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/storage"
	"github.com/jinhai-freight/plimsoll/internal/storage/diskbase"
	"github.com/jinhai-freight/plimsoll/internal/storage/membase"
)

// testContext is the part of testing.TB that rapid.T has too.
type testContext interface {
	require.TestingT
	Helper()
	Fatalf(format string, arguments ...any)
	Cleanup(func())
}

// engineFactory creates an empty engine. With a small key history, it retains
// only the last few changed-key lists.
type engineFactory func(t testContext, smallKeyHistory bool) storage.Engine

func runOnBothEngines(t *testing.T, test func(t *testing.T, newEngine engineFactory)) {
	t.Run("membase", func(t *testing.T) {
		t.Parallel()
		test(t, func(_ testContext, smallKeyHistory bool) storage.Engine {
			engine := membase.NewEngine()
			if smallKeyHistory {
				engine.KeyListLimit = 2
			}
			return engine
		})
	})
	t.Run("diskbase", func(t *testing.T) {
		t.Parallel()
		test(t, func(t testContext, smallKeyHistory bool) storage.Engine {
			options := diskbase.Options{FS: vfs.NewMem(), CacheBytes: 1 << 20, Logger: slog.New(slog.DiscardHandler)}
			options.OnFailure = func(err error) { t.Errorf("engine failure: %v", err) }
			if smallKeyHistory {
				options.DiffBudgetBytes = 100
			}
			engine, err := diskbase.Open("/data", options)
			require.NoError(t, err)
			t.Cleanup(func() { require.NoError(t, engine.Close()) })
			return engine
		})
	})
}

// requireEqual compares the printed forms, so nil and empty slices are equal.
func requireEqual[Value any](t testContext, subject string, actual, expected Value) {
	t.Helper()
	if actualText, expectedText := fmt.Sprint(actual), fmt.Sprint(expected); actualText != expectedText {
		t.Fatalf("%s = %.2000s, expected %.2000s", subject, actualText, expectedText)
	}
}

func openStore(t testContext, engine storage.Engine, rowCacheBytes int) (*storage.Store, []storage.Meta) {
	t.Helper()
	base, err := engine.OpenBase(0)
	require.NoError(t, err)
	store, meta, err := storage.Open(base, storage.Options{RowCacheBytes: rowCacheBytes})
	require.NoError(t, err)
	return store, meta
}

func runCheckpoint(t testContext, store *storage.Store, at kv.Timestamp, meta ...storage.Meta) {
	t.Helper()
	checkpoint := store.BeginCheckpoint(at, meta)
	require.NoError(t, checkpoint.Run())
	store.FinishCheckpoint(checkpoint)
}

func runLoad(t testContext, store *storage.Store, keys ...[]byte) *storage.Load {
	t.Helper()
	load := store.NewLoad(keys)
	require.NoError(t, load.Run())
	store.FinishLoad(load)
	return load
}

func scanAll(t testContext, store *storage.Store, at kv.Timestamp) []kv.Row {
	t.Helper()
	scan, ok := store.NewScan(kv.Range{}, at, 0, nil)
	requireEqual(t, "NewScan ok", ok, true)
	rows, _, err := scan.Run()
	require.NoError(t, err)
	return rows
}

func newPut(key, value string) kv.Mutation {
	return kv.Mutation{Kind: kv.Put, Key: []byte(key), Payload: []byte(value)}
}

func newDelete(key string) kv.Mutation { return kv.Mutation{Kind: kv.Delete, Key: []byte(key)} }

func newAdd(key string, amount int64) kv.Mutation {
	return kv.Mutation{Kind: kv.Add, Key: []byte(key), Payload: kv.UnboundedOperand(amount).Append(nil)}
}

func newCommit(timestamp kv.Timestamp, mutations ...kv.Mutation) kv.Commit {
	commit := kv.Commit{Timestamp: timestamp, ID: kv.TxnID{Low: uint64(timestamp)}}
	for _, mutation := range mutations {
		commit.Mutations = commit.Mutations.Append(mutation)
	}
	return commit
}

// history is the reference implementation: every commit, in commit order.
type history []kv.Commit

func (h history) getRows(at kv.Timestamp) map[string]kv.Row {
	rows := map[string]kv.Row{}
	for _, commit := range h.getCommits(0, at) {
		for mutation := range commit.Mutations.All() {
			key := string(mutation.Key)
			row := kv.Row{Key: mutation.Key, Value: mutation.Payload, Version: commit.Timestamp}
			if mutation.Kind == kv.Add {
				previous, _ := strconv.ParseInt(string(rows[key].Value), 10, 64)
				row.Value = []byte(strconv.FormatInt(previous+mutation.Operand().Amount, 10))
			}
			if rows[key] = row; mutation.Kind == kv.Delete {
				delete(rows, key)
			}
		}
	}
	return rows
}

func (h history) scan(r kv.Range, at kv.Timestamp) []kv.Row {
	rows := h.getRows(at)
	var sorted []kv.Row
	for _, key := range slices.Sorted(maps.Keys(rows)) {
		if r.Contains([]byte(key)) {
			sorted = append(sorted, rows[key])
		}
	}
	return sorted
}

func (h history) getCommits(after, upTo kv.Timestamp) history {
	return slices.DeleteFunc(slices.Clone(h), func(commit kv.Commit) bool {
		return commit.Timestamp <= after || commit.Timestamp > upTo
	})
}

// digestPages returns the digest and the row count of all pages of snapshot.
func digestPages(t testContext, snapshot *storage.Snapshot, pageBytes int) (digest string, rowCount uint64) {
	var page storage.PageDigest
	for isFirst := true; isFirst || page.NextKey != nil; isFirst = false {
		var err error
		page, err = snapshot.DigestPage(page.NextKey, page.Digest, pageBytes)
		require.NoError(t, err)
		rowCount += page.RowCount
	}
	return string(page.Digest), rowCount
}
