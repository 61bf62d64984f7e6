package wal

import (
	"errors"
	"slices"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/sys/fsutil"
	"github.com/jinhai-freight/plimsoll/internal/sys/wakeup"
)

// slowWriteDuration is the duration above which a write is logged for debugging.
const slowWriteDuration = 15 * time.Millisecond

const (
	// maxFrameBytes limits how many queued batches share a frame, so that the first
	// of them does not wait for a whole backlog. One batch may be larger.
	maxFrameBytes = 4 << 20
	// maxIdleBufferBytes is the largest buffer that is kept between frames.
	maxIdleBufferBytes = 2 * maxFrameBytes
	// diskFullRetryInterval is the pause between attempts to write to a full disk.
	diskFullRetryInterval = 20 * time.Millisecond
)

// writer is the state of the goroutine that makes batches durable.
type writer struct {
	log     *FileLog
	segment *segmentWriter

	// These buffers describe the current frame and are reused.
	requests     []Request
	body         []byte
	entryOffsets []int

	// deferralEnd is zero unless deferrable batches are waiting.
	deferralEnd   time.Time
	deferralTimer *time.Timer
}

// run writes until the log is closed or fails. Only this goroutine reports a
// failure, so no done callback can run after OnFailure.
func (w *writer) run() {
	l := w.log
	err := errors.Join(w.writeUntilClosed(), w.segment.file.Close())
	if err != nil {
		l.fail(err)
	}
	close(l.writerDone)
	if err != nil && !errors.Is(err, ErrClosed) {
		l.options.Logger.Error("write-ahead log failed", "error", err)
		l.options.OnFailure(err)
	}
}

func (w *writer) writeUntilClosed() error {
	for {
		isClosed, err := w.takeRequests()
		switch {
		case err != nil:
			return err
		case !isClosed && w.maybeDefer():
		case len(w.requests) > 0:
			start := time.Now()
			if err := w.commitRequests(); err != nil {
				return err
			}
			if duration := time.Since(start); duration > slowWriteDuration {
				w.log.options.Logger.Debug("slow log write", "duration", duration, "bytes", len(w.body))
			}
			w.log.options.WaitAfterWrite(time.Since(start))
		case isClosed:
			return nil
		default:
			<-w.log.writerSignal
		}
	}
}

// maybeDefer waits for a further batch and returns true, if all of w.requests are deferrable and have not waited for MaxDeferral.
func (w *writer) maybeDefer() bool {
	isDeferrable := len(w.requests) > 0 && !slices.ContainsFunc(w.requests, func(request Request) bool { return !request.Batch.IsDeferrable })
	if isDeferrable && w.deferralEnd.IsZero() {
		w.deferralEnd = time.Now().Add(MaxDeferral)
	}
	if !isDeferrable || time.Until(w.deferralEnd) <= 0 {
		w.deferralEnd = time.Time{}
		return false
	}
	if w.deferralTimer == nil {
		w.deferralTimer = time.NewTimer(MaxDeferral)
	}
	w.deferralTimer.Reset(time.Until(w.deferralEnd))
	defer w.deferralTimer.Stop()
	select {
	case <-w.log.writerSignal:
	case <-w.deferralTimer.C:
	}
	return true
}

// takeRequests copies the oldest requests to w.requests. They stay queued until
// they are durable.
func (w *writer) takeRequests() (isClosed bool, err error) {
	l := w.log
	l.queueMutex.Lock()
	defer l.queueMutex.Unlock()
	clear(w.requests)
	w.requests = w.requests[:0]
	remainingBytes := int(min(maxFrameBytes, l.options.SegmentBytes))
	for _, request := range l.queue.GetRequests() {
		if remainingBytes -= request.size; remainingBytes < 0 && len(w.requests) > 0 {
			break
		}
		w.requests = append(w.requests, request)
	}
	return l.isClosed, l.failure
}

// commitRequests makes w.requests durable and visible, and runs their callbacks.
func (w *writer) commitRequests() error {
	l := w.log
	w.body, w.entryOffsets = w.body[:0], w.entryOffsets[:0]
	for _, request := range w.requests {
		if !request.Batch.isEmpty() {
			w.body, w.entryOffsets = appendBatch(w.body, w.entryOffsets, request.Batch)
		}
	}
	if len(w.body) > 0 {
		if err := w.writeBody(); err != nil {
			return err
		}
		w.publishFrame()
	}
	l.queueMutex.Lock()
	l.queue.RemoveFirst(len(w.requests))
	l.queueMutex.Unlock()
	for _, request := range w.requests {
		if request.Done != nil {
			request.Done()
		}
	}
	if cap(w.body) > maxIdleBufferBytes {
		w.body, l.frameBuffer = nil, nil
	}
	return nil
}

func (w *writer) writeBody() error {
	l := w.log
	l.writeStart.Store(int64(max(time.Since(l.openTime), 1)))
	defer l.writeStart.Store(0)
	if w.segment.hasBatches && w.segment.offset+computeFrameSize(len(w.body)) > w.segment.capacity {
		if err := w.rotateSegment(); err != nil {
			return err
		}
	}
	var start time.Time
	err := w.retryWhileDiskFull(func() error {
		start = time.Now()
		return l.writeFrame(w.segment, w.body)
	})
	if err != nil {
		return err
	}
	// Without this record, later damage to the frame would look like a torn write. A concurrent one would make a torn write look like damage.
	frameSize := computeFrameSize(len(w.body))
	err = w.retryWhileDiskFull(func() error {
		return l.manifest.update(func(record *manifestRecord) { record.SyncedSize = w.segment.offset + frameSize })
	})
	if err == nil {
		l.options.OnWrite(time.Since(start), int(frameSize))
	}
	return err
}

// publishFrame makes the frame that was just synced visible to readers.
func (w *writer) publishFrame() {
	l, segment := w.log, w.segment
	bodyAddress := computeBodyAddress(segment.offset)
	segment.offset += computeFrameSize(len(w.body))
	segment.hasBatches = true

	l.stateMutex.Lock()
	defer l.stateMutex.Unlock()
	entryOffsets := w.entryOffsets
	for _, request := range w.requests {
		l.table.Apply(request.Batch)
		entryOffsets = l.index.addBatch(request.Batch, segment.sequence, bodyAddress, entryOffsets)
	}
	l.position.Store(l.table.position)
	last := &l.segments[len(l.segments)-1]
	last.size = max(last.size, segment.offset)
}

// rotateSegment continues the log in the segment that the maintainer has prepared.
func (w *writer) rotateSegment() error {
	l := w.log
	var next *segmentWriter
	err := w.retryWhileDiskFull(func() error {
		select {
		case next = <-l.spareSegments:
			return nil
		case err := <-l.allocationErrors:
			return err
		}
	})
	if err != nil {
		return err
	}
	previous := w.segment
	w.segment = next
	if err := previous.file.Close(); err != nil {
		return err
	}
	body := l.encodeFirstFrame(next.sequence)
	defer wakeup.Notify(l.maintainerSignal)
	return w.retryWhileDiskFull(func() error { return l.startSegment(next, body) })
}

// retryWhileDiskFull repeats operation until it no longer fails for lack of space,
// while the maintainer frees what it can. It returns ErrClosed if the log is closed first.
func (w *writer) retryWhileDiskFull(operation func() error) error {
	l := w.log
	err := operation()
	if !fsutil.IsDiskFull(err) {
		return err
	}
	l.options.Logger.Warn("write-ahead log is waiting for disk space", "error", err)
	l.isWriterBlocked.Store(true)
	defer l.isWriterBlocked.Store(false)
	for fsutil.IsDiskFull(err) {
		wakeup.Notify(l.maintainerSignal)
		select {
		case <-l.closing:
			return errors.Join(ErrClosed, err)
		case <-time.After(diskFullRetryInterval):
		}
		if err = l.getFailure(); err == nil {
			err = operation()
		}
	}
	return err
}
