package table

import (
	"cmp"
	"errors"
	"slices"
	"testing"

	"github.com/minio/minlz"
)

func verifyInParts(encoded []byte, partBytes int) (err error) {
	var verifier Verifier
	for part := range slices.Chunk(encoded, partBytes) {
		err = cmp.Or(err, verifier.Append(part))
	}
	return cmp.Or(err, verifier.Finish())
}

func TestVerifierChecksEveryFrameForAnyPartSize(t *testing.T) {
	encoded := encodeTable(t, newChanges(500), minlz.Encode)
	for _, partBytes := range []int{1, 3, frameHeaderBytes, frameUnit - 1, frameUnit, 777, len(encoded)} {
		if err := verifyInParts(encoded, partBytes); err != nil {
			t.Errorf("parts of %d bytes: %v", partBytes, err)
		}
		if err := verifyInParts(encoded[:len(encoded)-1], partBytes); !errors.Is(err, ErrCorrupt) {
			t.Errorf("parts of %d bytes: a truncated table gives %v, expected ErrCorrupt", partBytes, err)
		}
		for offset := 0; offset < len(encoded); offset += getFrameBytes(encoded[offset:]) {
			damaged := slices.Clone(encoded)
			damaged[offset]++
			if err := verifyInParts(damaged, partBytes); !errors.Is(err, ErrCorrupt) {
				t.Errorf("parts of %d bytes: damage at offset %d gives %v, expected ErrCorrupt", partBytes, offset, err)
			}
		}
	}
}
