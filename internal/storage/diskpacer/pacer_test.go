package diskpacer

import (
	"context"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

const (
	mebibyte   = 1 << 20
	chunkBytes = 256 << 10
	fastWrite  = 200 * time.Microsecond
	slowWrite  = 10 * time.Millisecond
	// busyMachineWrite stands for the latencies of drawBusyMachineLatency.
	busyMachineWrite = -1
)

// drawBusyMachineLatency follows the log of a node with a healthy disk and few idle cores.
func drawBusyMachineLatency(random *rand.Rand) time.Duration {
	draw := random.IntN(10_000)
	for _, bucket := range []struct{ cumulativeCount, microseconds int }{{13, 15_000}, {40, 10_000}, {126, 7500}, {282, 5000}, {535, 3500}, {1251, 2000}, {2238, 1200}, {9000, 450}} {
		if draw < bucket.cumulativeCount {
			return time.Duration(bucket.microseconds) * time.Microsecond
		}
	}
	return fastWrite / 4
}

// simulatedDisk has a log that writes without pause, and a background writer that tries 250 MiB/s.
type simulatedDisk struct {
	logLatency, backgroundBytes, pressurePercent, extraFrameBytes atomic.Int64
	pacer                                                         *Pacer
}

func startDisk(ctx context.Context, logLatency time.Duration) *simulatedDisk {
	disk := &simulatedDisk{}
	disk.logLatency.Store(int64(logLatency))
	pacer := New(func() float64 { return float64(disk.pressurePercent.Load()) / 100 })
	disk.pacer = pacer
	go func() {
		random := rand.New(rand.NewPCG(1, 2))
		for ctx.Err() == nil {
			latency := time.Duration(disk.logLatency.Load())
			if latency == busyMachineWrite {
				latency = drawBusyMachineLatency(random)
			}
			time.Sleep(latency)
			pacer.RecordLogWrite(latency, 4096+int(disk.extraFrameBytes.Load()))
		}
	}()
	go func() {
		for ctx.Err() == nil {
			pacer.WaitToWrite(chunkBytes)
			disk.backgroundBytes.Add(chunkBytes)
			time.Sleep(time.Millisecond)
		}
	}()
	return disk
}

func TestBackgroundRateFollowsLogLatency(t *testing.T) {
	type step struct {
		name            string
		logLatency      time.Duration
		pressurePercent int64
		// The rate is measured for a second, after settlingTime.
		settlingTime    time.Duration
		lowMiB, highMiB int64
	}
	for name, steps := range map[string][]step{
		"temporary congestion": {
			{"before", fastWrite, 30, time.Second, 249, 251},
			{"during", slowWrite, 30, 500 * time.Millisecond, 3, 5},
			{"within the recovery delay", fastWrite, 30, 0, 3, 5},
			{"just after", fastWrite, 30, 0, 20, 100},
			{"after", fastWrite, 30, time.Second, 249, 251},
		},
		"urgent checkpoints": {
			{"before", fastWrite, 30, time.Second, 249, 251},
			{"absorbing", slowWrite, 70, time.Second, 3, 5},
			{"filling", slowWrite, 80, time.Second, 60, 68},
			{"urgent", slowWrite, 90, time.Second, 249, 251},
			{"no longer urgent", slowWrite, 30, time.Second, 3, 5},
		},
		"recovery with little memory": {
			{"before", fastWrite, 30, time.Second, 249, 251},
			{"during", slowWrite, 71, time.Second, 3, 6},
			{"just after", fastWrite, 71, 0, 20, 100},
		},
		"lasting congestion": {
			{"before", fastWrite, 30, time.Second, 249, 251},
			{"rising", slowWrite, 30, (minCongestionTime + maxCongestionTime) / 2, 60, 80},
			{"suspended", slowWrite, 30, maxCongestionTime + time.Second, 249, 251},
			{"recovered", fastWrite, 30, maxCongestionTime / 2, 249, 251},
			{"paced again", slowWrite, 30, time.Second, 3, 5},
		},
		"busy machine": {
			{"occasional slow writes", busyMachineWrite, 30, 10 * time.Second, 200, 251},
			{"slightly slow disk", 4 * time.Millisecond, 30, time.Second, 3, 5},
		},
		"disk that is always slow": {{"from the start", slowWrite, 30, time.Second, 249, 251}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				ctx, cancel := context.WithCancel(t.Context())
				disk := startDisk(ctx, steps[0].logLatency)
				for _, step := range steps {
					disk.logLatency.Store(int64(step.logLatency))
					disk.pressurePercent.Store(step.pressurePercent)
					time.Sleep(step.settlingTime)
					disk.backgroundBytes.Store(0)
					time.Sleep(time.Second)
					if rate := disk.backgroundBytes.Load() / mebibyte; rate < step.lowMiB || rate > step.highMiB {
						t.Errorf("%s: background rate is %d MiB/s, expected %d to %d", step.name, rate, step.lowMiB, step.highMiB)
					}
				}
				cancel()
				time.Sleep(time.Second)
			})
		})
	}
}

func TestCompactionsYieldToCheckpoints(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		disk := startDisk(ctx, fastWrite)
		for _, step := range []struct {
			name            string
			logLatency      time.Duration
			urgency         float64
			settlingTime    time.Duration
			lowMiB, highMiB int
		}{
			{"before", fastWrite, 0, time.Second, 249, 251},
			{"congested", slowWrite, 0, maxCongestionTime, 3, 5},
			{"many runs", slowWrite, 0.5, time.Second, 60, 68},
			{"stalled", slowWrite, 1, time.Second, 249, 251},
			{"just after", fastWrite, 0, 0, 5, 20},
			{"after", fastWrite, 0, 20 * time.Second, 249, 251},
		} {
			disk.logLatency.Store(int64(step.logLatency))
			disk.pressurePercent.Store(90)
			time.Sleep(step.settlingTime)
			byteCount := 0
			for start := time.Now(); time.Since(start) < time.Second; time.Sleep(time.Millisecond) {
				disk.pacer.WaitToCompact(chunkBytes, step.urgency)
				byteCount += chunkBytes
			}
			if rate := byteCount / mebibyte; rate < step.lowMiB || rate > step.highMiB {
				t.Errorf("%s: beside urgent checkpoints, compactions write %d MiB/s, expected %d to %d", step.name, rate, step.lowMiB, step.highMiB)
			}
		}
		cancel()
		time.Sleep(time.Second)
	})
}

func TestCheckpointsKeepShareOfLogRateThroughRepeatedSlowPhases(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		disk := startDisk(ctx, fastWrite)
		for phase := range 6 {
			time.Sleep(12 * time.Second)
			// The log writes 100 MiB/s.
			disk.logLatency.Store(int64(slowWrite))
			disk.extraFrameBytes.Store(mebibyte)
			time.Sleep(22 * time.Second)
			disk.backgroundBytes.Store(0)
			time.Sleep(time.Second)
			if rate := disk.backgroundBytes.Load() / mebibyte; rate < 28 || rate > 32 {
				t.Errorf("at the end of slow phase %d, checkpoints write %d MiB/s, expected 28 to 32", phase, rate)
			}
			disk.extraFrameBytes.Store(0)
			disk.logLatency.Store(int64(fastWrite))
		}
		cancel()
		time.Sleep(time.Second)
	})
}

func TestIsolatedStallsDelayCheckpointsOnlyBriefly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		disk := startDisk(ctx, fastWrite)
		const stallCount, stallInterval = 20, 3 * time.Second
		for range stallCount {
			disk.logLatency.Store(int64(300 * time.Millisecond))
			time.Sleep(time.Millisecond)
			disk.logLatency.Store(int64(fastWrite))
			time.Sleep(stallInterval)
		}
		if rate := float64(disk.backgroundBytes.Load()) / mebibyte / (stallCount * stallInterval).Seconds(); rate < 220 {
			t.Errorf("with a stall every %v, checkpoints write %.0f MiB/s, expected at least 220 of 250", stallInterval, rate)
		}
		cancel()
		time.Sleep(time.Second)
	})
}
