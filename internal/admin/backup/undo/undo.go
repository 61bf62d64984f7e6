// Package undo reverts the changes of a time window in a live deployment, from its continuous backup.
//
// The log says which keys the window has changed, and which of them were changed again. The
// newest earlier base and the log since then have their old values. All three are read through their
// indexes. The keys are processed in ascending pages, so memory does not depend on their number.
//
// Invariants:
//   - A row is written only on the condition that it is exactly as the window left it. An absent row has no
//     version, so the log and the change feed must show no write up to the read that the transaction validates.
//   - Unless the caller allows it, nothing is written if a transaction of the window has keys both under the prefix and outside it.
//   - Logged commits that the deployment has lost count neither as part of the window nor as later changes.
//   - A row that already has its old value is not written, so a repeated run continues an interrupted one.
package undo

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"time"

	"github.com/jinhai-freight/plimsoll/client"
	"github.com/jinhai-freight/plimsoll/internal/admin/backup"
	"github.com/jinhai-freight/plimsoll/internal/admin/backup/changelog"
	"github.com/jinhai-freight/plimsoll/internal/admin/bulk"
	"github.com/jinhai-freight/plimsoll/internal/admin/job"
	"github.com/jinhai-freight/plimsoll/internal/admin/objectstore"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

const (
	// backupTimeout is how long the log may stand still, beyond its segment interval, before it has reached the start of the command.
	backupTimeout      = 30 * time.Second
	backupPollInterval = 250 * time.Millisecond
)

// Action is what an undo does with a row that the window has changed.
type Action string

// The actions.
const (
	// Restore writes the old value.
	Restore Action = "restore"
	// Delete removes a row that the window has created.
	Delete Action = "delete"
	// Skip leaves a row that was changed again after the window.
	Skip Action = "skip"
	// Keep leaves a row that already is as before the window.
	Keep Action = "keep"
)

// Options configures Run.
type Options struct {
	Prefix []byte
	// From and To are the inclusive bounds of the window.
	From, To changelog.Point
	// DryRun determines the actions and writes nothing.
	DryRun bool
	// IgnoresGaps restores a deleted row even if it may have been written and deleted again in a gap of the log.
	IgnoresGaps bool
	// AllowsPartialTransactions reverts the rows under Prefix even of transactions that have also written other keys.
	AllowsPartialTransactions bool
	// ReportPartial, which may be nil, gets those transactions before any row is written.
	ReportPartial func(PartialTransaction) error
	// PageBytes bounds the keys and the old values in memory.
	PageBytes int
	// Report gets each key that the window has changed, in ascending order, once its action has committed.
	Report func(key []byte, action Action) error
}

// Run undoes a window. Its transactions have up to a thousand rows each.
func Run(ctx context.Context, target job.Target, store objectstore.Store, options Options, progress *bulk.Progress) error {
	window, err := openWindow(ctx, target.DB, store, options)
	if err != nil {
		return err
	}
	if err := window.checkWholeTransactions(ctx, target.DB, options); err != nil {
		return err
	}
	writer := &writer{db: target.DB, progress: progress}
	if options.DryRun {
		return window.revertPages(ctx, writer, options)
	}
	description := fmt.Sprintf("the undo of prefix %.80q from %s to %s", options.Prefix, options.From, options.To)
	definition := job.Definition{Name: fmt.Sprintf("undo-%.8x", sha256.Sum256(append([]byte(description), options.Prefix...))), Description: description}
	if writer.job, err = job.Start(ctx, target, definition, nil); err != nil {
		return err
	}
	if err = window.revertPages(ctx, writer, options); err == nil {
		err = writer.job.Finish(ctx, nil)
	}
	return job.DescribeFailure("undo", err)
}

// window is the commits to undo, and the state before them.
type window struct {
	archive *backup.Archive
	before  *backup.State
	span    changelog.Span
	// laterSpans has the logged commits after the window that the deployment has. The last one grows with the log.
	laterSpans []changelog.Span
	// gapStart starts a feed at the first gap of the log after the window. It is nil without one.
	gapStart *client.WatchOptions
}

func openWindow(ctx context.Context, db *client.Client, store objectstore.Store, options Options) (*window, error) {
	archive, err := backup.OpenArchive(ctx, store)
	if err != nil {
		return nil, err
	}
	if err := archive.CheckDeployment(db); err != nil {
		return nil, err
	}
	if len(archive.Bases) > 0 {
		if err := waitUntilCurrent(ctx, db, archive); err != nil {
			return nil, err
		}
	}
	before, err := archive.FindState(ctx, options.From.GetPredecessor())
	if err != nil {
		return nil, err
	}
	last, err := archive.FindLogEnd(ctx, before.Base)
	switch {
	case err != nil:
		return nil, err
	case options.To.Compare(before.Position) < 0:
		return nil, fmt.Errorf("the window ends at %s, before its start at %s", options.To, options.From)
	case options.To.Compare(last.End) > 0:
		return nil, fmt.Errorf("the window ends at %s, but the log from its start ends at %s", options.To, changelog.Point{Time: last.End.Time})
	}
	end, sequence, err := archive.Log.Resolve(ctx, before.Span.Last, last.Sequence, options.To)
	if err != nil {
		return nil, err
	}
	w := &window{archive: archive, before: before, span: before.Span}
	w.span.First, w.span.Last, w.span.After, w.span.UpTo = before.Span.Last, sequence, before.Position.Timestamp, end.Timestamp
	if err := w.findLaterSpans(ctx, db, last, options.IgnoresGaps); err != nil {
		return nil, err
	}
	for _, bound := range []changelog.Point{options.To, options.From} {
		if err := checkBound(ctx, archive, bound); err != nil {
			return nil, err
		}
	}
	return w, nil
}

// checkBound refuses a timestamp that may be that of a lost commit which the log has never had.
func checkBound(ctx context.Context, archive *backup.Archive, bound changelog.Point) error {
	if !bound.Time.IsZero() {
		return nil
	}
	state, err := archive.FindState(ctx, bound)
	if err != nil {
		return err
	}
	return state.CheckCommitTime(ctx, bound)
}

// waitUntilCurrent returns once the log has every commit so far.
func waitUntilCurrent(ctx context.Context, db *client.Client, archive *backup.Archive) error {
	snapshot, err := db.OpenSnapshot(ctx, client.SnapshotOptions{Unconfirmed: true, Label: "undo"})
	if err != nil {
		return err
	}
	snapshot.Close()
	for point, firstSequence, progressTime := snapshot.ReadPoint(), archive.Last.Sequence, time.Now(); ; {
		// The log of a history that restored disks have abandoned can have any timestamp, but it does not grow.
		if end := archive.Last.End; end.Timestamp >= point.Timestamp && archive.Last.Sequence > firstSequence {
			if end.Timeline == point.Timeline {
				return nil
			}
			if isLost, err := backup.IsPositionLost(ctx, db, client.WatchOptions{Resume: archive.Last.Token}); err != nil || !isLost {
				return err
			}
		}
		if time.Since(progressTime) > backupTimeout+archive.Last.SegmentInterval {
			return fmt.Errorf("the backup ends at %s and lacks the later changes: start `plimsoll backup --continuous`", changelog.Point{Time: archive.Last.End.Time})
		}
		time.Sleep(backupPollInterval)
		previousSequence := archive.Last.Sequence
		if err := cmp.Or(ctx.Err(), archive.Refresh(ctx)); err != nil {
			return err
		}
		if archive.Last.Sequence > previousSequence {
			progressTime = time.Now()
		}
	}
}

func (w *window) revertPages(ctx context.Context, writer *writer, options Options) error {
	keys := kv.PrefixRange(options.Prefix)
	if len(keys.End) == 0 || kv.IsSystemKey(keys.End) {
		keys.End = []byte(kv.SystemKeyPrefix)
	}
	for {
		page, err := w.loadPage(ctx, keys, options.PageBytes)
		if err == nil {
			writer.follower = w.newFollower(ctx, writer.db, page, options)
			err = writer.revertRows(ctx, page.rows)
			writer.follower.stop()
		}
		if err != nil {
			return err
		}
		for _, row := range page.rows {
			if err := options.Report(row.key, row.action); err != nil {
				return err
			}
		}
		if keys.Start = page.nextKey; keys.Start == nil {
			return nil
		}
	}
}

// loadPage returns the first rows in keys that the window has changed.
func (w *window) loadPage(ctx context.Context, keys kv.Range, pageBytes int) (*page, error) {
	collector := newKeyCollector(keys, pageBytes/2)
	if err := w.archive.Log.Read(ctx, w.span, collector, collector.addRecord); err != nil {
		return nil, err
	}
	page := collector.finishPage(pageBytes)
	if len(page.rows) == 0 {
		return page, nil
	}
	if err := w.before.Read(ctx, page.keys, page.applyOldRecord); err != nil {
		fallback, fallbackErr := w.before.FindFallback(ctx)
		if fallback == nil {
			return nil, errors.Join(err, fallbackErr)
		}
		w.before = fallback
		return w.loadPage(ctx, keys, pageBytes)
	}
	chain := w.archive.Last.Chain
	if err := w.archive.Refresh(ctx); err != nil {
		return nil, err
	} else if w.archive.Last.Chain != chain {
		return nil, errors.New("the log has got a gap since the undo started")
	}
	w.laterSpans[len(w.laterSpans)-1].Last = w.archive.Last.Sequence
	for _, span := range w.laterSpans {
		if err := w.archive.Log.Read(ctx, span, page.keys, page.markChanged); err != nil {
			return nil, err
		}
	}
	return page, nil
}
