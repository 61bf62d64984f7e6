package reconcile

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/site/failover"
)

// mergePart merges one shard's part of a transaction on shards 0 and 1.
func (s *memorySite) mergePart(shard uint32, isUndecided bool, part kv.Commit) string {
	part.ID, part.Participants = kv.TxnID{High: 7}, kv.ShardList(nil).Append(0).Append(1)
	return s.mergeBatch(shard, &wire.LostBatch{ForkTimestamp: firstFork, OutcomeUnknown: isUndecided}, 1, part)
}

func (s *memorySite) requirePendingCount(expected, expectedIncomplete int) {
	s.t.Helper()
	summary, err := s.log.Summarize(s.t.Context())
	require.NoError(s.t, err)
	require.EqualValues(s.t, expected, summary.PendingCount)
	require.EqualValues(s.t, expectedIncomplete, summary.IncompleteCount)
}

func TestUndecidedPartJoinsTheEntryOfItsCommit(t *testing.T) {
	s := newMemorySite(t)
	s.mergePart(0, true, newWrite(150, "add a 1"))
	s.requirePendingCount(1, 1)
	decided := s.mergePart(1, false, newWrite(160, "add b 1"))
	s.requirePendingCount(1, 0)
	s.requireApply("", false, decided)

	// Another collector merges the prepare again.
	s.mergePart(0, true, newWrite(150, "add a 1"))
	s.requirePendingCount(0, 0)
	s.requireValue("a", "1")
	s.requireValue("b", "1")
}

func TestJoinKeepsDismissalOfUndecidedPart(t *testing.T) {
	s := newMemorySite(t)
	undecided, err := parseEntryID(s.mergePart(0, true, newWrite(150, "add a 1")))
	require.NoError(t, err)
	decided := s.mergePart(1, false, newWrite(160, "add b 1"))
	s.beforeCommit = func() {
		s.setRow(string(undecided.getMarkKey()), string([]byte{byte(pb.LostTransaction_DISMISSED)}), s.version)
	}
	s.requirePendingCount(1, 1)
	s.requireApply("incomplete", true, decided)
}

func (s *memorySite) mergeUncertainPrepare(shard uint32, part kv.Commit) string {
	part.ID, part.Participants = kv.TxnID{High: 7}, kv.ShardList(nil).Append(0).Append(1)
	return s.mergeBatch(shard, &wire.LostBatch{ForkTimestamp: firstFork, OutcomeUnknown: true, Uncertain: true}, 1, part)
}

func TestUncertainVoteNeedsProofOfItsCommit(t *testing.T) {
	s := newMemorySite(t)
	s.mergeUncertainPrepare(0, newWrite(150, "add a 1"))
	undecided := s.mergePart(1, true, newWrite(160, "add b 1"))
	s.requirePendingCount(1, 1)
	s.requireApply("incomplete", true, undecided)

	decided := s.mergePart(1, false, newWrite(160, "add b 1"))
	s.requirePendingCount(1, 0)
	s.requireApply("", false, decided)
	s.requireValue("a", "1")
	s.requireValue("b", "1")
}

func TestUncertainCommitKeepsItsCertainCopy(t *testing.T) {
	for _, order := range [][]bool{{true, false}, {false, true}} {
		s, commit, id := newMemorySite(t), newWrite(150, "add a 1"), ""
		for _, isUncertain := range order {
			id = s.mergeBatch(0, &wire.LostBatch{ForkTimestamp: firstFork, Uncertain: isUncertain}, 1, commit)
		}
		s.requirePendingCount(1, 0)
		s.requireApply("", false, id)
		s.requireValue("a", "1")
	}
}

// mergeDivergedPart merges one shard's part of a transaction on shards 0 to 2, with the marks of lost.
func (s *memorySite) mergeDivergedPart(shard uint32, lost *wire.LostBatch, part kv.Commit) string {
	part.ID, part.Participants = kv.TxnID{High: 7}, kv.ShardList(nil).Append(0).Append(1).Append(2)
	lost.ForkTimestamp, lost.Diverged = firstFork+uint64(shard), true
	return s.mergeBatch(shard, lost, 1, part)
}

func TestDivergedVotesShareOneEntry(t *testing.T) {
	s := newMemorySite(t)
	s.mergeDivergedPart(0, &wire.LostBatch{Uncertain: true}, newWrite(150, "add a 1"))
	undecided := s.mergeDivergedPart(1, &wire.LostBatch{Uncertain: true}, newWrite(155, "add b 1"))
	s.requirePendingCount(1, 1)
	s.requireApply("incomplete", true, undecided)

	decided := s.mergeDivergedPart(2, &wire.LostBatch{}, newWrite(160, "add c 1"))
	s.requirePendingCount(1, 0)
	s.requireApply("", true, decided)
	for _, key := range []string{"a", "b", "c"} {
		s.requireValue(key, "1")
	}
}

func TestJoinOfDivergedVotesProvesNoCommit(t *testing.T) {
	s, id := newMemorySite(t), ""
	for shard := range uint32(3) {
		id = s.mergeDivergedPart(shard, &wire.LostBatch{Uncertain: true}, newWrite(150+kv.Timestamp(shard), "add a 1"))
	}
	s.requirePendingCount(1, 1)
	s.requireApply("incomplete", true, id)
}

func TestEntryWithPossiblyLivePartIsNeverComplete(t *testing.T) {
	for _, unknownTimestamp := range []kv.Timestamp{150, 160} {
		s := newMemorySite(t)
		s.mergeDivergedPart(0, &wire.LostBatch{OutcomeUnknown: true}, newWrite(unknownTimestamp, "add a 1"))
		s.mergeDivergedPart(1, &wire.LostBatch{}, newWrite(160, "add b 1"))
		id := s.mergeDivergedPart(2, &wire.LostBatch{}, newWrite(160, "add c 1"))
		s.requirePendingCount(1, 1)
		s.requireApply("incomplete", true, id)
	}
}

// mergeBothParts merges both parts of one transaction, as votes or as a commit.
func (s *memorySite) mergeBothParts(isUndecided bool) string {
	s.mergePart(0, isUndecided, newWrite(160, "add a 1"))
	return s.mergePart(1, isUndecided, newWrite(160, "add b 1"))
}

func TestSettlementOfUndecidedEntryCoversLaterCopy(t *testing.T) {
	for _, state := range []pb.LostTransaction_State{pb.LostTransaction_DISMISSED, pb.LostTransaction_APPLIED} {
		for _, isPurged := range []bool{false, true} {
			s := newMemorySite(t)
			response, err := s.log.Settle(t.Context(), &pb.SettleLostTransactionsRequest{State: state, Ids: []string{s.mergeBothParts(true)}})
			require.NoError(t, err)
			require.Equal(t, []string{""}, response.Errors)
			_, err = s.log.Purge(t.Context(), &pb.PurgeLostTransactionsRequest{DryRun: !isPurged})
			require.NoError(t, err)

			s.requireApply("applied or dismissed", true, s.mergeBothParts(false))
			s.requirePendingCount(0, 0)
			expected := &pb.LostTransactionSummary{}
			addToSummary(expected, &pb.LostTransaction{State: state})
			summary, err := s.log.Summarize(t.Context())
			require.NoError(t, err)
			require.Equal(t, expected, summary)
		}
	}
}

func TestEntriesThatAreNotJoinedApplyOnce(t *testing.T) {
	s := newMemorySite(t)
	undecided, decided := s.mergeBothParts(true), s.mergeBothParts(false)
	s.requireApply("", false, decided)
	s.requireApply("same transaction", true, undecided)
	s.requireValue("a", "1")
}

// A restore zeroes the fork timestamp, from which the ID of an undecided entry is derived.
func TestRestoredUndecidedEntryJoinsTheEntryOfItsCommit(t *testing.T) {
	for _, isUncertain := range []bool{false, true} {
		source, target := newMemorySite(t), newMemorySite(t)
		if isUncertain {
			source.mergeUncertainPrepare(0, newWrite(160, "add a 1"))
			source.mergeUncertainPrepare(1, newWrite(160, "add b 1"))
		} else {
			source.mergeBothParts(true)
		}
		source.mergeBothParts(false)
		require.NoError(t, target.log.Restore(t.Context(), &pb.RestoreLostTransactionsRequest{Rows: source.scanRows(KeyRange()).Rows}))
		target.requirePendingCount(1, 0)
	}
}

// The prepare leaves the history at the fork of `node recover`, whose timeline is then abandoned at a lower fork.
func TestPrepareOfAbandonedTimelineJoinsItsCommit(t *testing.T) {
	const recoveryTimeline = 99
	s, prepare := newMemorySite(t), newWrite(150, "add a 1")
	prepare.ID, prepare.Participants = kv.TxnID{High: 7}, kv.ShardList(nil).Append(0).Append(1)
	s.mergeBatch(0, &wire.LostBatch{ForkTimestamp: firstFork + 10, OutcomeUnknown: true}, recoveryTimeline, prepare)
	s.mergePart(1, false, newWrite(160, "add b 1"))
	s.requirePendingCount(1, 0)
}

func TestFindJoinsThePartsOfItsTransaction(t *testing.T) {
	s := newMemorySite(t)
	s.mergePart(0, true, newWrite(150, "add a 1"))
	decided := s.mergePart(1, false, newWrite(160, "add b 1"))
	response, err := s.log.Find(t.Context(), &pb.FindLostTransactionsRequest{TransactionIds: [][]byte{kv.TxnID{High: 7}.Append(nil)}})
	require.NoError(t, err)
	require.Len(t, response.Transactions, 1)
	require.Equal(t, decided, response.Transactions[0].Id)
	require.True(t, response.Transactions[0].Complete)
}

func TestUndecidedPartOfPurgedEntryIsPurged(t *testing.T) {
	s := newMemorySite(t)
	s.dismissEntry(s.mergePart(1, false, newWrite(160, "add b 1")))
	s.purgeAllPages()
	s.mergePart(0, true, newWrite(150, "add a 1"))
	s.requirePendingCount(0, 0)
	require.Len(t, s.scanRows(KeyRange()).Rows, 1, "the log has more than the mark")
}

func TestTransactionIDOfSettledUndecidedEntryStaysValid(t *testing.T) {
	s, transaction := newMemorySite(t), kv.TxnID{High: 7}
	requireEntryCount := func(expected int) {
		t.Helper()
		var selection IDSet
		require.NoError(t, selection.Add(transaction.String()))
		require.NoError(t, selection.Resolve(func(yield func([]*pb.LostTransaction, error) bool) {
			for request := (&pb.ListLostTransactionsRequest{IncludePurged: true}); ; {
				page, err := s.log.List(t.Context(), request)
				if request.After = page.GetNext(); !yield(page.GetTransactions(), err) || request.After == "" {
					return
				}
			}
		}))
		require.Equal(t, expected, selection.Len())
	}
	undecided, decided := newWrite(150, "add a 1"), newWrite(160, "add b 1")
	undecided.Fingerprint, decided.Fingerprint = 9, 9
	s.dismissEntry(s.mergePart(0, true, undecided))
	requireEntryCount(1)
	s.mergePart(1, false, decided)
	s.requirePendingCount(0, 0)
	requireEntryCount(2)
}

func TestPurgedEntryMayPrecedeThoseWithLowerIDs(t *testing.T) {
	s := newMemorySite(t)
	timestamp := failover.GetParentTimestampLimit(firstFork) + 1
	s.mergeWrite(timestamp, "put a 1")
	s.dismissEntry(s.mergeWrite(timestamp+1, "put b 1"))
	s.purgeAllPages()
	summary, err := s.log.Summarize(t.Context())
	require.NoError(t, err)
	require.True(t, summary.NeedsSorting)
}
