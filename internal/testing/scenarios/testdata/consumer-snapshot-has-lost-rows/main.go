// Command probe reads order/1 from a snapshot, and follows the feed from that snapshot until the next order.
package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/jinhai-freight/plimsoll/client"
)

func main() {
	ctx, cancel := context.WithTimeout(context.Background(), 90*time.Second)
	defer cancel()
	db := openClient(ctx, loadNodes()[0])
	_, err := db.Get(ctx, []byte("order/1"))
	requireNoError(err)
	fmt.Println("opening the snapshot")
	snapshot, err := db.OpenSnapshot(ctx, client.SnapshotOptions{})
	requireNoError(err)
	value, err := snapshot.Get(ctx, []byte("order/1"))
	requireNoError(err)
	fmt.Println("ready")
	for batch, err := range db.Watch(ctx, client.WatchOptions{After: snapshot.ReadPoint(), Prefix: []byte("order/")}) {
		if value.Found && errors.Is(err, client.ErrHistoryDiverged) {
			reportFailure("a promotion lost a row of the consumer's snapshot: %v", err)
		}
		requireNoError(err)
		if len(batch.Transactions) > 0 {
			break
		}
	}
	fmt.Println("the feed continued after the promotion")
}
