package backup

import (
	"context"

	"github.com/jinhai-freight/plimsoll/client"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

// ProbeFeed returns the first batch of the feed of exactly the site that start selects. It has no transactions.
// The error is client.ErrHistoryDiverged if that site's history lacks the position of start.
func ProbeFeed(ctx context.Context, db *client.Client, start client.WatchOptions) (*client.ChangeBatch, error) {
	// Without IncludeSystemKeys, no mutation has this prefix.
	start.Prefix, start.DisableFallback, start.Unconfirmed = []byte(kv.SystemKeyPrefix), true, true
	for batch, err := range db.Watch(ctx, start) {
		return batch, err
	}
	return nil, client.ErrUnavailable
}
