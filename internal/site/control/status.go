package control

import (
	"fmt"
	"slices"
	"time"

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
	status.Site, status.Role, status.Timeline = state.Site, state.Mode.Role.ToSiteRole(), state.Mode.Timeline
	status.NodeId, status.ControlLeader = uint32(a.config.Self), uint32(a.getControlLeader())
	status.ReplicaCount, status.Watermark, status.FenceReason = state.ReplicaCount, a.progress.Watermark, failover.DescribeFence(state)
	status.Nodes, status.OtherSiteConflict = a.listNodeStatuses(), a.link.describeConflict(state, a.env.Now())
	status.DeploymentVersion = uint32(wire.ToDeploymentVersion(state.DeploymentVersion))
	status.PrimaryLostHistory = failover.HasPrimaryLostHistory(state)
	status.SiteProcedure = mergeProcedure(state.SiteProcedure, status.SiteProcedure)
	status.MembershipProcedure = mergeProcedure(state.MembershipProcedure, status.MembershipProcedure)
	if remote := state.ListMembers(false); len(remote) > 0 {
		status.OtherSite = remote[0].Site
	}
	if state.IsAwaitingStandby() && state.Fence == nil {
		status.Available, status.FenceReason = false, wire.AwaitingStandbyReason
	}
	if a.detector.hasUncheckedRestore && state.Mode.Role == wire.Role_ROLE_PRIMARY {
		status.Available, status.FenceReason = false, fmt.Sprintf("node %d refuses clients: %s", a.config.Self, wire.UncheckedRestoreReason)
	}
	if !a.hasState {
		status.Role, status.FenceReason = pb.SiteRole_SITE_ROLE_UNSPECIFIED, "the node has an empty disk and has not heard from its site"
	}
	for _, timeline := range state.Timelines {
		status.Timelines = append(status.Timelines, timeline.Id)
	}
	status.Available = status.Available && isCurrent && status.ControlLeader != 0 && slices.Contains(a.localNodes, a.config.Self)
	// The control leader's table is outdated if it has died too.
	isDead := func(node uint32) bool { return a.detector.isDead(kv.NodeID(node)) }
	for _, shard := range status.Shards {
		shard.Synchronized = slices.DeleteFunc(slices.Clone(shard.Synchronized), isDead)
		liveVoterCount := len(slices.DeleteFunc(slices.Clone(shard.Voters), isDead))
		if isDead(shard.Leader) || len(shard.Voters) > 0 && liveVoterCount <= len(shard.Voters)/2 {
			shard.Leader, status.Available = 0, false
		}
	}
	standby := status.Standby
	standby.Cut, standby.VisibleCut = a.progress.Cut, a.progress.VisibleCut
	standby.LagLimitMs, standby.LimitLiftedReason = uint64(a.getLagLimit().Milliseconds()), state.LimitLiftedReason
	standby.AutoSuspensionEnabled = state.LagLimit.GetAutoSuspensionEnabled()
	if status.ControlLeader == 0 {
		standby.PinningShard, standby.PinningNode = 0, 0
		standby.PinningCause = fmt.Sprintf("node %d knows no leader of the control group of site %q", a.config.Self, state.Site)
	}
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
	}
}

// mergeProcedure returns the replicated procedure with the step that the leader has described.
func mergeProcedure(replicated, described *pb.Procedure) *pb.Procedure {
	if isRunning(replicated) && isRunning(described) && described.Id == replicated.Id {
		return described
	}
	return replicated
}

func withMessage(procedure *pb.Procedure, message string) *pb.Procedure {
	procedure = procedure.CloneVT()
	procedure.Message = message
	return procedure
}

// SetExpiringCertificates replaces what the node announces about its certificates.
func (a *Agent) SetExpiringCertificates(certificates []*pb.ExpiringCertificate) {
	a.expiringCertificates = certificates
}

func (a *Agent) listNodeStatuses() []*pb.NodeStatus {
	var nodes []*pb.NodeStatus
	for _, node := range a.localNodes {
		counters, hasSlowDisk := a.getCounters(), a.detector.disk.isSlow(a.detector.clock)
		hasSlowNetwork := a.detector.network.isSlow(a.detector.clock)
		settings, build, uptime := a.settings, a.config.Build, uint64(a.env.Now().Milliseconds())
		certificates := a.expiringCertificates
		if p := a.detector.findPeer(node); p != nil {
			settings, build, uptime = p.getSettings(), p.last.GetBuild(), p.last.GetUptimeMs()
			counters = Counters{p.last.GetCommitCount(), p.last.GetElectionCount(), p.last.GetCatchUpBytes(), p.last.GetHistoryStartUnixMs(), nil}
			if !a.detector.isDead(node) {
				counters.Admission, certificates = p.last.GetAdmission(), p.last.GetExpiringCertificates()
			}
			hasSlowNetwork = p.last.GetSlowNetwork() && !a.detector.isDead(node)
			hasSlowDisk = p.last.GetSlowDisk() && !a.detector.isDead(node)
		}
		nodes = append(nodes, &pb.NodeStatus{
			Id: uint32(node), Alive: !a.detector.isDead(node), SlowDisk: hasSlowDisk, SlowNetwork: hasSlowNetwork,
			Admission: counters.Admission, UptimeMs: uptime, ExpiringCertificates: certificates,
			CommitCount: counters.CommitCount, ElectionCount: counters.ElectionCount, CatchUpBytes: counters.CatchUpBytes, HistoryStartUnixMs: counters.HistoryStartUnixMs,
			BinaryVersion: settings.GetBinaryVersion(), Build: build, LagLimitMs: settings.GetLagLimitMs(),
		})
	}
	return nodes
}

func (l *leader) buildStatus() *pb.SiteStatus {
	pin := l.findPin()
	status := &pb.SiteStatus{
		Available: l.shards.PendingCount == 0 && len(l.shards.Leaderless) == 0,
		Standby:   &pb.StandbyStatus{PinningShard: pin.GetShard(), PinningNode: pin.GetNode(), PinningCause: pin.GetCause(), Refill: l.refillMeter.status},
		Shards:    make([]*pb.ShardStatus, len(l.table)),
	}
	status.Standby.NodesWithoutAutoSuspension = listNodesWithoutAutoSuspension(l.nodes.Live)
	status.RereplicationObstacle = l.rereplicator.obstacle
	status.DivergedShards = l.listDivergedShards()
	status.LaggingControlNodes = placement.Subtract(l.state.Control.Nodes, l.group.replica.ListMembers().CurrentVoters)
	for shard := range l.table {
		entry := &l.table[shard]
		status.Shards[shard] = newShardStatus(shard, entry.getLeader(l.detector, l.env.Now()), entry.ShardReport)
	}
	status.LostBatchCount, status.UnmergedLostBatchCount = l.countLostBatches()
	status.PendingLostTransactionCount, status.LinkSilent = l.getPendingEntryCount(), l.isLinkSilent()
	if isRunning(l.state.SiteProcedure) {
		status.SiteProcedure = withMessage(l.state.SiteProcedure, failover.DescribeStep(l.state, l.observe()))
	}
	if isRunning(l.state.MembershipProcedure) {
		status.MembershipProcedure = withMessage(l.state.MembershipProcedure, l.describeMembershipStep())
	}
	return status
}

func (l *leader) isLinkSilent() bool {
	return l.state.LimitState != wire.LimitState_LIMIT_NO_STANDBY &&
		(l.link.heartbeat == nil || l.link.heartbeat.LinkSilent || l.link.getSilence(l.env.Now()) >= timing.LinkTimeout)
}

// findPin returns what holds the cut back, or nil. A cause in the primary
// explains its effect in the standby, so it comes first.
func (l *leader) findPin() *wire.CutPin {
	if l.state.LimitState == wire.LimitState_LIMIT_NO_STANDBY {
		return l.findShardPin()
	}
	if pin := l.findOutagePin(); pin != nil {
		return pin
	}
	if l.link.heartbeat == nil {
		return &wire.CutPin{Cause: "nothing has arrived from the other site"}
	}
	if silence := l.link.getSilence(l.env.Now()); silence >= timing.LinkTimeout {
		return &wire.CutPin{Cause: fmt.Sprintf("the link from site %q has been silent for %v", l.link.heartbeat.Site, silence.Round(100*time.Millisecond))}
	}
	if l.link.heartbeat.LinkSilent {
		return &wire.CutPin{Cause: fmt.Sprintf("the link to site %q is silent, although the link from it works", l.link.heartbeat.Site)}
	}
	if timelines := l.link.heartbeat.Summary.Timelines; timelines[len(timelines)-1].Id != l.state.Mode.Timeline {
		return &wire.CutPin{Cause: fmt.Sprintf("site %q is on another timeline", l.link.heartbeat.Site)}
	}
	if shards := l.listDivergedShards(); len(shards) > 0 {
		return &wire.CutPin{Shard: shards[0], Cause: fmt.Sprintf("shard %d has a different history in each site", shards[0])}
	}
	primaryPin, standbyPin := l.findShardPin(), l.link.details.GetPin()
	if l.state.Mode.Role.IsStandby() {
		primaryPin, standbyPin = standbyPin, primaryPin
	}
	if primaryPin != nil {
		return primaryPin
	}
	return standbyPin
}

// findShardPin returns what holds this site's watermark or cut back, or nil.
func (l *leader) findShardPin() *wire.CutPin {
	newPin := func(shard kv.ShardID, cause string) *wire.CutPin {
		node := uint32(l.table[shard].leader)
		if node == 0 {
			node = l.state.Shards[shard].Nodes[0]
		}
		return &wire.CutPin{Shard: uint32(shard), Node: node, Cause: fmt.Sprintf("shard %d of site %q %s", shard, l.state.Site, cause)}
	}
	isStandby := l.state.Mode.Role.IsStandby()
	switch {
	case len(l.shards.Leaderless) > 0:
		return newPin(l.shards.Leaderless[0], "has no leader")
	case l.shards.PendingCount > 0:
		return newPin(l.shards.FirstPending, "has not applied the site's role yet")
	case isStandby && uint64(l.shards.ResolvedTimestamp) < l.group.machine.Cut:
		return newPin(l.shards.SlowestShard, "has lost its data and is being refilled")
	case len(l.backlogs) == 0:
		return nil
	case !isStandby && l.link.details.GetPin() != nil && l.progress.Cut < l.backlogs[0].Timestamp:
		// The standby lacks even what the slowest shard has resolved, so that shard does not limit the cut.
		return nil
	}
	slowest := l.backlogs[0]
	shard, entry := kv.ShardID(slowest.Shard), &l.table[slowest.Shard]
	switch {
	case entry.Refill != wire.Refill_REFILL_NONE:
		return newPin(shard, "is catching up by row diff")
	case !isStandby && entry.InDoubtCount > 0:
		return newPin(shard, fmt.Sprintf("has %d transactions in doubt", entry.InDoubtCount))
	case !isStandby:
		return newPin(shard, "is slow to close timestamps")
	case entry.AppliedTimestamp < l.frontiers.old.cut:
		return newPin(shard, fmt.Sprintf("is slow to apply: it holds %d bytes of changes", entry.BacklogBytes))
	default:
		return newPin(shard, "is slow to receive")
	}
}
