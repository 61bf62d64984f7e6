package wal

import (
	"errors"
	"hash/crc32"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// findBlankSeed returns the seed for which the checksum of a blank sector is zero. It runs the CRC backwards.
func findBlankSeed() uint32 {
	register := ^uint32(0)
	for range 8 * sequenceOffset {
		carry := register >> 31
		register = (register^carry*crc32.Castagnoli)<<1 | carry
	}
	return ^register
}

func TestBlankSectorWithMatchingChecksumIsNoDamage(t *testing.T) {
	const offset = 16 * blockSize
	id := segmentID{sequence: 1}
	id.logID = findBlankSeed() - id.computeSeed(offset)
	if checksum := id.computeChecksum(make([]byte, sectorSize), offset); checksum != 0 {
		t.Fatalf("a blank sector has checksum %08x, expected 0", checksum)
	}
	fs := vfs.NewMem()
	if err := fs.MkdirAll("wal", 0o700); err != nil {
		t.Fatal(err)
	}
	created, err := openManifest(logDirectory{fs, "wal"}, false)
	if err != nil {
		t.Fatal(err)
	}
	if err := errors.Join(created.update(func(record *manifestRecord) { record.LogID = id.logID }), created.close()); err != nil {
		t.Fatal(err)
	}
	for range 2 {
		log, err := Open(fs, "wal", Options{})
		if err != nil {
			t.Fatal(err)
		}
		// The in-memory file system does not preallocate.
		segment, err := fs.OpenReadWrite(log.directory.joinPath(formatSegmentName(1)), writeCategory)
		if err != nil {
			t.Fatal(err)
		}
		_, err = segment.WriteAt(make([]byte, blockSize), offset)
		if err := errors.Join(err, segment.Close(), log.Close()); err != nil {
			t.Fatal(err)
		}
	}
}

func TestBlankSectorWithMatchingSegmentNumberIsNoDamage(t *testing.T) {
	if status := (segmentID{sequence: 1 << 32}).classifySector(make([]byte, sectorSize), 0); status != sectorUnwritten {
		t.Errorf("status %d, expected %d", status, sectorUnwritten)
	}
}
