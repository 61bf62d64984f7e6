package reconcile

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// highFork lies in a late epoch stripe, so that an order group that follows another fork differs.
var highFork = uint64((4 * kv.TimelineEpochGap).Timestamp())

// convertCommit returns the only row and entry for commit in lost, which is from an abandoned timeline.
func convertCommit(t *testing.T, lost *wire.LostBatch, commit kv.Commit) (*pb.Mutation, *pb.LostTransaction) {
	t.Helper()
	lost.Batch = &wire.ChangeBatch{Timeline: 3, Commits: new(wire.Scratch).Compress(nil, kv.AppendCommit(nil, commit))}
	rows, err := convertBatches(0, []*wire.LostBatch{lost}, []*wire.Timeline{{Id: 1}, {Id: 2, ForkTimestamp: highFork}}, nil)
	require.NoError(t, err)
	require.Len(t, rows, 1)
	entries, err := DecodeEntries([]*pb.Row{{Key: rows[0].Key, Value: rows[0].Value}})
	require.NoError(t, err)
	return rows[0], entries[0]
}

func TestCommonTimestampLowersOnlyForkOfEntry(t *testing.T) {
	write := newWrite(kv.Timestamp(2*highFork), "put key value")
	for _, isOutcomeUnknown := range []bool{false, true} {
		for common, expectedFork := range map[uint64]uint64{0: 1, 50: 50, highFork + 1: highFork} {
			_, expected := convertCommit(t, &wire.LostBatch{ForkTimestamp: highFork, OutcomeUnknown: isOutcomeUnknown}, write)
			_, actual := convertCommit(t, &wire.LostBatch{ForkTimestamp: highFork, OutcomeUnknown: isOutcomeUnknown, CommonTimestamp: &common}, write)
			expected.ForkTimestamp, expected.FollowsLostHistory = expectedFork, expected.FollowsLostHistory || common < highFork
			require.Equal(t, expected.String(), actual.String(), "with the common timestamp %d", common)
		}
	}
}

// A restored primary has merged an entry, and a promotion of the other site loses that merge.
func TestLostMergeTakesCommonTimestamp(t *testing.T) {
	row, first := convertCommit(t, &wire.LostBatch{ForkTimestamp: highFork}, newWrite(kv.Timestamp(2*highFork), "put key value"))
	merge := kv.Commit{
		Timestamp: kv.Timestamp(3 * highFork), ID: kv.NewReservedTxnID(1, 1),
		Mutations: kv.Mutations(nil).Append(kv.Mutation{Kind: kv.Put, Key: row.Key, Payload: row.Value}),
	}
	for _, lost := range []*wire.LostBatch{{ForkTimestamp: highFork, CommonTimestamp: new(uint64(50))}, {ForkTimestamp: 50, Diverged: true}} {
		_, second := convertCommit(t, lost, merge)
		require.EqualValues(t, 50, second.ForkTimestamp)
		require.Equal(t, first.OrderGroup, second.OrderGroup)
	}
}

func TestEntryOfSecondHistoryDoesNotFollowAppliedEntryOfFirst(t *testing.T) {
	for _, isPurged := range []bool{false, true} {
		s := newMemorySite(t)
		s.setRow("bookings", "0", 10)
		first := s.mergeScript(110, kv.Unconditional, "add bookings 1")
		repeat := newWrite(120, "add bookings 1")
		repeat.Participants = kv.ShardList(nil).WithDependency(nil, kv.Unconditional)
		second := s.mergeBatch(0, &wire.LostBatch{ForkTimestamp: firstFork, CommonTimestamp: new(uint64(50))}, 1, repeat)
		s.requireResults(newUnaffectedRequest(first), "")
		if isPurged {
			s.purgeAllPages()
		}
		s.requireResults(newUnaffectedRequest(second), "may repeat or contradict")
		s.requireValue("bookings", "1")
	}
}

// The copy is newer than the standby's cut, so both histories have the kept one up to the fork.
func TestEntryOfAbandonedContinuationDoesNotFollowAppliedEntry(t *testing.T) {
	for _, isPurged := range []bool{false, true} {
		s := newMemorySite(t)
		s.abandonedTimelines = []*wire.Timeline{{Id: 1, Continuations: []*wire.Continuation{{Id: 9, StartTimestamp: 115}}}}
		first, second := s.mergeScript(110, kv.Unconditional, "add bookings 1"), s.mergeScript(120, kv.Unconditional, "add bookings 1")
		s.requireResults(newUnaffectedRequest(first), "")
		if isPurged {
			s.purgeAllPages()
		}
		s.requireResults(newUnaffectedRequest(second), "may repeat or contradict")
	}
}
