package planning

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/grpccodec"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

func requireSamePlan(t *testing.T, expected, actual *Plan) {
	require.Equal(t, expected.Fingerprint, actual.Fingerprint)
	require.Equal(t, expected.lateShards, actual.lateShards)
	require.Equal(t, append([]Element{}, expected.Elements...), append([]Element{}, actual.Elements...))
	requireSamePrepares(t, expected.Prepares, actual.Prepares)
}

func requireSamePrepares(t *testing.T, expected, actual []wire.Prepare) {
	require.Len(t, actual, len(expected))
	for index := range expected {
		require.True(t, proto.Equal(&expected[index], &actual[index]), "got {%v}, expected {%v}", &actual[index], &expected[index])
	}
}

// A stream decodes and plans in reused memory. Neither the previous request nor the next one may show in a plan.
func FuzzStreamPlansLikeGeneratedCode(f *testing.F) {
	var previous []byte
	for _, commit := range []*pb.CommitRequest{
		newRequestWithAllFields(),
		{Mutations: []*pb.Mutation{{Kind: pb.Mutation_PUT, Key: []byte("a"), Value: bytes.Repeat([]byte("v"), 300)}}},
		{Mutations: []*pb.Mutation{{Kind: pb.Mutation_ADD, Key: []byte("b"), Amount: 1}, {Kind: pb.Mutation_ADD, Key: []byte("b"), Minimum: new(int64(0))}}},
		{Mutations: []*pb.Mutation{{Kind: pb.Mutation_DELETE_RANGE, Range: &pb.KeyRange{Start: []byte("a")}}, {Kind: pb.Mutation_DELETE, Key: []byte("c")}}},
	} {
		encoded := wire.Marshal(&pb.Request{Commit: commit})
		f.Add(previous, encoded)
		previous = encoded
	}
	f.Fuzz(func(t *testing.T, first, second []byte) {
		var decoder grpccodec.RequestDecoder
		stream := Planner{ShardCount: testShardCount, Arena: new(Arena)}
		stream.Arena.Reset(maxBlockBytes)
		for _, encoded := range [][]byte{first, second, first} {
			reference := &pb.Request{}
			request, decodeErr := decoder.Decode(encoded)
			if decodeErr != nil || reference.UnmarshalVT(encoded) != nil || reference.Commit == nil {
				continue
			}
			expected, expectedErr := testPlanner.PlanCommit(reference.Commit)
			actual, err := stream.PlanCommit(request.Commit)
			require.True(t, proto.Equal(expectedErr, err), "got the error {%v}, expected {%v}", err, expectedErr)
			if err != nil {
				continue
			}
			requireSamePlan(t, expected, actual)
			requireParticipantsOfKeys(t, reference.Commit, actual)
			defer requireSamePrepares(t, expected.Prepares, actual.Prepares)
			actual.Release()
		}
	})
}

// requireParticipantsOfKeys compares plan with the result of IdentifyCommit, which Resolve uses, and checks the shard of each key.
func requireParticipantsOfKeys(t *testing.T, request *pb.CommitRequest, plan *Plan) {
	request.TransactionId = make([]byte, kv.TxnIDBytes)
	identity, err := testPlanner.IdentifyCommit(request)
	require.Nil(t, err)
	require.Equal(t, identity.Fingerprint, plan.Fingerprint)
	require.Len(t, plan.Prepares, len(identity.Participants))
	for index, shard := range identity.Participants {
		prepare := &plan.Prepares[index]
		require.EqualValues(t, shard, prepare.Shard)
		keys := append([][]byte{}, prepare.ReadKeys...)
		for _, condition := range prepare.Conditions {
			keys = append(keys, condition.Key)
		}
		for mutation := range kv.Mutations(prepare.Mutations).All() {
			keys = append(keys, mutation.Key)
		}
		for _, key := range keys {
			require.Equal(t, shard, kv.ShardOfKey(key, testShardCount))
		}
	}
}
