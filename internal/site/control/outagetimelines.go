package control

import (
	"cmp"
	"slices"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/version"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// A standby follows a new timeline without the replicas that are down or catching up. Their outage logs end at the old cut, where
// those of the new timeline begin. A replica reads the former before its fork, and the latter after it (O6). That repeats for each timeline that it misses (O7).

// mayDeferPendingForks reports whether every shard that has not applied the fenced Mode can fork later.
func (l *leader) mayDeferPendingForks() bool {
	state, m := l.state, &l.monitor
	isFenced := state.Mode.Role == wire.Role_ROLE_FENCED_PRIMARY || state.Mode.Role == wire.Role_ROLE_FENCED_STANDBY && l.progress.Cut == l.group.machine.Cut
	if !isFenced || !state.Allows(version.V5) || !l.hasOutageLogLayout() {
		return false
	}
	for index := range m.table {
		shard := kv.ShardID(index)
		isDown := slices.ContainsFunc(state.Shards[shard].ListPossibleHosts(), func(node uint32) bool { return l.detector.IsDead(kv.NodeID(node)) })
		logCount := len(state.ListOutageLogs(shard))
		if !m.table[shard].HasApplied(state.Mode) && (!isDown && logCount == 0 || logCount >= maxOutageLogCount) {
			return false
		}
	}
	return true
}

// continueOutageLogs returns the logs of next, which is the first state of a timeline.
func (l *leader) continueOutageLogs(next *wire.SiteState) (logs []*wire.OutageLog) {
	for index := range l.monitor.table {
		shard := kv.ShardID(index)
		open := l.state.FindOpenOutageLog(shard)
		if open == nil || !isStandby(next) || l.monitor.table[shard].HasApplied(l.state.Mode) {
			continue
		}
		var former []*wire.OutageLog
		for _, log := range l.state.ListOutageLogs(shard) {
			log = log.CloneVT()
			log.FormerTimeline, former = cmp.Or(log.FormerTimeline, l.state.Mode.Timeline), append(former, log)
		}
		logs = append(logs, l.appendOutageLog(former, shard, open.Holder, l.group.machine.Cut)...)
	}
	return logs
}

// isLoggedSinceFork reports whether shard has had outage logs since before the first cut above the timeline's fork.
func (n *nodeView) isLoggedSinceFork(shard kv.ShardID) bool {
	logs := n.state.ListOutageLogs(shard)
	return len(logs) > 0 && logs[0].Start <= n.state.Mode.ForkTimestamp
}

// mayRollBackBelowFork reports whether the primary has accepted only the outage log of shard, and the replica may yet find that it differs (H4).
// A stale base exports its rows before it can be compared.
func (m *shardMonitor) mayRollBackBelowFork(shard kv.ShardID) bool {
	return m.isLoggedSinceFork(shard) && m.table[shard].GetCheckedTimestamp() <= m.state.Mode.ForkTimestamp && !m.table[shard].GetBaseStale()
}
