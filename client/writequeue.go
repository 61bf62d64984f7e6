package client

import (
	"bytes"
	"context"
	"slices"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/timing"
)

// writeQueue orders a Client's cross-shard commits that overwrite one key. The mutex of its hotKeyTable guards it.
type writeQueue struct {
	// writers is in order of arrival. Only the first may commit.
	writers []*queuedWriter
	// advanceTime is when the first writer became that, or the queue became empty.
	advanceTime time.Time
}

type queuedWriter struct {
	queue *writeQueue
	// isFirst is closed when the writer has reached the front of queue.
	isFirst chan struct{}
}

func (q *writeQueue) advance(now time.Time) {
	if q.advanceTime = now; len(q.writers) > 0 {
		close(q.writers[0].isFirst)
	}
}

func (q *writeQueue) remove(writer *queuedWriter, now time.Time) {
	if index := slices.Index(q.writers, writer); index >= 0 {
		if q.writers = slices.Delete(q.writers, index, index+1); index == 0 {
			q.advance(now)
		}
	}
}

// expire removes a first writer that is slow, as after a failure of one of its other shards. It returns true if q is no longer needed.
func (q *writeQueue) expire(now time.Time) bool {
	if now.Sub(q.advanceTime) < timing.AdvisoryLockTTL {
		return false
	}
	if len(q.writers) == 0 {
		return true
	}
	q.remove(q.writers[0], now)
	return false
}

func (t *hotKeyTable) addWriteQueue(key []byte) {
	t.updateEntry(key, func(entry *hotKey, now time.Time) {
		if entry.writes == nil {
			entry.writes = &writeQueue{advanceTime: now}
		}
	})
}

// addWriter returns nil if key has no queue any more.
func (t *hotKeyTable) addWriter(key []byte) *queuedWriter {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	queue := t.keys[string(key)].writes
	if queue == nil {
		return nil
	}
	writer := &queuedWriter{queue: queue, isFirst: make(chan struct{})}
	if queue.writers = append(queue.writers, writer); len(queue.writers) == 1 {
		queue.advance(time.Now())
	}
	return writer
}

func (t *hotKeyTable) removeWriter(writer *queuedWriter) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	writer.queue.remove(writer, time.Now())
}

// waitInWriteQueue returns when the caller may commit its write of key. It then has to call removeWriter, unless the
// writer is nil. The wait leaves half of the time until the deadline of ctx, so that the commit's outcome becomes known.
func (c *Client) waitInWriteQueue(ctx context.Context, key []byte) (*queuedWriter, *Error) {
	failure := &Error{Kind: ErrThrottled, Message: "too many transactions are queued to overwrite a key", Key: bytes.Clone(key), isFinal: true}
	if !c.pool.admitHotKeyWaiter(ctx) {
		return nil, failure
	}
	defer c.pool.lockRetryCount.Add(-1)
	writer := c.pool.hotKeys.addWriter(key)
	if writer == nil {
		return nil, nil
	}
	timeout := c.config.RetryTimeout
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		timeout = time.Until(deadline) / 2
	}
	select {
	case <-writer.isFirst:
		return writer, nil
	case <-time.After(timeout):
	case <-ctx.Done():
		failure.Cause = ctx.Err()
	case <-c.pool.ctx.Done():
		failure = newClientClosedError()
	}
	c.pool.hotKeys.removeWriter(writer)
	return nil, failure
}
