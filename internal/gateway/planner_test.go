package gateway

import (
	"slices"
	"testing"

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
		{newRequest(&pb.Mutation{Kind: pb.Mutation_DELETE, Key: key, Range: &pb.KeyRange{}}), invalid, "only DELETE_RANGE takes range"},
		{newRequest(&pb.Mutation{Kind: pb.Mutation_DELETE_RANGE, Key: key, Range: &pb.KeyRange{End: key}}), invalid, "takes only range"},
		{newRequest(&pb.Mutation{Kind: pb.Mutation_DELETE_RANGE}), invalid, "neither a start nor an end"},
		{newRequest(newRangeDelete("b", "a")), invalid, "above its end"},
		{newRequest(newRangeDelete("a", "b"), nil), invalid, "empty"},
		{newRequest(newRangeDelete(kv.SystemKeyPrefix, "")), pb.Error_PERMISSION_DENIED, "reserved"},
		{newRequest(slices.Repeat([]*pb.Mutation{newRangeDelete("a", "b")}, kv.MaxTransactionRangeDeletes+1)...), limit, "256"},
		{&pb.Request{Commit: &pb.CommitRequest{Mutations: []*pb.Mutation{newRangeDelete("a", "b")}, VoteShards: []uint32{0}}}, invalid, "cannot have vote_shards"},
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
