// A slow Update scans many short ranges of one shard, while each of them keeps changing.
package main

import (
	"context"
	"encoding/json"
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
	usesGet := flag.Bool("get", false, "read the same rows with Get")
	rangeCount := flag.Int("ranges", 100, "number of ranges")
	flag.Parse()
	db := openClient(*nodeListPath)
	formatPrefix := func(index int) []byte { return fmt.Appendf(nil, "{tenant}/customer/%04d/", index) }
	formatKey := func(index int) []byte { return append(formatPrefix(index), "balance"...) }
	ctx, cancel := context.WithTimeout(context.Background(), 30*time.Second)
	var writeCount atomic.Int64
	var writers sync.WaitGroup
	for index := range *rangeCount {
		writers.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(200 * time.Millisecond) {
				if db.Put(ctx, formatKey(index), []byte("1")) == nil {
					writeCount.Add(1)
				}
			}
		})
	}
	start := time.Now()
	result, err := db.UpdateWithResult(ctx, func(txn *client.Txn) error {
		for index := range *rangeCount {
			if *usesGet {
				if _, err := txn.Get(formatKey(index)); err != nil {
					return err
				}
				continue
			}
			for _, err := range txn.Scan(client.PrefixRange(formatPrefix(index))) {
				if err != nil {
					return err
				}
			}
		}
		time.Sleep(time.Second)
		txn.Put([]byte("{tenant}/total"), []byte("1"))
		return nil
	})
	elapsed := time.Since(start).Round(time.Millisecond)
	cancel()
	writers.Wait()
	fmt.Printf("%d attempts in %v beside %d writes; error: %v\n", result.AttemptCount, elapsed, writeCount.Load(), err)
	if err != nil {
		os.Exit(1)
	}
}
