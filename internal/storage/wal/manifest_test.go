package wal_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/internal/storage/wal"
)

// Only real files are written directly. Earlier releases read and write only the manifest's first sector.
func TestFirstSectorOfDirectManifestRecordsEachFrame(t *testing.T) {
	t.Parallel()
	const entryCount = 3
	options, original, crashed := wal.Options{ReserveBytes: blockSize}, t.TempDir(), t.TempDir()
	appendRange(t, openLog(t, vfs.Default, filepath.Join(original, "wal"), options), 1, entryCount, twoBlockEntrySize)
	require.NoError(t, os.CopyFS(crashed, os.DirFS(original)))
	require.NoError(t, os.Truncate(filepath.Join(crashed, manifestPath), sectorSize))

	segmentPath := filepath.Join(crashed, formatSegmentPath(1))
	intact := readFile(t, vfs.Default, segmentPath)
	require.NoError(t, os.Truncate(segmentPath, (2*entryCount-1)*blockSize))
	_, err := wal.Open(vfs.Default, filepath.Join(crashed, "wal"), options)
	require.ErrorAs(t, err, new(*wal.CorruptionError), "without the last frame")

	writeFile(t, vfs.Default, segmentPath, intact)
	log := openLog(t, vfs.Default, filepath.Join(crashed, "wal"), options)
	appendRange(t, log, entryCount+1, entryCount+1, twoBlockEntrySize)
	require.NoError(t, log.Close())
	checkRange(t, openLog(t, vfs.Default, filepath.Join(crashed, "wal"), options), 1, entryCount+1, twoBlockEntrySize)
}
