// Package blockcodec guards compressed data against faults of the encoder and the decoder.
package blockcodec

import (
	"bytes"
	"fmt"
	"hash/crc32"

	"github.com/minio/minlz"
)

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// ComputeChecksum returns the CRC-32C of uncompressed data.
func ComputeChecksum(data []byte) uint32 { return crc32.Checksum(data, castagnoliTable) }

// VerifyChecksum returns an error unless decompressed data has the expected checksum.
func VerifyChecksum(data []byte, expected uint32) error {
	if actual := ComputeChecksum(data); actual != expected {
		return fmt.Errorf("%d decompressed bytes have checksum %08x, expected %08x", len(data), actual, expected)
	}
	return nil
}

// Buffers is the working memory of EncodeVerified.
type Buffers struct{ Encoded, Decoded []byte }

// EncodeVerified writes a MinLZ block to b.Encoded, and reports whether it decodes to data. A checksum alone would
// reveal an encoder fault only after the block has become the only copy. A nil encode means minlz.Encode.
func (b *Buffers) EncodeVerified(encode func(buffer, data []byte, level int) ([]byte, error), data []byte) bool {
	if encode == nil {
		encode = minlz.Encode
	}
	var err error
	if b.Encoded, err = encode(b.Encoded[:cap(b.Encoded)], data, minlz.LevelFastest); err != nil {
		return false
	}
	b.Decoded, err = minlz.Decode(b.Decoded[:cap(b.Decoded)], b.Encoded)
	return err == nil && bytes.Equal(b.Decoded, data)
}
