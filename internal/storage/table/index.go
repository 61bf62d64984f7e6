package table

import (
	"bytes"
	"encoding/binary"
	"sort"

	"github.com/cockroachdb/crlib/crbytes"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/sys/prefetch"
)

// An index takes about five bytes per block, in memory as on disk. It is the table's last key,
// the groups (both with a length prefix) and an entry per block. An entry has the block's
// separator, which is the shortest prefix of its first key above all earlier keys:
//
//	byte     16 times the bytes to drop from the previous separator, plus the bytes to append;
//	         or longEntryMarker, and both as uvarints
//	the bytes to append
//	uvarint  the block's size in frameUnits
//
// The first entry of a group appends to an empty separator. A group is two uint32: the
// offset of that entry, and that of its block in frameUnits.
const (
	blocksPerGroup  = 64
	groupBytes      = 8
	longEntryMarker = 0xff
)

// extent is the position of a frame in its file.
type extent struct {
	offset    int64
	byteCount int
}

func (e extent) getEnd() int64 { return e.offset + int64(e.byteCount) }

type indexBuilder struct {
	groups, entries []byte
	separator       []byte
	blockCount      int
}

// add records the next block.
func (builder *indexBuilder) add(separator []byte, block extent) {
	if builder.blockCount%blocksPerGroup == 0 {
		builder.groups = binary.LittleEndian.AppendUint32(builder.groups, uint32(len(builder.entries)))
		builder.groups = binary.LittleEndian.AppendUint32(builder.groups, uint32(block.offset/frameUnit))
		builder.separator = builder.separator[:0]
	}
	builder.blockCount++
	sharedBytes := crbytes.CommonPrefix(builder.separator, separator)
	droppedBytes, suffix := len(builder.separator)-sharedBytes, separator[sharedBytes:]
	entries := builder.entries
	if droppedBytes < 15 && len(suffix) < 16 {
		entries = append(entries, byte(16*droppedBytes+len(suffix)))
	} else {
		entries = binary.AppendUvarint(binary.AppendUvarint(append(entries, longEntryMarker), uint64(droppedBytes)), uint64(len(suffix)))
	}
	builder.entries = binary.AppendUvarint(append(entries, suffix...), uint64(block.byteCount/frameUnit))
	builder.separator = append(builder.separator[:sharedBytes], suffix...)
}

func (builder *indexBuilder) encode(lastKey []byte) []byte {
	return append(kv.AppendField(kv.AppendField(nil, lastKey), builder.groups), builder.entries...)
}

// index finds the block of a key. It is immutable.
type index struct {
	// firstKey is also the first separator.
	firstKey, lastKey []byte
	groups, entries   []byte
	// abbreviations has, for each group, the eight bytes of its first separator that follow the
	// prefixBytes that all keys share. Searching those takes a third of the cache misses.
	abbreviations []uint64
	prefixBytes   int
}

// decodeIndex retains data, whose checksum has been verified.
func decodeIndex(data []byte) (decoded index) {
	decoded.lastKey, data, _ = kv.CutField(data)
	decoded.groups, decoded.entries, _ = kv.CutField(data)
	_, decoded.firstKey, _ = cutSeparator(decoded.entries)
	decoded.prefixBytes = crbytes.CommonPrefix(decoded.firstKey, decoded.lastKey)
	decoded.abbreviations = make([]uint64, len(decoded.groups)/groupBytes)
	for groupIndex := range decoded.abbreviations {
		decoded.abbreviations[groupIndex] = decoded.abbreviateKey(decoded.getFirstSeparator(groupIndex))
	}
	return decoded
}

// abbreviateKey keeps the order of keys within the bounds of the table, except that it may make them equal.
func (x *index) abbreviateKey(key []byte) uint64 {
	var padded [8]byte
	copy(padded[:], key[x.prefixBytes:])
	return binary.BigEndian.Uint64(padded[:])
}

func (x *index) getFirstSeparator(groupIndex int) []byte {
	_, separator, _ := cutSeparator(x.entries[x.getEntryOffset(groupIndex):])
	return separator
}

// cutSeparator splits an entry before the size of its block.
func cutSeparator(entries []byte) (droppedBytes int, suffix, rest []byte) {
	droppedBytes, suffixBytes, rest := int(entries[0]/16), int(entries[0]%16), entries[1:]
	if entries[0] == longEntryMarker {
		droppedBytes, rest = cutUvarint(rest)
		suffixBytes, rest = cutUvarint(rest)
	}
	return droppedBytes, rest[:suffixBytes], rest[suffixBytes:]
}

// getEntryOffset returns where the entries of a group start. groupIndex may be one past the last.
func (x *index) getEntryOffset(groupIndex int) int {
	if groupIndex*groupBytes == len(x.groups) {
		return len(x.entries)
	}
	return int(binary.LittleEndian.Uint32(x.groups[groupIndex*groupBytes:]))
}

// getBlockOffset returns where the first block of a group starts.
func (x *index) getBlockOffset(groupIndex int) int64 {
	return int64(binary.LittleEndian.Uint32(x.groups[groupIndex*groupBytes+4:])) * frameUnit
}

// findBlockBefore returns the block that ends at offset, which is the start of any block but the first.
func (x *index) findBlockBefore(offset int64) extent {
	groupIndex := sort.Search(len(x.abbreviations)-1, func(previousIndex int) bool { return x.getBlockOffset(previousIndex+1) >= offset })
	entries, found := x.entries[x.getEntryOffset(groupIndex):], extent{offset: x.getBlockOffset(groupIndex)}
	for found.getEnd() < offset {
		var unitCount int
		_, _, entries = cutSeparator(entries)
		unitCount, entries = cutUvarint(entries)
		found = extent{offset: found.getEnd(), byteCount: unitCount * frameUnit}
	}
	return found
}

// findBlock returns the last block whose separator is not above key, or else the first block.
func (x *index) findBlock(key []byte) extent {
	if bytes.Compare(key, x.firstKey) < 0 {
		key = x.firstKey
	} else if bytes.Compare(key, x.lastKey) > 0 {
		key = x.lastKey
	}
	abbreviation := x.abbreviateKey(key)
	groupIndex := sort.Search(len(x.abbreviations)-1, func(previousIndex int) bool {
		next := x.abbreviations[previousIndex+1]
		return next > abbreviation || next == abbreviation && bytes.Compare(x.getFirstSeparator(previousIndex+1), key) > 0
	})
	entries := x.entries[x.getEntryOffset(groupIndex):x.getEntryOffset(groupIndex+1)]
	prefetch.Slice(entries)
	found := extent{offset: x.getBlockOffset(groupIndex)}
	// The separator of found has separatorBytes, of which matchedBytes are a prefix of key.
	var separatorBytes, matchedBytes int
	for len(entries) > 0 {
		droppedBytes, suffix, rest := cutSeparator(entries)
		sharedBytes := separatorBytes - droppedBytes
		// A separator that shares more than matchedBytes is below key for the same reason as the previous one.
		if found.byteCount > 0 && (sharedBytes < matchedBytes || sharedBytes == matchedBytes && bytes.Compare(suffix, key[matchedBytes:]) > 0) {
			break
		}
		if separatorBytes = sharedBytes + len(suffix); sharedBytes == matchedBytes {
			matchedBytes += crbytes.CommonPrefix(suffix, key[matchedBytes:])
		}
		var unitCount int
		unitCount, entries = cutUvarint(rest)
		found = extent{offset: found.getEnd(), byteCount: unitCount * frameUnit}
	}
	return found
}
