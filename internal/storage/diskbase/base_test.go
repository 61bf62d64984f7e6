package diskbase

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/version"
	"github.com/jinhai-freight/plimsoll/internal/storage"
	"github.com/jinhai-freight/plimsoll/internal/storage/tiers"
)

func flipByte(t *testing.T, fs vfs.FS, path string) {
	data, err := readFile(fs, path)
	require.NoError(t, err)
	data[len(data)/2] ^= 1
	require.NoError(t, writeFile(fs, path, data))
}

func TestOpenRejectsDamagedBase(t *testing.T) {
	const statePath = testShardDirectory + "/" + stateName
	findFile := func(fs vfs.FS, extension string) string { return listFiles(t, fs, testShardDirectory, extension)[0] }
	removeState := func(t *testing.T, fs vfs.FS) { require.NoError(t, fs.Remove(statePath)) }
	for _, test := range []struct {
		expectedText string
		version      version.Deployment
		damage       func(t *testing.T, fs vfs.FS)
	}{
		{"STATE is corrupt", version.V2, func(t *testing.T, fs vfs.FS) { flipByte(t, fs, statePath) }},
		{".meta is corrupt", version.V2, func(t *testing.T, fs vfs.FS) { flipByte(t, fs, findFile(fs, metaExtension)) }},
		{"expects batch 0", version.V1, removeState},
		{"expects batch 1", version.V1, func(t *testing.T, fs vfs.FS) { require.NoError(t, fs.RemoveAll(testShardDirectory+"/"+rowsName)) }},
		{"STATE: file does not exist", version.V2, removeState},
		{".table is missing", version.V2, func(t *testing.T, fs vfs.FS) { require.NoError(t, fs.Remove(findFile(fs, tiers.TableExtension))) }},
		{"format version 3", version.V2, func(t *testing.T, fs vfs.FS) {
			data, err := (&state{FormatVersion: formatVersion + 1}).encode()
			require.NoError(t, errors.Join(err, writeFile(fs, statePath, data)))
		}},
	} {
		t.Run(test.expectedText, func(t *testing.T) {
			fs := vfs.NewMem()
			options, failureCount := Options{FS: fs, Gate: version.NewGate(test.version)}, 0
			// Only metadata is read through a view, which also reports the damage to the engine.
			if test.expectedText == ".meta is corrupt" {
				options.OnFailure = func(err error) {
					failureCount++
					require.ErrorContains(t, err, test.expectedText)
				}
				defer func() { require.Equal(t, 1, failureCount) }()
			}
			engine, b := openTestBase(t, options)
			require.NoError(t, errors.Join(commitStep(b, 1), b.Close()))
			test.damage(t, fs)
			b, err := engine.OpenBase(0)
			if err == nil {
				_, _, err = storage.Open(b, storage.Options{})
			}
			requireErrorText(t, err, test.expectedText)
		})
	}
}

func TestDamagedKeyListIsNeverUsed(t *testing.T) {
	fs := vfs.NewMem()
	engine, b := openTestBase(t, Options{FS: fs})
	require.NoError(t, errors.Join(commitStep(b, 1), commitStep(b, 2)))
	path := slices.Min(listFiles(t, fs, testShardDirectory, keyListExtension))
	flipByte(t, fs, path)
	lists, err := openView(t, b).OpenKeyLists(0)
	require.NoError(t, err)
	if _, err := readKeyList(lists[0]); !errors.Is(err, storage.ErrNoKeyHistory) {
		t.Fatalf("reading a corrupt list returned %v, expected ErrNoKeyHistory", err)
	}

	require.NoError(t, errors.Join(b.Close(), fs.Remove(path)))
	b, err = engine.OpenBase(0)
	require.NoError(t, err)
	if _, err := openView(t, b).OpenKeyLists(0); !errors.Is(err, storage.ErrNoKeyHistory) {
		t.Fatalf("OpenKeyLists with a missing list returned %v, expected ErrNoKeyHistory", err)
	}
}

func TestSideFilesAreBounded(t *testing.T) {
	const budgetBytes, stepCount = 40 << 10, 20
	fs := vfs.NewMem()
	engine, b := openTestBase(t, Options{FS: fs, DiffBudgetBytes: budgetBytes})
	var changes []storage.Change
	for index := range 3000 {
		changes = append(changes, newRowPut(index, nil))
	}
	require.NoError(t, commitChanges(b, 1, changes, newLargeMeta("blob", 1)))
	first := openView(t, b)
	for step := 2; step <= stepCount; step++ {
		require.NoError(t, commitChanges(b, kv.Timestamp(step), changes, newLargeMeta("blob", byte(step))))
	}
	lists, err := openView(t, b).OpenKeyLists(stepCount - 2)
	require.NoError(t, err)
	if keys, err := readKeyList(lists[0]); len(lists) != 2 || len(keys) != len(changes) || err != nil {
		t.Fatalf("%d lists, the first with %d keys and error %v; expected 2 lists of %d keys", len(lists), len(keys), err, len(changes))
	}
	listCount, listBytes := len(listFiles(t, fs, testShardDirectory, keyListExtension)), engine.GetStats().KeyListBytes
	if listCount != 4 || listBytes > budgetBytes {
		t.Errorf("%d key lists take %d bytes, expected 4 within %d", listCount, listBytes, budgetBytes)
	}
	if meta, err := first.ReadMeta(); err != nil || meta[0].Value[0] != 1 {
		t.Errorf("the first view lost its metadata: %v", err)
	}
	if paths := listFiles(t, fs, testShardDirectory, metaExtension); len(paths) != 2 {
		t.Errorf("metadata files are %v, expected only those of the first view and the current state", paths)
	}
}

func TestCheckpointWithoutRowsWritesNoTable(t *testing.T) {
	fs := vfs.NewMem()
	_, b := openTestBase(t, Options{FS: fs})
	for step := range 3 * compactionRunCount {
		require.NoError(t, commitChanges(b, kv.Timestamp(step), nil, newLargeMeta("blob", byte(step))))
	}
	if tables := listFiles(t, fs, testShardDirectory, tiers.TableExtension); len(tables) > 0 {
		t.Fatalf("checkpoints without rows wrote %v", tables)
	}
}

// F24: a key range used as a queue must not accumulate tombstones, which every
// scan from its head would have to skip.
func TestQueueTombstonesLevelOff(t *testing.T) {
	const rowsPerStep, stepCount = 500, 10 * compactionRunCount
	engine, b := openTestBase(t, Options{FS: vfs.NewMem()})
	value, random := make([]byte, 200), rand.NewChaCha8([32]byte{})
	for step := 1; step <= stepCount; step++ {
		var changes []storage.Change
		for index := range rowsPerStep {
			changes = append(changes, storage.Change{Kind: kv.Delete, Key: newRowPut((step-1)*rowsPerStep+index, nil).Key})
		}
		for index := range rowsPerStep {
			_, _ = random.Read(value)
			changes = append(changes, newRowPut(step*rowsPerStep+index, bytes.Clone(value)))
		}
		require.NoError(t, commitChanges(b, kv.Timestamp(step), changes))
		waitUntilCompacted(t, engine)

		opened := openView(t, b)
		var head []byte
		require.NoError(t, opened.Scan(kv.Range{}, func(row kv.Row) bool {
			head = bytes.Clone(row.Key)
			return false
		}))
		if opened.Close(); !bytes.Equal(head, changes[rowsPerStep].Key) {
			t.Fatalf("at step %d the head of the queue is %q, expected %q", step, head, changes[rowsPerStep].Key)
		}
		// All entries but the live rows are before the head.
		skippedCount := int64(-rowsPerStep)
		for _, info := range b.(*base).state.Load().Tiers.Tables {
			skippedCount += info.EntryCount
		}
		if limit := int64(2 * rowsPerStep * (compactionRunCount + 2)); skippedCount > limit {
			t.Fatalf("at step %d the head is behind %d entries, expected at most %d", step, skippedCount, limit)
		}
	}
	limit := uint64(len(value) * rowsPerStep * 3 * compactionRunCount)
	waitUntil(t, "deleted rows leave the disk", func() bool { return engine.GetStats().TableBytes < limit })
}

func TestViewsAndBatchesFailAfterClose(t *testing.T) { runInBothFormats(t, checkUseAfterClose) }

func checkUseAfterClose(t *testing.T, gate *version.Gate) {
	engine, b := openTestBase(t, Options{FS: vfs.NewMem(), Gate: gate})
	require.NoError(t, commitStep(b, 1))
	_, err := engine.OpenBase(0)
	requireErrorText(t, err, "already in use")
	opened := openView(t, b)
	keys := [][]byte{[]byte("counter")}
	require.NoError(t, opened.Get(keys, func(int, kv.Row) {}))
	staged, err := b.NewBatch(true)
	require.NoError(t, errors.Join(err, staged.Append(newRowPut(7, nil)), b.Close()))
	for _, err := range []error{opened.Get(keys, nil), opened.Scan(kv.Range{}, nil), staged.Commit(2, nil)} {
		if !errors.Is(err, storage.ErrClosed) {
			t.Errorf("error is %v, expected ErrClosed", err)
		}
	}
	opened.Close()
}

func TestKeyHistoryGrowsWithTheData(t *testing.T) {
	_, b := openTestBase(t, Options{FS: vfs.NewMem(), DiffBudgetBytes: 1, DiffBudgetPercent: 5})
	random := rand.NewChaCha8([32]byte{})
	var changes []storage.Change
	for index := range 1000 {
		value := make([]byte, 1000)
		_, _ = random.Read(value) // Never fails.
		changes = append(changes, newRowPut(index, value))
	}
	require.NoError(t, commitChanges(b, 1, changes))
	require.NoError(t, commitChanges(b, 2, changes))
	if lists, err := openView(t, b).OpenKeyLists(1); len(lists) != 1 || err != nil {
		t.Fatalf("%d lists and error %v, expected the last list, which is below 5%% of the tables", len(lists), err)
	}
}
