package planning

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

func drawRangeDelete(generator *rapid.T) *pb.Mutation {
	deleted := &pb.KeyRange{
		Start: []byte(rapid.SampledFrom([]string{"a", "b", "c"}).Draw(generator, "start")),
		End:   []byte(rapid.SampledFrom([]string{"", "c", "f"}).Draw(generator, "end")),
		Shard: rapid.Ptr(rapid.Uint32Range(0, testShardCount-1), true).Draw(generator, "shard"),
	}
	return &pb.Mutation{Kind: pb.Mutation_DELETE_RANGE, Range: deleted}
}

func isInRange(key string, bounds *pb.KeyRange) bool {
	isInShard := bounds.Shard == nil || *bounds.Shard == uint32(kv.ShardOfKey([]byte(key), testShardCount))
	return isInShard && kv.Range{Start: bounds.Start, End: bounds.End}.Contains([]byte(key))
}

// expandPlan completes plan from rows, in pages of one key.
func expandPlan(t require.TestingT, plan *Plan, rows map[string]int64) {
	if plan.Expansion == nil {
		return
	}
	for hasRead := true; hasRead; {
		hasRead = false
		for index, unread := range plan.Expansion.ListUnreadRanges {
			page, bounds := &wire.ReadResult{}, &pb.KeyRange{Start: unread.Start, End: unread.End, Shard: &plan.Prepares[index].Shard}
			keys := slices.DeleteFunc(slices.Sorted(maps.Keys(rows)), func(key string) bool { return !isInRange(key, bounds) })
			if len(keys) > 0 {
				page.Rows = []*pb.Row{{Key: []byte(keys[0])}}
			}
			if len(keys) > 1 {
				page.NextKey = []byte(keys[1])
			}
			require.Nil(t, plan.Expansion.AddPage(index, page))
			hasRead = true
		}
	}
	plan.Expansion.CompletePrepares(plan.Prepares)
}

func TestExpansionCountsTheRequestTowardsItsLimits(t *testing.T) {
	const requestBytes = 3*len("{a}0") + 100
	request := &pb.CommitRequest{Mutations: []*pb.Mutation{
		{Kind: pb.Mutation_DELETE_RANGE, Range: &pb.KeyRange{Start: []byte("{a}0"), End: []byte("{a}1")}},
		{Kind: pb.Mutation_PUT, Key: []byte("{a}2"), Value: make([]byte, 100)},
	}}
	newRows := func(count, keyBytes int) []*pb.Row {
		return slices.Repeat([]*pb.Row{{Key: make([]byte, keyBytes)}}, count)
	}
	for limit, largestPage := range map[string]*wire.ReadResult{
		"100000 keys":     {Rows: newRows(kv.MaxTransactionKeys-1, 1)},
		"16777216 bytes":  {Rows: append(newRows(kv.MaxTransactionBytes/kv.MaxKeyBytes-1, kv.MaxKeyBytes), newRows(1, kv.MaxKeyBytes-requestBytes)...)},
		"536870912 bytes": {ScannedBytes: maxScannedBytes},
	} {
		plan, err := testPlanner.PlanCommit(request)
		require.Nil(t, err)
		largestPage.NextKey = []byte("{a}00")
		require.Nil(t, plan.Expansion.AddPage(0, largestPage), limit)
		err = plan.Expansion.AddPage(0, &wire.ReadResult{Rows: newRows(1, 1), ScannedBytes: 1})
		require.Equal(t, pb.Error_LIMIT_EXCEEDED, err.GetCode())
		require.Contains(t, err.Message, limit)
	}
}

func TestRangeDeleteEndsBeforeSystemKeys(t *testing.T) {
	for _, end := range []string{"", "\xff\xff\xff"} {
		deletion := &pb.Mutation{Kind: pb.Mutation_DELETE_RANGE, Range: &pb.KeyRange{Start: []byte("a"), End: []byte(end)}}
		plan, err := testPlanner.PlanCommit(&pb.CommitRequest{Mutations: []*pb.Mutation{deletion}})
		require.Nil(t, err)
		var ends []string
		for _, unread := range plan.Expansion.ListUnreadRanges {
			ends = append(ends, string(unread.End))
		}
		require.Equal(t, slices.Repeat([]string{kv.SystemKeyPrefix}, testShardCount), ends)
	}
}
