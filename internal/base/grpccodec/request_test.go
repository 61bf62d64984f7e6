package grpccodec

import (
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
)

func FuzzRequestDecoderAgreesWithGeneratedCode(f *testing.F) {
	put, add := &pb.Mutation{Kind: pb.Mutation_PUT, Key: []byte("k"), Value: []byte("v")}, &pb.Mutation{Kind: pb.Mutation_ADD, Minimum: new(int64(1))}
	point := &pb.ReadPoint{Timestamp: 1 << 50, Timeline: 6, Pinned: true, Binding: &pb.LeaderBinding{Shard: 7, LeaderToken: 8}}
	var previous []byte
	for _, request := range []*pb.Request{
		{Id: 1, Commit: &pb.CommitRequest{Mutations: slices.Repeat([]*pb.Mutation{add, put}, reusedMutationCount), Priority: 2}},
		{Commit: &pb.CommitRequest{Mutations: []*pb.Mutation{put, {}}, ReadPoint: &pb.ReadPoint{Timestamp: 3}}},
		{Get: &pb.GetRequest{Keys: [][]byte{put.Key}, LockOwner: 4}},
		{Id: 1 << 40, Get: &pb.GetRequest{Keys: [][]byte{put.Key, nil}, ReadPoint: point, BindToLeader: true, ReadPendingWrites: true, Direct: true}},
		{Commit: &pb.CommitRequest{
			TransactionId: make([]byte, 16), ReadPoint: point, ReadKeys: [][]byte{put.Key, nil}, Repeatable: true,
			Conditions: []*pb.Condition{{Kind: pb.Condition_ABSENT, Key: put.Key}, {Version: 1}},
			Mutations:  []*pb.Mutation{{Value: make([]byte, 200)}, {Amount: -1 << 40}},
		}},
		{Get: &pb.GetRequest{ReadPoint: point}, Commit: &pb.CommitRequest{ReadPoint: &pb.ReadPoint{Timestamp: 9}}},
		{Get: &pb.GetRequest{}, Commit: &pb.CommitRequest{}},
		{Scan: &pb.ScanRequest{Limit: 5}},
	} {
		encoded, _ := request.MarshalVT() // Every field can be encoded.
		f.Add(previous, encoded)
		f.Add(encoded, slices.Concat(previous, encoded))
		f.Add(encoded, encoded[:len(encoded)-1])
		previous = encoded
	}
	f.Fuzz(func(t *testing.T, earlier, encoded []byte) {
		var decoder RequestDecoder
		_, _ = decoder.Decode(earlier) // Whatever it leaves behind must not show.
		actual, err := decoder.Decode(encoded)
		requireSameDecoding(t, encoded, actual, err, &pb.Request{})
	})
}

// requireSameDecoding compares the result of a decoder with that of the generated code, which fills expected.
func requireSameDecoding(t *testing.T, encoded []byte, actual proto.Message, err error, expected proto.Message) {
	expectedErr := Decode(encoded, expected)
	if err == nil && (expectedErr != nil || !proto.Equal(actual, expected)) {
		t.Fatalf("decoded {%v}, expected {%v} and the error %v", actual, expected, expectedErr)
	} else if err != nil && expectedErr == nil && proto.Unmarshal(encoded, expected) == nil {
		t.Fatalf("got the error %v, expected {%v}", err, expected)
	}
}
