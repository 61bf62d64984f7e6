package planning

import (
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

const testShardCount = 4

var testPlanner = Planner{ShardCount: testShardCount}

func TestCombinedOperandBoundsOnlyIntermediateExtremes(t *testing.T) {
	for _, test := range []struct {
		first, second int64
		expected      kv.Operand
	}{
		{1, 2, kv.UnboundedOperand(3)},
		{-1, -2, kv.UnboundedOperand(-3)},
		{5, -2, kv.Operand{Amount: 3, Minimum: math.MinInt64, Maximum: math.MaxInt64 - 2}},
		{-5, 7, kv.Operand{Amount: 2, Minimum: math.MinInt64 + 7, Maximum: math.MaxInt64}},
	} {
		combined, _ := combineOperands(kv.UnboundedOperand(test.first), kv.UnboundedOperand(test.second))
		require.Equal(t, test.expected, combined)
	}
}

func TestSmallCommitAllocatesOnlyPreparesAndMutations(t *testing.T) {
	request := &pb.CommitRequest{Mutations: []*pb.Mutation{
		{Kind: pb.Mutation_PUT, Key: []byte("{tag}b"), Value: []byte("value")}, {Kind: pb.Mutation_ADD, Key: []byte("{tag}a"), Amount: 1},
	}}
	// The race detector empties pools at random.
	var allocationCounts []float64
	for range 100 {
		allocationCounts = append(allocationCounts, testing.AllocsPerRun(1, func() {
			plan, failure := testPlanner.PlanCommit(request)
			if failure != nil {
				t.Fatal(failure)
			}
			plan.Release()
		}))
	}
	require.EqualValues(t, 2, slices.Min(allocationCounts))
}

// applyMutation updates rows, and returns false if the result of an Add is out of bounds.
func applyMutation(rows map[string]int64, kind kv.MutationKind, key, value []byte, operand kv.Operand) bool {
	switch kind {
	case kv.Put:
		rows[string(key)], _ = kv.ParseInteger(value)
	case kv.Delete:
		delete(rows, string(key))
	case kv.Add:
		rows[string(key)] += operand.Amount
		return rows[string(key)] >= operand.Minimum && rows[string(key)] <= operand.Maximum
	}
	return true
}

func TestCoalescedMutationsMatchSequentialApplication(t *testing.T) {
	integers := rapid.Int64Range(-5, 5)
	rapid.Check(t, func(generator *rapid.T) {
		expected := map[string]int64{"a": integers.Draw(generator, "initial value"), "d": 1, "e": 1, "f": 1, "g": 1, "a1": 1, "b1": 1}
		actual, expectedSuccess := maps.Clone(expected), true
		request := &pb.CommitRequest{}
		for range rapid.IntRange(1, 6).Draw(generator, "mutation count") {
			if rapid.IntRange(0, 4).Draw(generator, "range choice") == 4 {
				deletion := drawRangeDelete(generator)
				request.Mutations = append(request.Mutations, deletion)
				maps.DeleteFunc(expected, func(key string, _ int64) bool { return isInRange(key, deletion.Range) })
				continue
			}
			mutation := &pb.Mutation{
				Kind: rapid.SampledFrom([]pb.Mutation_Kind{pb.Mutation_ADD, pb.Mutation_ADD, pb.Mutation_PUT, pb.Mutation_DELETE}).Draw(generator, "kind"),
				Key:  []byte(rapid.SampledFrom([]string{"a", "a", "b", "c"}).Draw(generator, "key")),
			}
			if mutation.Kind == pb.Mutation_PUT {
				mutation.Value = strconv.AppendInt(nil, integers.Draw(generator, "value"), 10)
			}
			if mutation.Kind == pb.Mutation_ADD {
				mutation.Amount = integers.Draw(generator, "amount")
			}
			operand := kv.UnboundedOperand(mutation.Amount)
			if mutation.Kind == pb.Mutation_ADD && rapid.Bool().Draw(generator, "is bounded") {
				operand.Minimum, operand.Maximum = integers.Draw(generator, "minimum")-5, integers.Draw(generator, "maximum")+5
				mutation.Minimum, mutation.Maximum = &operand.Minimum, &operand.Maximum
			}
			request.Mutations = append(request.Mutations, mutation)
			expectedSuccess = applyMutation(expected, kv.MutationKind(mutation.Kind), mutation.Key, mutation.Value, operand) && expectedSuccess
		}
		plan, err := testPlanner.PlanCommit(request)
		if err != nil {
			if !strings.Contains(err.Message, "followed by a PUT or DELETE") {
				generator.Fatalf("the request was refused: %v", err)
			}
			return
		}
		expandPlan(generator, plan, actual)
		prepares, success := plan.Prepares, true
		for index := range prepares {
			stepRows, previousKey := maps.Clone(actual), ""
			for step := range kv.Mutations(prepares[index].Steps).All() {
				success = applyMutation(stepRows, step.Kind, step.Key, step.Payload, step.Operand()) && success
			}
			for mutation := range kv.Mutations(prepares[index].Mutations).All() {
				if string(mutation.Key) <= previousKey || kv.ShardOfKey(mutation.Key, testShardCount) != kv.ShardID(prepares[index].Shard) {
					generator.Fatalf("key %q is repeated, out of order or on the wrong shard", mutation.Key)
				}
				previousKey = string(mutation.Key)
				success = applyMutation(actual, mutation.Kind, mutation.Key, mutation.Payload, mutation.Operand()) && success
			}
		}
		if success != expectedSuccess || success && !maps.Equal(actual, expected) {
			generator.Fatalf("got %v (success %t), expected %v (success %t)", actual, success, expected, expectedSuccess)
		}
	})
}
