package wire

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/minio/minlz"
)

// generateRows returns size bytes that compress to about half.
func generateRows(size int) []byte {
	random := rand.New(rand.NewPCG(1, 2))
	var data []byte
	for len(data) < size {
		data = fmt.Appendf(data, `{"shipment":"%x","status":"in transit","weight":%d}`, random.Uint64(), random.Uint32())
	}
	return data[:size]
}

func TestEncoderFaultLosesNoData(t *testing.T) {
	faultyEncoders := map[string]BlockEncoder{
		"error": func([]byte, []byte, int) ([]byte, error) { return nil, errors.New("injected") },
		"wrong bytes": func(buffer, data []byte, level int) ([]byte, error) {
			return minlz.Encode(buffer, bytes.Replace(data, []byte("transit"), []byte("transib"), 1), level)
		},
		"invalid block": func(buffer, data []byte, level int) ([]byte, error) {
			block, err := minlz.Encode(buffer, data, level)
			return block[:len(block)-1], err
		},
	}
	data := generateRows(minlz.MaxBlockSize + 1000)
	for name, encode := range faultyEncoders {
		scratch := Scratch{Encoder: encode}
		if decoded, err := scratch.Decompress(scratch.Compress(nil, data)); err != nil || !bytes.Equal(decoded, data) {
			t.Errorf("%s: the decoded bytes differ, error %v", name, err)
		}
	}
}

// To the caller, a changed input byte is the same as a decoder fault.
func TestDecompressNeverReturnsWrongBytes(t *testing.T) {
	scratch, data := Scratch{}, generateRows(2000)
	compressed := scratch.Compress(nil, data)
	for index := range compressed {
		damaged := bytes.Clone(compressed)
		damaged[index] ^= 1
		if decoded, err := scratch.Decompress(damaged); err == nil && !bytes.Equal(decoded, data) {
			t.Fatalf("a flipped bit at index %d gives wrong bytes and no error", index)
		}
	}
}

func TestBlocksWithoutHeaderAreDecompressed(t *testing.T) {
	scratch, data := Scratch{}, generateRows(2000)
	if decoded, err := scratch.Decompress(scratch.Compress(nil, data)[headerBytes:]); err != nil || !bytes.Equal(decoded, data) {
		t.Errorf("the decoded bytes differ, error %v", err)
	}
}

func TestNewerCompressionFormatIsRefused(t *testing.T) {
	scratch := Scratch{}
	compressed := scratch.Clone().Compress(nil, generateRows(2000))
	compressed[1]++
	if _, err := scratch.Decompress(compressed); err == nil || !strings.Contains(err.Error(), "newer version") {
		t.Errorf("error %v, expected one that names a newer version", err)
	}
}

func BenchmarkCompression(b *testing.B) {
	data := generateRows(16 << 10)
	b.Run("unverified encode", func(b *testing.B) {
		var block []byte
		for b.Loop() {
			block, _ = minlz.Encode(block[:cap(block)], data, minlz.LevelFastest) // The size is valid.
			_ = bytes.Clone(block)
		}
	})
	scratch := Scratch{}
	compressed := scratch.Compress(nil, data)
	b.Run("compress", func(b *testing.B) {
		for b.Loop() {
			scratch.Compress(nil, data)
		}
	})
	b.Run("decompress", func(b *testing.B) {
		for b.Loop() {
			if _, err := scratch.Decompress(compressed); err != nil {
				b.Fatal(err)
			}
		}
	})
}
