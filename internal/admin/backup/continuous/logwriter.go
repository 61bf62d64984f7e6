package continuous

import (
	"context"
	"errors"
	"time"

	"github.com/jinhai-freight/plimsoll/client"
	"github.com/jinhai-freight/plimsoll/internal/admin/backup/changelog"
)

const (
	// segmentBytes is the uncompressed size at which a segment ends early.
	segmentBytes = 64 << 20
	// queuedSegmentCount bounds the segments that are being encoded or sent. Beyond it, the feed waits.
	queuedSegmentCount = 4
	queuedBatchCount   = 8
	// feedStreamCount connections carry the feed. See journal/point-in-time-recovery.md.
	feedStreamCount = 4
)

// logWriter appends the change feed to the log. Segments are encoded and sent concurrently, and appear in order.
type logWriter struct {
	db      *client.Client
	log     changelog.Log
	options Options
	status  *status
	// previous is the last segment that was queued.
	previous changelog.Header
	queue    chan *encodedSegment
}

type encodedSegment struct {
	header changelog.Header
	// done is closed once the other fields are set.
	done        chan struct{}
	contents    []byte
	appendToLog func() error
	err         error
}

func (w *logWriter) followFeed(ctx context.Context) error {
	for {
		err := w.readStream(ctx)
		if w.previous.Token != nil && (errors.Is(err, client.ErrHistoryExpired) || errors.Is(err, client.ErrHistoryDiverged)) {
			w.options.Logger.Warn("the log has a gap, so a new base follows", "restorable_until", w.previous.End.Time, "error", err)
			w.status.metrics.gaps.Inc()
			w.previous.Token = nil
		} else if err := w.status.waitToRetry(ctx, "read the change feed", err, retryInterval); err != nil {
			return err
		}
	}
}

// readStream queues segments until the feed fails, and returns its error.
func (w *logWriter) readStream(ctx context.Context) error {
	var feedErr error
	feed := w.db.Watch(ctx, client.WatchOptions{Resume: w.previous.Token, Standby: w.options.Standby, IncludeSystemKeys: true, StreamCount: feedStreamCount})
	batches := make(chan *client.ChangeBatch, queuedBatchCount)
	go func() {
		defer close(batches)
		for batch, err := range feed {
			if feedErr = err; err == nil {
				batches <- batch
			}
		}
	}()
	builder, ticks := changelog.NewBuilder(w.previous), time.Tick(w.options.SegmentInterval)
	for {
		select {
		case <-ticks:
			w.queueSegment(ctx, builder)
		case batch, isOpen := <-batches:
			if !isOpen || batch.Timeline != builder.GetEnd().Timeline || builder.GetByteCount() >= segmentBytes {
				w.queueSegment(ctx, builder)
			}
			if !isOpen {
				return feedErr
			}
			builder.Add(batch)
			w.status.throttle.recordFeedLag(time.Since(batch.ResolvedTime))
		}
	}
}

// queueSegment cuts the open segment of builder, unless the feed has not advanced.
func (w *logWriter) queueSegment(ctx context.Context, builder *changelog.Builder) {
	if end := builder.GetEnd(); end.Time.IsZero() || end == w.previous.End || ctx.Err() != nil {
		return
	}
	segment := builder.Cut()
	encoded := &encodedSegment{header: segment.Header, done: make(chan struct{})}
	w.previous = segment.Header
	select {
	case w.queue <- encoded:
		go func() {
			defer close(encoded.done)
			if encoded.contents, encoded.err = segment.Encode(); encoded.err == nil {
				encoded.appendToLog = w.log.Stage(ctx, encoded.header.Sequence, encoded.contents)
			}
		}()
	case <-ctx.Done():
	}
}

func (w *logWriter) storeSegments(ctx context.Context) error {
	for {
		select {
		case segment := <-w.queue:
			if err := w.storeSegment(ctx, segment); err != nil {
				return err
			}
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (w *logWriter) storeSegment(ctx context.Context, segment *encodedSegment) error {
	if <-segment.done; segment.err != nil {
		return segment.err
	}
	for {
		err := segment.appendToLog()
		if err == nil {
			w.status.recordSegment(segment.header, len(segment.contents))
			return nil
		}
		if err := w.status.waitToRetry(ctx, "store a log segment", err, retryInterval); err != nil {
			return err
		}
		segment.appendToLog = w.log.Stage(ctx, segment.header.Sequence, segment.contents)
	}
}
