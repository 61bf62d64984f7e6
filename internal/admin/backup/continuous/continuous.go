// Package continuous keeps a backup.Archive current. One loop appends the change
// feed to the log. Another adds a base when one is due, and removes what has expired.
//
// Invariants:
//   - The archive is the only state, so the process can restart on any machine.
//   - Each segment stores the retention, which only Options.ShortensRetention lowers.
//   - If the feed cannot resume at the end of the log, a new chain starts, and gets its own base.
//   - A base is written only once the log has passed its timestamp on its timeline, and its site has
//     confirmed the log's history up to there. So the log continues it, even if a failover has lost commits meanwhile.
package continuous

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	"github.com/jinhai-freight/plimsoll/client"
	"github.com/jinhai-freight/plimsoll/internal/admin/backup"
	"github.com/jinhai-freight/plimsoll/internal/admin/backup/changelog"
	"github.com/jinhai-freight/plimsoll/internal/admin/objectstore"
)

const (
	retryInterval      = time.Second
	lagWarningInterval = 30 * time.Second
	// maxBaseRetryInterval is where the delay between failed bases stops doubling.
	maxBaseRetryInterval = 5 * time.Minute
)

// Options configures Run. The intervals must be positive.
type Options struct {
	// Standby reads from the standby site while that can serve, and otherwise from the primary.
	Standby bool
	// Retention is how far back a restore must be able to go. Zero means the one that the location stores, or DefaultRetention for a new location.
	Retention time.Duration
	// ShortensRetention permits a Retention below the stored one.
	ShortensRetention bool
	BaseInterval      time.Duration
	// SegmentInterval is the longest time for which commits are collected before they are stored.
	SegmentInterval time.Duration
	Logger          *slog.Logger
	// ReadImage, unless it is nil, makes the bases backups of tables.
	ReadImage backup.ImageReader
	// Metrics may be nil.
	Metrics prometheus.Registerer
	// WaitForMerge, unless it is nil, precedes each base. It returns once that site has merged its lost commits into the reconciliation log.
	WaitForMerge func(ctx context.Context, isStandby bool)

	// Tests set these. They default to time.Now and backup.MaxClockOffset.
	getLocalTime   func() time.Time
	maxClockOffset time.Duration
}

func (o Options) getMaxClockOffset() time.Duration {
	return cmp.Or(o.maxClockOffset, backup.MaxClockOffset)
}

// Run backs up db to store until ctx ends. It retries after every error that can pass.
func Run(ctx context.Context, db *client.Client, store objectstore.Store, options Options) error {
	if min(options.BaseInterval, options.SegmentInterval) <= 0 {
		return fmt.Errorf("the base interval (%s) and the segment interval (%s) must be positive", options.BaseInterval, options.SegmentInterval)
	}
	if options.getLocalTime == nil {
		options.getLocalTime = time.Now
	}
	archive, err := backup.OpenArchive(ctx, store)
	if err != nil {
		return err
	}
	if err := cmp.Or(archive.CheckDeployment(db), archive.CheckOwnership(ctx)); err != nil {
		return err
	}
	if options.Retention, err = selectRetention(archive, options); err != nil {
		return err
	}
	status, err := loadStatus(ctx, archive, options)
	if err != nil {
		return err
	}
	log := &logWriter{db: db, log: archive.Log, options: options, status: status, previous: archive.Last, queue: make(chan *encodedSegment, queuedSegmentCount)}
	if sequence := archive.GetLastSequence(); sequence > archive.Last.Sequence {
		// The last segment is damaged, and the feed's position with it.
		log.previous, log.beforeDamage = changelog.Header{Sequence: sequence}, archive.Last
	} else if err := archive.Log.CheckContents(ctx, sequence); changelog.IsDamage(err) {
		status.reportGap(archive.Last, err)
		log.hasGap, log.beforeDamage = true, archive.Last
	} else if err != nil {
		return err
	}
	log.previous.DeploymentID, log.clock.getLocalTime = db.DeploymentID(), options.getLocalTime
	bases := &baseWriter{db: db, archive: archive, options: options, status: status}
	group, ctx := errgroup.WithContext(ctx)
	for _, loop := range []func(context.Context) error{log.followFeed, log.storeSegments, bases.maintainBases, status.reportLag} {
		group.Go(func() error { return loop(ctx) })
	}
	return group.Wait()
}

// waitToRetry returns err if it ends the backup. Otherwise it reports err, and returns after delay.
func (s *status) waitToRetry(ctx context.Context, operation string, err error, delay time.Duration) error {
	if ctx.Err() != nil {
		return ctx.Err()
	}
	if errors.Is(err, changelog.ErrOtherWriter) || errors.Is(err, objectstore.ErrOverwritesObjects) || errors.Is(err, errReinitialized) || errors.Is(err, client.ErrPermissionDenied) {
		return err
	}
	s.metrics.errors.Inc()
	s.options.Logger.Warn("failed to "+operation, "error", err, "retry_in", delay)
	return sleep(ctx, delay)
}

func sleep(ctx context.Context, delay time.Duration) error {
	select {
	case <-time.After(delay):
	case <-ctx.Done():
	}
	return ctx.Err()
}
