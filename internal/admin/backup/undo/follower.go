package undo

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"sync"

	"github.com/jinhai-freight/plimsoll/client"
)

// follower reads the commits that the backup's log lacks from the change feed. Only those
// show that an absent row has been written and deleted again. It is safe for concurrent use.
type follower struct {
	page *page
	// startsAtGap means that the feed starts at a gap of the log, and not at its end.
	startsAtGap bool

	mutex    sync.Mutex
	next     func() (*client.ChangeBatch, error, bool)
	stop     func()
	resolved client.Timestamp
	err      error
}

// newFollower returns a follower that opens the feed at its first use. The caller must call stop.
func (w *window) newFollower(ctx context.Context, db *client.Client, page *page, options Options) *follower {
	start, startsAtGap := client.WatchOptions{Resume: w.archive.Last.Token}, w.gapStart != nil && !options.IgnoresGaps
	if startsAtGap {
		start = *w.gapStart
	}
	start.Prefix, start.Unconfirmed = options.Prefix, true
	f := &follower{page: page, startsAtGap: startsAtGap}
	f.next, f.stop = iter.Pull2(db.Watch(ctx, start))
	return f
}

// chooseActions sets the actions of rows, which had values at timestamp.
func (f *follower) chooseActions(rows []*row, values []client.Value, timestamp client.Timestamp) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for index, row := range rows {
		if row.version == 0 && row.chooseAction(values[index]) == Restore {
			if err := f.readUpTo(timestamp); err != nil {
				return err
			}
		}
		row.action = row.chooseAction(values[index])
	}
	return nil
}

func (f *follower) readUpTo(timestamp client.Timestamp) error {
	for f.err == nil && f.resolved < timestamp {
		switch batch, err, isOpen := f.next(); {
		case f.startsAtGap && errors.Is(err, client.ErrHistoryExpired):
			f.err = fmt.Errorf("the log has a gap after the window, in which a deleted row may have been written and deleted again; --ignore-gaps restores such a row: %w", err)
		case err != nil || !isOpen:
			f.err = fmt.Errorf("read the changes that the backup lacks: %w", cmp.Or(err, client.ErrClosed))
		default:
			for _, transaction := range batch.Transactions {
				for _, mutation := range transaction.Mutations {
					f.page.markKeyChanged(mutation.Key)
				}
			}
			f.resolved = batch.Resolved
		}
	}
	return f.err
}
