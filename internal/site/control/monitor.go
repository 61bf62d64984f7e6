package control

import (
	"fmt"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/site/failover"
)

// shardMonitor holds what a control leader derives from the reports of its site's shards.
type shardMonitor struct {
	*nodeView
	group *group

	table      shardTable
	shards     failover.Shards
	redundancy failover.Redundancy
	frontiers  frontierHistory
	backlogs   []*wire.ShardBacklog
	// loggedTable and logged are table and shards, with the holders of outage logs in place of the replicas.
	loggedTable shardTable
	logged      failover.Shards
	// outages is indexed by shard, and follows the state with outageStateVersion.
	outages            []outageEntry
	outageStateVersion uint64
	crashLoops         crashLoops
	// challengedAt is the time of the last history challenge.
	challengedAt time.Duration
	// isChallengeRequested is as in wire.SiteProgress.
	isChallengeRequested bool
	// A primary uses vectors, and a standby matcher.
	vectors *vectorSource
	matcher *vectorMatcher
	// unprovenRoundSince is when the running round of refills began to wait only for its digest vector, or zero.
	unprovenRoundSince time.Duration
}

func (m *shardMonitor) aggregateShards() {
	m.forgetSupersededReports()
	m.shards = m.table.aggregate(m.state, m.detector, m.restore.FindRestoredGroups(m.state), m.env.Now())
	m.maybeResetStreamPositions()
	m.aggregateLoggedShards()
	m.matcher.matchVectors(m.loggedTable)
	m.limitToProvenTimestamp()
	if m.group.replica.IsSplit() {
		m.shards.Histories.AddVerdict(uint32(kv.ControlGroup), wire.HistoryCheck_HISTORY_SPLIT)
	}
	m.redundancy = m.assessRedundancy()
}

// findPin returns what holds the cut back, or nil. A cause in the primary
// explains its effect in the standby, so it comes first.
func (m *shardMonitor) findPin() *wire.CutPin {
	if m.state.LimitState == wire.LimitState_LIMIT_NO_STANDBY {
		return m.findShardPin()
	}
	if pin := m.findOutagePin(); pin != nil {
		return pin
	}
	if m.link.heartbeat == nil {
		return &wire.CutPin{Cause: "nothing has arrived from the other site"}
	}
	if silence := m.link.getSilence(m.env.Now()); silence >= timing.LinkTimeout {
		return &wire.CutPin{Cause: fmt.Sprintf("the link from site %q has been silent for %v", m.link.heartbeat.Site, silence.Round(100*time.Millisecond))}
	}
	if m.link.heartbeat.Summary.Detachment != nil {
		return &wire.CutPin{Cause: fmt.Sprintf("site %q is not attached to site %q", m.state.Site, m.link.heartbeat.Site)}
	}
	if m.link.heartbeat.LinkSilent {
		return &wire.CutPin{Cause: fmt.Sprintf("the link to site %q is silent, although the link from it works", m.link.heartbeat.Site)}
	}
	if timelines := m.link.heartbeat.Summary.Timelines; timelines[len(timelines)-1].Id != m.state.Mode.Timeline {
		return &wire.CutPin{Cause: fmt.Sprintf("site %q is on another timeline", m.link.heartbeat.Site)}
	}
	if shards := m.listDivergedShards(); len(shards) > 0 {
		return &wire.CutPin{Shard: shards[0], Cause: fmt.Sprintf("shard %d has a different history in each site", shards[0])}
	}
	primaryPin, standbyPin := m.findShardPin(), m.link.details.GetPin()
	if m.state.Mode.Role.IsStandby() {
		primaryPin, standbyPin = standbyPin, primaryPin
	}
	if primaryPin != nil {
		return primaryPin
	}
	return standbyPin
}

// findShardPin returns what holds this site's watermark or cut back, or nil.
func (m *shardMonitor) findShardPin() *wire.CutPin {
	newPin := func(shard kv.ShardID, cause string) *wire.CutPin {
		node := uint32(m.loggedTable[shard].leader)
		if node == 0 {
			node = m.state.Shards[shard].Nodes[0]
		}
		return &wire.CutPin{Shard: uint32(shard), Node: node, Cause: fmt.Sprintf("shard %d of site %q %s", shard, m.state.Site, cause)}
	}
	isStandby := m.state.Mode.Role.IsStandby()
	switch {
	case len(m.logged.Leaderless) > 0:
		return newPin(m.logged.Leaderless[0], "has no leader")
	case m.logged.PendingCount > 0:
		return newPin(m.logged.FirstPending, "has not applied the site's role yet")
	case isStandby && uint64(m.logged.ResolvedTimestamp) < m.group.machine.Cut:
		return newPin(m.logged.SlowestShard, "has lost its data and is being refilled")
	case len(m.backlogs) == 0:
		return nil
	case !isStandby && m.link.details.GetPin() != nil && m.progress.Cut < m.backlogs[0].Timestamp:
		// The standby lacks even what the slowest shard has resolved, so that shard does not limit the cut.
		return nil
	}
	slowest := m.backlogs[0]
	shard, entry := kv.ShardID(slowest.Shard), &m.loggedTable[slowest.Shard]
	switch {
	case m.outages[shard].report.GetIsFull():
		return newPin(shard, "has no replica, and its outage log has reached budgets.outage_log or min_free_disk")
	case m.isOutageLogAwaitingCheck(shard):
		pin := newPin(shard, "has no replica, and a node of the primary that has started must compare its history with that replica before the outage log begins")
		pin.Node = m.state.Shards[shard].Nodes[0]
		return pin
	case entry.Refill != wire.Refill_REFILL_NONE:
		return newPin(shard, "is catching up by row diff")
	case !isStandby && entry.InDoubtCount > 0:
		return newPin(shard, fmt.Sprintf("has %d transactions in doubt", entry.InDoubtCount))
	case !isStandby:
		return newPin(shard, "is slow to close timestamps")
	case entry.AppliedTimestamp < m.frontiers.old.cut:
		return newPin(shard, fmt.Sprintf("is slow to apply: it holds %d bytes of changes", entry.BacklogBytes))
	default:
		return newPin(shard, "is slow to receive")
	}
}
