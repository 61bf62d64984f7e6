package control

import (
	"slices"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/site/failover"
)

// A standby's cut, reads and checkpoints follow shardMonitor.logged, in which the holder of a shard's
// outage log stands for its replica. Promotions and switchovers follow shardMonitor.shards, which has only replicas.

const (
	// maxGapGrowth outlasts the pause of a replica that waits for a checkpoint to free its memory.
	maxGapGrowth = timing.SnapshotLifetime + timing.CheckpointInterval
	// A replica must gain on the cut by 1/gapDecayDivisor of the elapsed time.
	gapDecayDivisor = 10
	// The cut waits for a replica within 1/closeGapDivisor of the lag limit.
	closeGapDivisor = 5
)

// outageEntry is what the control leader knows about the open outage log of one shard.
type outageEntry struct {
	// logID is zero if the shard has no log. startTime is when the leader learned of it.
	logID     uint64
	startTime time.Duration
	// report is the holder's newest, or nil.
	report     *wire.OutageLogReport
	receivedAt time.Duration
	// isBlocked means that the replica cannot take the stream. blockedSince is when that began, or zero.
	isBlocked    bool
	blockedSince time.Duration
	// maxGap is how far behind the visible cut the replica may be at gapTime, which is zero unless it reads the log.
	maxGap, gapTime time.Duration
}

func (a *Agent) receiveOutageLogReport(from kv.NodeID, report *wire.OutageLogReport) {
	if a.leader != nil {
		a.leader.monitor.recordOutageLogReport(report)
		a.leader.isStale = true
	} else {
		a.forwardToLeader(from, report)
	}
}

// forwardToLeader passes on a message from one of this node's workers, and drops any other.
func (a *Agent) forwardToLeader(from kv.NodeID, message wire.Message) {
	if leader := a.view.leader; from == a.config.Self && leader != 0 && leader != from {
		a.env.Send(leader, message)
	}
}

func (m *shardMonitor) recordOutageLogReport(report *wire.OutageLogReport) {
	shard := kv.ShardID(report.Report.GetShard())
	if int(shard) >= len(m.outages) || m.outages[shard].logID != report.LogId {
		return
	}
	m.outages[shard].report, m.outages[shard].receivedAt = report, m.env.Now()
	for index, timestamp := range report.Positions.GetTimestamps() {
		m.matcher.addPosition(shard, streamPosition{kv.Timestamp(timestamp), report.Positions.Digests[index]})
	}
}

// followOutageLogs forgets what a shard's former receiver has reported. Its successor may get other batches above the cut.
func (m *shardMonitor) followOutageLogs() {
	if m.outageStateVersion == m.state.Version {
		return
	}
	if m.outageStateVersion = m.state.Version; m.outages == nil {
		m.outages = make([]outageEntry, len(m.table))
	}
	for shard := range m.outages {
		if id := m.state.FindOpenOutageLog(kv.ShardID(shard)).GetId(); id != m.outages[shard].logID {
			m.outages[shard] = outageEntry{logID: id, startTime: m.env.Now()}
			m.matcher.positions[shard], m.matcher.matchedTimestamp, m.matcher.matched = nil, 0, nil
		}
	}
}

// aggregateLoggedShards derives loggedTable and logged from table and shards.
func (m *shardMonitor) aggregateLoggedShards() {
	if m.followOutageLogs(); len(m.state.OutageLogs) == 0 {
		m.loggedTable, m.logged = m.table, m.shards
		return
	}
	m.loggedTable = slices.Clone(m.table)
	for _, log := range m.state.OutageLogs {
		entry := shardEntry{leader: kv.NodeID(log.Holder)}
		if outage := &m.outages[log.Shard]; !outage.report.GetIsBroken() {
			entry.ShardReport, entry.receivedAt = outage.report.GetReport(), outage.receivedAt
		}
		m.loggedTable[log.Shard] = entry
	}
	m.logged = m.loggedTable.aggregate(m.state, m.detector, failover.RestoredGroups{}, m.env.Now())
}

// awaitsReturnedReplica reports whether the cut must wait for a replica that reads its outage log. One that is close could never
// reach a moving cut. One that does not gain on it is a slow replica like any other, and must throttle the writes.
func (m *shardMonitor) awaitsReturnedReplica() (isAwaited bool) {
	now := m.env.Now()
	for _, log := range m.state.OutageLogs {
		entry, outage := &m.table[log.Shard], &m.outages[log.Shard]
		if leader := entry.getLeader(m.detector, now); leader == 0 || !entry.IsReadingOutageLog || m.hasLostOtherSite(leader) {
			outage.gapTime = 0
			continue
		}
		if recentCut := m.frontiers.old.cut; recentCut != 0 && entry.AppliedTimestamp >= recentCut {
			isAwaited = true
		}
		if m.progress.VisibleWallTime != 0 {
			gap := time.Duration(m.progress.VisibleWallTime - entry.AppliedWallTime)
			outage.updateMaxGap(gap, now)
			isAwaited = isAwaited || gap > outage.maxGap || gap <= m.getLagLimit()/closeGapDivisor
		}
	}
	return isAwaited
}

func (e *outageEntry) updateMaxGap(gap, now time.Duration) {
	maxGap := gap + maxGapGrowth
	if e.gapTime != 0 {
		maxGap = min(maxGap, e.maxGap-(now-e.gapTime)/gapDecayDivisor)
	}
	e.maxGap, e.gapTime = maxGap, now
}
