package diskbase

import (
	"time"

	"golang.org/x/time/rate"
)

// Compactions at full speed would take the disk and several cores from transactions
// for seconds at a time. So together they write only as fast as it takes to pay the
// node's compaction debt in debtPaymentTime. If that is too slow, the debt grows
// until it is not.
const (
	// debtPaymentTime is about a third of the time between two compactions of a shard.
	debtPaymentTime = 60 * time.Second
	// defaultMinCompactionRate is in bytes per second.
	defaultMinCompactionRate = 16 << 20
)

// computeCompactionRate returns the limit on the writes of all compactions.
func (engine *Engine) computeCompactionRate() rate.Limit {
	var debtBytes int64
	for _, b := range engine.listOpenBases() {
		baseDebtBytes, isUrgent := b.getCompactionDebt()
		// Closing a base waits for its compaction.
		if isUrgent || b.closing.Load() {
			return rate.Inf
		}
		debtBytes += baseDebtBytes
	}
	return rate.Limit(max(float64(debtBytes)/debtPaymentTime.Seconds(), engine.options.MinCompactionRate))
}

// admitCompactionWrite paces and counts a write of a compaction.
func (engine *Engine) admitCompactionWrite(byteCount int) {
	limiter := engine.compactionLimiter
	limiter.SetLimit(engine.computeCompactionRate())
	time.Sleep(limiter.ReserveN(time.Now(), min(byteCount, limiter.Burst())).Delay())
	urgency := 0.0
	for _, b := range engine.listOpenBases() {
		urgency = max(urgency, b.getCompactionUrgency())
	}
	engine.options.WaitToCompact(byteCount, urgency)
	engine.writtenBytes.Add(uint64(byteCount))
	engine.compactedBytes.Add(uint64(byteCount))
}

// IsCompactionUrgent reports whether compactions must run at full speed.
func (engine *Engine) IsCompactionUrgent() bool { return engine.computeCompactionRate() == rate.Inf }
