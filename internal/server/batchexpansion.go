package server

import (
	"io"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/grpccodec"
)

// expansionBufferCount bounds the memory and the cores of all expandingReaders.
const expansionBufferCount = 4

// newExpansionBuffers returns buffers that are allocated on first use.
func newExpansionBuffers() chan []byte {
	buffers := make(chan []byte, expansionBufferCount)
	for range expansionBufferCount {
		buffers <- nil
	}
	return buffers
}

// submitCompressedMessage charges the decompressed message to the caller while the stream may wait with it. Beyond
// the caller's share, it holds only the compressed one, serves the small requests, and refuses the others.
func (b *batchStream) submitCompressedMessage(compressed []byte, reservation *requestReservation) error {
	length, expanded := grpccodec.MeasureExpandedBatch(compressed), b.frontend.expandedMessages
	if length > maxSmallMessageBytes {
		if !expanded.tryAcquireUnits(b.stream.holder, length) {
			reader := &expandingReader{compressed: compressed, remainingBytes: length, buffers: b.frontend.expansionBuffers}
			return b.submitSmallRequests(reader, &reader.remainingBytes, b.submitRequests)
		}
		defer expanded.releaseUnits(b.stream.holder, length)
	}
	encoded, err := decompressBatch(nil, compressed)
	if err != nil {
		return err
	}
	return b.submitRequests(encoded, reservation)
}

func decompressBatch(buffer, compressed []byte) ([]byte, error) {
	encoded, err := grpccodec.DecompressBatch(buffer, compressed)
	if err != nil {
		return nil, convertError(&pb.Error{Code: pb.Error_INVALID_ARGUMENT, Message: "BatchRequest.compressed is invalid: " + err.Error()})
	}
	return encoded, nil
}

// expandingReader reads a compressed BatchRequest. It decompresses all of it again for each Read, and so holds no buffer in between.
type expandingReader struct {
	compressed     []byte
	remainingBytes int
	buffers        chan []byte
}

// Read implements io.Reader.
func (r *expandingReader) Read(output []byte) (int, error) {
	if r.remainingBytes == 0 {
		return 0, io.EOF
	}
	encoded, err := decompressBatch(<-r.buffers, r.compressed)
	defer func() { r.buffers <- encoded[:0] }()
	if err != nil {
		return 0, err
	}
	byteCount := copy(output, encoded[len(encoded)-r.remainingBytes:])
	r.remainingBytes -= byteCount
	return byteCount, nil
}
