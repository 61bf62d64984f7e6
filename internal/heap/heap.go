// Package heap keeps memory management out of a busy process's latency.
//
// A first touch of memory can take milliseconds on a virtual machine, and it
// stalls every thread when the garbage collector waits for the one that faults.
// So the heap gets a small, stable size that follows the allocation rate, which
// keeps the runtime from returning pages and touching them again. The
// measurements are in journal/performance.md.
package heap

import (
	"context"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"time"
)

const (
	adjustInterval = 100 * time.Millisecond
	// collectionInterval is the time between collections that the budget is spent on.
	collectionInterval = 2 * time.Second
	minGarbageBytes    = 32 << 20
	// The target size changes by at most these amounts per adjustInterval, unless live data needs more.
	maxGrowthBytes = 8 << 20
	maxShrinkBytes = 1 << 20
)

// Start manages the process's heap within budgetBytes until ctx ends. Call it
// before the heap grows. The GOGC and GOMEMLIMIT environment variables turn it off.
func Start(ctx context.Context, budgetBytes int64) {
	if os.Getenv("GOGC") != "" || os.Getenv("GOMEMLIMIT") != "" {
		return
	}
	useHugePages(budgetBytes)
	go manage(ctx, sizer{budgetBytes: budgetBytes})
}

func manage(ctx context.Context, s sizer) {
	ticker := time.NewTicker(adjustInterval)
	defer ticker.Stop()
	for {
		current := readUsage()
		// Setting the percentage stops the world, so small deviations are left alone.
		if target := s.update(current); current.goalBytes < target*15/16 || current.goalBytes > target*17/16 {
			debug.SetGCPercent(int(100 * (target - current.liveBytes) / current.liveBytes))
		}
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
	}
}

type usage struct{ liveBytes, goalBytes, allocatedBytes int64 }

func readUsage() usage {
	samples := []metrics.Sample{
		{Name: "/gc/heap/live:bytes"}, {Name: "/gc/heap/goal:bytes"}, {Name: "/gc/heap/allocs:bytes"},
	}
	metrics.Read(samples)
	get := func(index int) int64 { return int64(samples[index].Value.Uint64()) }
	// The runtime scales the percentage by at least this much.
	const minLiveBytes = 4 << 20
	return usage{liveBytes: max(get(0), minLiveBytes), goalBytes: get(1), allocatedBytes: get(2)}
}

// sizer chooses the heap size at which the collector runs.
type sizer struct {
	budgetBytes    int64
	targetBytes    int64
	allocatedBytes int64
	// garbageBytes is the smoothed allocation per collectionInterval.
	garbageBytes int64
}

// update takes the usage once per adjustInterval, and returns the target size.
func (s *sizer) update(current usage) int64 {
	if s.allocatedBytes > 0 {
		sample := (current.allocatedBytes - s.allocatedBytes) * int64(collectionInterval/adjustInterval)
		s.garbageBytes += (sample - s.garbageBytes) / 16
	}
	s.allocatedBytes = current.allocatedBytes
	desired := min(current.liveBytes+s.garbageBytes, s.budgetBytes)
	s.targetBytes = min(max(desired, s.targetBytes-maxShrinkBytes), s.targetBytes+maxGrowthBytes)
	// A target close to the live heap would make the collector run continuously,
	// and turn an exceeded budget into an outage.
	s.targetBytes = max(s.targetBytes, current.liveBytes+max(current.liveBytes/4, minGarbageBytes))
	return s.targetBytes
}
