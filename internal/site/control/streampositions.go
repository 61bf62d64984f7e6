package control

import (
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// streamPosition is the end of a change batch, with the shard's commit digest there.
type streamPosition struct {
	timestamp kv.Timestamp
	digest    uint64
}

// positionForwarder joins the local workers' wire.StreamPositions for the control leader. Unlike a
// shard report, a position does not replace the previous one, because a digest vector can name either.
type positionForwarder struct {
	// unsent is nil or has the positions of at most timing.UrgentReportInterval.
	unsent   *wire.StreamPositions
	lastSend time.Duration
}

func (a *Agent) receiveStreamPositions(from kv.NodeID, positions *wire.StreamPositions) {
	switch f := &a.positions; {
	case a.leader != nil:
		a.leader.recordStreamPositions(from, positions)
	case from == a.config.Self:
		if f.unsent.GetTimeline() != positions.Timeline {
			f.unsent = &wire.StreamPositions{Timeline: positions.Timeline}
		}
		for index, shard := range positions.Shards {
			f.unsent.AddPosition(kv.ShardID(shard), kv.Timestamp(positions.Timestamps[index]), positions.Digests[index])
		}
	}
}

// forwardStreamPositions drops the positions if there is no control leader. The workers repeat their newest ones.
func (a *Agent) forwardStreamPositions() {
	f, now := &a.positions, a.env.Now()
	if f.unsent == nil || now-f.lastSend < timing.UrgentReportInterval {
		return
	}
	if leader := a.view.leader; leader != 0 && leader != a.config.Self {
		a.env.Send(leader, f.unsent)
	}
	f.unsent, f.lastSend = nil, now
}

func (l *leader) recordStreamPositions(from kv.NodeID, positions *wire.StreamPositions) {
	count := len(positions.Shards)
	isWellFormed := len(positions.Timestamps) == count && len(positions.Digests) == count
	if !isWellFormed || positions.Timeline != l.state.Mode.Timeline || l.state.IsRemoved(from) {
		return
	}
	m := &l.monitor
	for index, shard := range positions.Shards {
		switch position := (streamPosition{kv.Timestamp(positions.Timestamps[index]), positions.Digests[index]}); {
		case int(shard) >= len(m.table), l.state.FindOpenOutageLog(kv.ShardID(shard)) != nil:
		case isStandby(l.state):
			m.matcher.addPosition(kv.ShardID(shard), position)
			l.isStale = true
		default:
			m.vectors.setPosition(kv.ShardID(shard), position, from == m.table[shard].leader)
		}
	}
}

// maybeResetStreamPositions forgets the positions and vectors of an earlier timeline.
func (m *shardMonitor) maybeResetStreamPositions() {
	if timeline := m.state.Mode.Timeline; m.vectors == nil || m.vectors.timeline != timeline {
		m.vectors, m.matcher = newVectorSource(timeline, len(m.table)), newVectorMatcher(len(m.table))
	}
}
