// Package logqueue keeps a slow or absent reader of a log from stopping the process that writes it.
package logqueue

import (
	"bytes"
	"io"
	"sync/atomic"
	"time"
)

const (
	maxQueuedRecordCount = 4096
	maxQueuedBytes       = 4 << 20
	// flushTimeout bounds the wait for a reader that has stalled.
	flushTimeout = time.Second
)

// Writer passes whole records to its output in the background, and drops them while its queue is full. It is safe for concurrent use.
type Writer struct {
	records                   chan []byte
	queuedBytes, droppedCount atomic.Int64
	flushed                   chan struct{}
}

// NewWriter returns a Writer for output. Once its queue has drained, it calls onDropped with the number of records that it has dropped.
func NewWriter(output io.Writer, onDropped func(recordCount int64)) *Writer {
	w := &Writer{records: make(chan []byte, maxQueuedRecordCount), flushed: make(chan struct{}, 1)}
	go func() {
		for record := range w.records {
			if record == nil {
				w.flushed <- struct{}{}
				continue
			}
			// There is nowhere to report the error.
			_, _ = output.Write(record)
			if w.queuedBytes.Add(-int64(len(record))) == 0 && w.droppedCount.Load() > 0 {
				onDropped(w.droppedCount.Swap(0))
			}
		}
	}()
	return w
}

// Write queues one record. It neither blocks nor fails.
func (w *Writer) Write(record []byte) (int, error) {
	if len(record) > 0 && !w.enqueue(record) {
		w.queuedBytes.Add(-int64(len(record)))
		w.droppedCount.Add(1)
	}
	return len(record), nil
}

func (w *Writer) enqueue(record []byte) bool {
	if w.queuedBytes.Add(int64(len(record))) > maxQueuedBytes {
		return false
	}
	select {
	case w.records <- bytes.Clone(record):
		return true
	default:
		return false
	}
}

// Flush waits until the queued records are written, but at most for a second. Call it once, before the process exits.
func (w *Writer) Flush() {
	timeout := time.After(flushTimeout)
	select {
	case w.records <- nil:
	case <-timeout:
		return
	}
	select {
	case <-w.flushed:
	case <-timeout:
	}
}
