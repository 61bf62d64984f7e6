package diskread

import (
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// The measurements behind these values are in journal/cold-lookups.md.
const (
	// queueDepth bounds the reads that are at the disk, and maxBatchReadCount those of one system call.
	queueDepth        = 256
	maxBatchReadCount = 64
	// batchInterval is the time between two submissions while several goroutines read.
	batchInterval = 300 * time.Microsecond
	// soloInterval replaces it for a single goroutine, which has no others to wait for. It is about one read of an SSD.
	soloInterval = 100 * time.Microsecond
	// assistedInterval replaces it for the queue's goroutine while others call poll.
	assistedInterval = time.Millisecond
)

// queue submits reads and collects their results at intervals, because a wake-up for each completion would
// cost more than the read. Any goroutine that is running anyway may do that with poll. The queue's own one does the rest.
type queue struct {
	context ioContext
	timer   *preciseTimer
	// hasWork wakes the queue's goroutine.
	hasWork, stopped chan struct{}
	// requestCount is the number of incomplete requests, of which runningCount have a tag.
	requestCount, runningCount atomic.Int64
	// nextSubmission is the time since startTime before which poll submits nothing.
	startTime      time.Time
	nextSubmission atomic.Int64
	// callCount and wasPolled describe the time since the last round of the queue's goroutine.
	callCount atomic.Int64
	wasPolled atomic.Bool

	// mutex is never held during a system call.
	mutex sync.Mutex
	// waiting has not been submitted, and refused only in a way that could not block. Their callers bound both.
	waiting, refused []*Request
	// A read at the disk has a tag, which is its index in running and blocks.
	running  [queueDepth]*Request
	blocks   [queueDepth]controlBlock
	freeTags []int
}

func startQueue() (*queue, error) {
	context, err := createIOContext(queueDepth)
	if err != nil {
		return nil, err
	}
	timer, err := newPreciseTimer()
	if err != nil {
		return nil, errors.Join(err, context.destroy())
	}
	q := &queue{hasWork: make(chan struct{}, 1), stopped: make(chan struct{}), context: context, timer: timer, startTime: time.Now()}
	for tag := range queueDepth {
		q.freeTags = append(q.freeTags, tag)
	}
	go q.run()
	return q, nil
}

// enqueue does not block.
func (q *queue) enqueue(requests []*Request) {
	wasIdle := q.requestCount.Add(int64(len(requests))) == int64(len(requests))
	q.callCount.Add(1)
	q.mutex.Lock()
	q.waiting = append(q.waiting, requests...)
	q.mutex.Unlock()
	if wasIdle {
		select {
		case q.hasWork <- struct{}{}:
		default:
		}
	}
}

func (q *queue) stop() error {
	close(q.hasWork)
	<-q.stopped
	return errors.Join(q.context.destroy(), q.timer.file.Close())
}

func (q *queue) run() {
	defer close(q.stopped)
	for range q.hasWork {
		for q.requestCount.Load() > 0 {
			interval := batchInterval
			if isSolo := q.callCount.Swap(0) == 1; q.wasPolled.Swap(false) {
				interval = assistedInterval
			} else if isSolo {
				interval = soloInterval
			}
			q.submitReads(&q.refused, 0)
			if interval != assistedInterval || q.claimSubmission() {
				q.submitReads(&q.waiting, 0)
			}
			q.timer.sleep(interval)
			q.completeReads()
		}
	}
}

// poll does a round of the queue's work without blocking.
func (q *queue) poll() {
	if q.requestCount.Load() == 0 {
		return
	}
	q.wasPolled.Store(true)
	if q.claimSubmission() {
		q.submitReads(&q.waiting, unix.RWF_NOWAIT)
	}
	q.completeReads()
}

// claimSubmission returns true at most once per batchInterval, and only while requests are waiting.
func (q *queue) claimSubmission() bool {
	now, next := time.Since(q.startTime), q.nextSubmission.Load()
	return int64(now) >= next && q.requestCount.Load() > q.runningCount.Load() && q.nextSubmission.CompareAndSwap(next, int64(now+batchInterval))
}

// submitReads submits as many of *requests, a field of q, as there are free tags. flags are those of preadv2.
func (q *queue) submitReads(requests *[]*Request, flags uint32) {
	var buffer [maxBatchReadCount]*controlBlock
	for isFull := true; isFull; {
		batch := q.assignTags(requests, flags, buffer[:0])
		for isFull = len(batch) == len(buffer); len(batch) > 0; {
			acceptedCount := q.context.submit(batch)
			if acceptedCount == 0 {
				q.finishReads([]completionEvent{{tag: batch[0].tag, result: -1}})
			}
			batch = batch[max(acceptedCount, 1):]
		}
	}
}

// assignTags removes the first of *requests, and fills batch with their control blocks.
func (q *queue) assignTags(requests *[]*Request, flags uint32, batch []*controlBlock) []*controlBlock {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for _, request := range (*requests)[:min(len(*requests), len(q.freeTags), cap(batch))] {
		tag := q.freeTags[len(q.freeTags)-1]
		q.running[tag], q.blocks[tag] = request, newControlBlock(tag, request, flags)
		batch, q.freeTags = append(batch, &q.blocks[tag]), q.freeTags[:len(q.freeTags)-1]
	}
	q.runningCount.Add(int64(len(batch)))
	*requests = slices.Delete(*requests, 0, len(batch))
	return batch
}

func (q *queue) completeReads() {
	var buffer [maxBatchReadCount]completionEvent
	for isFull := true; isFull && q.runningCount.Load() > 0; {
		events := q.context.pollEvents(buffer[:])
		if isFull = len(events) == len(buffer); len(events) > 0 {
			q.finishReads(events)
		}
	}
}

// finishReads repeats an incomplete read without its flags, or else as an ordinary read, which reports the cause.
func (q *queue) finishReads(events []completionEvent) {
	var finished [maxBatchReadCount]*Request
	q.mutex.Lock()
	for index, event := range events {
		if request := q.running[event.tag]; request.isCoveredBy(int(event.result)) || q.blocks[event.tag].flags == 0 {
			finished[index] = request
			q.requestCount.Add(-1)
		} else {
			q.refused = append(q.refused, request)
		}
		q.running[event.tag], q.freeTags = nil, append(q.freeTags, int(event.tag))
	}
	q.runningCount.Add(-int64(len(events)))
	q.mutex.Unlock()
	for index, event := range events {
		switch request := finished[index]; {
		case request == nil:
		case request.isCoveredBy(int(event.result)):
			request.complete(int(event.result), nil)
		default:
			go request.readSynchronously()
		}
	}
}
