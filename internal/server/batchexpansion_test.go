package server

import (
	"bytes"
	"fmt"
	"io"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/internal/base/grpccodec"
)

func TestExpandingReaderHoldsNoBufferBetweenReads(t *testing.T) {
	var original []byte
	for index := range 500 {
		original = fmt.Appendf(original, "container/%08d;", index)
	}
	buffers := newExpansionBuffers()
	newReader := func(compressed []byte) io.Reader {
		return &expandingReader{compressed: compressed, remainingBytes: grpccodec.MeasureExpandedBatch(compressed), buffers: buffers}
	}
	compressed := new(grpccodec.BatchCompressor).Compress(bytes.Clone(original))
	require.True(t, grpccodec.IsCompressedBatch(compressed))
	require.NoError(t, iotest.TestReader(newReader(compressed), original))

	compressed[len(compressed)-2] ^= 1 // This byte belongs to the checksum.
	_, err := io.ReadAll(newReader(compressed))
	require.ErrorContains(t, err, "BatchRequest.compressed is invalid")
	require.Len(t, buffers, expansionBufferCount)
}
