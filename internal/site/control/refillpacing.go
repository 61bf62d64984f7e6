package control

import (
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// streamMonitor tells whether a standby's live change streams lack bandwidth. A link that queues each
// connection separately hides that from the row diffs. Cross-site heartbeats have their own connection, and are small.
type streamMonitor struct {
	// watermark is the primary's, as known at checkedAt.
	watermark uint64
	checkedAt time.Duration
	isDelayed bool
}

func (m *streamMonitor) update(table shardTable, primaryWatermark uint64, now time.Duration) {
	if now-m.checkedAt < timing.StreamCheckInterval {
		return
	}
	streamCount, delayedCount := 0, 0
	for index := range table {
		if entry := &table[index]; entry.GetIsStreaming() && entry.receivedAt >= m.checkedAt {
			if streamCount++; entry.ResolvedTimestamp < m.watermark {
				delayedCount++
			}
		}
	}
	// A minority is behind for reasons of its own.
	*m = streamMonitor{watermark: primaryWatermark, checkedAt: now, isDelayed: delayedCount > streamCount/2}
}

// getRefillRate returns the lowest refill_rate of the live nodes of both sites, or zero if none has one.
func (n *nodeView) getRefillRate() (lowest uint64) {
	for _, settings := range n.listSettings() {
		if rate := settings.RefillBytesPerSecond; rate != 0 && (lowest == 0 || rate < lowest) {
			lowest = rate
		}
	}
	return lowest
}

// superviseRefills measures a standby's row diffs, and divides the link among them.
func (l *leader) superviseRefills() {
	now := l.env.Now()
	if l.refillMeter.update(l.monitor.table, now); l.refillMeter.status == nil {
		l.streamMonitor, l.refillPacing = streamMonitor{}, nil
		return
	}
	l.streamMonitor.update(l.monitor.loggedTable, l.link.heartbeat.GetProgress().GetWatermark(), now)
	l.refillPacing = &wire.RefillPacing{
		BytesPerSecond: l.getRefillRate(), ShardCount: l.refillMeter.status.ShardCount, StreamsDelayed: l.streamMonitor.isDelayed,
	}
}
