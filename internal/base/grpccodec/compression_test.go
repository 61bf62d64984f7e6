package grpccodec

import (
	"bytes"
	"crypto/rand"
	"testing"

	"github.com/minio/minlz"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
)

func TestOnlyCompressibleBatchesOfMediumSizeAreCompressed(t *testing.T) {
	random := make([]byte, 8000)
	_, _ = rand.Read(random)
	var compressor BatchCompressor
	for _, test := range []struct {
		key          []byte
		isCompressed bool
	}{{make([]byte, 100), false}, {make([]byte, 8000), true}, {random, false}, {make([]byte, MaxCompressedBatchBytes), false}} {
		original, _ := (&pb.BatchRequest{Requests: []*pb.Request{{Get: &pb.GetRequest{Keys: [][]byte{test.key}}}}}).MarshalVT()
		sent, message := compressor.Compress(bytes.Clone(original)), &pb.BatchRequest{}
		if err := message.UnmarshalVTUnsafe(sent); err != nil || (message.Compressed != nil) != test.isCompressed {
			t.Errorf("a batch of %d bytes was sent as %d, with the error %v", len(original), len(sent), err)
		}
		if received, err := DecompressBatch(sent); err != nil || !bytes.Equal(received, original) {
			t.Errorf("a batch of %d bytes arrived as %d, with the error %v", len(original), len(received), err)
		}
	}
}

func TestInvalidCompressedBatchIsRefused(t *testing.T) {
	compressZeros := func(length, omittedBytes int) []byte {
		block, _ := minlz.Encode(nil, make([]byte, length), minlz.LevelFastest)
		encoded, _ := (&pb.BatchRequest{Compressed: block[:len(block)-omittedBytes]}).MarshalVT()
		return encoded
	}
	for name, encoded := range map[string][]byte{
		"too large": compressZeros(MaxCompressedBatchBytes+1, 0), "truncated": compressZeros(8000, 1), "repeated": bytes.Repeat(compressZeros(8000, 0), 2),
	} {
		if _, err := DecompressBatch(encoded); err == nil {
			t.Errorf("a block that is %s was accepted", name)
		}
	}
}
