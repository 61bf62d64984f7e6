package table

import (
	"slices"

	"github.com/jinhai-freight/plimsoll/internal/storage/diskread"
)

// Batch reads the first blocks of several iterators at the same time. The zero value is empty.
type Batch struct {
	reader    *diskread.Reader
	requests  []*diskread.Request
	byteCount int
	call      diskread.Call
}

// GetBytes returns how much Read is going to read.
func (batch *Batch) GetBytes() int { return batch.byteCount }

// Add selects the block of key for the next Seek or Find of iterator, which must follow Read.
// It reports whether that block needs a read. The keys of one iterator must not descend.
func (batch *Batch) Add(iterator *Iterator, key []byte) bool {
	if block := iterator.table.index.findBlock(key); !iterator.isBlockOpen || block.offset != iterator.block.offset {
		iterator.selectBlock(block)
	}
	if iterator.isBlockOpen || iterator.isBlockInWindow() {
		return false
	}
	iterator.planRead()
	batch.reader, batch.requests = iterator.table.reader, append(batch.requests, &iterator.window)
	batch.byteCount += iterator.window.Length
	return true
}

// Read reads the selected blocks and empties batch.
func (batch *Batch) Read() error {
	if len(batch.requests) == 0 {
		return nil
	}
	requests := batch.requests
	batch.requests, batch.byteCount = requests[:0], 0
	return batch.reader.Read(requests...)
}

// CanStartRead reports whether batch has only ordinary blocks of open files, which StartRead requires.
func (batch *Batch) CanStartRead() bool {
	return !slices.ContainsFunc(batch.requests, func(request *diskread.Request) bool {
		return request.Length > maxCachedBlockBytes || !request.File.IsOpenForQueue()
	})
}

// StartRead is Read without blocking, for a batch that is not empty. Any goroutine calls notify when FinishRead may follow.
func (batch *Batch) StartRead(notify func()) {
	batch.reader.StartRead(&batch.call, batch.requests, notify)
}

// FinishRead empties batch. It returns false if a read has failed, or a block would take long to decompress.
func (batch *Batch) FinishRead() bool {
	requests := batch.requests
	batch.requests, batch.byteCount = requests[:0], 0
	return diskread.FindError(requests) == nil && !slices.ContainsFunc(requests, func(request *diskread.Request) bool {
		return estimateContentBytes(request.Data) > maxCachedBlockBytes
	})
}
