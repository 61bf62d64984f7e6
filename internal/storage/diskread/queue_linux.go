package diskread

import (
	"errors"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// The measurements behind these values are in journal/cold-lookups.md.
const (
	// queueDepth bounds the reads that are at the disk.
	queueDepth = 256
	// batchInterval is the time between two submissions while several goroutines read.
	batchInterval = 300 * time.Microsecond
	// soloInterval replaces it for a single goroutine, which has no others to wait for. It is about one read of an SSD.
	soloInterval = 100 * time.Microsecond
)

// queue submits reads and collects their results on one goroutine. That polls at
// intervals, because a wake-up for each completion would cost more than the read.
type queue struct {
	// calls has an element for each goroutine that waits for its reads to be submitted.
	calls   chan []*Request
	stopped chan struct{}
	context ioContext
	timer   *preciseTimer

	// waiting has been taken from calls, but not submitted.
	waiting []*Request
	// A read at the disk has a tag, which is its index in running and blocks.
	running  [queueDepth]*Request
	blocks   [queueDepth]controlBlock
	freeTags []int
	// batch and events are buffers.
	batch  [queueDepth]*controlBlock
	events [queueDepth]completionEvent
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
	q := &queue{calls: make(chan []*Request, queueDepth), stopped: make(chan struct{}), context: context, timer: timer}
	for tag := range queueDepth {
		q.freeTags = append(q.freeTags, tag)
	}
	go q.run()
	return q, nil
}

func (q *queue) enqueue(requests []*Request) { q.calls <- requests }

func (q *queue) stop() error {
	close(q.calls)
	<-q.stopped
	return errors.Join(q.context.destroy(), q.timer.file.Close())
}

func (q *queue) run() {
	defer close(q.stopped)
	for q.waiting = range q.calls {
		for callCount := 1 + q.submitBatch(); len(q.freeTags) < queueDepth || len(q.waiting) > 0; callCount = q.submitBatch() {
			if callCount == 1 {
				q.timer.sleep(soloInterval)
			} else {
				q.timer.sleep(batchInterval)
			}
			q.completeReads()
		}
	}
}

// submitBatch submits as many reads as there are free tags, and returns the number of calls that it took.
func (q *queue) submitBatch() (callCount int) {
	batch := q.batch[:0]
	for len(q.freeTags) > 0 && (len(q.waiting) > 0 || len(q.calls) > 0) {
		if len(q.waiting) == 0 {
			q.waiting = <-q.calls
			callCount++
		}
		tag := q.freeTags[len(q.freeTags)-1]
		q.running[tag], q.blocks[tag] = q.waiting[0], newControlBlock(tag, q.waiting[0])
		batch, q.waiting, q.freeTags = append(batch, &q.blocks[tag]), q.waiting[1:], q.freeTags[:len(q.freeTags)-1]
	}
	for len(batch) > 0 {
		acceptedCount := q.context.submit(batch)
		if acceptedCount == 0 {
			// An ordinary read either succeeds or reports the cause.
			q.takeRequest(batch[0].tag).readSynchronously()
		}
		batch = batch[max(acceptedCount, 1):]
	}
	return callCount
}

func (q *queue) completeReads() {
	for _, event := range q.context.pollEvents(q.events[:]) {
		if request := q.takeRequest(event.tag); event.result < 0 {
			request.complete(0, unix.Errno(-event.result))
		} else {
			request.complete(int(event.result), nil)
		}
	}
}

func (q *queue) takeRequest(tag uint64) *Request {
	request := q.running[tag]
	q.running[tag], q.freeTags = nil, append(q.freeTags, int(tag))
	return request
}

// preciseTimer wakes at the earlier of a timerfd and a Go timer. In an idle process a Go timer takes
// at least a millisecond, and a busy one can take 10 ms to poll the timerfd.
type preciseTimer struct {
	file *os.File
	// descriptor is that of file, whose Fd method would make it blocking.
	descriptor  int
	expiryCount [8]byte
}

func newPreciseTimer() (*preciseTimer, error) {
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("timerfd_create", err)
	}
	return &preciseTimer{file: os.NewFile(uintptr(descriptor), "timerfd"), descriptor: descriptor}, nil
}

func (timer *preciseTimer) sleep(duration time.Duration) {
	err := unix.TimerfdSettime(timer.descriptor, 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(duration.Nanoseconds())}, nil)
	if err == nil {
		err = timer.file.SetReadDeadline(time.Now().Add(duration))
	}
	if err == nil {
		_, err = timer.file.Read(timer.expiryCount[:])
	}
	if err != nil && !errors.Is(err, os.ErrDeadlineExceeded) {
		time.Sleep(duration)
	}
}
