package table

import (
	"bytes"
	"encoding/binary"
)

// A key block is a block without its payloads. It exists only in the Cache, where it takes about a thirtieth
// of the block's memory. It tells a short scan that a sparse table has no key in its range, which saves the read.
const maxKeyBlockBytes = 2 << 10

// cacheKeyBlock adds the key block of the frame whose content is block, unless it is cached or too large.
func (t *Table) cacheKeyBlock(frame extent, block []byte) {
	id := blockID{t.id, frame.offset}
	if t.cache.keyBlocks.get(id) != nil {
		return
	}
	keys := make([]byte, blockHeaderBytes, maxKeyBlockBytes)
	for unread := block[blockHeaderBytes:]; len(unread) > 0; {
		sharedBytes, suffix, header, rest := cutEntry(unread)
		keys = binary.AppendUvarint(binary.AppendUvarint(keys, uint64(sharedBytes)), uint64(len(suffix)))
		if keys, unread = append(append(keys, 0), suffix...), rest[header/kindCount:]; len(keys) > maxKeyBlockBytes {
			return
		}
	}
	t.cache.addKeyBlock(id, frame.byteCount, keys)
}

// FindCachedKey returns the lowest key of t that is not below start, if key blocks tell it. The result may lie in buffer.
func (t *Table) FindCachedKey(start, buffer []byte) ([]byte, bool) {
	if bytes.Compare(start, t.index.firstKey) <= 0 {
		return t.index.firstKey, true
	}
	cursor := blockCursor{key: buffer[:0]}
	for offset := t.index.findBlock(start).offset; ; {
		cached := t.cache.keyBlocks.get(blockID{t.id, offset})
		if cached == nil {
			return nil, false
		}
		if cursor.reset(cached.data); cursor.seek(start) {
			return cursor.key, true
		}
		offset += int64(cached.frameBytes)
	}
}
