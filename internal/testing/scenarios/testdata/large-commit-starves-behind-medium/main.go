// Command probe commits 15 MiB while other callers write values of 256 KiB, and commit 3 MiB.
package main

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/jinhai-freight/plimsoll/client"
)

const (
	writerCount     = 4
	smallValueBytes = 256 << 10
	// writeInterval limits the load to 20 MiB/s.
	writeInterval = 50 * time.Millisecond
	// warmUpWriteCount writes fill the memory.
	warmUpWriteCount = 128
	commitTimeout    = 30 * time.Second
)

func main() {
	ctx, cancel := context.WithTimeout(context.Background(), 5*time.Minute)
	defer cancel()
	db := openClient(ctx, loadNodes()[0])
	var writeCount atomic.Int64
	for writer := range writerCount {
		go func() {
			for range time.Tick(writeInterval) {
				if db.Put(ctx, fmt.Append(nil, "small/", writer), make([]byte, smallValueBytes)) == nil {
					writeCount.Add(1)
				}
			}
		}()
	}
	for ; writeCount.Load() < warmUpWriteCount; time.Sleep(writeInterval) {
		requireNoError(ctx.Err())
	}

	var mediumCount, mediumFailureCount atomic.Int64
	mediumWriterCount := 24
	if isControlRun {
		mediumWriterCount = 0
	}
	for writer := range mediumWriterCount {
		go func() {
			for ; ctx.Err() == nil; time.Sleep(time.Second) {
				var medium client.OneShot
				for index := range 3 {
					medium.Put(fmt.Append(nil, "medium/", writer, "/", index), make([]byte, 1<<20))
				}
				if _, err := db.Commit(ctx, &medium); err == nil {
					mediumCount.Add(1)
				} else {
					mediumFailureCount.Add(1)
				}
			}
		}()
	}
	time.Sleep(3 * time.Second)
	var large client.OneShot
	for index := range 15 {
		large.Put(fmt.Append(nil, "large/", index), make([]byte, 1<<20))
	}
	writeCount.Store(0)
	commitContext, cancelCommit := context.WithTimeout(ctx, commitTimeout)
	defer cancelCommit()
	_, err := db.Commit(commitContext, &large)
	fmt.Printf("%d commits of 3 MiB succeeded, and %d failed\n", mediumCount.Load(), mediumFailureCount.Load())
	// The timeout can interrupt an attempt, whose outcome is then unknown.
	if errors.Is(err, client.ErrThrottled) || err != nil && commitContext.Err() != nil {
		fmt.Println(err)
		reportFailure("a commit of 15 MiB was refused for %v, while %d smaller ones succeeded", commitTimeout, writeCount.Load())
	}
	requireNoError(err)
	fmt.Printf("the commit succeeded beside %d smaller ones\n", writeCount.Load())
}
