package wire_test

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/jinhai-freight/plimsoll/internal/wire"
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
