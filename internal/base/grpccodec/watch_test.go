package grpccodec_test

import (
	"crypto/rand"
	"testing"

	"google.golang.org/protobuf/proto"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/grpccodec"
)

func TestWatchResponseIsCompressedOnlyIfAcceptedAndUseful(t *testing.T) {
	zeros, random := make([]byte, 64<<10), make([]byte, 64<<10)
	rand.Read(random)
	var encoder grpccodec.WatchEncoder
	for index, test := range []struct {
		value                          []byte
		isAccepted, expectsCompression bool
	}{{zeros, true, true}, {zeros, false, false}, {random, true, false}, {zeros[:10], true, false}, {zeros[:8<<10], true, true}} {
		sent, received := &pb.WatchResponse{Timeline: 1, Transactions: []*pb.Transaction{{Mutations: []*pb.Mutation{{Value: test.value}}}}}, &pb.WatchResponse{}
		encoder.Compresses = test.isAccepted
		encoded, err := encoder.Encode(nil, sent)
		if err != nil || proto.Unmarshal(encoded, received) != nil || (len(received.Compressed) > 0) != test.expectsCompression {
			t.Fatalf("response %d has %d compressed bytes and the error %v, expected compression: %t", index, len(received.Compressed), err, test.expectsCompression)
		}
		if contained, err := grpccodec.DecompressWatchResponse(received); err != nil || !proto.Equal(contained, sent) {
			t.Errorf("response %d changed in the round trip, with the error %v", index, err)
		}
	}
}
