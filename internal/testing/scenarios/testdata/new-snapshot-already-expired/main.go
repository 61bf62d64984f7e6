// Command probe opens a snapshot of the standby while a node is paused, and scans it at once.
package main

import (
	"context"
	"errors"
	"fmt"
	"syscall"
	"time"

	"github.com/jinhai-freight/plimsoll/client"
)

func main() {
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	nodes := loadNodes()
	db := openClient(ctx, nodes[0])
	for round := range 3 {
		time.Sleep(2 * time.Second)
		if pid := nodes[3+round%3].PID; !isControlRun {
			requireNoError(syscall.Kill(pid, syscall.SIGSTOP))
			time.AfterFunc(2500*time.Millisecond, func() { _ = syscall.Kill(pid, syscall.SIGCONT) })
		}
		startTime := time.Now()
		snapshot, err := db.OpenSnapshot(ctx, client.SnapshotOptions{Standby: true, TTL: time.Second})
		requireNoError(err)
		duration := time.Since(startTime)
		for _, err := range snapshot.Scan(ctx, client.PrefixRange([]byte("order/"))) {
			if errors.Is(err, client.ErrSnapshotExpired) {
				reportFailure("OpenSnapshot succeeded after %s, and its first read failed: %v", duration, err)
			}
			requireNoError(err)
		}
		fmt.Println("OpenSnapshot took", duration)
		requireNoError(snapshot.Close())
	}
}
