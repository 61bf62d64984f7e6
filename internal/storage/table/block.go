package table

import (
	"bytes"
	"encoding/binary"

	"github.com/cockroachdb/crlib/crbytes"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/storage"
)

// A block is the version of its first entry as a uint64, and then entries:
//
//	uvarint  length of the prefix that the key shares with the previous one
//	uvarint  length of the rest of the key
//	uvarint  four times the length of the payload, plus the kv.MutationKind
//	the rest of the key
//	payload: the version less that of the block as a varint, then a Put's value or an Add's amount as a varint
const (
	// A lookup decompresses a block and searches it from its start, so both bounds limit its CPU time.
	targetBlockBytes   = 10 << 10
	maxBlockEntryCount = 128
	blockHeaderBytes   = 8
	kindCount          = 4
)

// blockBuilder encodes one block at a time.
type blockBuilder struct {
	data       []byte
	entryCount int
	version    kv.Timestamp
}

// add appends change, whose key follows previousKey.
func (builder *blockBuilder) add(change *storage.Change, previousKey []byte) {
	sharedBytes := 0
	if builder.entryCount++; builder.entryCount == 1 {
		builder.version = change.Version
		builder.data = binary.LittleEndian.AppendUint64(builder.data[:0], uint64(change.Version))
	} else {
		sharedBytes = crbytes.CommonPrefix(previousKey, change.Key)
	}
	var buffer [2 * binary.MaxVarintLen64]byte
	var value []byte
	numbers := binary.AppendVarint(buffer[:0], int64(change.Version-builder.version))
	if change.Kind == kv.Add {
		numbers = binary.AppendVarint(numbers, change.Amount)
	}
	if change.Kind == kv.Put {
		value = change.Value
	}
	data := binary.AppendUvarint(builder.data, uint64(sharedBytes))
	data = binary.AppendUvarint(data, uint64(len(change.Key)-sharedBytes))
	data = binary.AppendUvarint(data, uint64(len(numbers)+len(value))*kindCount+uint64(change.Kind))
	builder.data = append(append(append(data, change.Key[sharedBytes:]...), numbers...), value...)
}

func (builder *blockBuilder) isFull() bool {
	return len(builder.data) >= targetBlockBytes || builder.entryCount >= maxBlockEntryCount
}

// blockCursor reads the entries of a block whose checksum has been verified.
type blockCursor struct {
	version kv.Timestamp
	// unread follows the current entry, which key, kind and payload describe.
	unread  []byte
	key     []byte
	kind    kv.MutationKind
	payload []byte
}

// reset moves before the first entry of block.
func (cursor *blockCursor) reset(block []byte) {
	cursor.version, cursor.unread = kv.Timestamp(binary.LittleEndian.Uint64(block)), block[blockHeaderBytes:]
}

// next returns false at the end of the block.
func (cursor *blockCursor) next() bool {
	if len(cursor.unread) == 0 {
		return false
	}
	sharedBytes, suffix, header, rest := cutEntry(cursor.unread)
	cursor.key = append(cursor.key[:sharedBytes], suffix...)
	end := header / kindCount
	cursor.kind, cursor.payload, cursor.unread = kv.MutationKind(header%kindCount), rest[:end:end], rest[end:]
	return true
}

// seek advances to the first later entry that is not below key, and returns false if there is none.
func (cursor *blockCursor) seek(key []byte) bool {
	if !cursor.next() {
		return false
	}
	if bytes.Compare(cursor.key, key) >= 0 {
		return true
	}
	// The entries on the way are below key, and are not rebuilt. matchedBytes of the last one are a prefix of key.
	matchedBytes := crbytes.CommonPrefix(cursor.key, key)
	for len(cursor.unread) > 0 {
		sharedBytes, suffix, header, rest := cutEntry(cursor.unread)
		if sharedBytes < matchedBytes || sharedBytes == matchedBytes && bytes.Compare(suffix, key[matchedBytes:]) >= 0 {
			cursor.key = append(cursor.key[:0], key[:sharedBytes]...)
			return cursor.next()
		}
		if cursor.unread = rest[header/kindCount:]; sharedBytes == matchedBytes {
			matchedBytes += crbytes.CommonPrefix(suffix, key[matchedBytes:])
		}
	}
	return false
}

// cutEntry splits the first entry of data before its payload.
func cutEntry(data []byte) (sharedBytes int, suffix []byte, header int, rest []byte) {
	sharedBytes, data = cutUvarint(data)
	suffixBytes, data := cutUvarint(data)
	header, data = cutUvarint(data)
	return sharedBytes, data[:suffixBytes], header, data[suffixBytes:]
}

func (cursor *blockCursor) readChange(change *storage.Change) {
	versionOffset, length := binary.Varint(cursor.payload)
	change.Kind, change.Key, change.Version = cursor.kind, cursor.key, cursor.version+kv.Timestamp(versionOffset)
	change.Value, change.Amount = nil, 0
	if cursor.kind == kv.Add {
		change.Amount, _ = binary.Varint(cursor.payload[length:])
	}
	if cursor.kind == kv.Put {
		change.Value = cursor.payload[length:]
	}
}

// cutUvarint splits a well-formed uvarint off data. Unlike binary.Uvarint, it checks nothing.
func cutUvarint(data []byte) (value int, rest []byte) {
	for index := 0; ; index++ {
		if value |= int(data[index]&0x7f) << (7 * index); data[index] < 0x80 {
			return value, data[index+1:]
		}
	}
}
