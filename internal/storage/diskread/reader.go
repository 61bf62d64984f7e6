// Package diskread reads immutable files for all replicas of a node.
//
// A Reader starts with ordinary reads through the page cache. After BypassPageCache, it
// hands the reads of all goroutines to the kernel in batches, with O_DIRECT. Most of the CPU
// time of a small disk read is in notifying the device and waking a thread, and a batch pays
// for those once. Where that is unavailable, ordinary reads run in parallel goroutines.
package diskread

import (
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
	// done is notified by whichever goroutine completes the Request.
	done *sync.WaitGroup
}

// Release frees the memory of Data.
func (request *Request) Release() {
	request.buffer.release()
	*request = Request{}
}

// prepare opens the file and widens the read to its alignment.
func (request *Request) prepare() {
	request.Data = nil
	if request.handle, request.err = request.File.acquireHandle(); request.err != nil {
		return
	}
	alignment := int64(request.handle.alignment)
	request.targetOffset = request.Offset / alignment * alignment
	end := (request.Offset + int64(request.Length) + alignment - 1) / alignment * alignment
	request.buffer = request.buffer.grow(int(end - request.targetOffset))
	request.target = request.buffer.data[:end-request.targetOffset]
}

// complete records that readBytes of target were read. The file may end within the widened part.
func (request *Request) complete(readBytes int, err error) {
	start := int(request.Offset - request.targetOffset)
	switch {
	case readBytes >= start+request.Length:
		request.Data = request.target[start : start+request.Length]
	case err == nil || errors.Is(err, io.EOF):
		request.err = io.ErrUnexpectedEOF
	default:
		request.err = err
	}
	request.done.Done()
}

func (request *Request) readSynchronously() {
	request.complete(request.handle.file.ReadAt(request.target, request.targetOffset))
}

// Reader is safe for concurrent use.
type Reader struct {
	// descriptors counts the files that stay open between reads.
	descriptors   *semaphore.Weighted
	parallelReads *semaphore.Weighted

	bypassOnce        sync.Once
	bypassesPageCache atomic.Bool
	// queue is set before bypassesPageCache, and stays nil without asynchronous I/O.
	queue *queue

	// callCount is the running calls of Read, and soloCallCount those since one last overlapped another.
	callCount, soloCallCount atomic.Int64

	readCount, readBytes atomic.Uint64
}

// NewReader returns a Reader that keeps at most maxOpenFileCount files open. Others are opened for each read.
func NewReader(maxOpenFileCount int) *Reader {
	return &Reader{descriptors: semaphore.NewWeighted(int64(maxOpenFileCount)), parallelReads: semaphore.NewWeighted(maxParallelReadCount)}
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
func (reader *Reader) Read(requests ...*Request) (err error) {
	if len(requests) == 0 {
		return nil
	}
	var (
		done      sync.WaitGroup
		direct    []*Request
		byteCount int
	)
	isCold, isAlone := reader.bypassesPageCache.Load(), false
	if isCold {
		isAlone = reader.beginCall() && len(requests) == 1
		defer reader.callCount.Add(-1)
	}
	for index, request := range requests {
		if request.prepare(); request.err != nil {
			continue
		}
		request.done = &done
		done.Add(1)
		byteCount += len(request.target)
		switch {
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
	reader.readCount.Add(uint64(len(requests)))
	reader.readBytes.Add(uint64(byteCount))
	for _, request := range requests {
		request.File.releaseHandle(request.handle)
		if err == nil && request.err != nil {
			err = fmt.Errorf("read %d bytes at offset %d of %s: %w", request.Length, request.Offset, request.File.path, request.err)
		}
	}
	return err
}

// Stats counts the reads of a Reader.
type Stats struct {
	ReadCount, ReadBytes uint64
	// BypassesPageCache is true once reads go straight to the disk.
	BypassesPageCache bool
}

// GetStats returns the current counts.
func (reader *Reader) GetStats() Stats {
	return Stats{
		ReadCount: reader.readCount.Load(), ReadBytes: reader.readBytes.Load(),
		BypassesPageCache: reader.bypassesPageCache.Load() && reader.queue != nil,
	}
}
