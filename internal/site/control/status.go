package control

import (
	"cmp"
	"fmt"
	"slices"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/site/failover"
	"github.com/jinhai-freight/plimsoll/internal/site/placement"
)

// GetStatus returns this node's view of its site. It needs no quorum. The
// gateway owns the lag measurement, so StandbyStatus.LagMs and WritesRefused are unset.
func (a *Agent) GetStatus() *pb.SiteStatus {
	state := a.state
	status, isCurrent := a.getLeaderStatus()
	restoreReason := cmp.Or(status.FenceReason, state.DescribeUncheckedRestore())
	status.Site, status.Role, status.Timeline = state.Site, state.Mode.Role.ToSiteRole(), state.GetClientTimeline()
	status.NodeId, status.ControlLeader = uint32(a.config.Self), uint32(a.getControlLeader())
	status.ReplicaCount, status.Watermark, status.FenceReason = state.ReplicaCount, a.progress.Watermark, failover.DescribeFence(state)
	status.Nodes, status.OtherSiteConflict = a.listNodeStatuses(a.getCounters()), a.link.describeConflict(state, a.env.Now())
	status.DeploymentVersion = uint32(wire.ToDeploymentVersion(state.DeploymentVersion))
	status.PrimaryLostHistory, status.HasTwoMajorities = failover.HasPrimaryLostHistory(state), state.IsSplit()
	status.SiteProcedure = mergeProcedure(failover.DescribeSiteProcedure(state), status.SiteProcedure)
	status.MembershipProcedure = mergeProcedure(state.MembershipProcedure, status.MembershipProcedure)
	status.OtherSite, status.LastAutoFailover = state.GetOtherSiteName(), state.GetLastAutoFailover()
	if status.AutoFailover.GetArmed() && (!isCurrent || status.ControlLeader == 0) {
		status.AutoFailover.Armed, status.AutoFailover.Obstacle = false, fmt.Sprintf("node %d has no current report of a control leader", a.config.Self)
	}
	if state.IsAwaitingStandby() && state.Fence == nil {
		status.Available, status.FenceReason = false, wire.AwaitingStandbyReason
	}
	if a.restore.GetStatus().IsUnchecked && state.Mode.Role == wire.Role_ROLE_PRIMARY {
		status.Available, status.FenceReason = false, fmt.Sprintf("node %d refuses clients: %s", a.config.Self, restoreReason)
	}
	if !a.hasState {
		status.Role, status.FenceReason = pb.SiteRole_SITE_ROLE_UNSPECIFIED, "the node has an empty disk and has not heard from its site"
	}
	if awaited := a.describeAwaitedNodes(); awaited != "" && a.hasState {
		status.FenceReason = awaited
	} else if awaited != "" {
		status.FenceReason += "; " + awaited
	}
	status.ReadOnlyReason = state.DescribeReadOnlyCause()
	if a.hasState {
		status.ProcedureCount = countPastProcedures(state)
	}
	if status.Timelines = state.ListClientTimelines(); status.Timeline != state.Mode.Timeline {
		status.BaseTimeline = state.Mode.Timeline
	}
	if !isCurrent {
		status.PromotionObstacle, status.RedundancyWait, status.LacksRoomForReplicas = "", "", false
	}
	status.PrimaryAwaitsRedundancy = state.Mode.Role.IsStandby() && state.Remote.GetAwaitsRedundancy()
	status.NodeWithdrawn, status.Witness = a.detector.GetLiveness().Withdrawn, a.getWitnessStatus()
	status.Available = status.Available && isCurrent && !status.NodeWithdrawn && status.ControlLeader != 0 && slices.Contains(a.localNodes, a.config.Self)
	// The control leader's table is outdated if it has died too.
	isDead := func(node uint32) bool { return a.detector.IsDead(kv.NodeID(node)) }
	for _, shard := range status.Shards {
		shard.Synchronized = slices.DeleteFunc(slices.Clone(shard.Synchronized), isDead)
		liveVoterCount := len(slices.DeleteFunc(slices.Clone(shard.Voters), isDead))
		if isDead(shard.Leader) || len(shard.Voters) > 0 && liveVoterCount <= len(shard.Voters)/2 {
			shard.Leader, status.Available = 0, false
		}
	}
	standby := status.Standby
	standby.Cut, standby.VisibleCut, standby.CommitArchiveDiscarded = a.progress.Cut, a.progress.VisibleCut, state.IsArchiveDiscarded()
	standby.LagLimitMs, standby.LimitLiftedReason = uint64(a.getLagLimit().Milliseconds()), state.LimitLiftedReason
	standby.AutoSuspensionEnabled = failover.MaySuspendAutomatically(state)
	if status.ControlLeader == 0 {
		standby.PinningShard, standby.PinningNode = 0, 0
		standby.PinningCause = fmt.Sprintf("node %d knows no leader of the control group of site %q", a.config.Self, state.Site)
	}
	if status.ControlLeader == 0 && status.Role == pb.SiteRole_STANDBY {
		standby.UnpromotableMs = a.getLeaderlessUnpromotableMs()
	}
	a.addStartWaits(status)
	return status
}

// getLeaderStatus returns the part of the status that only the control leader
// can compute, and whether it describes the current Mode.
func (a *Agent) getLeaderStatus() (status *pb.SiteStatus, isCurrent bool) {
	if a.leader != nil {
		return a.leader.buildStatus(), true
	}
	status = &pb.SiteStatus{}
	if update := a.view.status; update != nil && status.UnmarshalVT(update.Status) == nil && status.Standby != nil {
		if update.StateVersion < a.state.Version && a.state.Mode.Role == wire.Role_ROLE_PRIMARY && a.state.GetTombstoneState() == wire.Timeline_RECORDING {
			// The newer state can show a rejoin, whose lost commits this status does not count yet.
			status.UnreportedShardCount = max(status.UnreportedShardCount, uint32(len(a.state.Shards)))
		}
		return status, update.ModeVersion == a.state.Mode.Version
	}
	status = &pb.SiteStatus{Standby: &pb.StandbyStatus{}}
	for shard := range a.reporter.reports {
		var leader kv.NodeID
		report := &a.reporter.reports[shard]
		if report.isRecent(a.env.Now()) {
			leader = a.config.Self
		}
		status.Shards = append(status.Shards, newShardStatus(shard, leader, report.ShardReport))
	}
	return status, false
}

func newShardStatus(shard int, leader kv.NodeID, report *wire.ShardReport) *pb.ShardStatus {
	return &pb.ShardStatus{
		Shard: uint32(shard), Leader: uint32(leader), Term: report.GetTerm(),
		Voters: report.GetVoters(), Learners: report.GetLearners(), Synchronized: report.GetSynchronized(),
		CompleteTimestamp: report.GetResolvedTimestamp(), InDoubtCount: report.GetInDoubtCount(),
		CommitsPerSecond: report.GetCommitsPerSecond(), ReadsPerSecond: report.GetReadsPerSecond(), TableBytes: report.GetTableBytes(),
	}
}

// mergeProcedure returns the replicated procedure with the step that the leader has described.
func mergeProcedure(replicated, described *pb.Procedure) *pb.Procedure {
	if wire.IsRunning(replicated) && wire.IsRunning(described) && described.Id == replicated.Id {
		return described
	}
	return replicated
}

func withMessage(procedure *pb.Procedure, message string) *pb.Procedure {
	procedure = procedure.CloneVT()
	procedure.Message = message
	return procedure
}

func (n *nodeView) listNodeStatuses(own Counters) []*pb.NodeStatus {
	var nodes []*pb.NodeStatus
	for _, node := range n.localNodes {
		counters, hasSlowDisk := own, n.detector.HasSlowDisk()
		hasSlowNetwork, hasSlowCPU := n.detector.HasSlowNetwork(), n.detector.HasSlowCPU()
		settings, build, uptime := n.settings, n.config.Build, uint64(n.env.Now().Milliseconds())
		certificates := n.expiringCertificates
		invalidFiles, forwardedPeers := n.invalidCredentialsFiles, n.detector.ListForwardedPeers()
		if n.detector.IsPeer(node) {
			last := n.detector.GetHeartbeat(node)
			settings, build, uptime = last.GetSettings(), last.GetBuild(), last.GetUptimeMs()
			certificates, invalidFiles, forwardedPeers = nil, nil, nil
			counters = Counters{last.GetCommitCount(), last.GetElectionCount(), last.GetCatchUpBytes(), last.GetHistoryStartUnixMs(), nil, 0, false}
			if !n.detector.IsDead(node) {
				counters.Admission, certificates = last.GetAdmission(), last.GetExpiringCertificates()
				invalidFiles, forwardedPeers = last.GetInvalidCredentialsFiles(), last.GetForwardedPeers()
			}
			hasSlowNetwork = last.GetSlowNetwork() && !n.detector.IsDead(node)
			hasSlowCPU = last.GetSlowCpu() && !n.detector.IsDead(node)
			hasSlowDisk = last.GetSlowDisk() && !n.detector.IsDead(node)
		}
		nodes = append(nodes, &pb.NodeStatus{
			Id: uint32(node), Alive: !n.detector.IsDead(node), SlowDisk: hasSlowDisk, SlowNetwork: hasSlowNetwork,
			SlowCpu: hasSlowCPU, CpuWaitUs: uint64(n.detector.GetCPUWait(node).Microseconds()),
			LostOtherSite: n.hasLostOtherSite(node), Leaving: slices.Contains(n.state.MembershipTarget.GetLeaving(), uint32(node)),
			Admission: counters.Admission, UptimeMs: uptime, ExpiringCertificates: certificates, InvalidCredentialsFiles: invalidFiles,
			CommitCount: counters.CommitCount, ElectionCount: counters.ElectionCount, CatchUpBytes: counters.CatchUpBytes, HistoryStartUnixMs: counters.HistoryStartUnixMs,
			BinaryVersion: settings.GetBinaryVersion(), Build: build, LagLimitMs: settings.GetLagLimitMs(), ForwardedPeers: forwardedPeers,
		})
	}
	return nodes
}

func (l *leader) buildStatus() *pb.SiteStatus {
	pin := l.monitor.findPin()
	status := &pb.SiteStatus{
		Available: l.monitor.shards.PendingCount == 0 && len(l.monitor.shards.Leaderless) == 0,
		Standby:   &pb.StandbyStatus{PinningShard: pin.GetShard(), PinningNode: pin.GetNode(), PinningCause: pin.GetCause(), Refill: l.refillMeter.status},
		Shards:    make([]*pb.ShardStatus, len(l.monitor.table)),
	}
	status.Standby.OutageLogs = l.monitor.describeOutageLogs()
	status.Standby.NodesWithoutAutoSuspension = listNodesWithoutAutoSuspension(l.nodes.Live)
	status.RereplicationObstacle, status.DifferingSettings = l.membership.GetRereplicationObstacle(), l.listDifferingSettings()
	status.PromotionObstacle = failover.DescribePromotionObstacle(l.state, l.observe())
	status.FenceReason = failover.DescribeRestoreClaim(l.state, l.observe())
	status.Standby.LacksVote = failover.IsStandbyWithoutVote(l.state, l.observe())
	status.Standby.UnpromotableMs = l.measureUnpromotableMs(status.PromotionObstacle)
	status.RedundancyWait = failover.DescribeRedundancyWait(l.state, l.observe())
	status.LacksRoomForReplicas = failover.FindRequiredReplicaCount(l.state) > l.state.ReplicaCount && l.membership.GetGrowthObstacle() != ""
	status.AutoFailover = failover.DescribeAutoFailover(l.state, l.observe())
	status.AwaitsRecoveryCut = failover.AwaitsRecoveryCut(l.state, l.monitor.shards)
	status.DivergedShards, status.Rebuild = l.monitor.listDivergedShards(), l.rebuildMeter.status
	status.LaggingControlNodes = placement.Subtract(l.state.Control.Nodes, l.group.replica.ListMembers().CurrentVoters)
	for shard := range l.monitor.table {
		entry := &l.monitor.table[shard]
		status.Shards[shard] = newShardStatus(shard, entry.getLeader(l.detector, l.env.Now()), entry.ShardReport)
	}
	status.LostBatchCount, status.UnmergedLostBatchCount = l.merges.countLostBatches()
	status.UnreportedShardCount = l.monitor.countAllUnreportedShards()
	status.PendingLostTransactionCount, status.LinkSilent = l.merges.getPendingEntryCount(), l.isLinkSilent()
	if wire.IsRunning(l.state.SiteProcedure) {
		status.SiteProcedure = withMessage(l.state.SiteProcedure, failover.DescribeStep(l.state, l.observe()))
		status.SiteProcedure.AwaitsOperator = failover.AwaitsOperator(l.state, l.observe())
	}
	if wire.IsRunning(l.state.MembershipProcedure) {
		status.MembershipProcedure = l.membership.DescribeProcedure(l.getMembershipView())
		if status.Rebuild != nil {
			status.MembershipProcedure.Message += "; " + wire.DescribeTransfer(status.Rebuild)
		}
	}
	return status
}

func (n *nodeView) isLinkSilent() bool {
	return n.state.LimitState != wire.LimitState_LIMIT_NO_STANDBY &&
		(n.link.heartbeat == nil || n.link.heartbeat.LinkSilent || n.link.getSilence(n.env.Now()) >= timing.LinkTimeout)
}
