package recordfile

import (
	"bytes"
	"errors"
	"testing"

	"github.com/klauspost/compress/zstd"
)

// InjectEncoderFault makes frames that contain pattern decode to other bytes, without
// an error: the encoder and the decoder get different dictionaries. The test must not be parallel.
func InjectEncoderFault(t *testing.T, pattern []byte) {
	encoder, encoderErr := zstd.NewWriter(nil, zstd.WithEncoderCRC(false), zstd.WithEncoderDictRaw(1, pattern))
	decoder, decoderErr := zstd.NewReader(nil, zstd.WithDecoderDictRaw(1, bytes.Repeat([]byte{0}, len(pattern))))
	if err := errors.Join(encoderErr, decoderErr); err != nil {
		t.Fatal(err)
	}
	originalEncoder, originalDecoder := getEncoder, getDecoder
	t.Cleanup(func() { getEncoder, getDecoder = originalEncoder, originalDecoder })
	getEncoder, getDecoder = func() *zstd.Encoder { return encoder }, func() *zstd.Decoder { return decoder }
}
