package diskpacer

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// queueingDisk absorbs a burst of burstTime, and beyond that serves its writes in order at bytesPerSecond.
type queueingDisk struct {
	bytesPerSecond float64
	mutex          sync.Mutex
	busyUntil      time.Time
}

func (d *queueingDisk) write(byteCount int) time.Duration {
	const burstTime = 50 * time.Millisecond
	d.mutex.Lock()
	if earliest := time.Now().Add(-burstTime); d.busyUntil.Before(earliest) {
		d.busyUntil = earliest
	}
	d.busyUntil = d.busyUntil.Add(computeTransferTime(byteCount, d.bytesPerSecond))
	latency := max(time.Until(d.busyUntil), fastWrite)
	d.mutex.Unlock()
	time.Sleep(latency)
	return latency
}

// copyBesideLoad is the outcome of 12 full copies beside a log, checkpoints and compactions that need 160 MiB/s together.
type copyBesideLoad struct{ copyMiB, compactionMiB, slowLogPercent int64 }

func measureCopyBesideLoad(t *testing.T, diskMiB float64, stallInterval time.Duration) copyBesideLoad {
	const seconds = 60
	ctx, cancel := context.WithCancel(t.Context())
	disk, pacer := &queueingDisk{bytesPerSecond: diskMiB * mebibyte}, New(func() float64 { return 0 })
	var copyBytes, compactionBytes, slowLogTime atomic.Int64
	var writers sync.WaitGroup
	repeat := func(interval time.Duration, write func()) {
		writers.Go(func() {
			for ticker := time.NewTicker(interval); ctx.Err() == nil; <-ticker.C {
				write()
			}
		})
	}
	startTime := time.Now()
	repeat(time.Millisecond, func() {
		latency := disk.write(30 << 10)
		if latency > latencyMargin {
			slowLogTime.Add(int64(latency))
		}
		// On a busy node, the log's thread sometimes waits for a core, which looks like congestion.
		if time.Since(startTime)%stallInterval > stallInterval-2*adjustmentInterval {
			time.Sleep(slowWrite)
			latency += slowWrite
		}
		pacer.RecordLogWrite(latency, 30<<10)
	})
	repeat(computeTransferTime(chunkBytes, 30*mebibyte), func() { pacer.WaitToWrite(chunkBytes); disk.write(chunkBytes) })
	for range 4 {
		repeat(computeTransferTime(chunkBytes, 25*mebibyte), func() {
			pacer.WaitToCompact(chunkBytes, 0)
			disk.write(chunkBytes)
			compactionBytes.Add(chunkBytes)
		})
	}
	for range 12 {
		repeat(time.Millisecond, func() {
			pacer.WaitToCopy(chunkBytes)
			disk.write(chunkBytes)
			copyBytes.Add(chunkBytes)
		})
	}
	time.Sleep(seconds * time.Second)
	cancel()
	writers.Wait()
	return copyBesideLoad{copyBytes.Load() / seconds / mebibyte, compactionBytes.Load() / seconds / mebibyte, slowLogTime.Load() * 100 / int64(seconds*time.Second)}
}

func TestCopiesTakeWhatDiskLeaves(t *testing.T) {
	for _, test := range []struct {
		diskMiB       float64
		stallInterval time.Duration
		minCopyMiB    int64
	}{{430, time.Hour, 190}, {800, time.Hour, 450}, {800, 2 * time.Second, 380}} {
		synctest.Test(t, func(t *testing.T) {
			result := measureCopyBesideLoad(t, test.diskMiB, test.stallInterval)
			t.Logf("%+v: %+v", test, result)
			if result.copyMiB < test.minCopyMiB || result.compactionMiB < 90 || result.slowLogPercent > 5 {
				t.Errorf("%+v: got %+v, expected compactionMiB of at least 90 and slowLogPercent of at most 5", test, result)
			}
		})
	}
}
