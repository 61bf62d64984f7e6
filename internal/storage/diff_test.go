package storage_test

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/storage"
	"github.com/jinhai-freight/plimsoll/internal/storage/diffpb"
)

// stageDiff completes an import from source, and returns the bytes exchanged.
// Every second response is lost once, so that its request is repeated.
func stageDiff(t testContext, source *storage.Snapshot, importer *storage.Import) (byteCount int) {
	t.Helper()
	export := source.NewExport()
	defer export.Close()
	for step := 0; !importer.IsComplete(); step++ {
		request, err := importer.NextRequest()
		require.NoError(t, err)
		response, err := export.Serve(request)
		require.NoError(t, err)
		if step%2 == 1 {
			response = bytes.Clone(response)
			repeated, err := export.Serve(request)
			require.NoError(t, err)
			requireEqual(t, "repeated response is equal", bytes.Equal(repeated, response), true)
		}
		require.NoError(t, importer.Accept(response))
		byteCount += len(request) + len(response)
		clear(response) // The import must not retain it.
	}
	return byteCount
}

func installDiff(t testContext, target *storage.Store, importer *storage.Import) {
	t.Helper()
	require.NoError(t, importer.Install(importer.Meta()))
	target.FinishImport(importer)
}

func readMeta(t testContext, store *storage.Store) []storage.Meta {
	t.Helper()
	frozen := store.Freeze()
	defer frozen.Close()
	meta, err := frozen.ReadMeta()
	require.NoError(t, err)
	return meta
}

// drawHistory appends commits with consecutive timestamps to prefix.
func drawHistory(t *rapid.T, prefix history, label string) history {
	extended := slices.Clone(prefix)
	for range rapid.IntRange(0, 12).Draw(t, label) {
		first, step := rapid.IntRange(0, 300).Draw(t, "firstKey"), rapid.IntRange(1, 9).Draw(t, "keyStep")
		kind, number := rapid.IntRange(0, 3).Draw(t, "kind"), rapid.Int64Range(0, 3).Draw(t, "number")
		var mutations []kv.Mutation
		for index := range rapid.SampledFrom([]int{1, 3, 100}).Draw(t, "keyCount") {
			key := strings.TrimPrefix(fmt.Sprint(first+index*step), "0")
			mutations = append(mutations, []kv.Mutation{newPut(key, fmt.Sprint(number)), newPut(key, "7"), newAdd(key, number), newDelete(key)}[kind])
		}
		extended = append(extended, newCommit(kv.Timestamp(len(extended)+1), mutations...))
	}
	return extended
}

// drawReplica applies commits, and checkpoints at some of them and at checkpointAt.
func drawReplica(t *rapid.T, newEngine engineFactory, commits history, checkpointAt kv.Timestamp) *storage.Store {
	store, _ := openStore(t, newEngine(t, rapid.IntRange(0, 3).Draw(t, "smallKeyHistory") == 3), 1<<20)
	for _, commit := range commits {
		store.Apply(commit)
		if at := commit.Timestamp; at == checkpointAt || at < checkpointAt && rapid.Bool().Draw(t, "checkpoints") {
			value := bytes.Repeat([]byte{byte(at % 2)}, rapid.SampledFrom([]int{0, 5000}).Draw(t, "metaLength"))
			runCheckpoint(t, store, at, storage.Meta{Key: fmt.Sprint(at % 5), Value: value})
		}
	}
	return store
}

// Two targets, each behind or past a fork, catch up in a chain. The second diff
// depends on the key lists that the first one left.
func TestDiffMatchesSource(t *testing.T) {
	runOnBothEngines(t, func(t *testing.T, newEngine engineFactory) {
		rapid.Check(t, func(t *rapid.T) {
			commits := drawHistory(t, drawHistory(t, nil, "oldCount"), "newCount")
			at := kv.Timestamp(len(commits))
			source := drawReplica(t, newEngine, commits, drawTimestamp(t, 0, at))
			snapshot, _ := source.NewSnapshot(at)
			var expectedMeta []storage.Meta
			if rapid.Bool().Draw(t, "freezes") {
				snapshot, expectedMeta = source.Freeze(), readMeta(t, source)
			}
			for range 2 {
				fork := drawTimestamp(t, 0, at)
				targetCommits := drawHistory(t, commits[:fork], "divergentCount")
				target := drawReplica(t, newEngine, targetCommits, drawTimestamp(t, 0, kv.Timestamp(len(targetCommits))))
				importer := target.NewImport(fork)
				importer.ResponseBytes = rapid.SampledFrom([]uint32{1 << 20, 500, 1}).Draw(t, "responseBytes")
				importer.MinImageBytes = rapid.SampledFrom([]int64{1, 1 << 30}).Draw(t, "minImageBytes")
				stageDiff(t, snapshot, importer)
				installDiff(t, target, importer)
				requireEqual(t, "CheckpointTimestamp", target.CheckpointTimestamp(), snapshot.Timestamp())
				requireEqual(t, "rows", scanAll(t, target, kv.MaxTimestamp), commits.scan(kv.Range{}, snapshot.Timestamp()))
				requireEqual(t, "metadata", readMeta(t, target), expectedMeta)
				snapshot = target.Freeze()
			}
		})
	})
}

// fillReplicas writes rowCount rows to each store and checkpoints them at 1.
func fillReplicas(t *testing.T, rowCount int, stores ...*storage.Store) {
	for _, store := range stores {
		for index := range rowCount {
			store.Apply(newCommit(1, newPut(fmt.Sprintf("row/%07d", index), strings.Repeat("v", 256))))
		}
		runCheckpoint(t, store, 1)
	}
}

func TestDiffBytesFollowMissedBytes(t *testing.T) {
	const changedCount = 200
	runOnBothEngines(t, func(t *testing.T, newEngine engineFactory) {
		measure := func(rowCount int, since kv.Timestamp) int {
			source, _ := openStore(t, newEngine(t, false), 0)
			target, _ := openStore(t, newEngine(t, false), 0)
			fillReplicas(t, rowCount, source, target)
			for index := range changedCount {
				source.Apply(newCommit(2, newPut(fmt.Sprintf("row/%07d", index*rowCount/changedCount), strings.Repeat("w", 256))))
			}
			runCheckpoint(t, source, 2)
			importer := target.NewImport(since)
			byteCount := stageDiff(t, source.Freeze(), importer)
			requireEqual(t, "UsesDigests", importer.GetProgress().UsesDigests, since == 0)
			installDiff(t, target, importer)
			requireEqual(t, "digest", computeDigest(t, target), computeDigest(t, source))
			return byteCount
		}
		const missedBytes, largeRowCount = changedCount * 256, 140_000
		small, large, digests := measure(1000, 1), measure(largeRowCount, 1), measure(largeRowCount, 0)
		t.Logf("missed %d bytes; moved %d and %d with key lists, %d with digests", missedBytes, small, large, digests)
		if large != small || large > missedBytes*5/4 || digests > largeRowCount*256/50 {
			t.Error("expected key lists to move at most 125% of the missed bytes at any size, and digests at most 2% of the data")
		}
	})
}

func computeDigest(t *testing.T, store *storage.Store) string {
	frozen := store.Freeze()
	defer frozen.Close()
	digest, _ := digestPages(t, frozen, 1<<20)
	return digest
}

func TestDiffUndoesMoreKeysThanOneRequestHolds(t *testing.T) {
	runOnBothEngines(t, func(t *testing.T, newEngine engineFactory) {
		source, _ := openStore(t, newEngine(t, false), 0)
		target, _ := openStore(t, newEngine(t, false), 0)
		fillReplicas(t, 15_000, source, target)
		for index := range 30_000 {
			target.Apply(newCommit(2, newPut(fmt.Sprintf("row/%07d", index), "lost")))
		}
		runCheckpoint(t, target, 2)
		importer := target.NewImport(1)
		stageDiff(t, source.Freeze(), importer)
		installDiff(t, target, importer)
		requireEqual(t, "UsesDigests", importer.GetProgress().UsesDigests, false)
		requireEqual(t, "digest", computeDigest(t, target), computeDigest(t, source))
	})
}

func TestImportRejectsChangedBase(t *testing.T) {
	runOnBothEngines(t, func(t *testing.T, newEngine engineFactory) {
		source, _ := openStore(t, newEngine(t, false), 0)
		target, _ := openStore(t, newEngine(t, false), 0)
		fillReplicas(t, 10, source)
		importer := target.NewImport(0)
		stageDiff(t, source.Freeze(), importer)
		commit := newCommit(5, newPut("own", "row"))
		target.Apply(commit)
		runCheckpoint(t, target, 5)
		if err := importer.Install(nil); !errors.Is(err, storage.ErrBaseChanged) {
			t.Fatalf("Install returned %v, expected ErrBaseChanged", err)
		}
		importer.Abort()
		runCheckpoint(t, target, 6)
		requireEqual(t, "rows", scanAll(t, target, 6), history{commit}.scan(kv.Range{}, 6))
	})
}

func TestImportRejectsInvalidResponses(t *testing.T) {
	runOnBothEngines(t, func(t *testing.T, newEngine engineFactory) {
		target, _ := openStore(t, newEngine(t, false), 0)
		for expectedText, response := range map[string]*diffpb.Response{
			"format version 2":        {FormatVersion: 2, Timestamp: 1},
			"source snapshot changed": {FormatVersion: 1, Timestamp: 2},
			"range index 9":           {FormatVersion: 1, Timestamp: 1, DifferentRanges: []uint32{9}},
		} {
			importer := target.NewImport(0)
			_, err := importer.NextRequest()
			require.NoError(t, err)
			first, _ := (&diffpb.Response{FormatVersion: 1, Timestamp: 1}).MarshalVT()
			require.NoError(t, importer.Accept(first))
			second, _ := response.MarshalVT()
			if err := importer.Accept(second); err == nil || !strings.Contains(err.Error(), expectedText) {
				t.Errorf("Accept returned %v, expected an error with %q", err, expectedText)
			}
			importer.Abort()
		}
	})
}

func TestExportRefusesNewerFormat(t *testing.T) {
	request, _ := (&diffpb.Request{FormatVersion: 2}).MarshalVT()
	if _, err := new(storage.Snapshot).NewExport().Serve(request); err == nil || !strings.Contains(err.Error(), "format version 2") {
		t.Errorf("Serve returned %v, expected an error that names the format version", err)
	}
}

func TestDiffReplacesRowsAboveLimitedCommonTimestamp(t *testing.T) {
	runOnBothEngines(t, func(t *testing.T, newEngine engineFactory) {
		source, _ := openStore(t, newEngine(t, false), 0)
		target, _ := openStore(t, newEngine(t, false), 0)
		fillReplicas(t, 10, source, target)
		for key, store := range map[string]*storage.Store{"source": source, "target": target} {
			store.Apply(newCommit(2, newPut(key, "diverged")))
			runCheckpoint(t, store, 2)
		}
		importer := target.NewImport(2)
		importer.LimitCommonTimestamp(1)
		stageDiff(t, source.Freeze(), importer)
		installDiff(t, target, importer)
		requireEqual(t, "rows", scanAll(t, target, 2), scanAll(t, source, 2))
	})
}
