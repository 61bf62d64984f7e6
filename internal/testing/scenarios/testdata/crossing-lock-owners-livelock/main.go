// Transfers in both directions between two accounts: each locks its payer, and adds to its payee.
package main

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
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

func openClient(nodeListPath string) *client.Client {
	var nodeList struct {
		Nodes []struct {
			ClientAddress string `json:"client_address"`
		}
	}
	encoded, err := os.ReadFile(nodeListPath)
	exitOnError(err)
	exitOnError(json.Unmarshal(encoded, &nodeList))
	db, err := client.Open(context.Background(), client.Config{Endpoints: []string{nodeList.Nodes[0].ClientAddress}})
	exitOnError(err)
	return db
}

func main() {
	nodeListPath := flag.String("node-list", "", "path of the output of local list")
	isSameShard := flag.Bool("same-shard", false, "put both accounts on one shard")
	workTime := flag.Duration("work-time", 300*time.Millisecond, "mean duration of the function after its locking read")
	transferCount := flag.Int("transfers", 12, "number of transfers in each direction")
	timeout := flag.Duration("timeout", 30*time.Second, "deadline of each transfer")
	flag.Parse()
	db := openClient(*nodeListPath)
	accounts := [2][]byte{fmt.Appendf(nil, "account/%d", os.Getpid())}
	for index := 0; accounts[1] == nil || (db.ShardOfKey(accounts[0]) == db.ShardOfKey(accounts[1])) != *isSameShard; index++ {
		accounts[1] = fmt.Appendf(nil, "%s/%d", accounts[0], index)
	}
	for _, account := range accounts {
		exitOnError(db.Put(context.Background(), account, []byte("100")))
	}
	ctx, cancel := context.WithTimeout(context.Background(), *timeout)
	defer cancel()
	var failureCount, attemptCount atomic.Int64
	var group sync.WaitGroup
	start := time.Now()
	for index := range 2 * *transferCount {
		payer, payee := accounts[index%2], accounts[1-index%2]
		group.Go(func() {
			result, err := db.UpdateWithResult(ctx, func(txn *client.Txn) error {
				if _, err := txn.GetForUpdate(payer); err != nil {
					return err
				}
				time.Sleep(*workTime/2 + rand.N(*workTime))
				txn.Add(payer, -1)
				txn.Add(payee, 1)
				return nil
			})
			fmt.Printf("transfer %d: %v, %d attempts, error %v\n", index, time.Since(start).Round(time.Millisecond), result.AttemptCount, err)
			if attemptCount.Add(int64(result.AttemptCount)); err != nil {
				failureCount.Add(1)
			}
		})
	}
	group.Wait()
	fmt.Printf("%d of %d transfers failed; %d attempts in %v\n", failureCount.Load(), 2**transferCount, attemptCount.Load(), time.Since(start).Round(time.Millisecond))
	if failureCount.Load() > 0 {
		os.Exit(1)
	}
}
