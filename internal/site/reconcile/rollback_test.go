package reconcile

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

func getStripeStart(stripe kv.Epoch) kv.Timestamp { return (stripe << 33).Timestamp() }

// removeEntry deletes the only row of the entry id, and returns the commit at timestamp that has merged it.
func (s *memorySite) removeEntry(id string, timestamp kv.Timestamp) kv.Commit {
	parsed, err := parseEntryID(id)
	require.NoError(s.t, err)
	row := s.scanRows(kv.PrefixRange(parsed.getPrefix())).Rows[0]
	delete(s.rows, string(row.Key))
	mutation := kv.Mutation{Kind: kv.Put, Key: row.Key, Payload: row.Value}
	return kv.Commit{Timestamp: timestamp, ID: kv.NewReservedTxnID(timestamp.Epoch(), 1), Mutations: kv.Mutations(nil).Append(mutation)}
}

// newSiteWithLateFork returns a site whose timeline 3 has lost "first" from timeline 2, many stripes above firstFork.
func newSiteWithLateFork(t *testing.T) (s *memorySite, first string) {
	s = newMemorySite(t)
	fork := getStripeStart(4) + 10
	s.timelines[2].ForkTimestamp, s.version = uint64(fork), uint64(getStripeStart(12))
	return s, s.mergeBatch(0, &wire.LostBatch{ForkTimestamp: uint64(fork)}, 2, newWrite(fork+10, "put k first"))
}

func TestRollbackOfOneShardAcrossTimelinesKeepsTheOrder(t *testing.T) {
	requireOrder(t, false, func() (*memorySite, string, string) {
		s, first := newSiteWithLateFork(t)
		return s, first, s.mergeBatch(0, &wire.LostBatch{ForkTimestamp: firstFork - 1, Diverged: true}, 3, newWrite(getStripeStart(7), "put k second"))
	})
}

func TestRollbackOfSiteAcrossTimelinesKeepsPendingEntriesInOrder(t *testing.T) {
	requireOrder(t, false, func() (*memorySite, string, string) {
		s, first := newSiteWithLateFork(t)
		merge := s.removeEntry(first, getStripeStart(7))
		s.timelines = []*wire.Timeline{{Id: 1}, {Id: 4, ForkTimestamp: firstFork, Tombstones: wire.Timeline_RECORDING}}
		require.Equal(t, first, s.mergeBatch(0, &wire.LostBatch{ForkTimestamp: firstFork}, 3, merge))
		require.EqualValues(t, firstFork, s.getFirstEntry().ForkTimestamp)
		return s, first, s.mergeBatch(0, &wire.LostBatch{ForkTimestamp: firstFork}, 3, newWrite(getStripeStart(7)+1, "put k second"))
	})
}

func TestEntryOfAbandonedTimelineIsDroppedIfItsCommitIsKept(t *testing.T) {
	s := newMemorySite(t)
	merge := s.removeEntry(s.mergeWrite(firstFork+10, "put k 1"), secondFork)
	lost := &wire.LostBatch{ForkTimestamp: firstFork, Batch: &wire.ChangeBatch{Timeline: 2, Commits: new(wire.Scratch).Compress(nil, kv.AppendCommit(nil, merge))}}
	for keptFork, expectedCount := range map[uint64]int{firstFork + 9: 1, firstFork + 10: 0} {
		rows, err := convertBatches(0, []*wire.LostBatch{lost}, []*wire.Timeline{{Id: 1}, {Id: 4, ForkTimestamp: keptFork}}, nil)
		require.NoError(t, err)
		require.Len(t, rows, expectedCount, "with the fork %d", keptFork)
	}
}

func TestDetachmentDropsOnlyEntriesOfCommitsUpToForkAndCut(t *testing.T) {
	const timestamp = firstFork + 10
	s := newMemorySite(t)
	merge, write := s.removeEntry(s.mergeWrite(timestamp, "put k 1"), secondFork), newWrite(secondFork+1, "put k 2")
	encoded := kv.AppendCommit(kv.AppendCommit(nil, merge), write)
	lost := &wire.LostBatch{ForkTimestamp: firstFork, Batch: &wire.ChangeBatch{Timeline: 2, Commits: new(wire.Scratch).Compress(nil, encoded)}}
	for _, test := range []struct {
		fork, cut     kv.Timestamp
		expectedCount int
	}{{timestamp, timestamp, 1}, {timestamp - 1, timestamp, 2}, {timestamp, timestamp - 1, 2}} {
		filtered := DropKeptEntries(lost, []*wire.Timeline{{Id: 1}, {Id: 4, ForkTimestamp: uint64(test.fork)}}, test.cut)
		rows, err := convertBatches(0, []*wire.LostBatch{filtered}, []*wire.Timeline{{Id: 5}, {Id: 6, ForkTimestamp: uint64(test.cut)}}, nil)
		require.NoError(t, err)
		require.Len(t, rows, test.expectedCount, "%+v", test)
	}
}

// The ID of an undecided entry has the timestamp firstFork+1, which every later fork keeps.
func TestUndecidedEntryIsMergedAgainUnlessItsVoteIsKept(t *testing.T) {
	const vote = firstFork + 10
	for name, test := range map[string]struct {
		keptFork      uint64
		hasVote       bool
		expectedCount int
	}{
		"lost vote":                 {vote - 1, true, 1},
		"kept vote":                 {vote, true, 0},
		"unknown vote, same fork":   {firstFork, false, 1},
		"unknown vote, higher fork": {vote - 1, false, 1},
	} {
		t.Run(name, func(t *testing.T) {
			s := newMemorySite(t)
			id := s.mergeBatch(0, &wire.LostBatch{ForkTimestamp: firstFork, OutcomeUnknown: true}, 1, newWrite(vote, "put k 1"))
			if !test.hasVote {
				s.removeVotes()
			}
			commits := new(wire.Scratch).Compress(nil, kv.AppendCommit(nil, s.removeEntry(id, secondFork)))
			lost := &wire.LostBatch{ForkTimestamp: firstFork, Batch: &wire.ChangeBatch{Timeline: 2, Commits: commits}}
			rows, err := convertBatches(0, []*wire.LostBatch{lost}, []*wire.Timeline{{Id: 1}, {Id: 4, ForkTimestamp: test.keptFork}}, nil)
			require.NoError(t, err)
			require.Len(t, rows, test.expectedCount)
			for _, row := range rows {
				entry, err := decodeEntry([]*pb.Row{{Key: row.Key, Value: row.Value}})
				require.NoError(t, err)
				require.Len(t, entry.Mutations, 1)
				require.Equal(t, test.hasVote || test.keptFork == firstFork, entry.Complete, "an entry must be complete unless its commit may be live")
			}
		})
	}
}
