package table

import (
	"sync"

	"github.com/jinhai-freight/plimsoll/internal/storage/diskread"
)

// readAhead is the next window of an Iterator with SequentialAccess, which the disk reads while the current one is decoded.
type readAhead struct {
	window diskread.Request
	call   diskread.Call
	done   sync.WaitGroup
}

// maybeReadAhead starts the read that follows a window of the largest size.
func (it *Iterator) maybeReadAhead() {
	data := it.window.Data
	if it.next != nil || len(data) != diskread.MaxPooledLength || it.getWindowEnd() >= it.getEndOffset() || !it.table.file.IsOpenForQueue() {
		return
	}
	for len(data) > 0 && getFrameBytes(data) <= len(data) {
		data = data[getFrameBytes(data):]
	}
	offset := it.getWindowEnd() - int64(len(data))
	it.next = &readAhead{window: diskread.Request{File: it.table.file, Offset: offset, Length: int(min(diskread.MaxPooledLength, it.getEndOffset()-offset))}}
	it.next.done.Add(1)
	it.table.reader.StartRead(&it.next.call, []*diskread.Request{&it.next.window}, it.next.done.Done)
}

// finishReadAhead makes the next window, if there is one, the current one. After an error that is empty, and so is read again.
func (it *Iterator) finishReadAhead() {
	if it.next != nil {
		it.next.done.Wait()
		it.window.Release()
		it.window, it.next = it.next.window, nil
	}
}
