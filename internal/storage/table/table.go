// Package table reads and writes immutable files of changes in key order.
//
// A table is a sequence of frames: the blocks, the filter, the index and the footer.
// The index is small enough to stay in memory at any size, so finding a key is one read.
package table

import (
	"bytes"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/storage/diskread"
	"github.com/jinhai-freight/plimsoll/internal/sys/prefetch"
)

// Table is an open table. It is safe for concurrent use.
type Table struct {
	reader    *diskread.Reader
	cache     *Cache
	file      *diskread.File
	byteCount int64
	// id tells the blocks of this Table from all others in cache.
	id uint64
	// fixedVersion, unless it is zero, replaces the stored versions.
	fixedVersion kv.Timestamp

	// mutex serializes the loading and dropping of the index and the filter.
	mutex sync.Mutex
	// footer and index are immutable once hasIndex is set.
	hasIndex atomic.Bool
	footer   footer
	index    index
	filter   atomic.Pointer[filter]
}

// Open returns the table of byteCount bytes at path. It reads nothing.
func Open(reader *diskread.Reader, cache *Cache, fs vfs.FS, path string, byteCount int64) *Table {
	return &Table{reader: reader, cache: cache, file: reader.NewFile(fs, path), byteCount: byteCount, id: cache.tableCount.Add(1)}
}

// OverrideVersions gives every entry version. It must precede all reads.
func (t *Table) OverrideVersions(version kv.Timestamp) { t.fixedVersion = version }

// Close requires that t is not in use.
func (t *Table) Close() {
	t.DropFilter()
	if t.hasIndex.Load() {
		t.cache.indexBytes.Add(-t.measureIndexBytes())
	}
	t.file.Close()
}

func (t *Table) wrapError(err error) error { return fmt.Errorf("%s: %w", t.file.GetPath(), err) }

// readSection returns a copy of the content of a frame.
func (t *Table) readSection(frame extent) ([]byte, error) {
	request := diskread.Request{File: t.file, Offset: frame.offset, Length: frame.byteCount}
	defer request.Release()
	if err := t.reader.Read(&request); err != nil {
		return nil, err
	}
	content, err := decodeFrame(request.Data, frame.offset, new([]byte))
	if err != nil {
		return nil, t.wrapError(err)
	}
	return bytes.Clone(content), nil
}

// ReadStored fills data with the bytes of the file from offset, without checking them.
func (t *Table) ReadStored(data []byte, offset int64) error {
	var requests []*diskread.Request
	for start := 0; start < len(data); start += diskread.MaxPooledLength {
		requests = append(requests, &diskread.Request{File: t.file, Offset: offset + int64(start), Length: min(len(data)-start, diskread.MaxPooledLength)})
	}
	err := t.reader.Read(requests...)
	for _, request := range requests {
		copy(data[request.Offset-offset:], request.Data)
		request.Release()
	}
	return err
}

// HasIndex reports whether LoadIndex has succeeded.
func (t *Table) HasIndex() bool { return t.hasIndex.Load() }

// LoadIndex makes the index resident until Close. All methods below require that it has succeeded.
func (t *Table) LoadIndex() error {
	if t.hasIndex.Load() {
		return nil
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.hasIndex.Load() {
		return nil
	}
	footerOffset := max(t.byteCount-frameUnit, 0)
	data, err := t.readSection(extent{footerOffset, frameUnit})
	if err != nil {
		return err
	}
	if t.footer, err = decodeFooter(data, footerOffset); err != nil {
		return t.wrapError(err)
	}
	if data, err = t.readSection(t.footer.index); err != nil {
		return err
	}
	t.index = decodeIndex(data)
	t.cache.indexBytes.Add(t.measureIndexBytes())
	t.hasIndex.Store(true)
	return nil
}

func (t *Table) measureIndexBytes() int64 {
	return int64(t.footer.index.byteCount + 8*len(t.index.abbreviations))
}

// GetMissingFilterBytes returns the memory that LoadFilter would add.
func (t *Table) GetMissingFilterBytes() int64 {
	if t.filter.Load() != nil {
		return 0
	}
	return int64(t.footer.filter.byteCount)
}

// LoadFilter makes the filter resident.
func (t *Table) LoadFilter() error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.GetMissingFilterBytes() == 0 {
		return nil
	}
	data, err := t.readSection(t.footer.filter)
	if err == nil {
		t.filter.Store((*filter)(&data))
		t.cache.filterBytes.Add(int64(t.footer.filter.byteCount))
	}
	return err
}

// DropFilter undoes LoadFilter.
func (t *Table) DropFilter() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.filter.Swap(nil) != nil {
		t.cache.filterBytes.Add(-int64(t.footer.filter.byteCount))
	}
}

// PrefetchFilter starts to load the memory that PassesFilter is going to read.
func (t *Table) PrefetchFilter(hash KeyHash) {
	if resident := t.filter.Load(); resident != nil {
		prefetch.Value(resident.getLine(hash))
	}
}

// PassesFilter returns false only if no key of t has hash. Without a resident filter it returns true.
func (t *Table) PassesFilter(hash KeyHash) bool {
	resident := t.filter.Load()
	return resident == nil || resident.mayContain(hash, keyProbeCount)
}

// PassesPrefixFilter is PassesFilter for a result of HashTagPrefix.
func (t *Table) PassesPrefixFilter(hash KeyHash) bool {
	resident := t.filter.Load()
	return resident == nil || resident.mayContain(hash, prefixProbeCount)
}

// GetBounds returns the lowest and the highest key, which the caller must not change.
func (t *Table) GetBounds() (firstKey, lastKey []byte) { return t.index.firstKey, t.index.lastKey }

// Spans reports whether key is within the bounds of t.
func (t *Table) Spans(key []byte) bool {
	return bytes.Compare(key, t.index.lastKey) <= 0 && bytes.Compare(key, t.index.firstKey) >= 0
}

// Overlaps reports whether r includes a key within the bounds of t.
func (t *Table) Overlaps(r kv.Range) bool {
	return bytes.Compare(r.Start, t.index.lastKey) <= 0 && (len(r.End) == 0 || bytes.Compare(t.index.firstKey, r.End) < 0)
}

// EstimateBytes returns the size of the blocks that may have keys of r.
func (t *Table) EstimateBytes(r kv.Range) int64 {
	if !t.Overlaps(r) {
		return 0
	}
	return t.findEndOffset(r.End) - t.index.findBlock(r.Start).offset
}

// findEndOffset returns the end of the last block that may have a key below end, which may be empty for no bound.
func (t *Table) findEndOffset(end []byte) int64 {
	if len(end) == 0 {
		return t.footer.filter.offset
	}
	return t.index.findBlock(end).getEnd()
}
