package control

import (
	"cmp"
	"slices"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/version"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/site/placement"
)

const (
	// maxOutageLogCount bounds the logs of one shard. Each failure of its holder adds one.
	maxOutageLogCount = 64
	// liveNodeDelayFactor lets a running node open its replica, or end a small refill, without a log.
	liveNodeDelayFactor = 3
)

// maybeChangeOutageLogs opens logs for the shards whose replicas cannot take the stream, and drops those of the replicas that have the cut.
// No cut is in flight beside such a state, so each interval of the cut comes from one receiver of each shard (O1).
func (l *leader) maybeChangeOutageLogs() {
	m := &l.monitor
	for _, node := range l.localNodes {
		m.crashLoops.recordLiveness(node, l.detector.IsDead(node), l.env.Now())
	}
	cut := max(l.group.machine.Cut, l.progress.Cut)
	isNeeded := m.updateBlockedReplicas(cut) > 0 || l.state.Mode.Role.IsStandby() && len(l.state.OutageLogs) > 0
	if l.isChangingReceivers = l.isChangingReceivers && l.isProposingState; !isNeeded || l.isProposingState || l.isProposingCut {
		return
	}
	mayOpen := l.mayOpenOutageLogs()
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
				kept = l.appendOutageLog(kept, shard, holder, cut)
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

// appendOutageLog returns a copy of logs, without the empty ones and with a new one that starts at cut.
func (l *leader) appendOutageLog(logs []*wire.OutageLog, shard kv.ShardID, holder uint32, cut uint64) []*wire.OutageLog {
	return append(slices.DeleteFunc(slices.Clone(logs), func(log *wire.OutageLog) bool { return log.Start >= cut }), &wire.OutageLog{
		Id: l.env.Random() | 1, Shard: uint32(shard), Holder: holder, Start: cut,
		OutageWallTime: l.getOutageWallTime(), StartProof: l.group.findShardProof(shard, cut),
	})
}

func (n *nodeView) hasOutageLogLayout() bool {
	return wire.IsOutageLogLayout(n.state.GetEffectiveReplicaCount(), len(n.localNodes))
}

func (l *leader) mayOpenOutageLogs() bool {
	state := l.state
	isPromoting := wire.IsRunning(state.SiteProcedure) && state.SiteProcedure.Kind == pb.ProcedureKind_PROMOTE
	isFollowing := state.Mode.Role == wire.Role_ROLE_STANDBY && !isPromoting && state.RecoveryHold == nil && l.progress.RefillTimestamp == 0
	return l.hasOutageLogLayout() && isFollowing && l.hasCutForOutageLogs() && l.link.getSilence(l.env.Now()) < timing.LinkTimeout
}

// hasCutForOutageLogs reports whether the site's cut is the highest that it has confirmed, and the primary can start a log there (O3).
func (l *leader) hasCutForOutageLogs() bool {
	state, primary, cut := l.state, l.getPrimaryProgress(), l.group.machine.Cut
	if primary == nil || primary.Cut > cut {
		return false
	}
	if primary.Cut > state.Mode.ForkTimestamp {
		return true
	}
	// The primary has restarted, or the timeline is new. It confirms no cut before every shard has a receiver.
	hasIntactMajority := !slices.ContainsFunc(state.Control.ListPossibleVoters(), func(voters []uint32) bool {
		return placement.CountMatchingNodes(voters, l.restore.HasUncheckedDisk) > (len(voters)-1)/2
	})
	isIntact := cut != 0 && cut >= state.RequiredCut && !state.HasRecoveredControlGroup && hasIntactMajority
	// A rejoin after a forced promotion needs rounds of refills, and its lifted limit stops no write.
	return state.Allows(version.V5) && isIntact && (cut > state.Mode.ForkTimestamp || l.isPrimaryLimitEnforced())
}

func (n *nodeView) isPrimaryLimitEnforced() bool {
	return n.state.Remote.GetLimitState().GetPolicy() == wire.LimitEnforced
}

// updateBlockedReplicas sets outageEntry.isBlocked and blockedSince, and returns the number of replicas that cannot take the stream above cut.
// A replica that is merely slow is not among them, because it must throttle the writes.
func (m *shardMonitor) updateBlockedReplicas(cut uint64) (blockedCount int) {
	if !isStandby(m.state) || !m.hasOutageLogLayout() {
		return 0
	}
	now := m.env.Now()
	for shard := range m.table {
		entry, outage := &m.table[shard], &m.outages[shard]
		needsRefill := entry.GetBaseStale() || entry.GetRefill() != wire.Refill_REFILL_NONE && entry.ResolvedTimestamp < cut
		leader := entry.getLeader(m.detector, now)
		if outage.isBlocked = needsRefill || leader == 0 || m.needsLogForLink(leader); outage.isBlocked {
			outage.blockedSince, blockedCount = cmp.Or(outage.blockedSince, now), blockedCount+1
		} else {
			outage.blockedSince = 0
		}
	}
	return blockedCount
}

// needsLogForLink reports whether node has lost the primary. Its route through a peer shares one connection among
// all shards, so it takes the stream only during a challenge, which a new log could not answer (O3).
func (m *shardMonitor) needsLogForLink(node kv.NodeID) bool {
	return m.hasLostOtherSite(node) && (!m.hasPrimaryChallenge() || !m.state.Allows(version.V5))
}

func (n *nodeView) hasPrimaryChallenge() bool {
	return n.link.heartbeat.GetProgress().GetHistoryChallenge() != 0
}

// hasCaughtUp reports whether the replica of shard has cut, has compared it with the logs (O2), and can take the stream again.
func (m *shardMonitor) hasCaughtUp(shard kv.ShardID, cut uint64) bool {
	entry := &m.table[shard]
	leader := entry.getLeader(m.detector, m.env.Now())
	isHost := slices.Contains(m.state.Shards[shard].ListPossibleHosts(), uint32(leader))
	// A log that has begun answers the challenge itself, and may have later commits than the replica.
	isLogEmpty := m.outages[shard].report != nil && m.isOutageLogAwaitingCheck(shard)
	hasLink := !m.hasLostOtherSite(leader) || isLogEmpty && !m.needsLogForLink(leader)
	return entry.GetTimeline() == m.state.Mode.Timeline && entry.CheckedTimestamp >= cut && isHost && hasLink && !m.isInCrashLoop(leader)
}

func (m *shardMonitor) needsNewOutageLog(shard kv.ShardID) bool {
	now, delay := m.env.Now(), timing.ComputeOutageLogDelay(m.getLagLimit())
	isDown := func(node uint32) bool {
		return m.state.FindMember(node) == nil || m.isInCrashLoop(kv.NodeID(node)) || m.detector.IsDead(kv.NodeID(node)) && m.detector.GetDowntime(kv.NodeID(node)) >= delay
	}
	if open := m.state.FindOpenOutageLog(shard); open != nil {
		isUnusable := m.outages[shard].report.GetIsBroken() || m.hasLostOtherSite(kv.NodeID(open.Holder))
		return isDown(open.Holder) || isUnusable && now-m.outages[shard].startTime >= delay
	}
	if m.table[shard].getLeader(m.detector, now) == 0 && slices.ContainsFunc(m.state.Shards[shard].ListPossibleHosts(), isDown) {
		return true
	}
	// Under a lifted limit, the primary may have discarded the commits after the cut, and a log would only delay the round of refills.
	outage := &m.outages[shard]
	return outage.isBlocked && now-outage.blockedSince >= liveNodeDelayFactor*delay && m.isPrimaryLimitEnforced()
}

// isOutageLogAwaitingCheck reports whether the open log of shard is empty, and the primary has an unanswered challenge (O3).
func (m *shardMonitor) isOutageLogAwaitingCheck(shard kv.ShardID) bool {
	open := m.state.FindOpenOutageLog(shard)
	return open != nil && m.loggedTable[shard].GetResolvedTimestamp() <= open.Start && m.hasPrimaryChallenge()
}

// outageLogHolder is a node that can take a log.
type outageLogHolder struct {
	node     uint32
	logCount int
}

func (l *leader) listOutageLogHolders() (holders []outageLogHolder) {
	for _, settings := range l.listLocalSettings() {
		if l.monitor.isInCrashLoop(kv.NodeID(settings.Node)) {
			continue
		}
		if settings.GetOutageLogBytes() == 0 || slices.Contains(l.state.MembershipTarget.GetLeaving(), settings.Node) || l.hasLostOtherSite(kv.NodeID(settings.Node)) {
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
