package control

import (
	"maps"
	"slices"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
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

func (a *Agent) receiveReplacementReport(from kv.NodeID, report *wire.ReplacementReport) {
	if l, shard := a.leader, report.Report.GetShard(); l == nil {
		a.forwardToLeader(from, report)
	} else if int(shard) < len(l.monitor.table) {
		l.replacements[shard] = shardEntry{localReport: localReport{ShardReport: report.Report, receivedAt: a.env.Now()}, leader: kv.NodeID(report.Node)}
	}
}

// includeReplacements returns table with the replicas that are being refilled in place of its leaderless ones.
func (l *leader) includeReplacements(table shardTable) shardTable {
	now := l.env.Now()
	if maps.DeleteFunc(l.replacements, func(_ uint32, entry shardEntry) bool { return !entry.isRecent(now) }); len(l.replacements) > 0 {
		table = slices.Clone(table)
	}
	for shard, entry := range l.replacements {
		if table[shard].getLeader(l.detector, now) == 0 {
			table[shard] = entry
		}
	}
	return table
}

// superviseRefills measures a standby's row diffs, and divides the link among them.
func (l *leader) superviseRefills() {
	now := l.env.Now()
	if l.refillMeter.update(l.includeReplacements(l.monitor.table), now); l.refillMeter.status == nil {
		// A fetch begins before its report arrives.
		l.streamMonitor, l.refillPacing = streamMonitor{}, &wire.RefillPacing{BytesPerSecond: l.getRefillRate()}
		return
	}
	l.streamMonitor.update(l.monitor.loggedTable, l.link.heartbeat.GetProgress().GetWatermark(), now)
	l.refillPacing = &wire.RefillPacing{
		BytesPerSecond: l.getRefillRate(), ShardCount: l.refillMeter.status.ShardCount, StreamsDelayed: l.streamMonitor.isDelayed,
	}
}
