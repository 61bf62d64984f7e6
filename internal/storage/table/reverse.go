package table

import (
	"bytes"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

// reverseState is the part of an Iterator that reads backwards. A key can only be
// decoded from the previous one, so the entries of a block are expanded together.
type reverseState struct {
	isEnabled bool
	// start is the inclusive lower bound, and startOffset the offset of its block.
	start       []byte
	startOffset int64
	// entries are the unread ones of the open block, in ascending order. keys has their keys, concatenated.
	entries []expandedEntry
	keys    []byte
	// content is the open block from its first entry on.
	content []byte
}

// expandedEntry has an offset in reverseState.keys, and two in reverseState.content.
type expandedEntry struct {
	keyStart, payloadStart, payloadEnd int
	kind                               kv.MutationKind
}

// NewReverseIterator returns an Iterator of keys, which it retains, for Batch.AddLast, SeekLast and Previous.
func (t *Table) NewReverseIterator(keys kv.Range) *Iterator {
	it := t.NewIterator(keys.End, RandomAccess)
	it.reverse.isEnabled, it.reverse.start, it.reverse.startOffset = true, keys.Start, t.index.findBlock(keys.Start).offset
	return it
}

// AddLast selects the block for the SeekLast of iterator, which must follow Read.
func (batch *Batch) AddLast(iterator *Iterator) {
	if len(iterator.end) == 0 {
		batch.Add(iterator, iterator.table.index.lastKey)
	} else {
		batch.Add(iterator, iterator.end)
	}
}

// SeekLast moves to the last entry of the range, and returns false if there is none.
func (it *Iterator) SeekLast() bool { return it.expandBlock() && it.Previous() }

// Previous moves to the previous entry of the range, and returns false if there is none.
func (it *Iterator) Previous() bool {
	state := &it.reverse
	for len(state.entries) == 0 {
		if it.block.offset <= state.startOffset {
			return false
		}
		if it.selectBlock(it.table.index.findBlockBefore(it.block.offset)); !it.expandBlock() {
			return false
		}
	}
	entry := state.entries[len(state.entries)-1]
	it.cursor.key = append(it.cursor.key[:0], state.keys[entry.keyStart:]...)
	it.cursor.kind, it.cursor.payload = entry.kind, state.content[entry.payloadStart:entry.payloadEnd:entry.payloadEnd]
	state.entries, state.keys = state.entries[:len(state.entries)-1], state.keys[:entry.keyStart]
	return true
}

// expandBlock opens the current block and lists its entries within the range. It returns false after an error.
func (it *Iterator) expandBlock() bool {
	if !it.openBlock() {
		return false
	}
	state, cursor := &it.reverse, &it.cursor
	state.content = cursor.unread
	for ok := cursor.seek(state.start); ok && (len(it.end) == 0 || bytes.Compare(cursor.key, it.end) < 0); ok = cursor.next() {
		payloadEnd := len(state.content) - len(cursor.unread)
		state.entries = append(state.entries, expandedEntry{len(state.keys), payloadEnd - len(cursor.payload), payloadEnd, cursor.kind})
		state.keys = append(state.keys, cursor.key...)
	}
	return true
}

// planReverseRead sets window to a read that ends with the current block, and starts earlier unless it is the first.
func (it *Iterator) planReverseRead() {
	length := it.block.byteCount
	if len(it.window.Data) > 0 {
		length = max(length, int(min(int64(it.computeReadAheadBytes()), it.block.getEnd()-it.reverse.startOffset)))
	}
	it.window.File, it.window.Offset, it.window.Length, it.window.Data = it.table.file, it.block.getEnd()-int64(length), length, nil
}

// takeBuffers returns an empty state with the memory of state, unless long keys have enlarged that.
func (state *reverseState) takeBuffers() reverseState {
	if cap(state.keys) > 2*maxCachedBlockBytes {
		return reverseState{}
	}
	return reverseState{entries: state.entries[:0], keys: state.keys[:0]}
}
