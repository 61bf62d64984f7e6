// A slow Update holds the lock of a counter while many callers add to it. A bystander uses another key of that shard.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jinhai-freight/plimsoll/client"
)

func exitOnError(err error) {
	if err != nil {
		fmt.Println("setup error:", err)
		os.Exit(2)
	}
}

func openClient(nodeListPath string, maxAttempts int) *client.Client {
	var nodeList struct {
		Nodes []struct {
			ClientAddress string `json:"client_address"`
		}
	}
	encoded, err := os.ReadFile(nodeListPath)
	exitOnError(err)
	exitOnError(json.Unmarshal(encoded, &nodeList))
	db, err := client.Open(context.Background(), client.Config{Endpoints: []string{nodeList.Nodes[0].ClientAddress}, MaxAttempts: maxAttempts})
	exitOnError(err)
	return db
}

func main() {
	nodeListPath := flag.String("node-list", "", "path of the output of local list")
	takesLock := flag.Bool("lock", true, "lock the counter")
	writerCount := flag.Int("writers", 4000, "number of concurrent Adds")
	flag.Parse()
	db, owner, bystander := openClient(*nodeListPath, 0), openClient(*nodeListPath, 0), openClient(*nodeListPath, 1)
	ctx, cancel := context.WithTimeout(context.Background(), 20*time.Second)
	defer cancel()
	counter, other := []byte("{a}/counter"), []byte("{a}/other")
	exitOnError(db.Put(ctx, other, nil))
	var isDone atomic.Bool
	var group sync.WaitGroup
	var successCount, throttledCount int
	start := time.Now()
	group.Go(func() {
		for ; !isDone.Load(); time.Sleep(10 * time.Millisecond) {
			_, err := bystander.Get(ctx, other)
			if err == nil {
				successCount++
			} else if errors.Is(err, client.ErrThrottled) {
				if throttledCount++; throttledCount == 1 {
					fmt.Println("after", time.Since(start), err)
				}
			}
		}
	})
	for range *writerCount {
		group.Go(func() {
			time.Sleep(100 * time.Millisecond)
			var writes client.OneShot
			writes.Add(counter, 1)
			_, _ = db.Commit(ctx, &writes) // Only the bystander's results matter.
		})
	}
	err := owner.Update(ctx, func(txn *client.Txn) error {
		// Each locking read renews the earlier locks.
		for index := range 18 {
			key := fmt.Appendf(nil, "{a}/row/%d", index)
			if index == 0 && *takesLock {
				key = counter
			}
			if _, err := txn.GetForUpdate(key); err != nil {
				return err
			}
			time.Sleep(220 * time.Millisecond)
		}
		txn.Put([]byte("{a}/total"), nil)
		return nil
	})
	fmt.Println("the Update ended after", time.Since(start), "with error", err)
	isDone.Store(true)
	group.Wait()
	fmt.Printf("%d reads of another key were throttled, and %d succeeded\n", throttledCount, successCount)
	if throttledCount > 0 {
		os.Exit(1)
	}
}
