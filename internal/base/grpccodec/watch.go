package grpccodec

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/klauspost/compress/s2"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/blockcodec"
)

// Only the responses within these sizes are compressed. The upper one bounds the buffers.
const (
	minCompressedBytes = 4 << 10
	maxCompressedBytes = 2 << 20
)

// WatchEncoder encodes the responses of one change feed.
type WatchEncoder struct {
	// Compresses is WatchRequest.AcceptsCompression.
	Compresses           bool
	compressed, verified []byte
}

// Encode returns the encoding of response, in the memory of buffer if it fits.
func (e *WatchEncoder) Encode(buffer []byte, response *pb.WatchResponse) ([]byte, error) {
	plain, err := marshalInto(buffer, response)
	if err != nil || !e.Compresses || len(plain) < minCompressedBytes || len(plain) > maxCompressedBytes {
		return plain, err
	}
	e.compressed = s2.EncodeSnappy(e.compressed[:cap(e.compressed)], plain)
	if len(e.compressed) > len(plain)*7/8 {
		return plain, nil
	}
	// The checksum alone would stop the feed at an encoder fault, and only for consumers that verify it.
	if e.verified, err = s2.Decode(e.verified, e.compressed); err != nil || !bytes.Equal(e.verified, plain) {
		return plain, nil
	}
	return marshalInto(plain, &pb.WatchResponse{Compressed: e.compressed, UncompressedChecksum: blockcodec.ComputeChecksum(plain)})
}

func marshalInto(buffer []byte, message sizedMarshaler) ([]byte, error) {
	size := message.SizeVT()
	buffer = slices.Grow(buffer[:0], size)[:size]
	_, err := message.MarshalToSizedBufferVT(buffer)
	return buffer, err
}

// DecompressWatchResponse returns the response that response contains or, if it is not compressed, itself.
func DecompressWatchResponse(response *pb.WatchResponse) (*pb.WatchResponse, error) {
	if len(response.Compressed) == 0 {
		return response, nil
	}
	plain, err := s2.Decode(nil, response.Compressed)
	if err == nil && response.UncompressedChecksum != 0 {
		err = blockcodec.VerifyChecksum(plain, response.UncompressedChecksum)
	}
	if err != nil {
		return nil, fmt.Errorf("decompress a response of %d bytes: %w", len(response.Compressed), err)
	}
	contained := &pb.WatchResponse{}
	return contained, Decode(plain, contained)
}
