package pebblebase

import (
	"context"
	"sync/atomic"
)

// Pebble compacts by the number of checkpoint tables, so a base with few writes keeps
// them for long, and every scan seeks in each. Such a base is compacted whole once those
// seeks have cost as much as that does, which at most doubles the cost of either choice.
const (
	// compactedBytesPerSeek is what a compaction rewrites in the CPU time of one seek.
	compactedBytesPerSeek = 400
	// compactionOverheadBytes stands for the fixed cost of a compaction.
	compactionOverheadBytes = 1 << 20
	// maxReadCompactionBytes bounds the time and the disk space that it takes.
	maxReadCompactionBytes = 256 << 20
)

// readCompaction is the state of a base's compactions for the sake of scans.
type readCompaction struct {
	// runCount is the number of sorted runs, and seekCount the seeks in all but one of
	// them since that number last fell.
	runCount, seekCount atomic.Int64
	isRunning           atomic.Bool
	// ctx ends when the base closes, which must not wait for a compaction slot.
	ctx    context.Context
	cancel context.CancelFunc
}

func (c *readCompaction) setRunCount(runCount int) {
	if c.runCount.Swap(int64(runCount)) > int64(runCount) {
		c.seekCount.Store(0)
	}
}

// recordScan starts a compaction in the background if one is due.
func (b *base) recordScan() {
	c, tableBytes := &b.readCompaction, b.tableBytes.Load()
	extraRunCount := c.runCount.Load() - 1
	if extraRunCount <= 0 || tableBytes > maxReadCompactionBytes {
		return
	}
	if c.seekCount.Add(extraRunCount)*compactedBytesPerSeek > tableBytes+compactionOverheadBytes && c.isRunning.CompareAndSwap(false, true) {
		go b.compactAllRuns()
	}
}

func (b *base) compactAllRuns() {
	defer b.readCompaction.isRunning.Store(false)
	if !b.beginUse() {
		return
	}
	defer b.endUse()
	// Pebble reports a failure to the engine itself.
	_ = b.db.Compact(b.readCompaction.ctx, []byte{rowPrefix}, markerKey, false)
	b.readCompaction.seekCount.Store(0)
	b.refreshAfterWrite()
}
