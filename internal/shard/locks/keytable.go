package locks

import (
	"bytes"
	"hash/maphash"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

// keySeed is random so that clients cannot choose colliding keys. No result depends on it.
var keySeed = maphash.MakeSeed()

// HashKey returns the hash that a KeyTable has for key.
func HashKey(key []byte) uint64 { return maphash.Bytes(keySeed, key) }

const (
	// maxMergedReadCount bounds the search for a read of each written key, which is quadratic.
	maxMergedReadCount = 4
	// maxRetainedKeyCount keeps one large transaction from enlarging a KeyTable for good.
	maxRetainedKeyCount = 1024
)

// KeyTable has the keys of one Claim, parsed and hashed once for all steps of a vote. The zero value is empty.
//
// Invariant: its locks conflict with exactly those that the claim's do. A key that is read and overwritten needs only its exclusive lock.
type KeyTable struct {
	keys   []claimedKey
	ranges kv.RangeSet
	// mutations is the list that keys was parsed from.
	mutations kv.Mutations
}

type claimedKey struct {
	key  []byte
	hash uint64
	// operand is that of an Add.
	operand kv.Operand
	mode    mode
}

// Fill replaces the content by the keys of claim, whose bytes it retains until the next call.
func (k *KeyTable) Fill(claim *Claim) {
	if clear(k.keys); cap(k.keys) > maxRetainedKeyCount {
		k.keys = nil
	}
	k.keys, k.ranges, k.mutations = k.keys[:0], claim.ReadRanges, claim.Mutations
	for _, key := range claim.ReadKeys {
		k.keys = append(k.keys, claimedKey{key: key, hash: HashKey(key), mode: shared})
	}
	mergedCount := min(len(k.keys), maxMergedReadCount)
	for mutation, rest, ok := claim.Mutations.Cut(); ok; mutation, rest, ok = rest.Cut() {
		if mutation.Kind == kv.Add {
			k.keys = append(k.keys, claimedKey{key: mutation.Key, hash: HashKey(mutation.Key), operand: mutation.Operand(), mode: additive})
		} else if !upgradeRead(k.keys[:mergedCount], mutation.Key) {
			k.keys = append(k.keys, claimedKey{key: mutation.Key, hash: HashKey(mutation.Key), mode: exclusive})
		}
	}
}

// hasMutations reports whether mutations is the very list that k was filled from.
func (k *KeyTable) hasMutations(mutations kv.Mutations) bool {
	return len(mutations) == len(k.mutations) && (len(mutations) == 0 || &mutations[0] == &k.mutations[0])
}

// upgradeRead makes the lock on key exclusive, and returns false if reads has none.
func upgradeRead(reads []claimedKey, key []byte) bool {
	for index := range reads {
		if bytes.Equal(reads[index].key, key) {
			reads[index].mode = exclusive
			return true
		}
	}
	return false
}

// ListWrittenHashes yields the hashes of the written keys.
func (k *KeyTable) ListWrittenHashes(yield func(hash uint64) bool) {
	for index := range k.keys {
		if claimed := &k.keys[index]; claimed.mode != shared && !yield(claimed.hash) {
			return
		}
	}
}
