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

var errBaseRequired = errors.New("the log has no base")

// baseWriter adds and removes the bases of the archive, whose catalog it owns.
type baseWriter struct {
	db      *client.Client
	archive *backup.Archive
	options Options
	status  *status
	// isPruned is false while the store may hold an incomplete base, or an incomplete removal.
	isPruned bool
	// hasBaseFailed describes the last call of addBaseIfDue.
	hasBaseFailed bool
}

// maintainBases starts after this process's first segment, which a second writer does not get past.
// It also prunes when a segment cannot be stored, because the store may be full.
func (w *baseWriter) maintainBases(ctx context.Context) error {
	for previous, delay := w.archive.Last, retryInterval; ; {
		last, err := w.status.waitForSegmentOrSignal(ctx, previous.Sequence, w.status.storeFailures)
		if err != nil {
			return err
		}
		if err = w.pruneIfDue(ctx, last); last.Sequence > previous.Sequence {
			baseErr := w.addBaseIfDue(ctx, last)
			err, w.hasBaseFailed = errors.Join(err, baseErr), baseErr != nil
		}
		if previous = last; err == nil {
			delay = retryInterval
		} else if err := w.status.waitToRetry(ctx, "add or remove a base", err, delay); err != nil {
			return err
		} else {
			delay = min(2*delay, maxBaseRetryInterval)
		}
	}
}

func (w *baseWriter) pruneIfDue(ctx context.Context, last changelog.Header) error {
	if w.isPruned && w.archive.CountExpiredBases(last, w.options.getPrunedAge()) == 0 {
		return nil
	}
	err := w.archive.Prune(ctx, last, w.options.getPrunedAge(), func() error {
		// Reading a base takes hours. If the new base has failed, it may need the space of the old ones.
		if newest, _ := w.status.waitForSegment(ctx, 0); !w.status.hasBase(newest.Chain) && !w.hasBaseFailed && w.archive.CanAddBaseAfter(newest) {
			return errBaseRequired
		}
		return nil
	})
	if w.isPruned = err == nil; errors.Is(err, errBaseRequired) {
		return nil
	}
	return err
}

func (w *baseWriter) addBaseIfDue(ctx context.Context, last changelog.Header) error {
	newest := w.archive.GetNewestBase()
	isCurrent := w.status.hasBase(last.Chain) && !newest.IsKnownDamaged() && last.End.Time.Sub(newest.SnapshotTime) < w.options.BaseInterval
	if isCurrent || !w.archive.CanAddBaseAfter(last) {
		return nil
	}
	isStandby := w.options.Standby
	source, snapshotTime, err := w.openSource(ctx, isStandby, last)
	if err != nil && isStandby && ctx.Err() == nil {
		w.options.Logger.Warn("the standby has no current snapshot, so the base is read from the primary", "error", err)
		isStandby = false
		source, snapshotTime, err = w.openSource(ctx, isStandby, last)
	}
	if err != nil {
		return err
	}
	defer source.Close()
	if err := w.archive.AddBase(ctx, w.addRetries(source, isStandby, last.Chain), last, snapshotTime); err != nil {
		w.isPruned = false
		return err
	}
	base := w.archive.GetNewestBase()
	w.status.recordBase(base)
	w.options.Logger.Info("stored a base", "restorable_from", base.SnapshotTime, "row_count", base.RowCount, "compressed_bytes", base.CompressedBytes)
	return nil
}

// openSource returns a snapshot of one site that the log continues after start, and the log's time after it.
func (w *baseWriter) openSource(ctx context.Context, isStandby bool, start changelog.Header) (*client.Snapshot, time.Time, error) {
	if w.options.WaitForMerge != nil {
		w.options.WaitForMerge(ctx, isStandby)
	}
	source, err := w.pinSnapshot(ctx, isStandby, start.End.Timestamp)
	if err != nil {
		return nil, time.Time{}, fmt.Errorf("pin a snapshot: %w", err)
	}
	covering, err := w.waitUntilCovered(ctx, source.ReadPoint(), start)
	if err == nil {
		err = w.checkHistory(ctx, isStandby, covering)
	}
	if err != nil {
		source.Close()
		return nil, time.Time{}, err
	}
	return source, covering.End.Time, nil
}

// checkHistory returns nil if one site has the commits of the log up to last. The timeline
// does not prove that, because a site with restored disks issues the same timestamps again.
func (w *baseWriter) checkHistory(ctx context.Context, isStandby bool, last changelog.Header) error {
	if last.FromStandby == isStandby {
		// The log's own feed is the proof, and may leave no node of that site room for another.
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, pinTimeout)
	defer cancel()
	if _, err := backup.ProbeFeed(ctx, w.db, client.WatchOptions{Resume: last.Token, Standby: isStandby}); err != nil {
		return fmt.Errorf("the site of the snapshot does not confirm the log's history: %w", err)
	}
	return nil
}

// addRetries keeps a short outage of the store or a node from discarding hours of copying.
func (w *baseWriter) addRetries(source *client.Snapshot, isStandby bool, chain uint64) backup.Source {
	return backup.Source{DB: w.db, Snapshot: source, ReadImage: w.options.ReadImage, Throttle: w.status.throttle.pauseCopy, WaitToRetry: func(ctx context.Context, err error, failureDuration time.Duration) error {
		last, _ := w.status.waitForSegment(ctx, 0) // There is a segment, so this returns at once.
		// While nothing is restorable, the primary provides a base sooner than a standby node may return.
		mayFallBack := isStandby && !w.status.hasBase(chain) && errors.Is(err, client.ErrUnavailable)
		if mayFallBack || errors.Is(err, client.ErrSnapshotExpired) || failureDuration > copyRetryTimeout || last.Chain != chain || last.End.Timeline != source.ReadPoint().Timeline {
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
		source, err := w.db.OpenSnapshot(ctx, client.SnapshotOptions{Standby: isStandby, MaxAge: client.AnyAge, Unconfirmed: true, Label: "continuous backup"})
		if err != nil || source.ReadPoint().Timestamp >= minimum {
			return source, err
		}
		source.Close()
		if sleep(ctx, pinRetryInterval) != nil {
			return nil, fmt.Errorf("the site is at timestamp %d, and the log at %d", source.ReadPoint().Timestamp, minimum)
		}
	}
}

// waitUntilCovered returns the last segment once the chain of start has passed point.
func (w *baseWriter) waitUntilCovered(ctx context.Context, point client.ReadPoint, start changelog.Header) (_ changelog.Header, err error) {
	ctx, cancel := context.WithTimeout(ctx, coverageTimeout+w.options.SegmentInterval)
	defer cancel()
	for last := start; ; {
		if last, err = w.status.waitForSegment(ctx, last.Sequence); err != nil {
			return last, fmt.Errorf("the log has not reached timestamp %d of the snapshot: %w", point.Timestamp, err)
		}
		isPassed := last.End.Timestamp >= point.Timestamp
		if last.Chain != start.Chain || isPassed && last.End.Timeline != point.Timeline {
			return last, errors.New("a gap or a failover separates the snapshot from the log")
		}
		if isPassed {
			return last, nil
		}
	}
}
