package reconcile

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// mergeRangeDelete merges a commit of timeline 2 that has deleted the prefix "order/", in which it found no row.
func (s *memorySite) mergeRangeDelete(timestamp kv.Timestamp) string {
	shard := kv.ShardOfKey([]byte("order/1"), memoryShardCount)
	return s.mergeBatch(uint32(shard), &wire.LostBatch{ForkTimestamp: secondFork}, 2, kv.Commit{
		Timestamp: timestamp, ID: kv.TxnID{High: 2},
		Mutations: kv.Mutations(nil).WithRangeTombstones([]kv.Range{kv.PrefixRange([]byte("order/"))}, shard, memoryShardCount),
	})
}

func TestLostRangeDeleteCoversInsertOfEarlierFork(t *testing.T) {
	s, start := newMemorySite(t), getFirstEpoch(3).Timestamp()
	covered, other := s.mergeWrite(110, "put order/1 first"), s.mergeWrite(120, "put invoice/1 first")
	deletion := s.mergeRangeDelete(start + 1)
	require.Len(t, s.getEntryByID(covered).ChangedKeys, 1)
	s.requireApply("has been deleted", false, covered)
	s.requireApply("", false, other, deletion)
	var purgedCount uint64
	for request := (&pb.PurgeLostTransactionsRequest{}); ; {
		response, err := s.log.Purge(t.Context(), request)
		require.NoError(t, err)
		if purgedCount, request.After = purgedCount+response.PurgedCount, response.Next; response.Next == "" {
			break
		}
	}
	require.EqualValues(t, 1, purgedCount, "the range delete stays")
	s.requireApply("has been deleted", false, covered)

	s.dismissEntry(covered)
	s.requireApply("", false, s.mergeWrite(start+2, "put order/1 second"))
}

func TestDismissedRangeDeleteCoversNothing(t *testing.T) {
	s := newMemorySite(t)
	insert := s.mergeWrite(110, "put order/1 first")
	s.dismissEntry(s.mergeRangeDelete(getFirstEpoch(3).Timestamp() + 1))
	s.requireApply("", false, insert)
}
