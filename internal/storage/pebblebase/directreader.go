package pebblebase

import (
	"bytes"
	"fmt"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"github.com/jinhai-freight/plimsoll/internal/kv"
)

// tableBytesPerIndexByte estimates the memory of a directTable without a filter.
const tableBytesPerIndexByte = 160

// directReader answers lookups in the tables of a shallowSnapshot without Pebble's
// iterators and block cache, which cost more than the disk read. It declines whatever is unusual: a merge
// operand, a table that exceeds the budgets, or an error. Pebble then answers or reports it.
type directReader struct {
	// mutex is held for reading during a lookup.
	mutex sync.RWMutex
	// runs are the sorted runs of snapshot, the newest first.
	snapshot *shallowSnapshot
	runs     [][]*lazyTable
	// tablesByNumber lets a table stay open from one snapshot to the next.
	tablesByNumber map[pebble.TableNum]*lazyTable
}

// lazyTable opens a directTable at its first use.
type lazyTable struct {
	smallest, largest []byte
	number            pebble.TableNum
	usesFilter        bool

	openOnce sync.Once
	// opened stays nil if the table cannot be read directly.
	opened *directTable
	// release closes opened and frees its budgets.
	release func()
}

// setDirectTables replaces the tables that lookups read directly. levels are those of snapshot, or nil.
func (b *base) setDirectTables(snapshot *shallowSnapshot, levels [][]pebble.SSTableInfo) {
	reader := &b.lookups.directReader
	reader.mutex.Lock()
	defer reader.mutex.Unlock()
	previous := reader.tablesByNumber
	reader.snapshot, reader.runs, reader.tablesByNumber = snapshot, nil, map[pebble.TableNum]*lazyTable{}
	for level, infos := range levels {
		var run []*lazyTable
		for _, info := range infos {
			if bytes.Equal(info.Smallest.UserKey, markerKey) {
				continue
			}
			table := previous[info.FileNum]
			if table == nil {
				usesFilter := level < len(levels)-1 || b.usesLastLevelFilters.Load()
				table = &lazyTable{smallest: info.Smallest.UserKey, largest: info.Largest.UserKey, number: info.FileNum, usesFilter: usesFilter}
			}
			delete(previous, info.FileNum)
			reader.tablesByNumber[info.FileNum], run = table, append(run, table)
		}
		if level == 0 {
			// The tables of L0 overlap, and Pebble lists the oldest first.
			slices.Reverse(run)
			reader.runs = slices.Collect(slices.Chunk(run, 1))
		} else if len(run) > 0 {
			reader.runs = append(reader.runs, run)
		}
	}
	for _, table := range previous {
		if table.opened != nil {
			table.release()
		}
	}
}

// lookUpDirectly visits rowKey if it exists in snapshot, or returns false if Pebble must be asked.
// The caller must hold an iterator of snapshot, which keeps the tables on disk.
func (b *base) lookUpDirectly(snapshot *shallowSnapshot, rowKey []byte, visit func(row kv.Row)) (isAnswered bool) {
	reader := &b.lookups.directReader
	reader.mutex.RLock()
	defer reader.mutex.RUnlock()
	if reader.snapshot != snapshot {
		return false
	}
	buffers := blockBufferPool.Get().(*blockBuffers)
	defer blockBufferPool.Put(buffers)
	for _, run := range reader.runs {
		index, _ := slices.BinarySearchFunc(run, rowKey, func(table *lazyTable, key []byte) int { return bytes.Compare(table.largest, key) })
		if index == len(run) || bytes.Compare(run[index].smallest, rowKey) > 0 {
			continue
		}
		table := run[index]
		if table.openOnce.Do(func() { b.openLazyTable(table) }); table.opened == nil {
			return false
		}
		kind, value, err := table.opened.findEntry(rowKey, buffers)
		switch {
		case err != nil:
			return false
		case kind == pebble.InternalKeyKindSet, kind == pebble.InternalKeyKindSetWithDelete:
			row, err := decodeRow(rowKey[1:], value)
			if err == nil {
				visit(row)
			}
			return err == nil
		case kind != pebble.InternalKeyKindInvalid:
			return kind == pebble.InternalKeyKindDelete
		}
	}
	return true
}

// openLazyTable takes a file descriptor and memory of the block cache, if there is enough of both.
func (b *base) openLazyTable(table *lazyTable) {
	engine := b.engine
	if !engine.directDescriptors.TryAcquire(1) {
		return
	}
	path := b.fs.PathJoin(b.directory, rowsName, fmt.Sprintf("%s.sst", table.number))
	opened, err := openDirectTable(b.fs, path, table.smallest, table.largest, table.usesFilter)
	if err != nil {
		engine.options.Logger.Warn("cannot open a table for direct lookups", "path", path, "error", err)
		engine.directDescriptors.Release(1)
		return
	}
	closeFile := func() {
		_ = opened.file.Close() // It was only read.
		engine.directDescriptors.Release(1)
	}
	memoryBytes := opened.getMemoryBytes()
	if !engine.directMemory.TryAcquire(int64(memoryBytes)) {
		closeFile()
		return
	}
	releaseCache := engine.cache.Reserve(memoryBytes)
	table.opened, table.release = opened, func() {
		closeFile()
		releaseCache()
		engine.directMemory.Release(int64(memoryBytes))
	}
}
