package diskbase

import (
	"bytes"
	"log/slog"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/internal/storage"
)

func readAllOutageRecords(t *testing.T, engine *Engine, id storage.OutageSegmentID, offset int64) (records []string) {
	require.NoError(t, engine.ReadOutageRecords(id, offset, func(record []byte) bool {
		records = append(records, string(record))
		return true
	}))
	return records
}

func TestOutageSegmentSurvivesPowerLossAndEndsAtDamage(t *testing.T) {
	fs := vfs.NewCrashableMem()
	engine := &Engine{options: Options{FS: fs}, directory: "/"}
	segment := storage.OutageSegment{OutageSegmentID: storage.OutageSegmentID{Shard: 7, LogID: 1<<63 + 1, After: 1 << 40}}
	const firstBytes = int64(len("first") + storage.OutageRecordOverheadBytes)
	require.NoError(t, engine.AppendOutageRecords(segment, [][]byte{[]byte("first")}))
	segment.ByteCount = firstBytes
	require.NoError(t, engine.AppendOutageRecords(segment, [][]byte{[]byte("other")}))
	segment.ByteCount += firstBytes

	engine.options.FS = fs.CrashClone(vfs.CrashCloneCfg{})
	segments, err := engine.ListOutageSegments()
	require.NoError(t, err)
	require.Equal(t, []storage.OutageSegment{segment}, segments)
	require.Equal(t, []string{"first", "other"}, readAllOutageRecords(t, engine, segment.OutageSegmentID, 0))
	require.Equal(t, []string{"other"}, readAllOutageRecords(t, engine, segment.OutageSegmentID, firstBytes))

	path := engine.getOutageSegmentPath(segment.OutageSegmentID)
	contents, err := readFile(engine.options.FS, path)
	require.NoError(t, err)
	for offset := firstBytes; offset < segment.ByteCount; offset++ {
		contents[offset] ^= 0x41
		for _, damaged := range [][]byte{contents, contents[:offset], append(contents[:offset:offset], make([]byte, 64)...)} {
			require.NoError(t, writeFile(engine.options.FS, path, damaged))
			require.Equal(t, []string{"first"}, readAllOutageRecords(t, engine, segment.OutageSegmentID, 0), "offset %d", offset)
		}
		contents[offset] ^= 0x41
	}
}

// droppingFS fails the syncs of files that are opened for writing, as Linux does: their data stays readable, but no later sync writes it.
type droppingFS struct {
	// FS is the page cache.
	vfs.FS
	disk      vfs.FS
	isFailing bool
}

type droppingFile struct {
	vfs.File
	fs          *droppingFS
	path        string
	dirtyData   []byte
	dirtyOffset int64
}

func (fs *droppingFS) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.OpenReadWrite(path, category, options...)
	return &droppingFile{File: file, fs: fs, path: path}, err
}

func (file *droppingFile) WriteAt(data []byte, offset int64) (int, error) {
	file.dirtyData, file.dirtyOffset = bytes.Clone(data), offset
	return file.File.WriteAt(data, offset)
}

func (file *droppingFile) SyncData() error { return file.Sync() }

func (file *droppingFile) Sync() error {
	if file.fs.isFailing {
		return syscall.EIO
	}
	stored, err := file.fs.disk.OpenReadWrite(file.path, vfs.WriteCategoryUnspecified)
	if err == nil {
		_, err = stored.WriteAt(file.dirtyData, file.dirtyOffset)
	}
	return err
}

func TestFailedOutageSyncStopsTheNodeAndIsRepairedByARewrite(t *testing.T) {
	fs := &droppingFS{FS: vfs.NewMem(), disk: vfs.NewMem(), isFailing: true}
	var failure error
	engine := &Engine{options: Options{FS: fs, Logger: slog.New(slog.DiscardHandler), OnFailure: func(err error) { failure = err }}, directory: "/"}
	var segment storage.OutageSegment
	require.ErrorIs(t, engine.AppendOutageRecords(segment, [][]byte{[]byte("first")}), syscall.EIO)
	require.ErrorIs(t, failure, syscall.EIO)

	fs.isFailing = false
	require.NoError(t, engine.RewriteOutageSegment(segment.OutageSegmentID))
	engine.options.FS = fs.disk
	require.Equal(t, []string{"first"}, readAllOutageRecords(t, engine, segment.OutageSegmentID, 0))
}
