package control

import (
	"slices"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/site/failover"
	"github.com/jinhai-freight/plimsoll/internal/site/sequencer"
)

// lostStateVersionGap exceeds the state versions that a primary can have lost with its history.
const lostStateVersionGap = 1 << 20

// getMinStateVersion returns the version to which next, the successor of current, must rise. After a
// rollback, the other site and the nodes that were not rolled back would ignore a fence below the versions that they know.
// The promotion of a split site must also pass the Modes of its second control group.
func getMinStateVersion(current, next *wire.SiteState) uint64 {
	endsSplit := next.IsSplit() && next.SiteProcedure.GetId() != current.SiteProcedure.GetId()
	// A site that is superseded fences itself before any shard could find that it has been rolled back.
	cause := next.Fence.GetCause()
	if (cause == wire.Fence_LOST_HISTORY || cause == wire.Fence_SUPERSEDED) && cause != current.Fence.GetCause() || endsSplit {
		return next.Version + lostStateVersionGap
	}
	return sequencer.GetPromotionTerm(next)
}

// adoptStandbyProgress copies the standby's cuts into a primary's progress. The cut of another history confirms
// nothing, so a primary that has just started acknowledges no write until all shards have checked theirs.
func (m *shardMonitor) adoptStandbyProgress(progress *wire.SiteProgress) {
	progress.AnsweredRequests = m.answerChallengeRequests()
	progress.IsChallengeRequested = m.isChallengeRequested
	checks := &m.shards.Histories
	progress.AwaitsHistoryCheck, progress.HistoryChallenge = m.progress.Cut == 0 && !checks.IsCommon(), m.table.getChallenge()
	if failover.HasLostAttachment(m.state, m.link.heartbeat) || m.state.Fence.GetCause() == wire.Fence_LOST_HISTORY {
		// The shards' verdicts may be about the standby that was attached before.
		return
	}
	if m.link.heartbeat.GetSummary().GetVersion() >= m.state.Remote.GetVersion()+minRecoveryVersionGap {
		// The standby has re-formed its control group. Its other voters must be able to learn that, even after a restart of this site.
		return
	}
	if remote := m.link.getStandbyProgress(progress.Timeline); remote != nil && !progress.AwaitsHistoryCheck && checks.LostCount == 0 {
		progress.Cut, progress.VisibleCut, progress.VisibleWallTime = remote.Cut, remote.VisibleCut, remote.VisibleWallTime
		progress.Backlogs = remote.Backlogs
	}
}

// renewHistoryChallenge asks every shard for a new check of its standby's history (H3). It is called
// for each process that has started, because its disk may have been rolled back.
func (m *shardMonitor) renewHistoryChallenge() {
	m.challengedAt, m.isChallengeRequested = m.env.Now(), false
	m.table.setChallenge(m.env.Random() | 1)
	m.aggregateShards()
}

// hasUncheckedProcess reports whether a new leader needs a challenge. Every switchover has an election, and would pause for one.
func (n *nodeView) hasUncheckedProcess() bool {
	return !n.isProcessChecked || n.detector.HasMatchingPeer(func(_ kv.NodeID, last *wire.Heartbeat) bool { return last.GetIsProcessUnchecked() })
}

// hasCommonHistory reports whether, since the last challenge, the standby was reachable and every shard has accepted its history.
// A standby that is behind all restored disks accepts them even if they differ in age, so the shards must also match each other (H10).
func (m *shardMonitor) hasCommonHistory() bool {
	if !m.shards.Restore.IsWhole() {
		return false
	}
	return m.link.heardAt > m.challengedAt && m.shards.Histories.IsCommon()
}

// mayClearProcesses reports whether the site's started processes count as checked. Restored ones first need a timeline of their own.
func (l *leader) mayClearProcesses() bool {
	return l.monitor.hasCheckedProcesses() && !failover.AwaitsContinuation(l.state, l.monitor.shards, l.restore.ListRestoredProcessIDs())
}

// getCheckedProcessID returns wire.Heartbeat.CheckedProcessId for node.
func (a *Agent) getCheckedProcessID(node kv.NodeID) uint64 {
	if a.leader == nil || !a.leader.mayClearProcesses() {
		return 0
	}
	return a.detector.GetHeartbeat(node).GetSettings().GetProcessId()
}

// isCheckedByLeader reports whether a started node may ship. Its shards may have been rolled back
// while other nodes kept running, and the cut that those remember proves nothing about them.
func (a *Agent) isCheckedByLeader() bool {
	if a.leader != nil {
		return a.leader.mayClearProcesses()
	}
	last := a.detector.GetHeartbeat(a.view.leader)
	return last != nil && last.CheckedProcessId == a.settings.ProcessId
}

// updateUncheckedMajority stops a node that has kept running from shipping while a shard's majority may have been
// rolled back. Its own shards could resolve a transaction with that shard to another outcome than the standby has.
func (a *Agent) updateUncheckedMajority() {
	isUncheckedMajority := func(voters []uint32) bool {
		uncheckedCount := 0
		for _, node := range voters {
			if a.detector.GetHeartbeat(kv.NodeID(node)).GetIsProcessUnchecked() {
				uncheckedCount++
			}
		}
		return uncheckedCount > len(voters)/2
	}
	a.hasUncheckedMajority = slices.ContainsFunc(a.state.Shards, func(shard *wire.Placement) bool {
		return slices.ContainsFunc(shard.ListPossibleVoters(), isUncheckedMajority)
	})
	if a.isProcessChecked {
		a.adoptProgress(a.progress, a.isCheckedByLeader())
	}
}

// mayHoldOtherHistory reports whether a rejoining standby has applied nothing from its new primary.
// Only that shows that the primary has accepted the commits up to the fork.
func (n *nodeView) mayHoldOtherHistory(applied kv.Timestamp) bool {
	procedure := n.state.SiteProcedure
	return wire.IsRunning(procedure) && procedure.Kind == pb.ProcedureKind_REJOIN && uint64(applied) <= n.state.Mode.ForkTimestamp
}

// listDivergedShards returns the shards in which the standby has commits that the primary lacks.
func (m *shardMonitor) listDivergedShards() []uint32 {
	if primary := m.link.heartbeat.GetProgress(); m.state.Mode.Role.IsStandby() && primary.GetTimeline() == m.state.Mode.Timeline {
		return primary.DivergedShards
	}
	return m.shards.Histories.DivergedShards
}
