package control

import (
	"cmp"
	"slices"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

const (
	// With fewer nodes than minOutageLogNodeCount, the control group has no majority without the dead one.
	minOutageLogNodeCount = 3
	// maxOutageLogCount bounds the logs of one shard. Each failure of its holder adds one.
	maxOutageLogCount = 64
)

// maybeChangeOutageLogs opens logs for the shards of dead nodes, and drops those of the replicas that have the cut.
// No cut is in flight beside such a state, so each interval of the cut comes from one receiver of each shard (O1).
func (l *leader) maybeChangeOutageLogs() {
	m := &l.monitor
	isNeeded := l.state.Mode.Role.IsStandby() && len(l.state.OutageLogs)+len(m.shards.Leaderless) > 0
	if l.isChangingReceivers = l.isChangingReceivers && l.isProposingState; !isNeeded || l.isProposingState || l.isProposingCut {
		return
	}
	cut, mayOpen := max(l.group.machine.Cut, l.progress.Cut), l.mayOpenOutageLogs()
	var logs []*wire.OutageLog
	var holders []outageLogHolder
	for index := range m.table {
		shard := kv.ShardID(index)
		kept := l.state.ListOutageLogs(shard)
		switch {
		case len(kept) > 0 && m.hasCaughtUp(shard, cut):
			kept = nil
		case mayOpen && len(kept) < maxOutageLogCount && m.needsNewOutageLog(shard):
			if holders == nil {
				holders = l.listOutageLogHolders()
			}
			if holder := selectHolder(holders, l.state.FindOpenOutageLog(shard).GetHolder()); holder != 0 {
				kept = slices.DeleteFunc(slices.Clone(kept), func(log *wire.OutageLog) bool { return log.Start >= cut })
				kept = append(kept, &wire.OutageLog{Id: l.env.Random() | 1, Shard: uint32(shard), Holder: holder, Start: cut, OutageWallTime: l.getOutageWallTime()})
			}
		}
		logs = append(logs, kept...)
	}
	if slices.Equal(logs, l.state.OutageLogs) {
		return
	}
	next := l.state.CloneSuccessor()
	next.OutageLogs = logs
	l.env.Logger().Info("changing the outage logs", "shard_count", next.CountOutageLogShards(), "cut", kv.Timestamp(cut), "dead", l.detector.GetLiveness().Dead)
	l.proposeState(next)
	l.isChangingReceivers = l.isProposingState
}

// mayOpenOutageLogs requires a cut that the primary has confirmed on this timeline. Before that, a replica may have to roll back.
func (l *leader) mayOpenOutageLogs() bool {
	state := l.state
	hasLayout := state.GetEffectiveReplicaCount() == 1 && len(l.localNodes) >= minOutageLogNodeCount
	isPromoting := wire.IsRunning(state.SiteProcedure) && state.SiteProcedure.Kind == pb.ProcedureKind_PROMOTE
	isFollowing := state.Mode.Role == wire.Role_ROLE_STANDBY && !isPromoting && state.RecoveryHold == nil && l.progress.RefillTimestamp == 0
	confirmedCut := l.getPrimaryProgress().GetCut()
	hasConfirmedCut := state.Mode.ForkTimestamp < confirmedCut && confirmedCut <= l.group.machine.Cut
	return hasLayout && isFollowing && hasConfirmedCut && l.link.getSilence(l.env.Now()) < timing.LinkTimeout
}

// hasCaughtUp reports whether the replica of shard has cut, and has compared it with the logs (O2).
func (m *shardMonitor) hasCaughtUp(shard kv.ShardID, cut uint64) bool {
	entry := &m.table[shard]
	leader := entry.getLeader(m.detector, m.env.Now())
	return entry.HasApplied(m.state.Mode) && entry.CheckedTimestamp >= cut && slices.Contains(m.state.Shards[shard].ListPossibleHosts(), uint32(leader))
}

func (m *shardMonitor) needsNewOutageLog(shard kv.ShardID) bool {
	now, delay := m.env.Now(), timing.ComputeOutageLogDelay(m.getLagLimit())
	isDown := func(node uint32) bool {
		return m.state.FindMember(node) == nil || m.detector.IsDead(kv.NodeID(node)) && m.detector.GetDowntime(kv.NodeID(node)) >= delay
	}
	if open := m.state.FindOpenOutageLog(shard); open != nil {
		return isDown(open.Holder) || m.outages[shard].report.GetIsBroken() && now-m.outages[shard].startTime >= delay
	}
	return m.table[shard].getLeader(m.detector, now) == 0 && slices.ContainsFunc(m.state.Shards[shard].ListPossibleHosts(), isDown)
}

// outageLogHolder is a node that can take a log.
type outageLogHolder struct {
	node     uint32
	logCount int
}

func (l *leader) listOutageLogHolders() (holders []outageLogHolder) {
	for _, settings := range l.listLocalSettings() {
		if settings.GetOutageLogBytes() == 0 || slices.Contains(l.state.MembershipTarget.GetLeaving(), settings.Node) {
			continue
		}
		holder := outageLogHolder{node: settings.Node}
		for _, log := range l.state.OutageLogs {
			if log.Holder == holder.node {
				holder.logCount++
			}
		}
		holders = append(holders, holder)
	}
	return holders
}

// selectHolder counts a log for the holder with the fewest, and returns its node or zero. failedNode is the last choice.
func selectHolder(holders []outageLogHolder, failedNode uint32) uint32 {
	slices.SortFunc(holders, func(left, right outageLogHolder) int {
		return cmp.Or(cmp.Compare(left.logCount, right.logCount), cmp.Compare(left.node, right.node))
	})
	if len(holders) == 0 {
		return 0
	}
	selected := &holders[max(slices.IndexFunc(holders, func(holder outageLogHolder) bool { return holder.node != failedNode }), 0)]
	selected.logCount++
	return selected.node
}
