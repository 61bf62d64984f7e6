// Package diskread reads immutable files for all replicas of a node.
//
// A Reader starts with ordinary reads through the page cache. After BypassPageCache, it
// hands the reads of all goroutines to the kernel in batches, with O_DIRECT. Most of the CPU
// time of a small disk read is in notifying the device and waking a thread, and a batch pays
// for those once. Where that is unavailable, ordinary reads run in parallel goroutines.
package diskread

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"
)

// maxParallelReadCount bounds the threads that block in ordinary reads on behalf of other goroutines.
const maxParallelReadCount = 64

// minSoloCallCount is how many reads in a row must overlap no other before the next one skips the queue.
const minSoloCallCount = 4

// Request is a read of Length bytes of File from Offset.
type Request struct {
	File   *File
	Offset int64
	Length int
	// Data is the result. It is valid until the Request is used again or released.
	Data []byte

	buffer *buffer
	handle *handle
	// target is the aligned part of buffer that the bytes from targetOffset are read into.
	target       []byte
	targetOffset int64
	err          error
	call         *Call
}

// Call is a group of requests in progress. The zero value is ready for use.
type Call struct {
	pendingCount atomic.Int32
	// notify is called by whichever goroutine completes the last request.
	notify func()
}

func (call *Call) finishRequest() {
	if call.pendingCount.Add(-1) == 0 {
		call.notify()
	}
}

// Release frees the memory of Data.
func (request *Request) Release() {
	request.buffer.release()
	*request = Request{}
}

// prepare sets err, or else handle if the file can stay open.
func (request *Request) prepare() {
	request.Data, request.target = nil, nil
	if request.handle, request.err = request.File.retainHandle(); request.handle != nil {
		request.alignTarget()
	}
}

// alignTarget widens the read to the alignment of handle.
func (request *Request) alignTarget() {
	alignment := int64(request.handle.alignment)
	request.targetOffset = request.Offset / alignment * alignment
	end := (request.Offset + int64(request.Length) + alignment - 1) / alignment * alignment
	request.buffer = request.buffer.grow(int(end - request.targetOffset))
	request.target = request.buffer.data[:end-request.targetOffset]
}

// isCoveredBy reports whether the first readBytes of target suffice. The file may end within the widened part.
func (request *Request) isCoveredBy(readBytes int) bool {
	return readBytes >= int(request.Offset-request.targetOffset)+request.Length
}

// complete records that readBytes of target were read.
func (request *Request) complete(readBytes int, err error) {
	start := int(request.Offset - request.targetOffset)
	switch {
	case request.isCoveredBy(readBytes):
		request.Data = request.target[start : start+request.Length]
	case err == nil || errors.Is(err, io.EOF):
		request.err = io.ErrUnexpectedEOF
	default:
		request.err = err
	}
	request.call.finishRequest()
}

func (request *Request) readSynchronously() {
	request.complete(request.handle.file.ReadAt(request.target, request.targetOffset))
}

// readWithTemporaryHandle opens the file only for this read. It releases one of Reader.temporaryDescriptors.
func (request *Request) readWithTemporaryHandle(isCold bool) {
	reader, readBytes := request.File.reader, 0
	opened, err := request.File.openHandle()
	if err == nil {
		if isCold && reader.queue != nil {
			opened.enableDirectReads()
		}
		request.handle = opened
		request.alignTarget()
		reader.readBytes.Add(uint64(len(request.target)))
		readBytes, err = opened.file.ReadAt(request.target, request.targetOffset)
		opened.close()
	}
	reader.temporaryDescriptors.Release(1)
	if request.handle == nil {
		request.err = err
		request.call.finishRequest()
		return
	}
	request.complete(readBytes, err)
}

// Reader is safe for concurrent use.
type Reader struct {
	// descriptors counts the files that stay open between reads, and temporaryDescriptors those that are open for one.
	descriptors, temporaryDescriptors *semaphore.Weighted
	parallelReads                     *semaphore.Weighted

	bypassOnce        sync.Once
	bypassesPageCache atomic.Bool
	// queue is set before bypassesPageCache, and stays nil without asynchronous I/O.
	queue *queue

	// callCount is the running calls of Read, and soloCallCount those since one last overlapped another.
	callCount, soloCallCount atomic.Int64

	readCount, readBytes atomic.Uint64
}

// NewReader returns a Reader that has at most maxOpenFileCount files open, or two if that is more.
// Most of them stay open. The other files are opened for each read, which waits for a descriptor.
func NewReader(maxOpenFileCount int) *Reader {
	temporaryCount := min(max(maxOpenFileCount/8, 1), maxParallelReadCount)
	return &Reader{
		descriptors:          semaphore.NewWeighted(int64(max(maxOpenFileCount-temporaryCount, 1))),
		temporaryDescriptors: semaphore.NewWeighted(int64(temporaryCount)),
		parallelReads:        semaphore.NewWeighted(maxParallelReadCount),
	}
}

// BypassPageCache switches to batched direct reads for good. Only its first call
// can return an error, which says why the Reader uses parallel ordinary reads instead.
func (reader *Reader) BypassPageCache() (err error) {
	reader.bypassOnce.Do(func() {
		reader.queue, err = startQueue()
		reader.bypassesPageCache.Store(true)
	})
	return err
}

// Close requires that no Read is running.
func (reader *Reader) Close() error {
	if reader.queue == nil {
		return nil
	}
	return reader.queue.stop()
}

// beginCall reports whether reads are too rare to form batches. Handing one to the queue would then only add wake-ups.
func (reader *Reader) beginCall() bool {
	if reader.callCount.Add(1) > 1 {
		reader.soloCallCount.Store(0)
		return false
	}
	return reader.soloCallCount.Add(1) > minSoloCallCount
}

// Read completes all requests, and returns the first error.
func (reader *Reader) Read(requests ...*Request) error {
	if len(requests) == 0 {
		return nil
	}
	var (
		done   sync.WaitGroup
		direct []*Request
	)
	isCold, isAlone := reader.bypassesPageCache.Load(), false
	if isCold {
		isAlone = reader.beginCall() && len(requests) == 1
		defer reader.callCount.Add(-1)
	}
	done.Add(1)
	reader.prepareCall(new(Call), requests, done.Done)
	for index, request := range requests {
		switch {
		case request.err != nil:
			request.call.finishRequest()
		case request.handle == nil:
			// The holders of these descriptors wait only for the disk, so this cannot deadlock.
			_ = reader.temporaryDescriptors.Acquire(context.Background(), 1) // The context never ends.
			if isCold && index < len(requests)-1 {
				go request.readWithTemporaryHandle(isCold)
			} else {
				request.readWithTemporaryHandle(isCold)
			}
		case isCold && reader.queue != nil && request.handle.enableDirectReads() && !isAlone:
			direct = append(direct, request)
		case isCold && index < len(requests)-1 && reader.parallelReads.TryAcquire(1):
			go func() {
				defer reader.parallelReads.Release(1)
				request.readSynchronously()
			}()
		default:
			request.readSynchronously()
		}
	}
	if len(direct) > 0 {
		reader.queue.enqueue(direct)
	}
	done.Wait()
	return FindError(requests)
}

func (reader *Reader) prepareCall(call *Call, requests []*Request, notify func()) {
	call.notify = notify
	call.pendingCount.Store(int32(len(requests)))
	byteCount := 0
	for _, request := range requests {
		request.call = call
		request.prepare()
		byteCount += len(request.target)
	}
	reader.readCount.Add(uint64(len(requests)))
	reader.readBytes.Add(uint64(byteCount))
}

// StartRead is Read without blocking, for at least one request. Every file must pass IsOpenForQueue. Once
// all requests are complete, any goroutine calls notify, which must not block. Until then call is in use.
func (reader *Reader) StartRead(call *Call, requests []*Request, notify func()) {
	reader.soloCallCount.Store(0)
	reader.prepareCall(call, requests, notify)
	reader.queue.enqueue(requests)
}

// FindError returns the first error of requests, which must be complete.
func FindError(requests []*Request) error {
	for _, request := range requests {
		if request.err != nil {
			return fmt.Errorf("read %d bytes at offset %d of %s: %w", request.Length, request.Offset, request.File.path, request.err)
		}
	}
	return nil
}

// Poll submits and completes queued reads without blocking. A goroutine that
// calls it more often than every millisecond saves those reads the wake-up of another.
func (reader *Reader) Poll() {
	if reader.UsesQueue() {
		reader.queue.poll()
	}
}

// UsesQueue reports whether reads go straight to the disk, in batches.
func (reader *Reader) UsesQueue() bool { return reader.bypassesPageCache.Load() && reader.queue != nil }

// Stats counts the reads of a Reader.
type Stats struct{ ReadCount, ReadBytes uint64 }

// GetStats returns the current counts.
func (reader *Reader) GetStats() Stats {
	return Stats{ReadCount: reader.readCount.Load(), ReadBytes: reader.readBytes.Load()}
}
