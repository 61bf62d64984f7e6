package diskbase

import (
	"math/rand/v2"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/version"
	"github.com/jinhai-freight/plimsoll/internal/storage"
)

// freeSpaceFS reports freeBytes as the free space.
type freeSpaceFS struct {
	vfs.FS
	freeBytes atomic.Uint64
}

func (fs *freeSpaceFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: fs.freeBytes.Load()}, nil
}

func TestLowSpaceMergesDeletionsIfTheOutputFits(t *testing.T) {
	const rowCount, valueBytes = 1000, 1000
	var isSpaceLow atomic.Bool
	fs := &freeSpaceFS{FS: vfs.NewMem()}
	engine, opened := openTestBase(t, Options{FS: fs, Gate: version.NewGate(version.V2), IsSpaceLow: isSpaceLow.Load})
	var puts, deletions []storage.Change
	random := rand.NewChaCha8([32]byte{})
	for index := range rowCount {
		put := newRowPut(index, make([]byte, valueBytes))
		_, _ = random.Read(put.Value) // Never fails.
		if puts = append(puts, put); index%4 != 0 {
			deletions = append(deletions, storage.Change{Kind: kv.Delete, Key: put.Key})
		}
	}
	var timestamp kv.Timestamp
	commitAndMeasure := func(changes []storage.Change) int64 {
		timestamp++
		require.NoError(t, commitChanges(opened, timestamp, changes))
		waitUntilCompacted(t, engine)
		return opened.(*base).getTableBytes()
	}
	fs.freeBytes.Store(rowCount * valueBytes)
	fullBytes := commitAndMeasure(puts)
	require.Greater(t, commitAndMeasure(deletions), fullBytes, "with enough space")

	isSpaceLow.Store(true)
	fs.freeBytes.Store(rowCount * valueBytes / 8)
	require.Greater(t, commitAndMeasure(nil), fullBytes, "without room for the output")
	fs.freeBytes.Store(rowCount * valueBytes)
	require.Less(t, commitAndMeasure(nil), fullBytes/3)

	remaining, index := openView(t, opened), 0
	defer remaining.Close()
	require.NoError(t, remaining.Scan(kv.Range{}, func(row kv.Row) bool {
		require.Equal(t, kv.Row{Key: puts[index].Key, Value: puts[index].Value, Version: 1}, row)
		index += 4
		return true
	}))
	require.Equal(t, rowCount, index)
}

func TestLowSpaceMergesDeletionsOfFewLargeRows(t *testing.T) {
	const rowCount, largeRowInterval, largeValueBytes = 1000, 50, 50_000
	var isSpaceLow atomic.Bool
	fs := &freeSpaceFS{FS: vfs.NewMem()}
	engine, opened := openTestBase(t, Options{FS: fs, Gate: version.NewGate(version.V2), IsSpaceLow: isSpaceLow.Load})
	var puts, deletions []storage.Change
	random := rand.NewChaCha8([32]byte{})
	for index := range rowCount {
		put := newRowPut(index, []byte("x"))
		if index%largeRowInterval == 0 {
			put.Value = make([]byte, largeValueBytes)
			_, _ = random.Read(put.Value) // Never fails.
			deletions = append(deletions, storage.Change{Kind: kv.Delete, Key: put.Key})
		}
		puts = append(puts, put)
	}
	var tableBytes []int64
	for index, changes := range [][]storage.Change{puts, deletions, nil} {
		require.NoError(t, commitChanges(opened, kv.Timestamp(index+1), changes))
		waitUntilCompacted(t, engine)
		tableBytes = append(tableBytes, opened.(*base).getTableBytes())
		// The first limit is below the size of the small rows.
		fs.freeBytes.Store(uint64(rowCount + index*4*largeValueBytes))
		isSpaceLow.Store(true)
	}
	require.Greater(t, tableBytes[1], tableBytes[0], "without room for the output")
	require.Less(t, tableBytes[2], tableBytes[0]/10)
}
