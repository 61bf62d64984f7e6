package wire_test

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

func TestCompressionRoundTripsAcrossBlockBoundaries(t *testing.T) {
	var scratch wire.Scratch
	for _, size := range []int{0, 1, 1000, 8 << 20, 17 << 20} {
		data := make([]byte, size)
		_, _ = rand.NewChaCha8([32]byte{}).Read(data[:size/2]) // Never fails.
		compressed := scratch.Compress([]byte{7}, data)
		decoded, err := scratch.Decompress(compressed[1:])
		if err != nil || compressed[0] != 7 || !bytes.Equal(decoded, data) {
			t.Fatalf("%d bytes: decoded %d bytes, error %v", size, len(decoded), err)
		}
		if _, err := scratch.Decompress(compressed[1:max(len(compressed)-1, 1)]); err == nil && size > 0 {
			t.Fatalf("%d bytes: truncated input is accepted", size)
		}
	}
}

func TestLiteralDataIsDecodedAndVerified(t *testing.T) {
	for _, size := range []int{1, 1000, 17 << 20} {
		data := bytes.Repeat([]byte{7}, size)
		for _, scratch := range []wire.Scratch{{}, {MayAliasInput: true}} {
			encoded := wire.EncodeLiteral(data)
			if decoded, err := scratch.Decompress(encoded); err != nil || !bytes.Equal(decoded, data) {
				t.Fatalf("%d bytes: decoded %d bytes, error %v", size, len(decoded), err)
			}
			encoded[len(encoded)-1]++
			if _, err := scratch.Decompress(encoded); err == nil {
				t.Fatalf("%d bytes: damaged input is accepted", size)
			}
		}
	}
}

// The portable encoder of minlz before v1.2.2 overflowed the offset of this match.
func TestCompressionRoundTripsAMatchAtTheMaximumOffset(t *testing.T) {
	data := make([]byte, 3<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data[1000:1200]) // Never fails.
	copy(data[2_163_688:], data[1000:1200])
	var scratch wire.Scratch
	compressed := scratch.Compress(nil, data)
	if decoded, err := scratch.Decompress(compressed); err != nil || !bytes.Equal(decoded, data) {
		t.Fatalf("the decoded bytes differ, error %v", err)
	}
	if len(compressed) >= len(data) {
		t.Errorf("%d bytes were stored uncompressed, so the encoder is faulty", len(data))
	}
}
