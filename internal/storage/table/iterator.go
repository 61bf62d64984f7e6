package table

import (
	"bytes"
	"fmt"
	"sync"

	"github.com/jinhai-freight/plimsoll/internal/storage"
	"github.com/jinhai-freight/plimsoll/internal/storage/diskread"
)

// Access tells an Iterator how its blocks will be used.
type Access uint8

const (
	// RandomAccess caches the blocks that are read repeatedly.
	RandomAccess Access = iota
	// ClusteredAccess caches every block, because another Iterator is about to need it.
	ClusteredAccess
	// SequentialAccess bypasses the cache, and reads far ahead from the start.
	SequentialAccess
)

const (
	// minReadAheadBytes is the first read that continues an earlier one. Each further one is four times as large.
	minReadAheadBytes = 16 << 10
	// maxCachedScanBlockCount keeps long scans from filling the cache.
	maxCachedScanBlockCount = 64
)

// Iterator reads a table forwards or, if it is from NewReverseIterator, backwards. It is not safe for concurrent use.
type Iterator struct {
	table  *Table
	access Access
	// end is the exclusive upper bound, or empty. endOffset is the corresponding offset, or zero until it is needed.
	end       []byte
	endOffset int64

	// window is the last read of the file.
	window diskread.Request
	// next may be nil.
	next *readAhead
	// block is the frame that cursor is in, or that is to be opened. In that case its size may be a lower bound.
	block       extent
	isBlockOpen bool
	// shouldCache is set if block is to be added to the cache when it is opened.
	shouldCache bool
	blockCount  int
	cursor      blockCursor
	decoded     []byte
	// uncached is the content of the open block, or nil if that is in the cache.
	uncached []byte
	// isValid is set while cursor is at an entry below end.
	isValid bool
	reverse reverseState
	err     error
}

var iteratorPool = sync.Pool{New: func() any { return new(Iterator) }}

// NewIterator returns an unpositioned Iterator of the keys below end, which it retains. An empty end is no bound.
func (t *Table) NewIterator(end []byte, access Access) *Iterator {
	iterator := iteratorPool.Get().(*Iterator)
	iterator.table, iterator.end, iterator.access = t, end, access
	return iterator
}

// Close invalidates the Iterator and all slices that it returned.
func (it *Iterator) Close() {
	it.finishReadAhead()
	it.window.Release()
	if cap(it.decoded) > 2*maxCachedBlockBytes {
		it.decoded = nil
	}
	*it = Iterator{cursor: blockCursor{key: it.cursor.key[:0]}, decoded: it.decoded, reverse: it.reverse.takeBuffers()}
	iteratorPool.Put(it)
}

// Err returns the error that made a method return false, if any.
func (it *Iterator) Err() error { return it.err }

// GetKey returns the current key, which is valid until the Iterator moves.
func (it *Iterator) GetKey() []byte { return it.cursor.key }

// GetChange returns the current entry, whose slices are valid until the Iterator moves.
func (it *Iterator) GetChange() (change storage.Change) {
	it.ReadChange(&change)
	return change
}

// ReadChange is GetChange without the copy, which would take a third of a scan's time.
func (it *Iterator) ReadChange(change *storage.Change) {
	if it.cursor.readChange(change); it.table.fixedVersion != 0 {
		change.Version = it.table.fixedVersion
	}
}

// Seek moves to the first entry that is not below key, which was passed to Batch.Add.
func (it *Iterator) Seek(key []byte) bool {
	if it.seekInBlock(key) {
		return it.checkBound()
	}
	return it.err == nil && it.Next()
}

// Find moves to the entry of key, which was passed to Batch.Add. It reads no further block.
func (it *Iterator) Find(key []byte) bool {
	return it.seekInBlock(key) && bytes.Equal(it.cursor.key, key)
}

func (it *Iterator) seekInBlock(key []byte) bool {
	if !it.isValid || bytes.Compare(it.cursor.key, key) < 0 {
		it.isValid = it.openBlock() && it.cursor.seek(key)
	}
	return it.isValid
}

// Next moves to the next entry, and returns false if there is none.
func (it *Iterator) Next() bool {
	if !it.cursor.next() {
		if it.block.getEnd() >= it.getEndOffset() {
			it.isValid = false
			return false
		}
		it.selectBlock(extent{offset: it.block.getEnd(), byteCount: frameUnit})
		if !it.openBlock() || !it.cursor.next() {
			return false
		}
	}
	return it.checkBound()
}

func (it *Iterator) checkBound() bool {
	it.isValid = len(it.end) == 0 || bytes.Compare(it.cursor.key, it.end) < 0
	return it.isValid
}

func (it *Iterator) getEndOffset() int64 {
	if it.endOffset == 0 {
		it.endOffset = it.table.findEndOffset(it.end)
	}
	return it.endOffset
}

// selectBlock makes block the current one, and opens it if it is cached.
func (it *Iterator) selectBlock(block extent) {
	it.block, it.isBlockOpen, it.isValid, it.shouldCache, it.uncached = block, false, false, false, nil
	if it.blockCount++; it.access == SequentialAccess || it.blockCount > maxCachedScanBlockCount {
		return
	}
	cached, isRepeatedMiss := it.table.cache.get(blockID{it.table.id, block.offset})
	if cached != nil {
		it.block.byteCount, it.isBlockOpen = cached.frameBytes, true
		it.cursor.reset(cached.data)
	}
	it.shouldCache = isRepeatedMiss || it.access == ClusteredAccess
}

func (it *Iterator) getWindowEnd() int64 { return it.window.Offset + int64(len(it.window.Data)) }

func (it *Iterator) isBlockInWindow() bool {
	return it.block.offset >= it.window.Offset && it.block.getEnd() <= it.getWindowEnd()
}

// planRead sets window to a read from the current block, which goes further if it closely follows the last read.
func (it *Iterator) planRead() {
	if it.reverse.isEnabled {
		it.planReverseRead()
		return
	}
	length := it.block.byteCount
	isContinued := len(it.window.Data) > 0 && it.block.offset <= it.getWindowEnd()+minReadAheadBytes
	if isContinued || length == frameUnit || it.access == SequentialAccess {
		readAheadBytes := it.computeReadAheadBytes()
		if it.access == SequentialAccess {
			readAheadBytes = diskread.MaxPooledLength
		}
		length = max(length, int(min(int64(readAheadBytes), it.getEndOffset()-it.block.offset)))
	}
	it.window.File, it.window.Offset, it.window.Length, it.window.Data = it.table.file, it.block.offset, length, nil
}

// computeReadAheadBytes returns the length of a read that continues the last one.
func (it *Iterator) computeReadAheadBytes() int {
	return min(max(4*len(it.window.Data), minReadAheadBytes), diskread.MaxPooledLength)
}

// openBlock decodes the current block unless it is open. It returns false after an error.
func (it *Iterator) openBlock() bool {
	if !it.isBlockOpen && it.err == nil {
		it.err = it.decodeBlock()
		it.isBlockOpen = it.err == nil
	}
	return it.isBlockOpen
}

func (it *Iterator) decodeBlock() error {
	frame, err := it.readBlock()
	if err == nil && getFrameBytes(frame) != len(frame) {
		if it.block.byteCount = getFrameBytes(frame); it.block.getEnd() > it.table.footer.filter.offset {
			return it.table.wrapError(fmt.Errorf("%w: the frame at offset %d ends after the last block", ErrCorrupt, it.block.offset))
		}
		frame, err = it.readBlock()
	}
	if err != nil {
		return err
	}
	data, err := decodeFrame(frame, it.block.offset, &it.decoded)
	if err != nil {
		return it.table.wrapError(err)
	}
	if it.uncached = data; it.shouldCache {
		it.CacheBlock()
	}
	it.cursor.reset(data)
	return nil
}

// CacheBlock adds the block of the current entry to the cache, unless it came from there.
func (it *Iterator) CacheBlock() {
	if it.uncached != nil {
		it.table.cache.add(blockID{it.table.id, it.block.offset}, it.block.byteCount, it.uncached)
		it.uncached = nil
	}
}

// readBlock returns the stored bytes of the current block.
func (it *Iterator) readBlock() ([]byte, error) {
	if !it.isBlockInWindow() {
		it.finishReadAhead()
	}
	if !it.isBlockInWindow() {
		it.planRead()
		if err := it.table.reader.Read(&it.window); err != nil {
			return nil, err
		}
	}
	if it.access == SequentialAccess {
		it.maybeReadAhead()
	}
	return it.window.Data[it.block.offset-it.window.Offset:][:it.block.byteCount], nil
}
