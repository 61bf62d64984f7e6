package gateway

import (
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"
	"testing"

	"pgregory.net/rapid"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

func TestInvalidRequestsAreRefusedWithoutMessages(t *testing.T) {
	key := []byte("k")
	newPut := func(key, value []byte) *pb.Mutation {
		return &pb.Mutation{Kind: pb.Mutation_PUT, Key: key, Value: value}
	}
	newRequest := func(mutations ...*pb.Mutation) *pb.Request {
		return &pb.Request{Commit: &pb.CommitRequest{Mutations: mutations}}
	}
	newConditional := func(condition *pb.Condition) *pb.Request {
		return &pb.Request{Commit: &pb.CommitRequest{Conditions: []*pb.Condition{condition}}}
	}
	const invalid, limit = pb.Error_INVALID_ARGUMENT, pb.Error_LIMIT_EXCEEDED
	for _, test := range []struct {
		request     *pb.Request
		code        pb.Error_Code
		messagePart string
	}{
		{&pb.Request{}, invalid, "0 operation fields"},
		{newRequest(nil), invalid, "empty"},
		{newRequest(newPut(make([]byte, kv.MaxKeyBytes+1), nil)), limit, "4096"},
		{newRequest(newPut(key, make([]byte, kv.MaxValueBytes+1))), limit, "4194304"},
		{newRequest(slices.Repeat([]*pb.Mutation{newPut(key, make([]byte, kv.MaxValueBytes))}, 4)...), limit, "16777216"},
		{newRequest(slices.Repeat([]*pb.Mutation{newPut(key, nil)}, kv.MaxTransactionKeys+1)...), limit, "100000"},
		{newRequest(newPut([]byte(kv.SystemKeyPrefix+"x"), nil)), pb.Error_PERMISSION_DENIED, "reserved"},
		{newRequest(newPut([]byte(kv.JobKeyPrefix+"x"), nil)), pb.Error_PERMISSION_DENIED, "reserved"},
		{newRequest(newPut([]byte(kv.FirstReleaseJobKeyPrefix+"x"), nil)), pb.Error_PERMISSION_DENIED, "reserved"},
		{newRequest(&pb.Mutation{Key: key}), invalid, "kind"},
		{newRequest(&pb.Mutation{Kind: pb.Mutation_ADD, Key: key, Value: []byte("5")}), invalid, "only PUT takes value"},
		{newRequest(&pb.Mutation{Kind: pb.Mutation_PUT, Key: key, Amount: 5}), invalid, "only ADD takes amount"},
		{newRequest(&pb.Mutation{Kind: pb.Mutation_PUT, Key: key, Minimum: new(int64(0))}), invalid, "only ADD takes amount"},
		{newConditional(&pb.Condition{Kind: pb.Condition_PRESENT, Key: key, Value: key}), invalid, "only VALUE_EQUALS takes value"},
		{newConditional(&pb.Condition{Kind: pb.Condition_PRESENT, Key: key, Version: 1}), invalid, "only VERSION_EQUALS takes version"},
		{newRequest(&pb.Mutation{Kind: pb.Mutation_ADD, Key: key, Minimum: new(int64(0))}, newPut(key, nil)), invalid, "followed by"},
		{&pb.Request{Commit: &pb.CommitRequest{TransactionId: key}}, invalid, "expected 16"},
		{&pb.Request{Commit: &pb.CommitRequest{ReadKeys: [][]byte{key}}}, invalid, "read_point.timestamp"},
		{&pb.Request{Commit: &pb.CommitRequest{Conditions: []*pb.Condition{{Key: key}}}}, invalid, "condition kind"},
		{&pb.Request{Get: &pb.GetRequest{LockOwner: 1, Keys: [][]byte{kv.EncodeRangeLock(kv.Range{Start: key})}}}, pb.Error_PERMISSION_DENIED, "reserved"},
		{&pb.Request{Commit: &pb.CommitRequest{
			ReadPoint:  &pb.ReadPoint{Timestamp: 1, Timeline: 1},
			ReadRanges: slices.Repeat([]*pb.KeyRange{{Start: make([]byte, kv.MaxKeyBytes)}}, kv.MaxTransactionBytes/kv.MaxKeyBytes/2),
		}}, limit, "the copies of read_ranges"},
		{&pb.Request{Resolve: &pb.ResolveRequest{}}, invalid, "expected 16"},
		{&pb.Request{Scan: &pb.ScanRequest{Range: &pb.KeyRange{Start: []byte("z"), End: key}}}, invalid, "above its end"},
		{&pb.Request{Scan: &pb.ScanRequest{Range: &pb.KeyRange{Shard: new(uint32(testShardCount))}}}, invalid, "shard count"},
		{&pb.Request{PinSnapshot: &pb.PinSnapshotRequest{}}, invalid, "releases"},
	} {
		h := newHarness(t)
		h.requireError(h.submitWithoutEpoch(test.request), test.code, test.messagePart)
		requireEqual(t, "message count", len(h.env.Sent), 0)
	}
}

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
		requireEqual(t, "combined operand", combined, test.expected)
	}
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
		expected := map[string]int64{"a": integers.Draw(generator, "initial value")}
		actual, expectedSuccess := maps.Clone(expected), true
		request := &pb.CommitRequest{}
		for range rapid.IntRange(1, 6).Draw(generator, "mutation count") {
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
		call := &Call{}
		err := planner{shardCount: testShardCount}.planCommit(call, request)
		if err != nil {
			if !strings.Contains(err.Message, "followed by a PUT or DELETE") {
				generator.Fatalf("the request was refused: %v", err)
			}
			return
		}
		commit := call.operation.(*commitOperation)
		prepares, success, seen := commit.prepares, true, map[string]bool{}
		for index := range prepares {
			stepRows := maps.Clone(actual)
			for step := range kv.Mutations(prepares[index].Steps).All() {
				success = applyMutation(stepRows, step.Kind, step.Key, step.Payload, step.Operand()) && success
			}
			for mutation := range kv.Mutations(prepares[index].Mutations).All() {
				if seen[string(mutation.Key)] || kv.ShardOfKey(mutation.Key, testShardCount) != kv.ShardID(prepares[index].Shard) {
					generator.Fatalf("key %q is repeated or on the wrong shard", mutation.Key)
				}
				seen[string(mutation.Key)] = true
				success = applyMutation(actual, mutation.Kind, mutation.Key, mutation.Payload, mutation.Operand()) && success
			}
		}
		if success != expectedSuccess || success && !maps.Equal(actual, expected) {
			generator.Fatalf("got %v (success %t), expected %v (success %t)", actual, success, expected, expectedSuccess)
		}
	})
}
