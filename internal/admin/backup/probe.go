package backup

import (
	"context"
	"iter"

	"github.com/jinhai-freight/plimsoll/client"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

// WatchProgress follows the feed of exactly the site that start selects, without its transactions.
func WatchProgress(ctx context.Context, db *client.Client, start client.WatchOptions) iter.Seq2[*client.ChangeBatch, error] {
	// Without IncludeSystemKeys, no mutation has this prefix.
	start.Prefix, start.DisableFallback, start.Unconfirmed, start.AllowLaterStart = []byte(kv.SystemKeyPrefix), true, true, true
	return db.Watch(ctx, start)
}

// ProbeFeed returns the first batch of WatchProgress. The error is client.ErrHistoryDiverged if the site's history lacks the position of start.
func ProbeFeed(ctx context.Context, db *client.Client, start client.WatchOptions) (*client.ChangeBatch, error) {
	for batch, err := range WatchProgress(ctx, db, start) {
		return batch, err
	}
	return nil, client.ErrUnavailable
}
