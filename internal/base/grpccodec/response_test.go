package grpccodec

import (
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
)

func newMixedResponses() []*pb.Response {
	value := &pb.Value{Found: true, Value: make([]byte, 256), Version: 1 << 40}
	point := &pb.ReadPoint{Timestamp: 1 << 40, Timeline: 2, Binding: &pb.LeaderBinding{Shard: 3, LeaderToken: 4, PendingFetch: 5}}
	return []*pb.Response{
		{Id: 1 << 20, Get: &pb.GetResponse{Values: []*pb.Value{value}, ReadPoint: point, Voters: []uint64{1, 2, 1 << 40}, Leader: 1, Term: 6}},
		{Id: 2, Commit: &pb.CommitResponse{CommitTimestamp: 1 << 40}},
		{Id: 3, Get: &pb.GetResponse{Values: []*pb.Value{value, {}}, Voters: []uint64{1, 2, 3, 4, 5}, LockPriority: 7}},
		{Get: &pb.GetResponse{Relay: &pb.RelayedCopy{Id: 8}}},
		{Id: 4, Commit: &pb.CommitResponse{}, Error: &pb.Error{Code: pb.Error_CONFLICT}},
		{Id: 5},
		{},
	}
}

func FuzzBatchResponseDecoderAgreesWithGeneratedCode(f *testing.F) {
	var previous []byte
	for _, responses := range [][]*pb.Response{newMixedResponses(), nil, slices.Repeat(newMixedResponses()[:2], maxBlockLength+1)} {
		encoded, _ := (&pb.BatchResponse{Responses: responses, Epoch: 9, IsReceiving: len(responses) == 0}).MarshalVT() // Every field can be encoded.
		f.Add(previous, encoded)
		f.Add(encoded, slices.Concat(previous, encoded))
		f.Add(encoded, encoded[:len(encoded)-1])
		previous = encoded
	}
	f.Fuzz(func(t *testing.T, earlier, encoded []byte) {
		var decoder BatchResponseDecoder
		_ = decoder.UnmarshalVTUnsafe(earlier) // Whatever it leaves behind must not show.
		retained := &pb.BatchResponse{Responses: slices.Clone(decoder.Responses)}
		retainedCopy := retained.CloneVT()
		requireSameDecoding(t, encoded, &decoder.BatchResponse, decoder.UnmarshalVTUnsafe(encoded), &pb.BatchResponse{})
		if !proto.Equal(retained, retainedCopy) {
			t.Fatalf("the earlier responses {%v} became {%v}", retainedCopy, retained)
		}
	})
}
