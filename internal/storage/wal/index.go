package wal

import (
	"encoding/binary"
	"maps"
	"slices"
	"sort"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

// maxRunBytes ends a run, which bounds what a read of one small entry costs.
const maxRunBytes = 128 << 10

// extent is a range of payload addresses in a segment.
type extent struct {
	address, length int64
}

// run locates consecutive entries that are adjacent on disk. Entries at or above
// the first index of the next run have been replaced.
type run struct {
	firstIndex uint64
	extent
}

// span describes the retained entries of one group in one segment.
type span struct {
	sequence              uint64
	firstIndex, lastIndex uint64
	// runs is set in the last segment. In any other, runList locates the encoded
	// runs in the first frame of the segment after it.
	runs    []run
	runList extent
	// damage is the error for entries whose directory is unreadable. Their sequence is a lower bound.
	damage error
}

// entryIndex locates entries. A group's spans are ascending and without gaps.
type entryIndex map[kv.ShardID][]span

// addBatch indexes a batch in the frame body at bodyAddress of the segment sequence.
// entryOffsets starts with the offsets of this batch; the remainder is returned.
func (x entryIndex) addBatch(batch Batch, sequence uint64, bodyAddress int64, entryOffsets []int) []int {
	for i := range batch.Updates {
		update := &batch.Updates[i]
		if update.Delete || update.Reset != nil {
			delete(x, update.Group)
		}
		if len(update.Entries) > 0 {
			x.addEntries(update, sequence, bodyAddress+int64(entryOffsets[i]))
		}
	}
	return entryOffsets[len(batch.Updates):]
}

func (x entryIndex) addEntries(update *Update, sequence uint64, address int64) {
	first := update.Entries[0].Index
	spans := truncateSpans(x[update.Group], first)
	if len(spans) == 0 || spans[len(spans)-1].sequence != sequence {
		spans = append(spans, span{sequence: sequence, firstIndex: first})
	}
	x[update.Group] = spans
	last := &spans[len(spans)-1]
	current := run{firstIndex: first, extent: extent{address: address}}
	for i := range update.Entries {
		entry := &update.Entries[i]
		size := computeEntrySize(entry)
		if current.length > 0 && current.length+size > maxRunBytes {
			last.runs = append(last.runs, current)
			current = run{firstIndex: entry.Index, extent: extent{address: current.address + current.length}}
		}
		current.length += size
		last.lastIndex = entry.Index
	}
	last.runs = append(last.runs, current)
}

// truncateSpans removes the entries at or above index, in place.
func truncateSpans(spans []span, index uint64) []span {
	for len(spans) > 0 && spans[len(spans)-1].firstIndex >= index {
		spans = spans[:len(spans)-1]
	}
	if len(spans) > 0 && spans[len(spans)-1].lastIndex >= index {
		last := &spans[len(spans)-1]
		last.lastIndex = index - 1
		last.runs = last.runs[:countRunsUpTo(last.runs, index-1)]
	}
	return spans
}

// countRunsUpTo returns the number of runs that start at or below index.
func countRunsUpTo(runs []run, index uint64) int {
	return sort.Search(len(runs), func(i int) bool { return runs[i].firstIndex > index })
}

// selectRuns returns the runs that hold entries from first to last.
func selectRuns(runs []run, first, last uint64) []run {
	return runs[max(countRunsUpTo(runs, first)-1, 0):countRunsUpTo(runs, last)]
}

// selectSpans returns a copy of spans that is limited to the entries from first to last.
func selectSpans(spans []span, first, last uint64) []span {
	var selected []span
	start := sort.Search(len(spans), func(i int) bool { return spans[i].lastIndex >= first })
	for _, item := range spans[start:] {
		item.firstIndex, item.lastIndex = max(item.firstIndex, first), min(item.lastIndex, last)
		if item.firstIndex > item.lastIndex {
			break
		}
		item.runs = slices.Clone(selectRuns(item.runs, item.firstIndex, item.lastIndex))
		selected = append(selected, item)
	}
	return selected
}

// encodeSegment returns the index of the segment sequence, with which the body of
// the next segment's first frame starts.
func (x entryIndex) encodeSegment(sequence uint64) []byte {
	var items, runLists []byte
	var count uint64
	for _, group := range slices.Sorted(maps.Keys(x)) {
		last := x[group][len(x[group])-1]
		if last.sequence != sequence {
			continue
		}
		offset := len(runLists)
		runLists = appendRuns(runLists, last.runs)
		items = appendUvarints(items, uint64(group), last.firstIndex, last.lastIndex,
			uint64(offset), uint64(len(runLists)-offset))
		count++
	}
	directory := append(appendUvarints(nil, uint64(len(runLists)), count), items...)
	return slices.Concat(binary.LittleEndian.AppendUint32(nil, uint32(len(directory))), directory, runLists)
}

// loadDirectory adds the spans of the segment sequence, which replace any entries
// at or above their first index. It returns the length of the run lists.
func (x entryIndex) loadDirectory(directory []byte, sequence uint64) (int64, error) {
	runListsAddress := computeBodyAddress(0) + lengthSize + int64(len(directory))
	input := decoder{data: directory}
	runListsLength := input.readSize()
	for count := input.readCount(); count > 0 && input.err == nil; count-- {
		group := input.readGroup()
		item := span{
			sequence: sequence, firstIndex: input.readUvarint(), lastIndex: input.readUvarint(),
			runList: extent{address: runListsAddress + input.readSize(), length: input.readSize()},
		}
		x[group] = append(truncateSpans(x[group], item.firstIndex), item)
	}
	return runListsLength, input.err
}

// limitToTable drops the entries that a Reset, a Delete or a compaction had removed
// when table was checkpointed. Directories do not record those.
func (x entryIndex) limitToTable(table *Table) {
	for group, spans := range x {
		x[group] = nil
		if state := table.groups[group]; state != nil {
			x[group] = selectSpans(spans, state.FirstIndex, state.LastIndex)
		}
	}
	maps.DeleteFunc(x, func(_ kv.ShardID, spans []span) bool { return len(spans) == 0 })
}

// addDamagedSpans adds a copy of damaged for the entries of each group that precede its spans.
func (x entryIndex) addDamagedSpans(table *Table, damaged span) {
	for group, state := range table.groups {
		damaged.firstIndex, damaged.lastIndex = state.FirstIndex, state.LastIndex
		if spans := x[group]; len(spans) > 0 {
			damaged.lastIndex = spans[0].firstIndex - 1
		}
		if damaged.firstIndex <= damaged.lastIndex {
			x[group] = slices.Insert(x[group], 0, damaged)
		}
	}
}

// findFirstNeeded returns the first segment with an entry above its group's released
// index, at most limit, and the groups that have such entries in segments below limit.
func (x entryIndex) findFirstNeeded(released map[kv.ShardID]uint64, limit uint64) (uint64, []kv.ShardID) {
	first := limit
	var groups []kv.ShardID
	for group, spans := range x {
		i := sort.Search(len(spans), func(i int) bool { return spans[i].lastIndex > released[group] })
		if i < len(spans) && spans[i].sequence < limit {
			first = min(first, spans[i].sequence)
			groups = append(groups, group)
		}
	}
	slices.Sort(groups)
	return first, groups
}

// dropSegments forgets the segments below firstSequence and compacts table to match.
func (x entryIndex) dropSegments(firstSequence uint64, table *Table) {
	for group, state := range table.groups {
		spans := slices.DeleteFunc(x[group], func(item span) bool { return item.sequence < firstSequence })
		if len(spans) == 0 {
			delete(x, group)
			table.Compact(group, state.LastIndex)
		} else {
			x[group] = spans
			table.Compact(group, spans[0].firstIndex-1)
		}
	}
}

func appendRuns(buffer []byte, runs []run) []byte {
	var previous run
	for _, item := range runs {
		buffer = appendUvarints(buffer, item.firstIndex-previous.firstIndex,
			uint64(item.address-previous.address), uint64(item.length))
		previous = item
	}
	return buffer
}

func decodeRuns(data []byte) ([]run, error) {
	var runs []run
	var item run
	input := decoder{data: data}
	for input.hasMore() {
		item.firstIndex += input.readUvarint()
		item.address += input.readSize()
		item.length = input.readSize()
		runs = append(runs, item)
	}
	return runs, input.err
}
