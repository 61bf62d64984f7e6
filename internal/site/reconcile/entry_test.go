package reconcile

import (
	"bytes"
	"maps"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// testStore is the reconciliation log's key range on a site whose timeline 2 left timeline 1 at timestamp 100.
type testStore map[string][]byte

func (store testStore) merge(t *testing.T, shard uint32, timeline, forkTimestamp uint64, commits ...kv.Commit) {
	t.Helper()
	var encoded []byte
	for _, commit := range commits {
		encoded = kv.AppendCommit(encoded, commit)
	}
	lost := &wire.LostBatch{ForkTimestamp: forkTimestamp, Batch: &wire.ChangeBatch{Timeline: timeline, Commits: new(wire.Scratch).Compress(nil, encoded)}}
	rows, err := convertBatches(shard, []*wire.LostBatch{lost}, []*wire.Timeline{{Id: 1}, {Id: 2, ForkTimestamp: 100}}, nil)
	if err != nil {
		t.Fatal(err)
	}
	for _, row := range rows {
		if len(row.Value) > kv.MaxValueBytes || !KeyRange().Contains(row.Key) {
			t.Fatalf("row %q has %d bytes", row.Key, len(row.Value))
		}
		store[string(row.Key)] = row.Value
	}
}

func (store testStore) decode() ([]*pb.LostTransaction, error) {
	var rows []*pb.Row
	for _, key := range slices.Sorted(maps.Keys(store)) {
		rows = append(rows, &pb.Row{Key: []byte(key), Value: store[key]})
	}
	return DecodeEntries(rows)
}

func (store testStore) requireOneEntry(t *testing.T) *pb.LostTransaction {
	t.Helper()
	entries, err := store.decode()
	if err != nil || len(entries) != 1 {
		t.Fatalf("got %d entries and error %v, expected one entry", len(entries), err)
	}
	return entries[0]
}

func newCommit(timestamp kv.Timestamp, value []byte, participants ...kv.ShardID) kv.Commit {
	commit := kv.Commit{Timestamp: timestamp, ID: kv.TxnID{High: 1, Low: uint64(timestamp)}}
	if value != nil {
		commit.Mutations = commit.Mutations.Append(kv.Mutation{Kind: kv.Put, Key: []byte("key"), Payload: value})
	}
	for _, shard := range participants {
		commit.Participants = commit.Participants.Append(shard)
	}
	return commit
}

func TestEntryIsIncompleteUntilEveryShardHasReported(t *testing.T) {
	store, value := testStore{}, bytes.Repeat([]byte("v"), kv.MaxValueBytes)
	store.merge(t, 0, 1, 100, newCommit(101, value, 0, 5))
	if entry := store.requireOneEntry(t); entry.Complete || !slices.Equal(entry.MissingShards, []uint32{5}) {
		t.Fatalf("complete is %v and missing shards are %v, expected shard 5 to be missing", entry.Complete, entry.MissingShards)
	}
	// Shard 5 was only read. The other site holds shard 0's part too, under a sibling timeline.
	store.merge(t, 5, 1, 100, newCommit(101, nil, 0, 5))
	store.merge(t, 0, 3, 100, newCommit(101, value, 0, 5))
	entry := store.requireOneEntry(t)
	if !entry.Complete || len(entry.Mutations) != 1 || !bytes.Equal(entry.Mutations[0].Value, value) {
		t.Fatalf("complete is %v with %d mutations, expected the whole value once", entry.Complete, len(entry.Mutations))
	}
	delete(store, slices.Sorted(maps.Keys(store))[1])
	if store.requireOneEntry(t).Complete {
		t.Fatal("an entry that lacks a chunk is complete")
	}
}

func TestEntryHasTheEarliestKnownTimeOfItsParts(t *testing.T) {
	for _, unixTimesMs := range [][]int64{{1000, 5000}, {5000, 1000}, {0, 1000}, {1000, 0}} {
		store := testStore{}
		store.merge(t, 0, 1, 100, newCommit(101, nil, 0, 5))
		store.merge(t, 5, 1, 100, newCommit(101, nil, 0, 5))
		for index, key := range slices.Sorted(maps.Keys(store)) {
			chunk := &wire.LostChunk{}
			if err := chunk.UnmarshalVT(store[key]); err != nil {
				t.Fatal(err)
			}
			chunk.WallTime = time.UnixMilli(unixTimesMs[index]).UnixNano()
			store[key] = wire.Marshal(chunk)
		}
		if entry := store.requireOneEntry(t); entry.CommitUnixMs != 1000 {
			t.Errorf("parts with the times %v give commit_unix_ms %d, expected 1000", unixTimesMs, entry.CommitUnixMs)
		}
	}
}

func TestRowExportedFromBaseIsIncomplete(t *testing.T) {
	store := testStore{}
	store.merge(t, 0, 1, 100, newCommit(101, []byte("v"), kv.ControlGroup))
	if entry := store.requireOneEntry(t); entry.Complete || len(entry.Mutations) != 1 {
		t.Fatalf("got %v, expected an incomplete entry with the row", entry)
	}
}

func TestLiveCommitsAndOwnTransactionsAreNotMerged(t *testing.T) {
	own := newCommit(102, []byte("v"))
	own.ID, _ = kv.DecodeTxnID(newTransactionID(1, 42))
	store := testStore{}
	// This site rolled back further than the current timeline did.
	store.merge(t, 0, 1, 50, newCommit(50, []byte("v")), newCommit(100, []byte("v")), newCommit(101, []byte("v")), own)
	if entry := store.requireOneEntry(t); entry.CommitTimestamp != 101 {
		t.Fatalf("got %v, expected the commit at 101", entry)
	}
}

func TestNewerFormatIsRefused(t *testing.T) {
	store := testStore{}
	store.merge(t, 0, 1, 100, newCommit(101, nil))
	for key := range store {
		store[key] = wire.Marshal(&wire.LostChunk{FormatVersion: formatVersion + 1})
	}
	if _, err := store.decode(); err == nil || !strings.Contains(err.Error(), "format version 2") {
		t.Fatalf("got error %v, expected one that names the format version", err)
	}
}

func TestRequestsWithOneIDAndTimestampAreSeparateEntries(t *testing.T) {
	store := testStore{}
	first, second := newCommit(101, []byte("first")), newCommit(101, []byte("second"))
	first.Fingerprint, second.Fingerprint = 1, 2
	store.merge(t, 0, 1, 100, first)
	store.merge(t, 1, 1, 100, second)
	entries, err := store.decode()
	if err != nil || len(entries) != 2 {
		t.Fatalf("got %d entries and error %v, expected two entries", len(entries), err)
	}
	if id, err := parseEntryID(entries[1].Id); err != nil || id != (entryID{second.Timestamp, second.ID, second.Fingerprint}) {
		t.Fatalf("the ID %q of the second entry parses as %v with error %v", entries[1].Id, id, err)
	}
}

func TestEntryIsConditionalUnlessEveryPartSaysOtherwise(t *testing.T) {
	for _, test := range []struct {
		parts    []kv.Dependency
		expected *bool
	}{
		{[]kv.Dependency{kv.Unconditional, kv.Unconditional}, new(false)},
		{[]kv.Dependency{kv.Conditional, kv.Unconditional}, new(true)},
		{[]kv.Dependency{kv.DependencyUnknown, kv.Conditional}, new(true)},
		{[]kv.Dependency{kv.DependencyUnknown, kv.Unconditional}, nil},
		{[]kv.Dependency{kv.Unconditional, kv.ConditionalOnWrittenKeys + 1}, nil},
		{[]kv.Dependency{kv.Unconditional, kv.ConditionalOnWrittenKeys}, new(true)},
		{[]kv.Dependency{kv.Unconditional}, nil},
	} {
		store := testStore{}
		for shard, dependency := range test.parts {
			commit := newCommit(101, nil, 0, 1)
			if dependency != kv.DependencyUnknown {
				commit.Participants = commit.Participants.WithDependency(nil, dependency)
			}
			store.merge(t, uint32(shard), 1, 100, commit)
		}
		if entry := store.requireOneEntry(t); !reflect.DeepEqual(entry.Conditional, test.expected) || entry.Complete != (len(test.parts) == 2) {
			t.Errorf("parts with the dependencies %v give the entry {%v}", test.parts, entry)
		}
	}
}
