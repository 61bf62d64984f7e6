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
		if received, err := DecompressBatch(nil, sent); err != nil || !bytes.Equal(received, original) {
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
		if _, err := DecompressBatch(nil, encoded); err == nil {
			t.Errorf("a block that is %s was accepted", name)
		}
	}
}

// repeatedText is compressible, and its block has literals.
var repeatedText = bytes.Repeat([]byte("shipment in transit;"), 400)

func TestBatchEncoderFaultChangesNoByte(t *testing.T) {
	var compressor BatchCompressor
	compressor.encode = func(buffer, data []byte, level int) ([]byte, error) {
		return minlz.Encode(buffer, bytes.ToUpper(data), level)
	}
	if received, err := DecompressBatch(nil, compressor.Compress(bytes.Clone(repeatedText))); err != nil || !bytes.Equal(received, repeatedText) {
		t.Errorf("the received bytes differ, error %v", err)
	}
}

// To the receiver, a changed literal is the same as a decoder fault.
func TestDecoderFaultIsAnError(t *testing.T) {
	changeLiteral := func(encoded []byte) []byte { return bytes.Replace(encoded, []byte("transit"), []byte("transib"), 1) }
	if _, err := DecompressBatch(nil, changeLiteral(new(BatchCompressor).Compress(bytes.Clone(repeatedText)))); err == nil {
		t.Error("a changed batch was accepted")
	}
	encoder, response := WatchEncoder{Compresses: true}, &pb.WatchResponse{}
	encoded, err := encoder.Encode(nil, &pb.WatchResponse{ResumeToken: repeatedText})
	if err != nil || response.UnmarshalVTUnsafe(changeLiteral(encoded)) != nil {
		t.Fatalf("the response is not valid, error %v", err)
	}
	if _, err := DecompressWatchResponse(response); err == nil {
		t.Error("a changed feed response was accepted")
	}
}
