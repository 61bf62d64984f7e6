package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"os/signal"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/time/rate"

	"github.com/jinhai-freight/plimsoll/internal/cli"
)

const (
	// backgroundReplicaCount replicas share the rate, because each one waits for its reads and syncs.
	backgroundReplicaCount = 3
	// backgroundBurstBytes is that of a node's compactions.
	backgroundBurstBytes = 1 << 20
	// After a delay of up to maxCatchUpTime, the load catches up at catchUpFactor times its rate, as a node with debt does.
	maxCatchUpTime = 5 * time.Second
	catchUpFactor  = 1.5
)

// runBackgroundLoad ages replicas at -write-rate from SIGUSR1 until SIGUSR2, to stand in for the compactions of
// large shards. With the arguments of a plimsoll command, it shares a process with that command, and so
// has the scheduler, the garbage collector and the core limit of a node's own compactions. It does not return.
func runBackgroundLoad(arguments []string) {
	signals := make(chan os.Signal, 2)
	signal.Notify(signals, syscall.SIGUSR1, syscall.SIGUSR2)
	ctx, _ := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	go func() {
		<-signals
		load := newBackgroundLoad(*writeRate * 1e6)
		startTime := time.Now()
		for range backgroundReplicaCount {
			go load.ageReplicas()
		}
		<-signals
		load.isStopped.Store(true)
		fmt.Printf("aged load: %.0f MB/s\n", float64(load.writtenBytes.Load())/1e6/time.Since(startTime).Seconds())
	}()
	if len(arguments) == 0 {
		<-ctx.Done()
		os.Exit(0)
	}
	os.Exit(cli.Run(ctx, arguments, os.Stdin, os.Stdout, os.Stderr))
}

type backgroundLoad struct {
	averageLimiter, peakLimiter *rate.Limiter
	writtenBytes                atomic.Int64
	isStopped                   atomic.Bool
}

func newBackgroundLoad(bytesPerSecond float64) *backgroundLoad {
	average := rate.NewLimiter(rate.Limit(bytesPerSecond), int(bytesPerSecond*maxCatchUpTime.Seconds())+backgroundBurstBytes)
	average.ReserveN(time.Now(), average.Burst())
	return &backgroundLoad{averageLimiter: average, peakLimiter: rate.NewLimiter(rate.Limit(catchUpFactor*bytesPerSecond), backgroundBurstBytes)}
}

func (load *backgroundLoad) waitToWrite(byteCount int) {
	for _, limiter := range []*rate.Limiter{load.averageLimiter, load.peakLimiter} {
		time.Sleep(limiter.ReserveN(time.Now(), min(byteCount, backgroundBurstBytes)).Delay())
	}
	load.writtenBytes.Add(int64(byteCount))
}

func (load *backgroundLoad) ageReplicas() {
	for !load.isStopped.Load() {
		if err := withReplica("", load.waitToWrite, load.ageReplica); err != nil {
			log.Fatal(err)
		}
	}
}

func (load *backgroundLoad) ageReplica(r *replica) error {
	err := r.prepareRows()
	for count := 0; err == nil && r.workload.getLiveBytes() < getEndBytes() && !load.isStopped.Load(); count++ {
		if err = r.workload.writeCheckpoint(r.base); count%checkpointsPerWait == 0 {
			r.waitForCompactions()
		}
	}
	return err
}
