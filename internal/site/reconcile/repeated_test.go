package reconcile

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// mergeRequest merges a commit of the request with fingerprint, which adds 1 to the key "a".
func (s *memorySite) mergeRequest(timestamp kv.Timestamp, fingerprint kv.Fingerprint) string {
	commit := newWrite(timestamp, "add a 1")
	commit.ID, commit.Fingerprint = kv.TxnID{High: 7}, fingerprint
	s.version++
	return s.mergeBatch(0, &wire.LostBatch{ForkTimestamp: firstFork}, 1, commit)
}

func TestRequestThatCommittedInTwoHistoriesTakesEffectOnce(t *testing.T) {
	for _, secondTimestamp := range []kv.Timestamp{140, 160} {
		for _, state := range []pb.LostTransaction_State{pb.LostTransaction_PENDING, pb.LostTransaction_APPLIED, pb.LostTransaction_DISMISSED} {
			for _, purges := range []bool{false, true} {
				t.Run(fmt.Sprintf("second commit at %d, %v, purge %t", secondTimestamp, state, purges), func(t *testing.T) {
					s := newMemorySite(t)
					settle := func(id string, state pb.LostTransaction_State) {
						_, err := s.log.Settle(t.Context(), &pb.SettleLostTransactionsRequest{Ids: []string{id}, State: state})
						require.NoError(t, err)
					}
					first := s.mergeRequest(150, 1)
					if state != pb.LostTransaction_PENDING {
						settle(first, state)
					}
					_, err := s.log.Purge(t.Context(), &pb.PurgeLostTransactionsRequest{DryRun: !purges})
					require.NoError(t, err)
					settle(s.mergeRequest(secondTimestamp, 1), pb.LostTransaction_APPLIED)
					settle(first, pb.LostTransaction_APPLIED)
					expected := "1"
					if state == pb.LostTransaction_DISMISSED {
						expected = ""
					}
					s.requireValue("a", expected)
					s.requirePendingCount(0, 0)
				})
			}
		}
	}
}

func TestSecondCommitThatIsMergedBetweenPagesIsNotApplied(t *testing.T) {
	s := newMemorySite(t)
	first := s.mergeRequest(150, 1)
	s.requireApply("", false, first)
	_, err := s.log.Settle(t.Context(), &pb.SettleLostTransactionsRequest{Ids: []string{s.mergeRequest(160, 1)}, State: pb.LostTransaction_APPLIED, CheckedUpTo: first})
	require.NoError(t, err)
	s.requireValue("a", "1")
}

func TestSummaryJoinsOnlyEntriesWithOneFingerprint(t *testing.T) {
	s := newMemorySite(t)
	for index, fingerprint := range []kv.Fingerprint{1, 0, 2, 1, 0, 1} {
		s.mergeRequest(150+kv.Timestamp(index), fingerprint)
	}
	for _, maxCachedIDCount := range []int{2, 6, 7} {
		groups, err := s.log.findRepeatedRequests(t.Context(), KeyRange(), maxCachedIDCount)
		require.NoError(t, err)
		require.Len(t, groups, 1)
		require.Len(t, groups[0], 3)
	}
	s.requirePendingCount(4, 0)
}

func TestPartsOfTwoCommitsOfOneRequestFormOneEntry(t *testing.T) {
	s := newMemorySite(t)
	for shard, statement := range []string{"add a 1", "add b 1"} {
		part := newWrite(150+kv.Timestamp(shard), statement)
		part.Fingerprint = 1
		s.mergePart(uint32(shard), false, part)
	}
	s.requirePendingCount(1, 0)
}
