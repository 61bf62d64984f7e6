package continuous

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/jinhai-freight/plimsoll/client"
	"github.com/jinhai-freight/plimsoll/internal/admin/backup"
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
	// clockProbeTimeout is how long a primary that does not report its time delays a stream.
	clockProbeTimeout = 2 * time.Second
	// unreachableHistoryTimeout is how long a new chain waits, while the primary serves, for a node that may have the end of the log.
	// A node that never returns must not end the backup.
	unreachableHistoryTimeout = 10 * time.Minute
)

var (
	// errReinitialized ends the backup, whose latest state would otherwise become that of an empty deployment.
	errReinitialized = errors.New("the deployment was initialized again, or has lost the whole history of this backup: restore the backup if you need its rows, and back up to a new location")
	errClockSetBack  = errors.New("the primary's clocks were set back")
	errClockJumped   = errors.New("the primary's clocks have jumped into the future")
)

// logWriter appends the change feed to the log. Segments are encoded and sent concurrently, and appear in order.
type logWriter struct {
	db      *client.Client
	log     changelog.Log
	options Options
	status  *status
	// previous is the last segment that was queued.
	previous changelog.Header
	// beforeDamage is the last readable segment, if the log ended with a damaged one at the start.
	beforeDamage changelog.Header
	// hasGap makes the next segment start a chain.
	hasGap bool
	// frozenDuration counts the segment intervals in which the timestamps have advanced since the time last did.
	frozenDuration time.Duration
	// unreachableSince is zero unless the position after previous may be on a node that does not answer.
	unreachableSince time.Time
	clock            feedClock
	queue            chan *encodedSegment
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
	for w.beforeDamage.Token != nil {
		if err := w.checkNotReinitialized(ctx, w.beforeDamage); err == nil {
			break
		} else if err := w.status.waitToRetry(ctx, "check the deployment's history", err, retryInterval); err != nil {
			return err
		}
	}
	for {
		err := w.readStream(ctx)
		isDiverged := errors.Is(err, client.ErrHistoryDiverged)
		if w.previous.Token != nil && !w.hasGap && (isDiverged || w.isHistoryGone(ctx, err) || errors.Is(err, errClockSetBack) || errors.Is(err, errClockJumped)) {
			cause := err
			if err = nil; isDiverged {
				err = w.checkNotReinitialized(ctx, w.previous)
			}
			if err == nil {
				w.status.reportGap(w.previous, cause)
				w.hasGap, w.frozenDuration = true, 0
				continue
			}
		}
		if err := w.status.waitToRetry(ctx, "read the change feed", err, retryInterval); err != nil {
			return err
		}
	}
}

// isHistoryGone reports whether the feed's error err is an expiry for which waiting is futile.
func (w *logWriter) isHistoryGone(ctx context.Context, err error) bool {
	failure, _ := errors.AsType[*client.Error](err)
	if failure == nil || !failure.HasUnreachableSource {
		return errors.Is(err, client.ErrHistoryExpired)
	}
	// A new chain needs the primary, so nothing is lost by waiting for as long as that is down.
	if w.unreachableSince.IsZero() || w.fetchPrimaryTime(ctx).IsZero() {
		w.unreachableSince = time.Now()
	}
	return time.Since(w.unreachableSince) >= unreachableHistoryTimeout
}

// checkNotReinitialized returns errReinitialized if the whole history of the primary is later than the segment last.
func (w *logWriter) checkNotReinitialized(ctx context.Context, last changelog.Header) error {
	first, err := backup.ProbeFeed(ctx, w.db, client.WatchOptions{StartTime: time.Unix(0, 1)})
	switch {
	case errors.Is(err, client.ErrHistoryExpired):
		return w.checkSharesHistory(ctx, last.Chain)
	case err == nil && first.ResolvedTime.After(last.End.Time):
		return errReinitialized
	}
	return err
}

// checkSharesHistory returns errReinitialized if the primary lacks the first readable segment of the log and that of its last chain.
func (w *logWriter) checkSharesHistory(ctx context.Context, lastChain uint64) error {
	runs, err := w.log.ListRuns(ctx, 1)
	if err != nil {
		return err
	}
	for _, first := range []uint64{1, lastChain} {
		header, err := w.log.FindFirstReadable(ctx, runs, first)
		if err != nil {
			return err
		} else if header.Token == nil {
			continue
		}
		if _, err = backup.ProbeFeed(ctx, w.db, client.WatchOptions{Resume: header.Token}); errors.Is(err, client.ErrHistoryExpired) {
			return nil
		} else if !errors.Is(err, client.ErrHistoryDiverged) {
			return err
		}
	}
	return errReinitialized
}

// fetchPrimaryTime returns the primary's present, or zero if it does not answer.
func (w *logWriter) fetchPrimaryTime(ctx context.Context) time.Time {
	ctx, cancel := context.WithTimeout(ctx, clockProbeTimeout)
	defer cancel()
	for batch, err := range backup.WatchProgress(ctx, w.db, client.WatchOptions{}) {
		// A feed's first batch may have no time.
		if err == nil && batch.ResolvedTime.UnixNano() > 0 {
			return batch.ResolvedTime
		}
	}
	return time.Time{}
}

// startChain begins at the primary's present. That of the standby can be older than any history, or belong to an abandoned one.
func (w *logWriter) startChain(ctx context.Context, builder *changelog.Builder) error {
	builder.StartChain()
	w.clock.reset()
	for batch, err := range w.db.Watch(ctx, client.WatchOptions{AllowLaterStart: true}) {
		if err != nil {
			return err
		}
		builder.Add(batch)
		break
	}
	// In the opposite order, a promotion between the two steps would never be recorded.
	return cmp.Or(ctx.Err(), w.recordLostCommits(ctx, builder))
}

// recordLostCommits tells a restore which parts of the earlier chains the deployment has lost.
func (w *logWriter) recordLostCommits(ctx context.Context, builder *changelog.Builder) error {
	last := w.previous
	if last.Token == nil {
		last = w.beforeDamage
	}
	if last.Token == nil {
		return nil
	}
	lostChains, err := backup.ListLostChains(ctx, w.db, w.log, last)
	builder.SetLostChains(lostChains)
	return err
}

// readStream queues segments until the feed fails, and returns its error.
func (w *logWriter) readStream(ctx context.Context) error {
	builder := changelog.NewBuilder(w.previous)
	startsChain := w.hasGap || w.previous.Token == nil
	if startsChain {
		if err := w.startChain(ctx, builder); err != nil {
			return err
		}
	}
	if !w.clock.isSet() {
		if w.clock.set(w.fetchPrimaryTime(ctx)); !startsChain {
			w.clock.resumeFrom(w.previous.End.Time, w.options.getMaxClockOffset())
		}
	}
	var feedErr error
	feedContext, cancelFeed := context.WithCancelCause(ctx)
	defer cancelFeed(nil)
	feed := w.db.Watch(feedContext, client.WatchOptions{Resume: builder.GetToken(), Standby: w.options.Standby, IncludeSystemKeys: true, StreamCount: feedStreamCount})
	batches := make(chan *client.ChangeBatch, queuedBatchCount)
	go func() {
		defer close(batches)
		for batch, err := range feed {
			if feedErr = err; err == nil {
				batches <- batch
			}
		}
	}()
	ticks := time.Tick(w.options.SegmentInterval)
	for {
		select {
		case <-ticks:
			if w.areClocksSetBack(ctx, builder.GetEnd()) {
				cancelFeed(errClockSetBack)
			}
			w.queueSegment(ctx, builder)
		case batch, isOpen := <-batches:
			if !isOpen || batch.Timeline != builder.GetEnd().Timeline || builder.GetByteCount() >= segmentBytes {
				w.queueSegment(ctx, builder)
			}
			if !isOpen {
				return cmp.Or(context.Cause(feedContext), feedErr)
			}
			if w.clock.isAhead(getLatestTime(batch), w.options.getMaxClockOffset()) {
				// The chain would otherwise claim the times in between, and lack their commits once the clocks are right again.
				cancelFeed(errClockJumped)
			}
			if feedContext.Err() == nil {
				builder.Add(batch)
				w.status.throttle.recordFeedLag(w.clock.observe(batch.ResolvedTime))
				if w.previous.Sequence > 0 && w.previous.SegmentInterval < w.options.SegmentInterval {
					// An undo takes the backup for stopped if the interval of the last segment passes without another.
					w.queueSegment(ctx, builder)
				}
			}
		}
	}
}

func getLatestTime(batch *client.ChangeBatch) time.Time {
	if count := len(batch.Transactions); count > 0 && batch.Transactions[count-1].Time.After(batch.ResolvedTime) {
		return batch.Transactions[count-1].Time
	}
	return batch.ResolvedTime
}

// isTimeFrozen takes the end of the log after each segment interval. The times of a chain never decrease,
// so after the primary's clocks were set back, all commits would have one time until they reach it again.
func (w *logWriter) isTimeFrozen(end changelog.Position) bool {
	if !end.Time.Equal(w.previous.End.Time) {
		w.frozenDuration = 0
	} else if end.Timestamp > w.previous.End.Timestamp {
		w.frozenDuration += w.options.SegmentInterval
	}
	return w.frozenDuration > w.options.getMaxClockOffset()
}

// areClocksSetBack is isTimeFrozen, confirmed by the primary. A log that is delayed within a burst of commits has a constant time too.
func (w *logWriter) areClocksSetBack(ctx context.Context, end changelog.Position) bool {
	if !w.isTimeFrozen(end) {
		return false
	}
	present := w.fetchPrimaryTime(ctx)
	return !present.IsZero() && present.Before(end.Time)
}

// queueSegment cuts the open segment of builder, unless the feed has not advanced.
func (w *logWriter) queueSegment(ctx context.Context, builder *changelog.Builder) {
	if end := builder.GetEnd(); end.Time.IsZero() || end == w.previous.End || ctx.Err() != nil {
		return
	}
	segment := builder.Cut()
	segment.SegmentInterval, segment.Retention = w.options.SegmentInterval, w.options.Retention
	encoded := &encodedSegment{header: segment.Header, done: make(chan struct{})}
	w.previous, w.hasGap, w.unreachableSince = segment.Header, false, time.Time{}
	select {
	case w.queue <- encoded:
		go func() {
			defer close(encoded.done)
			if encoded.contents, encoded.err = segment.Encode(); encoded.err == nil {
				encoded.appendToLog = w.log.Stage(ctx, encoded.header, encoded.contents)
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
		if !errors.Is(err, changelog.ErrOtherWriter) {
			w.status.recordStoreFailure()
		}
		if err := w.status.waitToRetry(ctx, "store a log segment", err, retryInterval); err != nil {
			return err
		}
		segment.appendToLog = w.log.Stage(ctx, segment.header, segment.contents)
	}
}
