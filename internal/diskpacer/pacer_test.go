package diskpacer

import (
	"context"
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
)

// simulatedDisk has a log that writes without pause, and a background writer that tries 250 MiB/s.
type simulatedDisk struct {
	logLatency, backgroundBytes atomic.Int64
	isUrgent                    atomic.Bool
}

func startDisk(ctx context.Context, logLatency time.Duration) *simulatedDisk {
	disk := &simulatedDisk{}
	disk.logLatency.Store(int64(logLatency))
	pacer := New(disk.isUrgent.Load)
	go func() {
		for ctx.Err() == nil {
			latency := time.Duration(disk.logLatency.Load())
			time.Sleep(latency)
			pacer.RecordLogWrite(latency, 4096)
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
		name       string
		logLatency time.Duration
		isUrgent   bool
		// The rate is measured for a second, after settlingTime.
		settlingTime    time.Duration
		lowMiB, highMiB int64
	}
	for name, steps := range map[string][]step{
		"temporary congestion": {
			{"before", fastWrite, false, time.Second, 249, 251},
			{"during", slowWrite, false, 500 * time.Millisecond, 3, 5},
			{"just after", fastWrite, false, 0, 20, 100},
			{"after", fastWrite, false, time.Second, 249, 251},
		},
		"urgent checkpoints": {
			{"before", fastWrite, false, time.Second, 249, 251},
			{"urgent", slowWrite, true, time.Second, 249, 251},
			{"no longer urgent", slowWrite, false, time.Second, 3, 5},
		},
		"lasting congestion": {
			{"before", fastWrite, false, time.Second, 249, 251},
			{"suspended", slowWrite, false, maxCongestionTime + time.Second, 249, 251},
			{"recovered", fastWrite, false, recoveryDivisor * maxCongestionTime, 249, 251},
			{"paced again", slowWrite, false, time.Second, 3, 5},
		},
		"disk that is always slow": {{"from the start", slowWrite, false, time.Second, 249, 251}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				ctx, cancel := context.WithCancel(t.Context())
				disk := startDisk(ctx, steps[0].logLatency)
				for _, step := range steps {
					disk.logLatency.Store(int64(step.logLatency))
					disk.isUrgent.Store(step.isUrgent)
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
