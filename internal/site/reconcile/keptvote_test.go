package reconcile

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// `node recover` has exported both parts at firstFork, and the other site is promoted at keptFork.
func TestKeptVoteStaysUntilAnotherPartProvesTheLoss(t *testing.T) {
	const keptFork = 155
	for name, test := range map[string]struct {
		otherTimestamp   kv.Timestamp
		isOtherUndecided bool
		keptShard        uint32
	}{
		"lost vote on the last shard":  {keptFork + 1, true, 0},
		"lost vote on the first shard": {keptFork + 1, true, 1},
		"lost decided part":            {keptFork + 1, false, 1},
		"all votes kept":               {keptFork, true, 0},
	} {
		for _, isRepeated := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s, repeated merge %t", name, isRepeated), func(t *testing.T) {
				s, oldPrimary := newMemorySite(t), newMemorySite(t)
				s.timelines = []*wire.Timeline{{Id: 1}, {Id: 4, ForkTimestamp: keptFork, Tombstones: wire.Timeline_RECORDING}}
				mergePart := func(shard uint32, isUndecided bool, part kv.Commit) string {
					if !isRepeated {
						return s.mergePart(shard, isUndecided, part)
					}
					merge := oldPrimary.removeEntry(oldPrimary.mergePart(shard, isUndecided, part), secondFork)
					return s.mergeBatch(0, &wire.LostBatch{ForkTimestamp: firstFork}, 2, merge)
				}
				id := mergePart(test.keptShard, true, newWrite(keptFork-5, "add a 1"))
				s.requirePendingCount(1, 1)
				s.requireApply("incomplete", true, id)

				id = mergePart(1-test.keptShard, test.isOtherUndecided, newWrite(test.otherTimestamp, "add b 1"))
				if test.otherTimestamp <= keptFork {
					s.requirePendingCount(0, 0)
					s.requireCounterAndSweep(0)
					s.requireApply(ErrNoSuchEntry.Error(), true, id)
					return
				}
				s.requirePendingCount(1, 0)
				require.EqualValues(t, test.otherTimestamp, s.getFirstEntry().CommitTimestamp)
				// The entry needs overwrite, because its fork is below the start of the tombstones.
				s.requireApply("", true, id)
				s.requireValue("a", "1")
				s.requireValue("b", "1")
			})
		}
	}
}

// Each part is merged without the others, so only a reader of the log can tell that the promotion has kept the transaction.
func TestKeptCommitOfUndecidedPreparesHasNoEntry(t *testing.T) {
	require.NoError(t, checkKeptCommit(t, 2))
}

// The other vote was only on lost disks, but the primary has the commit's row.
func TestKeptCommitOfLonePrepareHasNoEntry(t *testing.T) {
	s := newSiteAfterPromotion(t)
	s.mergeCheckedVote(t, newWrite(checkedVote, "put a 1"), map[string]uint64{"a": checkedVote})
	s.requirePendingCount(0, 0)
}

// The participants of an exported row equal the mark of a kept vote.
func TestRowWithUnknownOutcomeIsNoKeptVote(t *testing.T) {
	s := newMemorySite(t)
	row := newWrite(150, "delete a")
	row.Participants = kv.ShardList(nil).Append(kv.ControlGroup)
	id := s.mergeBatch(0, &wire.LostBatch{ForkTimestamp: firstFork, OutcomeUnknown: true}, 1, row)
	s.requirePendingCount(1, 1)
	require.True(t, s.getFirstEntry().OutcomeUnknown)
	s.requireApply("incomplete", true, id)
}

// newSiteWithKeptVotes returns a site with loneCount kept votes of live transactions that write the key "a", and then the entry id, which has a kept and a lost vote.
func newSiteWithKeptVotes(t *testing.T, loneCount int) (s *memorySite, id string) {
	const keptFork = 155
	s = newMemorySite(t)
	s.timelines = []*wire.Timeline{{Id: 1}, {Id: 4, ForkTimestamp: keptFork, Tombstones: wire.Timeline_RECORDING}}
	for index := range loneCount {
		s.mergeCheckedVote(t, newWrite(keptFork-kv.Timestamp(index), "put a 1"), map[string]uint64{"a": keptFork})
	}
	s.mergePart(0, true, newWrite(keptFork, "put a 2"))
	return s, s.mergePart(1, true, newWrite(keptFork+1, "put b 2"))
}

func TestKeptVotesAreNeitherListedNorCountedNorBlocking(t *testing.T) {
	s, id := newSiteWithKeptVotes(t, 8)
	require.Equal(t, id, s.getFirstEntry().Id)
	found, err := s.log.Find(t.Context(), &pb.FindLostTransactionsRequest{TransactionIds: [][]byte{newWrite(150, "put a 1").ID.Append(nil)}})
	require.NoError(t, err)
	require.Empty(t, found.Transactions)
	counter := &pendingCounter{}
	for scan := counter.getNextScan(0); scan != nil; scan = counter.getNextScan(0) {
		counter.handleScan(s.scanRows(kv.Range{Start: scan.Range.Start, End: scan.Range.End}), 0)
	}
	require.EqualValues(t, 1, counter.count)
	s.requireApply("", true, id)
	s.requireValue("a", "2")
}

func TestSweepSelectsOnlyKeptVotesWithoutEntry(t *testing.T) {
	for loneCount := range 6 {
		s, id := newSiteWithKeptVotes(t, loneCount)
		sweep, transactionID := &sweeper{remaining: KeyRange()}, s.getFirstEntry().TransactionId
		sweepUntilPending := func() {
			for len(sweep.remaining.Start) > 0 {
				page := s.scanRows(sweep.remaining)
				if !sweep.skipSettledEntries(page) {
					return
				}
				sweep.remaining.Start = page.NextKey
			}
		}
		sweepUntilPending()
		require.NotEmpty(t, sweep.remaining.Start, "the sweep has passed a pending entry")
		s.requireApply("", true, id)
		sweepUntilPending()
		require.Empty(t, sweep.remaining.Start)
		require.Len(t, sweep.keptVoteKeys, loneCount)
		for _, key := range sweep.keptVoteKeys {
			delete(s.rows, string(key))
		}
		found, err := s.log.Find(t.Context(), &pb.FindLostTransactionsRequest{TransactionIds: [][]byte{transactionID}})
		require.NoError(t, err)
		require.Len(t, found.Transactions[0].Mutations, 2)
	}
}

// checkKeptCommit merges the prepares of exportedCount of a live transaction's two shards.
func checkKeptCommit(t *testing.T, exportedCount uint32) error {
	part := newWrite(150, "add a 1")
	part.Participants = kv.ShardList(nil).Append(0).Append(1)
	batch := &wire.ChangeBatch{Timeline: 1, Commits: new(wire.Scratch).Compress(nil, kv.AppendCommit(nil, part))}
	s := newMemorySite(t)
	s.timelines = []*wire.Timeline{{Id: 1}, {Id: 4, ForkTimestamp: uint64(part.Timestamp)}}
	for shard := range exportedCount {
		rows, err := convertBatches(shard, []*wire.LostBatch{{ForkTimestamp: firstFork, OutcomeUnknown: true, Batch: batch}}, s.timelines, nil)
		require.NoError(t, err)
		for _, row := range rows {
			s.setRow(string(row.Key), string(row.Value), s.version)
		}
	}
	summary, err := s.log.Summarize(t.Context())
	require.NoError(t, err)
	if summary.PendingCount != 0 {
		return fmt.Errorf("PendingCount is %d and IncompleteCount is %d, expected 0", summary.PendingCount, summary.IncompleteCount)
	}
	return nil
}
