package wal_test

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"math"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/jinhai-freight/plimsoll/internal/storage/wal"
)

const (
	manifestPath = "wal/MANIFEST"
	// twoBlockEntrySize makes a frame of two blocks whose 16 sectors all hold data.
	twoBlockEntrySize = 7800
)

func formatSegmentPath(sequence int) string { return fmt.Sprintf("wal/%016d.wal", sequence) }

func readFile(t failer, fs vfs.FS, path string) []byte {
	file, err := fs.Open(path)
	require.NoError(t, err)
	content, err := io.ReadAll(file)
	require.NoError(t, errors.Join(err, file.Close()))
	return content
}

func writeFile(t failer, fs vfs.FS, path string, content []byte) {
	file, err := fs.Create(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	// In race builds, the in-memory Write overwrites its argument.
	_, err = file.Write(bytes.Clone(content))
	require.NoError(t, errors.Join(err, file.Close()))
}

func cloneDisk(t failer, fs vfs.FS) *vfs.MemFS {
	clone := vfs.NewMem()
	_, err := vfs.Clone(fs, clone, "wal", "wal")
	require.NoError(t, err)
	return clone
}

// createCrashedLog returns a log with one segment: a first frame of one block and
// entryCount frames of two blocks. Its manifest predates those frames, as it may
// after a crash, and so proves nothing about them.
func createCrashedLog(t *testing.T, entryCount uint64) *vfs.MemFS {
	fs := vfs.NewMem()
	log := openLog(t, fs, "wal", wal.Options{})
	manifest := readFile(t, fs, manifestPath)
	appendRange(t, log, 1, entryCount, twoBlockEntrySize)
	require.NoError(t, log.Close())
	writeFile(t, fs, manifestPath, manifest)
	return fs
}

// createSegmentedLog returns a closed log with entries 1 to 12, three per segment.
func createSegmentedLog(t *testing.T) *vfs.MemFS {
	fs := vfs.NewMem()
	log := openLog(t, fs, "wal", wal.Options{SegmentBytes: 7 * blockSize})
	appendRange(t, log, 1, 12, twoBlockEntrySize)
	require.NoError(t, log.Close())
	return fs
}

func requireCorruption(t failer, err error, path string, offset int) {
	t.Helper()
	corruption, isCorruption := errors.AsType[*wal.CorruptionError](err)
	if !isCorruption || corruption.File != path || corruption.Offset != int64(offset) {
		t.Fatalf("error is %v, expected corruption of %s at offset %d", err, path, offset)
	}
}

func requireOpenCorruption(t failer, fs vfs.FS, path string, offset int) {
	t.Helper()
	log, err := wal.Open(fs, "wal", wal.Options{})
	if err == nil {
		require.NoError(t, log.Close())
	}
	requireCorruption(t, err, path, offset)
}

func TestTornWriteIsDropped(t *testing.T) {
	t.Parallel()
	original := createCrashedLog(t, 3)
	const lastFrameOffset = 5 * blockSize
	complete := readFile(t, original, formatSegmentPath(1))
	// A recycled file holds valid sectors of an earlier segment instead of zeros.
	stale := readFile(t, createSegmentedLog(t), formatSegmentPath(2))
	rapid.Check(t, func(t *rapid.T) {
		fs := cloneDisk(t, original)
		previous := rapid.SampledFrom([][]byte{make([]byte, len(complete)), stale}).Draw(t, "previousContent")
		lostSectors := rapid.Uint16Min(1).Draw(t, "lostSectors")
		content := bytes.Clone(complete)
		for sector := range 16 {
			if offset := lastFrameOffset + sector*sectorSize; lostSectors>>sector&1 == 1 {
				copy(content[offset:offset+sectorSize], previous[offset:])
			}
		}
		writeFile(t, fs, formatSegmentPath(1), content)

		log, err := wal.Open(fs, "wal", wal.Options{})
		require.NoError(t, err)
		checkRange(t, log, 1, 2, twoBlockEntrySize)
		// This frame is shorter than the torn one, whose remains must not reappear.
		appendRange(t, log, 3, 3, 10)
		require.NoError(t, log.Close())
		log, err = wal.Open(fs, "wal", wal.Options{})
		require.NoError(t, err)
		checkRange(t, log, 3, 3, 10)
		require.NoError(t, log.Close())
	})
}

func TestBitFlipInAnySyncedFrameIsCorruption(t *testing.T) {
	t.Parallel()
	fs := createCrashedLog(t, 2)
	content := readFile(t, fs, formatSegmentPath(1))
	// The range includes the last synced frame, which nothing follows.
	for offset := blockSize; offset < len(content); offset++ {
		damaged := bytes.Clone(content)
		damaged[offset] ^= 1 << (offset % 8)
		writeFile(t, fs, formatSegmentPath(1), damaged)
		requireOpenCorruption(t, fs, formatSegmentPath(1), offset-offset%sectorSize)
	}
}

func TestLostSectorBeforeLaterFrameIsCorruption(t *testing.T) {
	t.Parallel()
	fs := createCrashedLog(t, 2)
	content := readFile(t, fs, formatSegmentPath(1))
	for offset := blockSize; offset < 3*blockSize; offset += sectorSize {
		// Only the last sector of the later frame remains as evidence.
		damaged := bytes.Clone(content)
		clear(damaged[offset : len(damaged)-sectorSize])
		writeFile(t, fs, formatSegmentPath(1), damaged)
		requireOpenCorruption(t, fs, formatSegmentPath(1), offset)
	}
}

func TestTruncationOfRecordedFramesIsCorruption(t *testing.T) {
	t.Parallel()
	for name, recordSyncedSize := range map[string]func(*wal.FileLog){
		"by Close":                  func(log *wal.FileLog) { require.NoError(t, log.Close()) },
		"before the acknowledgment": func(*wal.FileLog) {},
	} {
		t.Log("recorded", name)
		fs := vfs.NewMem()
		log := openLog(t, fs, "wal", wal.Options{})
		appendRange(t, log, 1, 2, twoBlockEntrySize)
		recordSyncedSize(log)
		clone := cloneDisk(t, fs)
		writeFile(t, clone, formatSegmentPath(1), readFile(t, clone, formatSegmentPath(1))[:3*blockSize])
		requireOpenCorruption(t, clone, formatSegmentPath(1), 3*blockSize)
	}
}

func TestMissingFileIsCorruption(t *testing.T) {
	t.Parallel()
	original := createSegmentedLog(t)
	for _, path := range []string{manifestPath, formatSegmentPath(1), formatSegmentPath(2), formatSegmentPath(4)} {
		fs := cloneDisk(t, original)
		require.NoError(t, fs.Remove(path))
		requireOpenCorruption(t, fs, path, 0)
	}
}

func TestSegmentOfAnotherLogIsCorruption(t *testing.T) {
	t.Parallel()
	fs := createSegmentedLog(t)
	other := createSegmentedLog(t)
	writeFile(t, fs, formatSegmentPath(2), readFile(t, other, formatSegmentPath(2)))
	log := openLog(t, fs, "wal", wal.Options{})
	for index, offset := range []int{0, 0, 0, blockSize, 3 * blockSize, 5 * blockSize} {
		_, err := log.ReadEntries(testGroup, uint64(index+1), uint64(index+1), math.MaxInt)
		requireCorruption(t, err, formatSegmentPath(2), offset)
	}
	require.NoError(t, log.Close())
	writeFile(t, fs, formatSegmentPath(4), readFile(t, other, formatSegmentPath(4)))
	requireOpenCorruption(t, fs, formatSegmentPath(4), 0)
}

func TestDamagedDirectoryFailsOnlyReadsOfEarlierSegments(t *testing.T) {
	t.Parallel()
	for sequence := 1; sequence <= 3; sequence++ {
		fs := createSegmentedLog(t)
		content := readFile(t, fs, formatSegmentPath(sequence))
		content[100] ^= 1
		writeFile(t, fs, formatSegmentPath(sequence), content)
		firstReadable := uint64(3*sequence - 2)
		for last := uint64(12); last <= 13; last++ {
			log := openLog(t, fs, "wal", wal.Options{})
			for index := uint64(1); index < firstReadable; index++ {
				_, err := log.ReadEntries(testGroup, index, last, math.MaxInt)
				requireCorruption(t, err, formatSegmentPath(sequence), 0)
			}
			checkRange(t, log, firstReadable, last, twoBlockEntrySize)
			appendRange(t, log, last+1, last+1, twoBlockEntrySize)
			require.NoError(t, log.Close())
		}
	}
}

func TestOutdatedManifestIsCorruption(t *testing.T) {
	t.Parallel()
	fs := createSegmentedLog(t)
	manifest := readFile(t, fs, manifestPath)
	log := openLog(t, fs, "wal", wal.Options{SegmentBytes: 7 * blockSize})
	appendRange(t, log, 13, 13, twoBlockEntrySize)
	require.NoError(t, log.Close())
	writeFile(t, fs, manifestPath, manifest)
	requireOpenCorruption(t, fs, manifestPath, 0)
}

func TestDamagedSealedSegmentFailsOnlyTheReadsThatNeedIt(t *testing.T) {
	t.Parallel()
	fs := createSegmentedLog(t)
	content := readFile(t, fs, formatSegmentPath(2))
	content[3*blockSize+100] ^= 4
	writeFile(t, fs, formatSegmentPath(2), content)
	log := openLog(t, fs, "wal", wal.Options{})
	_, err := log.ReadEntries(testGroup, 1, 12, math.MaxInt)
	requireCorruption(t, err, formatSegmentPath(2), 3*blockSize)
	checkRange(t, log, 6, 12, twoBlockEntrySize)
}

func TestManifestWithDamageOrNewerVersionIsRefused(t *testing.T) {
	t.Parallel()
	fs := createSegmentedLog(t)
	manifest := readFile(t, fs, manifestPath)
	binary.LittleEndian.PutUint32(manifest, 2)
	writeFile(t, fs, manifestPath, manifest)
	requireOpenCorruption(t, fs, manifestPath, 0)

	checksum := crc32.Checksum(manifest[:sectorSize-4], crc32.MakeTable(crc32.Castagnoli))
	binary.LittleEndian.PutUint32(manifest[sectorSize-4:], checksum)
	writeFile(t, fs, manifestPath, manifest)
	if _, err := wal.Open(fs, "wal", wal.Options{}); err == nil || !strings.Contains(err.Error(), "format version 2") {
		t.Fatalf("error is %v, expected it to name format version 2", err)
	}
}

func TestRestoredCopyIsReportedUntilAcknowledged(t *testing.T) {
	t.Parallel()
	if runtime.GOOS != "linux" {
		t.Skip("file identities require Linux")
	}
	options := wal.Options{SegmentBytes: 7 * blockSize, ReserveBytes: blockSize}
	reopenLog := func(directory string, expected bool) *wal.FileLog {
		t.Helper()
		log := openLog(t, vfs.Default, directory, options)
		if log.IsRestored() != expected {
			t.Fatalf("IsRestored is %t, expected %t", log.IsRestored(), expected)
		}
		return log
	}
	original, renamed, restored := filepath.Join(t.TempDir(), "a"), filepath.Join(t.TempDir(), "b"), t.TempDir()
	log := reopenLog(original, false)
	appendRange(t, log, 1, 5, twoBlockEntrySize)
	require.NoError(t, log.Close())
	require.NoError(t, os.Rename(original, renamed))
	require.NoError(t, reopenLog(renamed, false).Close())

	require.NoError(t, os.CopyFS(restored, os.DirFS(renamed)))
	log = reopenLog(restored, true)
	appendRange(t, log, 6, 10, twoBlockEntrySize)
	require.NoError(t, log.Close())
	log = reopenLog(restored, true)
	require.NoError(t, errors.Join(log.AcknowledgeRestore(), log.Close()))
	checkRange(t, reopenLog(restored, false), 1, 10, twoBlockEntrySize)
}

func TestZerosAfterLastFrameAreNoCorruption(t *testing.T) {
	t.Parallel()
	const zeroAheadBytes, slowInterval = 256 << 10, 50 * time.Millisecond
	fs := vfs.NewMem()
	log := openLog(t, fs, "wal", wal.Options{})
	// This frame leaves its sectors in the write buffer, where the zeros go later.
	appendRange(t, log, 1, 1, 2*zeroAheadBytes)
	last := uint64(1)
	// An in-memory file ends with its last write, so only zeros make it longer than its frames.
	for uint64(len(readFile(t, fs, formatSegmentPath(1)))) == log.GetStats().BytesWritten {
		if last++; last > 8 {
			t.Fatalf("no zeros follow %d slow writes", last-1)
		}
		time.Sleep(slowInterval)
		appendRange(t, log, last, last, zeroAheadBytes/4)
	}
	require.NoError(t, log.Close())
	checkRange(t, openLog(t, fs, "wal", wal.Options{}), 2, last, zeroAheadBytes/4)
}

func TestLostSectorOfAcknowledgedFrameIsCorruption(t *testing.T) {
	t.Parallel()
	fs := vfs.NewMem()
	log := openLog(t, fs, "wal", wal.Options{})
	for index := uint64(1); index <= 20; index++ {
		appendRange(t, log, index, index, twoBlockEntrySize)
		crashed := cloneDisk(t, fs)
		content := readFile(t, crashed, formatSegmentPath(1))
		clear(content[(2*index-1)*blockSize:][:sectorSize])
		writeFile(t, crashed, formatSegmentPath(1), content)
		_, err := wal.Open(crashed, "wal", wal.Options{})
		require.ErrorAs(t, err, new(*wal.CorruptionError), "after the acknowledgment of entry %d", index)
	}
}
