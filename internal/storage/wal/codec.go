package wal

import (
	"encoding/binary"
	"errors"
	"maps"
	"math"
	"math/bits"
	"slices"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

// Flags of an encoded update.
const (
	flagDelete = 1 << iota
	flagReset
	flagHardState
	allFlags = flagDelete | flagReset | flagHardState
)

var errMalformed = errors.New("malformed encoding")

func appendUvarints(buffer []byte, values ...uint64) []byte {
	for _, value := range values {
		buffer = binary.AppendUvarint(buffer, value)
	}
	return buffer
}

// appendBatch encodes batch onto body. For each update it also appends to
// entryOffsets the offset in body at which the update's entries start.
func appendBatch(body []byte, entryOffsets []int, batch Batch) ([]byte, []int) {
	body = appendUvarints(body, uint64(len(batch.Updates)))
	for i := range batch.Updates {
		update := &batch.Updates[i]
		body = appendUpdateHeader(body, update)
		entryOffsets = append(entryOffsets, len(body))
		for j := range update.Entries {
			entry := &update.Entries[j]
			body = appendUvarints(body, entry.Term, uint64(entry.Type), uint64(len(entry.Data)))
			body = append(body, entry.Data...)
		}
	}
	return appendMetadata(body, batch.Metadata), entryOffsets
}

// computeEntrySize returns the number of bytes that appendBatch writes for entry.
func computeEntrySize(entry *Entry) int64 {
	size := len(entry.Data)
	for _, value := range [...]uint64{entry.Term, uint64(entry.Type), uint64(len(entry.Data))} {
		size += (bits.Len64(value|1) + 6) / 7
	}
	return int64(size)
}

func appendUpdateHeader(body []byte, update *Update) []byte {
	body = append(appendUvarints(body, uint64(update.Group)), 0)
	flagsOffset := len(body) - 1
	if update.Delete {
		body[flagsOffset] |= flagDelete
	}
	if reset := update.Reset; reset != nil {
		body[flagsOffset] |= flagReset
		body = appendUvarints(body, reset.ReplicaID, reset.Index, reset.Term)
	}
	if state := update.HardState; state != nil {
		body[flagsOffset] |= flagHardState
		body = appendUvarints(body, state.Term, state.Vote, state.Commit)
	}
	body = appendUvarints(body, uint64(len(update.Entries)))
	if len(update.Entries) > 0 {
		body = appendUvarints(body, update.Entries[0].Index)
	}
	return body
}

func appendMetadata(body []byte, items []Metadata) []byte {
	body = appendUvarints(body, uint64(len(items)))
	for _, item := range items {
		body = append(appendUvarints(body, uint64(len(item.Key))), item.Key...)
		if item.Value == nil {
			body = append(body, 0)
		} else {
			body = append(appendUvarints(body, uint64(len(item.Value))+1), item.Value...)
		}
	}
	return body
}

func appendCheckpoint(body []byte, table *Table) []byte {
	body = appendUvarints(body, table.position, uint64(len(table.groups)))
	for _, state := range table.GetGroups() {
		body = appendUvarints(body, uint64(state.Group), state.ReplicaID,
			state.HardState.Term, state.HardState.Vote, state.HardState.Commit,
			state.FirstIndex, state.LastIndex, uint64(len(state.Terms)))
		for _, start := range state.Terms {
			body = appendUvarints(body, start.Index, start.Term)
		}
	}
	items := make([]Metadata, 0, len(table.metadata))
	for _, key := range slices.Sorted(maps.Keys(table.metadata)) {
		items = append(items, Metadata{Key: key, Value: table.metadata[key]})
	}
	return appendMetadata(body, items)
}

// decoder reads values from data. After the first error it returns zero values,
// so callers check err once. Decoded byte slices alias data.
type decoder struct {
	data   []byte
	offset int
	err    error
}

func (d *decoder) hasMore() bool { return d.err == nil && d.offset < len(d.data) }

// readBounded reads a uvarint of at most limit.
func (d *decoder) readBounded(limit uint64) uint64 {
	value, size := binary.Uvarint(d.data[d.offset:])
	if d.err != nil || size <= 0 || value > limit {
		d.err = errMalformed
		return 0
	}
	d.offset += size
	return value
}

func (d *decoder) readUvarint() uint64 { return d.readBounded(math.MaxUint64) }

// readCount reads a number of items, each of which takes at least one byte.
func (d *decoder) readCount() int { return int(d.readBounded(uint64(len(d.data) - d.offset))) }

// readSize reads an offset or a length within a segment.
func (d *decoder) readSize() int64 { return int64(d.readBounded(math.MaxUint32)) }

func (d *decoder) readGroup() kv.ShardID { return kv.ShardID(d.readBounded(math.MaxUint32)) }

func (d *decoder) readBytes(length int) []byte {
	if d.err != nil || length > len(d.data)-d.offset {
		d.err = errMalformed
		return nil
	}
	d.offset += length
	return d.data[d.offset-length : d.offset : d.offset]
}

func (d *decoder) readHardState() HardState {
	return HardState{Term: d.readUvarint(), Vote: d.readUvarint(), Commit: d.readUvarint()}
}

func (d *decoder) readEntry(index uint64) Entry {
	entry := Entry{Index: index, Term: d.readUvarint(), Type: uint8(d.readBounded(math.MaxUint8))}
	if length := d.readCount(); length > 0 {
		entry.Data = d.readBytes(length)
	}
	return entry
}

// readBatch is the inverse of appendBatch.
func (d *decoder) readBatch() (batch Batch, entryOffsets []int) {
	for count := d.readCount(); count > 0 && d.err == nil; count-- {
		update, entryOffset := d.readUpdate()
		batch.Updates = append(batch.Updates, update)
		entryOffsets = append(entryOffsets, entryOffset)
	}
	batch.Metadata = d.readMetadata()
	return batch, entryOffsets
}

func (d *decoder) readUpdate() (update Update, entryOffset int) {
	update.Group = d.readGroup()
	flags := d.readBounded(allFlags)
	update.Delete = flags&flagDelete != 0
	if flags&flagReset != 0 {
		update.Reset = &Reset{ReplicaID: d.readUvarint(), Index: d.readUvarint(), Term: d.readUvarint()}
	}
	if flags&flagHardState != 0 {
		update.HardState = new(d.readHardState())
	}
	count := d.readCount()
	if count == 0 {
		return update, d.offset
	}
	first := d.readUvarint()
	entryOffset = d.offset
	for i := 0; i < count && d.err == nil; i++ {
		update.Entries = append(update.Entries, d.readEntry(first+uint64(i)))
	}
	return update, entryOffset
}

func (d *decoder) readMetadata() []Metadata {
	var items []Metadata
	for count := d.readCount(); count > 0 && d.err == nil; count-- {
		item := Metadata{Key: string(d.readBytes(d.readCount()))}
		if length := d.readCount(); length > 0 {
			item.Value = d.readBytes(length - 1)
		}
		items = append(items, item)
	}
	return items
}

// readCheckpoint is the inverse of appendCheckpoint.
func (d *decoder) readCheckpoint() *Table {
	table := NewTable()
	table.position = d.readUvarint()
	for count := d.readCount(); count > 0 && d.err == nil; count-- {
		state := d.readGroupState()
		table.groups[state.Group] = state
	}
	for _, item := range d.readMetadata() {
		table.metadata[item.Key] = slices.Clone(item.Value)
	}
	return table
}

func (d *decoder) readGroupState() *GroupState {
	state := &GroupState{
		Group: d.readGroup(), ReplicaID: d.readUvarint(), HardState: d.readHardState(),
		FirstIndex: d.readUvarint(), LastIndex: d.readUvarint(),
	}
	for count := d.readCount(); count > 0 && d.err == nil; count-- {
		start := TermStart{Index: d.readUvarint(), Term: d.readUvarint()}
		if len(state.Terms) > 0 && start.Index <= state.Terms[len(state.Terms)-1].Index {
			d.err = errMalformed
		}
		state.Terms = append(state.Terms, start)
	}
	if len(state.Terms) == 0 || state.FirstIndex == 0 || state.Terms[0].Index != state.FirstIndex-1 {
		d.err = errMalformed
	}
	return state
}
