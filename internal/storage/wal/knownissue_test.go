package wal_test

import (
	"errors"
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/internal/storage/wal"
	"github.com/jinhai-freight/plimsoll/internal/testing/knownissue"
)

// checkLostSectorOfLastFrame crashes a log right after each acknowledgment, and zeroes a sector of that frame.
// It uses several frames, because a periodic update of the manifest can protect any one of them.
func checkLostSectorOfLastFrame(t *testing.T) error {
	fs := vfs.NewMem()
	log := openLog(t, fs, "wal", wal.Options{})
	for index := uint64(1); index <= 20; index++ {
		appendRange(t, log, index, index, twoBlockEntrySize)
		crashed := cloneDisk(t, fs)
		content := readFile(t, crashed, formatSegmentPath(1))
		clear(content[(2*index-1)*blockSize:][:sectorSize])
		writeFile(t, crashed, formatSegmentPath(1), content)
		reopened, err := wal.Open(crashed, "wal", wal.Options{})
		if _, isCorruption := errors.AsType[*wal.CorruptionError](err); isCorruption {
			continue
		}
		require.NoError(t, err)
		group, _ := reopened.GetGroup(testGroup)
		require.NoError(t, reopened.Close())
		if group.LastIndex != index {
			return fmt.Errorf("the log opened without an error and without the acknowledged entry %d", index)
		}
	}
	return nil
}

func TestLostSectorOfAcknowledgedFrameIsCorruption(t *testing.T) {
	t.Parallel()
	knownissue.RequireFailure(t, `^the log opened without an error and without the acknowledged entry`, checkLostSectorOfLastFrame(t))
}
