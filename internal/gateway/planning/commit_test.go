package planning

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

// The refusal's timestamp is the one at which the other shards' conditions are checked (C9).
func TestShardThatRefusesBoundAfterOverwriteIsLate(t *testing.T) {
	counter, row := []byte("counter"), []byte("row")
	counterShard := kv.ShardOfKey(counter, testPlanner.ShardCount)
	for index := 0; kv.ShardOfKey(row, testPlanner.ShardCount) == counterShard; index++ {
		row = fmt.Append(nil, "row", index)
	}
	for _, overwrite := range []*pb.Mutation{{Kind: pb.Mutation_DELETE, Key: counter}, {Kind: pb.Mutation_PUT, Key: counter, Value: []byte("1")}} {
		for maximum, expectsLate := range map[int64]bool{6: true, 100: false} {
			plan, err := testPlanner.PlanCommit(&pb.CommitRequest{
				Conditions: []*pb.Condition{{Kind: pb.Condition_VERSION_EQUALS, Key: row, Version: 1}},
				Mutations:  []*pb.Mutation{overwrite, {Kind: pb.Mutation_ADD, Key: counter, Amount: 10, Maximum: &maximum}},
			})
			require.Nil(t, err)
			require.Equal(t, expectsLate, plan.IsLate(counterShard), "%v, and then an ADD with the maximum %d", overwrite.Kind, maximum)
		}
	}
}
