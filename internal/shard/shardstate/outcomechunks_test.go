package shardstate

import (
	"bytes"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

func TestPackedOutcomesRoundTrip(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var original, restored outcomeTable
		for _, fields := range rapid.SliceOfN(rapid.SliceOfN(rapid.Uint64(), 4, 4), 1, 20).Draw(t, "outcomes") {
			result := outcome{kv.Timestamp(fields[2]), kv.Fingerprint(fields[3])}
			if result.commitTimestamp == 0 {
				result = outcome{}
			}
			original.add(kv.TxnID{High: fields[0], Low: fields[1]}, result)
		}
		packed := packOutcomes(original.journal[:outcomeBytes], original.journal[outcomeBytes:])
		if err := unpackOutcomes(packed, restored.add); err != nil || !bytes.Equal(restored.journal, original.journal) {
			t.Fatalf("unpacking returned %x and %v, expected %x", restored.journal, err, original.journal)
		}
		if err := unpackOutcomes(packed[:len(packed)-1], restored.add); err == nil {
			t.Fatal("a truncated chunk was accepted")
		}
	})
}

func TestNewerOutcomeChunkIsRefused(t *testing.T) {
	if err := unpackOutcomes([]byte{packedFormatVersion + 1}, nil); err == nil || !strings.Contains(err.Error(), "format version 2") {
		t.Fatalf("unpacking returned %v, expected it to name the format version", err)
	}
}
