package kv

import (
	"bytes"
	"encoding/binary"
	"slices"
	"strconv"

	"github.com/cespare/xxhash/v2"
)

// ReadMark is the key of a system row whose version says when a commit last depended on a key or a range without writing it.
// It has the form of a tombstone's key, so it is on the shard of what was read and is swept with the tombstones.
// A mark is written by an Add, which lets the readers of one key commit concurrently.
//
// A mark covers a superset of what was read, which can only report a read that did not happen. So a key has a fixed
// number of marks, a commit writes at most MaxReadMarksPerCommit on a shard, and a shard stores at most readMarkSlotCount.
type ReadMark [tombstoneKeyBytes]byte

const (
	// MaxReadMarksPerCommit keeps a commit's marks far below the size from which gateways must count a write as large.
	MaxReadMarksPerCommit = 32
	readMarkSlotCount     = 1 << 22
)

// ReadMarkLevel is the precision of a mark. A higher level covers more keys.
type ReadMarkLevel uint8

// The levels cover a key, a hash tag, the keys that share a prefix of markedPrefixLengths, and at last a whole shard.
// Each adds a condition per key to `reconcile apply`, which must stay below MaxMessageBytes.
const (
	KeyReadMarkLevel ReadMarkLevel = iota
	tagReadMarkLevel
	longPrefixReadMarkLevel
	shortPrefixReadMarkLevel
	ShardReadMarkLevel
)

var markedPrefixLengths = [...]int{longPrefixReadMarkLevel: 12, shortPrefixReadMarkLevel: 4, ShardReadMarkLevel: 0}

// readScope describes a key or a range that a commit has read.
type readScope struct {
	// prefix is shared by all of its keys.
	prefix []byte
	// isKey means that prefix is the only key, and hasTag that all keys have the hash tag tag.
	isKey, hasTag bool
	tag           []byte
}

func newKeyScope(key []byte) readScope {
	tag, prefixLength := findHashTag(key)
	return readScope{prefix: key, isKey: true, hasTag: prefixLength > 0, tag: tag}
}

func newRangeScope(keys Range, shard ShardID, shardCount int) (scope readScope) {
	if owner, hasTag := ShardOfRange(keys, shardCount); hasTag && owner == shard {
		scope.tag, _ = findHashTag(keys.Start)
		scope.hasTag = true
	}
	for _, length := range markedPrefixLengths[longPrefixReadMarkLevel:] {
		scope.prefix = keys.Start[:min(length, len(keys.Start))]
		if end := PrefixRange(scope.prefix).End; len(end) == 0 || len(keys.End) > 0 && bytes.Compare(keys.End, end) <= 0 {
			break
		}
	}
	return scope
}

// getMark returns the most precise mark on shard, of level or a higher one, that covers scope.
func (scope readScope) getMark(level ReadMarkLevel, shard ShardID) ReadMark {
	switch {
	case level == KeyReadMarkLevel && scope.isKey:
		return newReadMark(shard, KeyReadMarkLevel, scope.prefix)
	case level <= tagReadMarkLevel && scope.hasTag:
		return newReadMark(shard, tagReadMarkLevel, scope.tag)
	}
	level = max(level, longPrefixReadMarkLevel)
	for markedPrefixLengths[level] > len(scope.prefix) {
		level++
	}
	return newReadMark(shard, level, scope.prefix[:markedPrefixLengths[level]])
}

func newReadMark(shard ShardID, level ReadMarkLevel, content []byte) ReadMark {
	return encodeReadMark(shard, (xxhash.Sum64(content)+uint64(level))%readMarkSlotCount)
}

// NewHistoryReadMark returns the mark that covers all keys, but only for the lost transactions of one fork and kind of exporter. Only `reconcile apply` writes it.
func NewHistoryReadMark(fork Timestamp, isOnlyFromStandby bool) ReadMark {
	content := strconv.AppendBool(binary.BigEndian.AppendUint64(nil, uint64(fork)), isOnlyFromStandby)
	return encodeReadMark(0, xxhash.Sum64(content)|readMarkSlotCount)
}

func encodeReadMark(shard ShardID, slot uint64) (mark ReadMark) {
	binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(append(mark[:0], tombstonePrefix...), uint64(shard)), slot)
	return mark
}

// NewKeyReadMark returns the most precise mark that a read of key writes.
func NewKeyReadMark(key []byte, shardCount int) ReadMark {
	return newKeyScope(key).getMark(KeyReadMarkLevel, ShardOfKey(key, shardCount))
}

// NewRangeReadMark returns the most precise mark that a read of keys writes on shard.
func NewRangeReadMark(keys Range, shard ShardID, shardCount int) ReadMark {
	return newRangeScope(keys, shard, shardCount).getMark(KeyReadMarkLevel, shard)
}

// ListReadMarks returns every mark that a read of key, or of a range with key, can write on the shard of key.
func ListReadMarks(key []byte, shardCount int) []ReadMark {
	scope, shard, marks := newKeyScope(key), ShardOfKey(key, shardCount), make([]ReadMark, 0, ShardReadMarkLevel+1)
	for level := range ShardReadMarkLevel + 1 {
		marks = append(marks, scope.getMark(level, shard))
	}
	return slices.Compact(marks)
}

// WithReadMarks returns list, which is for shard, followed by the marks of the client keys of readKeys that list does not write, and of the client
// ranges of readRanges. They have the lowest level from minLevel on at which MaxReadMarksPerCommit suffice. It does not modify the backing array of list.
func (list Mutations) WithReadMarks(readKeys [][]byte, readRanges []Range, minLevel ReadMarkLevel, shard ShardID, shardCount int) Mutations {
	if len(readKeys)+len(readRanges) == 0 {
		return list
	}
	// The version of a written key, or of its tombstone, says the same as its mark.
	isWritten := map[uint64]bool{}
	for mutation := range list.All() {
		isWritten[xxhash.Sum64(mutation.Key)] = true
	}
	var scopes []readScope
	for _, key := range readKeys {
		if !IsSystemKey(key) && !isWritten[xxhash.Sum64(key)] {
			scopes = append(scopes, newKeyScope(key))
		}
	}
	for _, keys := range readRanges {
		if !IsSystemKey(keys.Start) {
			scopes = append(scopes, newRangeScope(keys, shard, shardCount))
		} else if hasPrefix(keys.Start, IndexKeyPrefix) {
			// An index can lead to any row of the shard.
			scopes = append(scopes, readScope{})
		}
	}
	extended, operand := list[:len(list):len(list)], UnboundedOperand(1).Append(nil)
	for _, mark := range selectReadMarks(scopes, minLevel, shard) {
		extended = extended.Append(Mutation{Kind: Add, Key: mark[:], Payload: operand})
	}
	return extended
}

// selectReadMarks returns up to MaxReadMarksPerCommit distinct marks that cover scopes. ShardReadMarkLevel always needs only one.
func selectReadMarks(scopes []readScope, level ReadMarkLevel, shard ShardID) (marks []ReadMark) {
	for _, scope := range scopes {
		mark := scope.getMark(level, shard)
		if slices.Contains(marks, mark) {
			continue
		}
		if len(marks) == MaxReadMarksPerCommit {
			return selectReadMarks(scopes, level+1, shard)
		}
		marks = append(marks, mark)
	}
	return marks
}
