package table

import "github.com/cespare/xxhash/v2"

// A filter is a Bloom filter that sets probeCount bits of one cache line per key, so that a probe is one cache miss.
// Its false positive rate is 0.4% at 12 bits per key, and 0.03% at 20.
type filter []byte

const (
	filterLineBytes = 64
	probeCount      = 7
)

// KeyHash is the form of a key that filters take. It is part of the disk format.
type KeyHash uint32

// HashKey uses the high half of the hash, since the keys of a shard may agree in its low bits.
func HashKey(key []byte) KeyHash { return KeyHash(xxhash.Sum64(key) >> 32) }

// deriveProbes returns probeCount bit indexes of nine bits each.
func (hash KeyHash) deriveProbes() uint64 {
	mixed := (uint64(hash) + 1) * 0x9e3779b97f4a7c15
	mixed = (mixed ^ mixed>>32) * 0xd6e8feb86659fd93
	return mixed ^ mixed>>32
}

func buildFilter(hashes []KeyHash, bitsPerKey int) filter {
	built := make(filter, (len(hashes)*bitsPerKey/8/filterLineBytes+1)*filterLineBytes)
	for _, hash := range hashes {
		line, probes := built.getLine(hash), hash.deriveProbes()
		for range probeCount {
			line[probes/8%filterLineBytes] |= 1 << (probes % 8)
			probes >>= 9
		}
	}
	return built
}

func (f filter) getLine(hash KeyHash) *[filterLineBytes]byte {
	lineIndex := uint64(hash) * uint64(len(f)/filterLineBytes) >> 32
	return (*[filterLineBytes]byte)(f[lineIndex*filterLineBytes:])
}

// mayContain has no branch that depends on f, so the cache misses of consecutive calls overlap.
func (f filter) mayContain(hash KeyHash) bool {
	line, probes, result := f.getLine(hash), hash.deriveProbes(), byte(1)
	for range probeCount {
		result &= line[probes/8%filterLineBytes] >> (probes % 8)
		probes >>= 9
	}
	return result != 0
}
