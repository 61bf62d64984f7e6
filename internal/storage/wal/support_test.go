package wal_test

import (
	"bytes"
	"fmt"
	"math"
	"reflect"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/storage/wal"
	"github.com/jinhai-freight/plimsoll/internal/testing/poll"
)

const (
	testTimeout = time.Minute
	testGroup   = kv.ShardID(7)
	blockSize   = 4096
	sectorSize  = 512
)

// failer is the part of testing.TB that rapid.T has too.
type failer interface {
	require.TestingT
	Helper()
	Fatalf(format string, arguments ...any)
}

func makeEntry(index uint64, size int, seed byte) wal.Entry {
	entry := wal.Entry{Index: index, Term: 1, Type: seed}
	if size > 0 {
		// The pattern's length does not divide a sector's, so misplaced sectors show.
		pattern := fmt.Appendf(nil, "%09d:%03d", index, seed)
		entry.Data = bytes.Repeat(pattern, size/len(pattern)+1)[:size]
	}
	return entry
}

// makeBatch returns a batch with one entry. Index 1 also creates the group.
func makeBatch(group kv.ShardID, index uint64, size int) wal.Batch {
	update := wal.Update{Group: group, Entries: []wal.Entry{makeEntry(index, size, 0)}}
	if index == 1 {
		update.Reset = &wal.Reset{ReplicaID: 1}
	}
	return wal.Batch{Updates: []wal.Update{update}}
}

func openLog(t testing.TB, fs vfs.FS, directory string, options wal.Options) *wal.FileLog {
	t.Helper()
	log, err := wal.Open(fs, directory, options)
	require.NoError(t, err)
	t.Cleanup(func() { _ = log.Close() })
	return log
}

func waitForClose(t failer, done <-chan struct{}) {
	t.Helper()
	select {
	case <-done:
	case <-time.After(testTimeout):
		t.Fatalf("callback did not run within %v", testTimeout)
	}
}

func appendAndWait(t failer, log wal.Log, batch wal.Batch) {
	t.Helper()
	done := make(chan struct{})
	log.Append(batch, func() { close(done) })
	waitForClose(t, done)
}

// appendRange writes each entry of testGroup from first to last in its own frame.
func appendRange(t failer, log wal.Log, first, last uint64, size int) {
	t.Helper()
	for index := first; index <= last; index++ {
		appendAndWait(t, log, makeBatch(testGroup, index, size))
	}
}

// checkRange verifies that testGroup ends with what appendRange wrote.
func checkRange(t failer, log wal.Log, first, last uint64, size int) {
	t.Helper()
	entries, err := log.ReadEntries(testGroup, first, math.MaxUint64, math.MaxInt)
	require.NoError(t, err)
	if uint64(len(entries)) != last-first+1 {
		t.Fatalf("read %d entries from index %d, expected %d", len(entries), first, last-first+1)
	}
	for i, entry := range entries {
		if !reflect.DeepEqual(entry, makeEntry(first+uint64(i), size, 0)) {
			t.Fatalf("entry %d differs from what was written", first+uint64(i))
		}
	}
}

var waitUntil = poll.Poller{Timeout: testTimeout, Interval: time.Millisecond}.WaitUntil
