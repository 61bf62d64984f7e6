package table

import (
	"bytes"

	"github.com/cespare/xxhash/v2"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/sys/background"
)

// A filter is a Bloom filter that sets bits of one cache line per entry, so that a probe is one cache miss.
// It has all keys, and with fewer bits their tag prefixes: a key up to its first closing brace,
// which ends its hash tag. Most short scans are of one such prefix.
//
// At 11 bits per key, false positives are about 0.6% for keys and 11% for prefixes.
type filter []byte

const (
	filterLineBytes  = 64
	keyProbeCount    = 7
	prefixProbeCount = 3
	// hashesPerStep is inserted in about 0.2 ms.
	hashesPerStep = 16 << 10
)

// KeyHash is the form of a key that filters take. It is part of the disk format.
type KeyHash uint32

// HashKey uses the high half of the hash, since the keys of a shard may agree in its low bits.
func HashKey(key []byte) KeyHash { return KeyHash(xxhash.Sum64(key) >> 32) }

// getTagPrefix returns an empty slice if key has no tag prefix.
func getTagPrefix(key []byte) []byte { return key[:bytes.IndexByte(key, '}')+1] }

// HashTagPrefix returns the hash of the tag prefix that all keys of r have, or false if there is none.
func HashTagPrefix(r kv.Range) (KeyHash, bool) {
	prefix := getTagPrefix(r.Start)
	return HashKey(prefix), len(prefix) > 0 && len(r.End) > 0 && bytes.Compare(r.End, kv.PrefixRange(prefix).End) <= 0
}

// deriveProbes returns keyProbeCount bit indexes of nine bits each.
func (hash KeyHash) deriveProbes() uint64 {
	mixed := (uint64(hash) + 1) * 0x9e3779b97f4a7c15
	mixed = (mixed ^ mixed>>32) * 0xd6e8feb86659fd93
	return mixed ^ mixed>>32
}

type filterBuilder struct {
	keys, prefixes []KeyHash
}

// add records key, which follows previousKey.
func (builder *filterBuilder) add(key, previousKey []byte) {
	builder.keys = append(builder.keys, HashKey(key))
	// The bits of a key that is its own prefix include those of the prefix.
	if prefix := getTagPrefix(key); len(prefix) < len(key) && !bytes.HasPrefix(previousKey, prefix) {
		builder.prefixes = append(builder.prefixes, HashKey(prefix))
	}
}

func (builder *filterBuilder) build(bitsPerKey int) filter {
	bitCount := (len(builder.keys) + len(builder.prefixes)*prefixProbeCount/keyProbeCount) * bitsPerKey
	built := make(filter, (bitCount/8/filterLineBytes+1)*filterLineBytes)
	built.insert(builder.keys, keyProbeCount)
	built.insert(builder.prefixes, prefixProbeCount)
	return built
}

func (f filter) insert(hashes []KeyHash, probeCount int) {
	var yielder background.Yielder
	for index, hash := range hashes {
		if (index+1)%hashesPerStep == 0 {
			yielder.Yield()
		}
		line, probes := f.getLine(hash), hash.deriveProbes()
		for range probeCount {
			line[probes/8%filterLineBytes] |= 1 << (probes % 8)
			probes >>= 9
		}
	}
}

func (f filter) getLine(hash KeyHash) *[filterLineBytes]byte {
	lineIndex := uint64(hash) * uint64(len(f)/filterLineBytes) >> 32
	return (*[filterLineBytes]byte)(f[lineIndex*filterLineBytes:])
}

// mayContain has no branch that depends on f, so the cache misses of consecutive calls overlap.
func (f filter) mayContain(hash KeyHash, probeCount int) bool {
	line, probes, result := f.getLine(hash), hash.deriveProbes(), byte(1)
	for range probeCount {
		result &= line[probes/8%filterLineBytes] >> (probes % 8)
		probes >>= 9
	}
	return result != 0
}
