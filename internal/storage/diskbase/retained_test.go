package diskbase

import (
	"bytes"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/version"
	"github.com/jinhai-freight/plimsoll/internal/storage"
	"github.com/jinhai-freight/plimsoll/internal/storage/tiers"
	"github.com/jinhai-freight/plimsoll/internal/sys/fsutil"
)

const retainedRowCount = 2000

// retainBatch returns a disk whose base has one row at timestamp 1, and a retained batch at timestamp 2.
func retainBatch(t *testing.T) (*vfs.MemFS, storage.Batch) {
	fs := vfs.NewCrashableMem()
	_, b := openTestBase(t, Options{FS: fs, Gate: version.NewGate(version.V3)})
	require.NoError(t, commitChanges(b, 1, []storage.Change{newRowPut(0, []byte("old"))}))
	staged, err := b.NewBatch(true)
	require.NoError(t, err)
	for index := range retainedRowCount {
		change := newRowPut(index, bytes.Repeat([]byte{'n'}, 100))
		change.Version = 2
		require.NoError(t, staged.Append(change))
	}
	require.NoError(t, staged.Retain(2, []byte("description")))
	return fs, staged
}

func openAfterCrash(t *testing.T, fs *vfs.MemFS) (*vfs.MemFS, storage.Base) {
	crashed := fs.CrashClone(vfs.CrashCloneCfg{})
	_, b := openTestBase(t, Options{FS: crashed, Gate: version.NewGate(version.V3)})
	return crashed, b
}

func requireRows(t *testing.T, b storage.Base, timestamp kv.Timestamp, expectedCount int) {
	t.Helper()
	current, count := openView(t, b), 0
	require.Equal(t, timestamp, current.Timestamp())
	require.NoError(t, current.Scan(kv.Range{}, func(row kv.Row) bool {
		require.Equal(t, timestamp, row.Version)
		count++
		return true
	}))
	require.Equal(t, expectedCount, count)
}

func TestRetainedBatchIsCommittedAfterCrashes(t *testing.T) {
	fs, _ := retainBatch(t)
	fs, _ = openAfterCrash(t, fs)
	fs, b := openAfterCrash(t, fs)
	requireRows(t, b, 1, 1)
	retained := b.TakeRetainedBatch()
	require.NotNil(t, retained)
	require.Equal(t, "description", string(retained.Description))
	file, err := readFile(fs, fs.PathJoin(testShardDirectory, retainedName))
	require.NoError(t, err)
	require.NoError(t, retained.Commit(retained.Timestamp, nil))
	requireRows(t, b, 2, retainedRowCount)

	// A crash can leave the file of a batch that has been committed.
	require.NoError(t, writeFile(fs, fs.PathJoin(testShardDirectory, retainedName), file))
	require.NoError(t, fsutil.SyncDirectory(fs, testShardDirectory))
	_, b = openAfterCrash(t, fs)
	require.Nil(t, b.TakeRetainedBatch())
	requireRows(t, b, 2, retainedRowCount)
}

func TestAbortedOrDamagedRetainedBatchIsDiscarded(t *testing.T) {
	findNewestTable := func(fs vfs.FS) string {
		names, err := fs.List(testShardDirectory)
		require.NoError(t, err)
		return fs.PathJoin(testShardDirectory, slices.Max(slices.DeleteFunc(names, func(name string) bool { return !hasExtension(name, tiers.TableExtension) })))
	}
	for name, discard := range map[string]func(vfs.FS, storage.Batch) error{
		"aborted": func(_ vfs.FS, staged storage.Batch) error { staged.Abort(); return nil },
		"damaged file": func(fs vfs.FS, _ storage.Batch) error {
			return writeFile(fs, fs.PathJoin(testShardDirectory, retainedName), []byte("damage"))
		},
		"damaged table": func(fs vfs.FS, _ storage.Batch) error { return writeFile(fs, findNewestTable(fs), []byte("damage")) },
		"missing table": func(fs vfs.FS, _ storage.Batch) error { return fs.Remove(findNewestTable(fs)) },
	} {
		t.Run(name, func(t *testing.T) {
			fs, staged := retainBatch(t)
			require.NoError(t, discard(fs, staged))
			require.NoError(t, fsutil.SyncDirectory(fs, testShardDirectory))
			_, b := openAfterCrash(t, fs)
			require.Nil(t, b.TakeRetainedBatch())
			requireRows(t, b, 1, 1)
		})
	}
}
