// Package heap keeps memory management out of a busy process's latency.
//
// A first touch of memory can take milliseconds on a virtual machine, and it
// stalls every thread when the garbage collector waits for the one that faults.
// So the heap gets a small, stable size that follows the allocation rate, which
// keeps the runtime from returning pages and touching them again. The
// measurements are in journal/performance.md.
//
// It also keeps the process within its budget. Connections, queues and buffers
// have no common account, so it measures them, and leaves the rest to the caches
// and deltas. See journal/memory-and-disk-bounds.md.
package heap

import (
	"context"
	"math"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"sync/atomic"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/sys/machine"
)

const (
	adjustInterval = 100 * time.Millisecond
	// collectionInterval is the time between collections that the budget is spent on.
	collectionInterval = 4 * time.Second
	minGarbageBytes    = 32 << 20
	// The target size changes by at most these amounts per adjustInterval, unless live data needs more.
	maxGrowthBytes = 8 << 20
	maxShrinkBytes = 1 << 20
)

// Account is the memory that has a budget of its own, which can shrink. It is safe for concurrent use.
type Account struct {
	getUsedBytes func() int64
	limitBytes   atomic.Int64
}

// GetLimitBytes returns what the process's budget has left for the account. It can be negative.
func (a *Account) GetLimitBytes() int64 { return a.limitBytes.Load() }

// Start manages the process's memory within budgetBytes until ctx ends. getUsedBytes
// returns the use of the resulting Account. Call Start before the heap grows. The
// GOGC and GOMEMLIMIT environment variables turn it off.
func Start(ctx context.Context, budgetBytes int64, getUsedBytes func() int64) *Account {
	account := &Account{getUsedBytes: getUsedBytes}
	account.limitBytes.Store(math.MaxInt64)
	if os.Getenv("GOGC") == "" && os.Getenv("GOMEMLIMIT") == "" {
		pages := newPrefaulter(useHugePages(budgetBytes))
		go pages.run(ctx)
		go manage(ctx, sizer{budgetBytes: budgetBytes}, account, pages)
	}
	return account
}

func manage(ctx context.Context, s sizer, account *Account, pages *prefaulter) {
	ticker := time.NewTicker(adjustInterval)
	defer ticker.Stop()
	defer debug.SetMemoryLimit(math.MaxInt64)
	for {
		current := readUsage()
		account.limitBytes.Store(s.updateAccountLimit(current, account.getUsedBytes()))
		// Setting the percentage or the limit stops the world, so small deviations are left alone.
		if target := s.update(current); current.goalBytes < target*15/16 || current.goalBytes > target*17/16 {
			debug.SetGCPercent(int(100 * (target - current.liveBytes) / current.liveBytes))
		}
		if limit := s.computeMemoryLimit(current); current.limitBytes < limit*31/32 || current.limitBytes > limit*33/32 {
			debug.SetMemoryLimit(limit)
		}
		pages.request(s.planResidence(current))
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
	}
}

type usage struct {
	// liveBytes was measured by the collection with the number collectionCount.
	liveBytes, collectionCount int64
	goalBytes, allocatedBytes  int64
	// overheadBytes is resident and not the heap: the executable, stacks, fragmentation, and the block cache if cgo allocates it.
	overheadBytes int64
	// retainedBytes is the heap's objects and free pages, without those that the runtime has returned to the system.
	retainedBytes int64
	// runtimeBytes is all memory that counts against limitBytes, the runtime's memory limit.
	runtimeBytes, limitBytes int64
}

func readUsage() usage {
	samples := []metrics.Sample{
		{Name: "/gc/heap/live:bytes"}, {Name: "/gc/heap/goal:bytes"}, {Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/cycles/total:gc-cycles"},
		{Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/objects:bytes"},
		{Name: "/memory/classes/heap/free:bytes"}, {Name: "/memory/classes/heap/released:bytes"}, {Name: "/gc/gomemlimit:bytes"},
	}
	metrics.Read(samples)
	get := func(index int) int64 { return int64(samples[index].Value.Uint64()) }
	// The runtime scales the percentage by at least this much.
	const minLiveBytes = 4 << 20
	return usage{
		liveBytes: max(get(0), minLiveBytes), goalBytes: get(1), allocatedBytes: get(2), collectionCount: get(3),
		overheadBytes: max(machine.GetResidentBytes(), get(4)-get(7)) - get(5) - get(6), retainedBytes: get(5) + get(6),
		runtimeBytes: get(4) - get(7), limitBytes: get(8),
	}
}

// sizer chooses the heap size at which the collector runs.
type sizer struct {
	budgetBytes    int64
	targetBytes    int64
	allocatedBytes int64
	// garbageBytes is the smoothed allocation per collectionInterval.
	garbageBytes int64
	// unaccountedBytes is the smoothed live heap outside the Account, as of the collection collectionCount.
	unaccountedBytes, collectionCount int64
}

// getMaxHeapBytes leaves room for the free pages that the runtime keeps, a tenth
// of the heap, and for a collection that finishes late.
func (s *sizer) getMaxHeapBytes(current usage) int64 {
	return (s.budgetBytes - current.overheadBytes) / 8 * 7
}

// updateAccountLimit returns the use of the Account at which the heap has just its minimum of garbage.
func (s *sizer) updateAccountLimit(current usage, usedBytes int64) int64 {
	if current.collectionCount != s.collectionCount {
		s.collectionCount = current.collectionCount
		// Queues fill in bursts, so the estimate stays near their peaks.
		change := max(current.liveBytes-usedBytes, 0) - s.unaccountedBytes
		s.unaccountedBytes += max(change/2, change/8)
	}
	maxBytes := s.getMaxHeapBytes(current)
	return maxBytes - max(maxBytes/5, minGarbageBytes) - s.unaccountedBytes
}

// update takes the usage once per adjustInterval, and returns the target size.
func (s *sizer) update(current usage) int64 {
	if s.allocatedBytes > 0 {
		sample := (current.allocatedBytes - s.allocatedBytes) * int64(collectionInterval/adjustInterval)
		s.garbageBytes += (sample - s.garbageBytes) / 16
	}
	s.allocatedBytes = current.allocatedBytes
	desired := min(current.liveBytes+s.garbageBytes, s.getMaxHeapBytes(current))
	s.targetBytes = min(max(desired, s.targetBytes-maxShrinkBytes), s.targetBytes+maxGrowthBytes)
	// A target close to the live heap would make the collector run continuously,
	// and turn an exceeded budget into an outage.
	s.targetBytes = max(s.targetBytes, current.liveBytes+max(current.liveBytes/4, minGarbageBytes))
	return s.targetBytes
}

// computeMemoryLimit returns the runtime's memory limit, which bounds the heap until the next update. The GC percentage alone would
// multiply a burst of live data. The limit is always above the target, so it cannot keep the collector running continuously.
func (s *sizer) computeMemoryLimit(current usage) int64 {
	return current.runtimeBytes - current.retainedBytes + max(s.getMaxHeapBytes(current), s.targetBytes)/7*8
}
