package pebblebase

import (
	"time"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/time/rate"
)

// Compactions at full speed would take the disk and several cores from transactions
// for seconds at a time. So together they write only as fast as it takes to pay the
// node's compaction debt in debtPaymentTime. If that is too slow, the debt grows
// until it is not.
const (
	// debtPaymentTime is about a third of the time between two compactions of a shard.
	debtPaymentTime = 60 * time.Second
	// minCompactionRate is in bytes per second.
	minCompactionRate = 16 << 20
)

func (b *base) recordCompactionDebt(metrics *pebble.Metrics) {
	// Pebble estimates no debt while the level below L0 is empty.
	b.compactionDebtBytes.Store(max(metrics.Compact.EstimatedDebt, uint64(metrics.Levels[0].TablesSize)))
	b.isCompactionUrgent.Store(metrics.Levels[0].Sublevels >= behindRunCount)
}

// computeCompactionRate returns the limit on the writes of all compactions.
func (engine *Engine) computeCompactionRate() rate.Limit {
	var debtBytes uint64
	for _, b := range engine.listOpenBases() {
		// Closing a database waits for its compaction.
		if b.isCompactionUrgent.Load() || b.closing.Load() {
			return rate.Inf
		}
		debtBytes += b.compactionDebtBytes.Load()
	}
	return rate.Limit(max(float64(debtBytes)/debtPaymentTime.Seconds(), minCompactionRate))
}

// admitCompactionWrite paces and counts a write of a compaction.
func (engine *Engine) admitCompactionWrite(byteCount int) {
	limiter := engine.compactionLimiter
	limiter.SetLimit(engine.computeCompactionRate())
	time.Sleep(limiter.ReserveN(time.Now(), min(byteCount, limiter.Burst())).Delay())
	engine.admitWrite(byteCount)
}
