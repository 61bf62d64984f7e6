package diskbase

import (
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
