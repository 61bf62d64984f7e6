package kv

import (
	"bytes"
	"encoding/binary"

	"github.com/cespare/xxhash/v2"
)

// ReadMark is the key of a system row whose version says when a commit last depended on a key or a range without writing it.
// It has the form of a tombstone's key, so it is on the shard of what was read and is swept with the tombstones.
// A mark is written by an Add, which lets the readers of one key commit concurrently.
//
// A range is marked as a superset, so that a key has a fixed number of marks: its hash tag if it lies
// within one, and otherwise the longest prefix of markedPrefixLengths that all of its keys share.
type ReadMark [tombstoneKeyBytes]byte

// markedPrefixLengths descends to zero. Each element adds a condition per key to `reconcile apply`, which must stay below MaxMessageBytes.
var markedPrefixLengths = [...]int{12, 4, 0}

// These offsets of the hashes continue those of a key's tombstone and receipt.
const (
	keyMarkOffset = iota + 2
	tagMarkOffset
	prefixMarkOffset
)

func newReadMark(tagHash uint64, content []byte, offset uint64) (mark ReadMark) {
	binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(append(mark[:0], tombstonePrefix...), tagHash), xxhash.Sum64(content)-offset)
	return mark
}

// NewKeyReadMark returns the mark that a read of key writes.
func NewKeyReadMark(key []byte) ReadMark { return newReadMark(hashTag(key), key, keyMarkOffset) }

// NewRangeReadMark returns the mark that a read of keys writes on shard.
func NewRangeReadMark(keys Range, shard ShardID, shardCount int) ReadMark {
	if owner, hasTag := ShardOfRange(keys, shardCount); hasTag && owner == shard {
		return newReadMark(hashTag(keys.Start), nil, tagMarkOffset)
	}
	var prefix []byte
	for _, length := range markedPrefixLengths {
		if length > len(keys.Start) {
			continue
		}
		prefix = keys.Start[:length]
		if end := PrefixRange(prefix).End; len(end) == 0 || len(keys.End) > 0 && bytes.Compare(keys.End, end) <= 0 {
			break
		}
	}
	return newReadMark(uint64(shard), prefix, prefixMarkOffset)
}

// ListReadMarks returns every mark that a read of key, or of a range with key, can write on the shard of key.
func ListReadMarks(key []byte, shardCount int) []ReadMark {
	marks := append(make([]ReadMark, 0, 2+len(markedPrefixLengths)), NewKeyReadMark(key))
	if _, prefixLength := findHashTag(key); prefixLength > 0 {
		marks = append(marks, newReadMark(hashTag(key), nil, tagMarkOffset))
	}
	shard := ShardOfKey(key, shardCount)
	for _, length := range markedPrefixLengths {
		if length <= len(key) {
			marks = append(marks, newReadMark(uint64(shard), key[:length], prefixMarkOffset))
		}
	}
	return marks
}

// WithReadMarks returns list, which is for shard, followed by the marks of the client keys of readKeys that
// list does not write, and of the client ranges of readRanges. It does not modify the backing array of list.
func (list Mutations) WithReadMarks(readKeys [][]byte, readRanges []Range, shard ShardID, shardCount int) Mutations {
	if len(readKeys)+len(readRanges) == 0 {
		return list
	}
	// The version of a written key, or of its tombstone, says the same as its mark.
	isOmitted := map[ReadMark]bool{}
	for mutation := range list.All() {
		isOmitted[NewKeyReadMark(mutation.Key)] = true
	}
	extended, operand := list[:len(list):len(list)], UnboundedOperand(1).Append(nil)
	addMark := func(mark ReadMark) {
		if !isOmitted[mark] {
			extended, isOmitted[mark] = extended.Append(Mutation{Kind: Add, Key: mark[:], Payload: operand}), true
		}
	}
	for _, key := range readKeys {
		if !IsSystemKey(key) {
			addMark(NewKeyReadMark(key))
		}
	}
	for _, keys := range readRanges {
		if !IsSystemKey(keys.Start) {
			addMark(NewRangeReadMark(keys, shard, shardCount))
		}
	}
	return extended
}
