// Command probe opens and closes snapshots in a few workers, each call with a timeout, until it gets SIGTERM.
package main

import (
	"context"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/jinhai-freight/plimsoll/client"
)

func main() {
	endpoint := flag.String("endpoint", "", "client address of a primary node")
	flag.Parse()
	db, err := client.Open(context.Background(), client.Config{Endpoints: []string{*endpoint}})
	if err != nil {
		fmt.Println("setup error:", err)
		os.Exit(2)
	}
	defer db.Close()
	running, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	defer stop()
	running, cancel := context.WithTimeout(running, 2*time.Minute)
	defer cancel()
	fmt.Println("ready")
	var workers sync.WaitGroup
	var closedCount, failedCount atomic.Int64
	for range 8 {
		workers.Go(func() {
			for ; running.Err() == nil; time.Sleep(100 * time.Millisecond) {
				ctx, cancel := context.WithTimeout(context.Background(), time.Second)
				if snapshot, err := db.OpenSnapshot(ctx, client.SnapshotOptions{Label: "report"}); err != nil {
					failedCount.Add(1)
				} else {
					snapshot.Close()
					closedCount.Add(1)
				}
				cancel()
			}
		})
	}
	workers.Wait()
	fmt.Printf("%d snapshots were opened and closed, and %d calls failed\n", closedCount.Load(), failedCount.Load())
	time.Sleep(time.Minute) // The application keeps its Client open.
}
