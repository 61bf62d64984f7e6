package continuous

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/jinhai-freight/plimsoll/client"
	"github.com/jinhai-freight/plimsoll/internal/admin/backup"
	"github.com/jinhai-freight/plimsoll/internal/admin/backup/changelog"
)

const (
	// pinTimeout is how long one site gets to provide a snapshot that is not behind the log.
	pinTimeout       = 10 * time.Second
	pinRetryInterval = 100 * time.Millisecond
	// coverageTimeout bounds the wait for the log to pass a snapshot, beyond the segment interval.
	coverageTimeout = time.Minute
	// copyRetryTimeout is how long a shard may fail before its base is abandoned.
	copyRetryTimeout = 10 * time.Minute
)

// baseWriter adds and removes the bases of the archive, whose catalog it owns.
type baseWriter struct {
	db      *client.Client
	archive *backup.Archive
	options Options
	status  *status
	// isPruned is false while the store may hold an incomplete base, or an incomplete removal.
	isPruned bool
}

// maintainBases starts after this process's first segment, which a second writer does not get past.
func (w *baseWriter) maintainBases(ctx context.Context) (err error) {
	for last, delay := w.archive.Last, retryInterval; ; {
		if last, err = w.status.waitForSegment(ctx, last.Sequence); err != nil {
			return err
		}
		if err := errors.Join(w.pruneIfDue(ctx, last), w.addBaseIfDue(ctx, last)); err == nil {
			delay = retryInterval
		} else if err := w.status.waitToRetry(ctx, "add or remove a base", err, delay); err != nil {
			return err
		} else {
			delay = min(2*delay, maxBaseRetryInterval)
		}
	}
}

// pruneIfDue measures the retention from the end of the log, so nothing expires while that stands still.
func (w *baseWriter) pruneIfDue(ctx context.Context, last changelog.Header) error {
	cutoff := last.End.Time.Add(-w.options.Retention)
	if w.isPruned && w.archive.CountExpiredBases(cutoff) == 0 {
		return nil
	}
	err := w.archive.Prune(ctx, cutoff)
	w.isPruned = err == nil
	return err
}

func (w *baseWriter) addBaseIfDue(ctx context.Context, last changelog.Header) error {
	if base := w.archive.GetNewestBase(); base != nil && base.LogStart.Chain == last.Chain && last.End.Time.Sub(base.SnapshotTime) < w.options.BaseInterval {
		return nil
	}
	source, err := w.pinSnapshot(ctx, w.options.Standby, last.End.Timestamp)
	if err != nil && w.options.Standby && ctx.Err() == nil {
		w.options.Logger.Warn("the standby has no current snapshot, so the base is read from the primary", "error", err)
		source, err = w.pinSnapshot(ctx, false, last.End.Timestamp)
	}
	if err != nil {
		return fmt.Errorf("pin a snapshot: %w", err)
	}
	defer source.Close()
	snapshotTime, err := w.waitUntilCovered(ctx, source.ReadPoint(), last)
	if err != nil {
		return err
	}
	start := backup.LogStart{Chain: last.Chain, Sequence: last.Sequence + 1}
	if err := w.archive.AddBase(ctx, w.addRetries(source, start), start, snapshotTime); err != nil {
		w.isPruned = false
		return err
	}
	base := w.archive.GetNewestBase()
	w.status.recordBase(base)
	w.options.Logger.Info("stored a base", "restorable_from", base.SnapshotTime, "row_count", base.RowCount, "compressed_bytes", base.CompressedBytes)
	return nil
}

// addRetries keeps a short outage of the store or a node from discarding hours of copying.
func (w *baseWriter) addRetries(source *client.Snapshot, start backup.LogStart) backup.Source {
	return backup.Source{DB: w.db, Snapshot: source, Throttle: w.status.throttle.pauseCopy, WaitToRetry: func(ctx context.Context, err error, failureDuration time.Duration) error {
		last, _ := w.status.waitForSegment(ctx, 0) // There is a segment, so this returns at once.
		if errors.Is(err, client.ErrSnapshotExpired) || failureDuration > copyRetryTimeout || last.Chain != start.Chain || last.End.Timeline != source.ReadPoint().Timeline {
			return err
		}
		return w.status.waitToRetry(ctx, "copy a shard", err, max(retryInterval, failureDuration/4))
	}}
}

// pinSnapshot returns a snapshot of one site at minimum or above.
func (w *baseWriter) pinSnapshot(ctx context.Context, isStandby bool, minimum client.Timestamp) (*client.Snapshot, error) {
	ctx, cancel := context.WithTimeout(ctx, pinTimeout)
	defer cancel()
	for {
		source, err := w.db.OpenSnapshot(ctx, client.SnapshotOptions{Standby: isStandby, Label: "continuous backup"})
		if err != nil || source.ReadPoint().Timestamp >= minimum {
			return source, err
		}
		source.Close()
		if sleep(ctx, pinRetryInterval) != nil {
			return nil, fmt.Errorf("the site is at timestamp %d, and the log at %d", source.ReadPoint().Timestamp, minimum)
		}
	}
}

// waitUntilCovered returns the time of the log once the chain of start has passed point.
func (w *baseWriter) waitUntilCovered(ctx context.Context, point client.ReadPoint, start changelog.Header) (_ time.Time, err error) {
	ctx, cancel := context.WithTimeout(ctx, coverageTimeout+w.options.SegmentInterval)
	defer cancel()
	for last := start; ; {
		if last, err = w.status.waitForSegment(ctx, last.Sequence); err != nil {
			return time.Time{}, fmt.Errorf("the log has not reached timestamp %d of the snapshot: %w", point.Timestamp, err)
		}
		isPassed := last.End.Timestamp >= point.Timestamp
		if last.Chain != start.Chain || isPassed && last.End.Timeline != point.Timeline {
			return time.Time{}, errors.New("a gap or a failover separates the snapshot from the log")
		}
		if isPassed {
			return last.End.Time, nil
		}
	}
}
