// A writer creates and deletes two keys of different shards, always both in one transaction.
// Checkers commit RequirePresent(first), RequirePresent(second). In every serial order, that succeeds or names the first key.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jinhai-freight/plimsoll/client"
)

const loadDuration = 15 * time.Second

func main() {
	isUpdate := flag.Bool("update", false, "check with an Update that reads the shipment, and has a later failing bound on its shard")
	ctx := context.Background()
	db := openClient(ctx, loadNodes()[0])

	var successCount, firstKeyCount, secondKeyCount atomic.Int64
	var group sync.WaitGroup
	deadline := time.Now().Add(loadDuration)
	for pair := range 4 {
		shipment, invoice := fmt.Appendf(nil, "shipment/%d", pair), []byte(nil)
		for index := 0; invoice == nil || (db.ShardOfKey(invoice) == db.ShardOfKey(shipment)) != isControlRun; index++ {
			invoice = fmt.Appendf(nil, "invoice/%d/%d", pair, index)
		}
		group.Go(func() {
			for isPresent := true; time.Now().Before(deadline); isPresent = !isPresent {
				var writes client.OneShot
				if isPresent {
					writes.Put(shipment, []byte("booked"))
					writes.Put(invoice, []byte("1"))
				} else {
					writes.Delete(shipment)
					writes.Delete(invoice)
				}
				_, err := db.Commit(ctx, &writes)
				requireNoError(err)
			}
		})
		for checker := range 2 {
			group.Go(func() {
				for ; time.Now().Before(deadline); time.Sleep(time.Millisecond) {
					if *isUpdate {
						// An existing invoice has the value 1, so its bound fails exactly if the shipment is absent.
						var seen client.Value
						err := db.Update(ctx, func(txn *client.Txn) (err error) {
							seen, err = txn.Get(shipment)
							txn.AddBounded(invoice, -1, 0, 1)
							txn.AddBounded(fmt.Appendf(nil, "credit/{%s}", shipment), -1, 0, 1)
							return err
						})
						var failure *client.Error
						switch {
						case !errors.Is(err, client.ErrConditionFailed) || !errors.As(err, &failure):
						case !seen.Found:
							firstKeyCount.Add(1)
						case string(failure.Key) == string(invoice):
							secondKeyCount.Add(1)
						default:
							successCount.Add(1)
						}
						continue
					}
					var delivery client.OneShot
					delivery.RequirePresent(shipment)
					delivery.RequirePresent(invoice)
					delivery.Put(fmt.Appendf(nil, "delivery/{%s}/%d", shipment, checker), []byte("done"))
					var failure *client.Error
					switch _, err := db.Commit(ctx, &delivery); {
					case err == nil:
						successCount.Add(1)
					case !errors.Is(err, client.ErrConditionFailed) || !errors.As(err, &failure):
						requireNoError(err)
					case string(failure.Key) == string(shipment):
						firstKeyCount.Add(1)
					case secondKeyCount.Add(1) == 1:
						fmt.Println("first impossible answer:", err)
					}
				}
			})
		}
	}
	group.Wait()
	fmt.Printf("%d commits named the invoice as absent behind a present shipment; %d saw neither key, and %d saw both\n", secondKeyCount.Load(), firstKeyCount.Load(), successCount.Load())
	if secondKeyCount.Load() > 0 {
		os.Exit(1)
	}
	if successCount.Load() == 0 || firstKeyCount.Load() == 0 {
		os.Exit(2)
	}
}
