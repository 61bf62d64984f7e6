package control

import (
	"slices"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/multiraft"
	"github.com/jinhai-freight/plimsoll/internal/site/failover"
	"github.com/jinhai-freight/plimsoll/internal/site/membership"
	"github.com/jinhai-freight/plimsoll/internal/site/placement"
	"github.com/jinhai-freight/plimsoll/internal/site/sequencer"
)

const (
	// evaluationInterval bounds how often the leader aggregates all shards.
	evaluationInterval = time.Millisecond
	backlogInterval    = 50 * time.Millisecond
)

// leader is the volatile state of one leadership of the control group. It has at
// most one state, one cut and one epoch range in flight.
type leader struct {
	*nodeView
	group      *group
	term       uint64
	startedAt  time.Duration
	sequencer  *sequencer.Sequencer
	membership membership.Planner
	// versionGrant is for maybeRaiseStateVersion.
	versionGrant     multiraft.TermGrant
	nextGrantRequest time.Duration

	monitor      shardMonitor
	merges       mergeSupervisor
	nodes        failover.Nodes
	lag          lagProbe
	lagCause     string
	standbyStall stallTimer

	fullArchiveNode kv.NodeID
	// promotableAt is the time of the last status without a promotion obstacle, and unpromotableMs its age in the latest status.
	promotableAt   time.Duration
	unpromotableMs uint64

	// isUnvouched means that the leadership began while the node was held. It changes no state, and
	// ends with the hold, because its timeouts have run while the other site and the witness were ignored.
	isUnvouched bool
	// isStale means that something has happened since lastEvaluation.
	isStale                               bool
	lastEvaluation, lastCut, lastBacklogs time.Duration
	isProposingState, isProposingCut      bool
	// isChangingReceivers means that the state in flight opens or drops an outage log, or records a formation.
	isChangingReceivers bool
	// formationRequests has at most one per shard.
	formationRequests []*wire.FormationRequest
	// unadoptedState is the newest state that a node has sent and the group may lack, or nil.
	unadoptedState *wire.SiteState
	// isRestoredSoleVoter is the result of isUnlistedRestoredVoter at the start of the leadership.
	isRestoredSoleVoter bool
	// reply is sent when the state in flight has been applied.
	reply *deferredReply
	// procedureID has been the site procedure since procedureSeenAt.
	procedureID     uint64
	procedureSeenAt time.Duration
	// announcementID has been the site's wire.Suspension.AnnouncementId since announcementSeenAt.
	announcementID     uint64
	announcementSeenAt time.Duration
	// revokedClaimID has been the result of failover.GetRevokedClaimID since revocationSeenAt.
	revokedClaimID   uint64
	revocationSeenAt time.Duration

	refillMeter   refillMeter
	rebuildMeter  rebuildMeter
	streamMonitor streamMonitor
	refillPacing  *wire.RefillPacing
	// replacements has the recent wire.ReplacementReport of each shard.
	replacements map[uint32]shardEntry

	updates             updateSchedule
	crossSiteHeartbeats crossSiteHeartbeatSchedule
	leases              leaseExchange
}

func newLeader(node *nodeView, g *group) *leader {
	l := &leader{nodeView: node, group: g, term: g.replica.Term(), startedAt: node.env.Now(), isStale: true, replacements: map[uint32]shardEntry{}}
	l.isUnvouched = node.isHeld()
	l.isRestoredSoleVoter = node.isUnlistedRestoredVoter(g)
	l.sequencer = sequencer.New(node.env, g.replica, g.propose)
	node.takeContinuity(l.term)
	l.promotableAt = node.findLastPromotableTime()
	l.monitor = shardMonitor{nodeView: node, group: g, table: make(shardTable, len(node.state.Shards)), crashLoops: crashLoops{}}
	l.merges = mergeSupervisor{nodeView: node, monitor: &l.monitor, term: l.term}
	l.sequencer.RaiseFloor(kv.Epoch(max(g.machine.EpochCeiling, l.state.EpochFloor, l.state.RestoredEpoch)))
	l.sequencer.SetHandover(l.handover)
	l.lag.timeline, l.nodes = l.state.Mode.Timeline, l.surveyNodes()
	if l.hasUncheckedProcess() {
		l.monitor.renewHistoryChallenge()
	}
	l.monitor.aggregateShards()
	l.fullArchiveNode = l.findFullArchiveNode()
	l.announceState()
	l.view.leader, l.view.term, l.view.heardAt = l.config.Self, l.term, l.env.Now()
	return l
}

func (l *leader) receiveReports(from kv.NodeID, reports []*wire.ShardReport) {
	for _, report := range reports {
		if !l.monitor.isSuperseded(report) {
			l.monitor.table.record(from, report, l.env.Now())
		}
	}
	l.isStale = true
}

func (l *leader) tick() {
	now := l.env.Now()
	l.isStale, l.view.heardAt, l.nodes = true, now, l.surveyNodes()
	l.monitor.frontiers.maybeSample(l.monitor.loggedTable, l.state.Mode, l.group.machine.Cut, now)
	if now-l.lastBacklogs >= backlogInterval {
		l.monitor.backlogs, l.lastBacklogs = l.monitor.loggedTable.listBacklogs(l.state.Mode, l.monitor.frontiers.old), now
		l.superviseRefills()
		l.measureRebuild()
		l.lagCause, l.fullArchiveNode = l.describeLagCause(), l.findFullArchiveNode()
	}
	l.superviseMembership()
	l.maybeRaiseStateVersion()
	l.maybeRequestLease()
	l.sendStatus()
	l.merges.sendLostSources()
}

func (l *leader) flush() {
	if l.isUnvouched && !l.isHeld() {
		l.group.replica.RaiseTerm(l.term + 1)
		return
	}
	mayUseVote := l.mayUseVote()
	if mayUseVote {
		l.sendConfirmedGrants()
	}
	if l.state.Mode.Role.IsPrimary() {
		l.sequencer.GrantTerms()
		if l.state.Fence != nil {
			// A shard can have kept commits of epochs that the control group has lost. They must become resolved.
			l.sequencer.RaiseFloor(l.monitor.shards.LastCommit.Epoch())
		}
		l.sequencer.MaybeReserve()
	}
	if now := l.env.Now(); l.isStale && now-l.lastEvaluation >= evaluationInterval {
		l.isStale, l.lastEvaluation = false, now
		l.monitor.aggregateShards()
		if !l.hasCutOfOtherTimeline() {
			l.maybeChangeOutageLogs()
			l.maybeChangeFormations()
			l.maybeProposeCut()
			l.updateProgress()
		}
		l.maybeProposeAdoptedState()
		l.maybeOutrankLostState()
		l.maybeProposeVoteChange()
		if !l.isProposingState {
			l.proposeState(failover.Advance(l.state, l.observe()))
			// Advance has had its chance to fence the site for an epoch that the standby has and the sequencer has not issued.
			if !l.monitor.shards.Restored.IsEmpty() && l.state.Mode.Role.IsPrimary() && l.monitor.hasCommonHistory() {
				l.skipRestoredEpochs()
			}
		}
	}
	l.maybeSendUpdates()
	l.maybeSendDigestVector()
	if mayUseVote {
		l.maybeSendCrossSiteHeartbeat()
		l.maybeAskWitness()
	}
	l.group.replica.RaiseTerm(sequencer.GetPromotionTerm(l.group.machine.State))
}

// hasCutOfOtherTimeline is true while a standby's group on restored disks has yet to adopt the timeline that its node has got from
// a peer. The group's cut proves nothing there, and would stay in every node's progress once it had been published.
func (l *leader) hasCutOfOtherTimeline() bool {
	return isStandby(l.state) && l.group.machine.State.Mode.Timeline != l.state.Mode.Timeline
}

func (l *leader) maybeProposeCut() {
	if l.isChangingReceivers || l.monitor.awaitsReturnedReplica() {
		return
	}
	cut, now := uint64(l.monitor.logged.ResolvedTimestamp), l.env.Now()
	proven := uint64(l.monitor.getUnreplicatedRoundProof())
	// A fork applies a replica's batches without comparing them with its outage logs. Only a later batch does (O6).
	isNew := (cut > l.group.machine.Cut || proven != 0) && (len(l.state.OutageLogs) == 0 || cut > l.state.Mode.ForkTimestamp)
	if l.state.Mode.Role == wire.Role_ROLE_STANDBY && isNew && !l.isProposingCut && now-l.lastCut >= timing.UrgentReportInterval {
		l.isProposingCut = l.group.propose(&wire.ControlRecord{Cut: cut, ProvenTimestamp: proven, ModeVersion: l.state.Mode.Version, CutProof: l.monitor.buildCutProof(cut)})
		l.lastCut = now
	}
}

// updateProgress derives the site's watermarks from the reports and, on a primary, from the standby's cross-site heartbeat.
func (l *leader) updateProgress() {
	progress := &wire.SiteProgress{Timeline: l.state.Mode.Timeline}
	if l.state.Mode.Role.IsStandby() {
		progress.Cut = l.group.machine.Cut
		cut := kv.Timestamp(progress.Cut)
		applied := min(l.monitor.logged.Applied, cut)
		isComplete := applied >= l.monitor.logged.Floor && l.monitor.logged.HasCut(cut) && !l.mayHoldOtherHistory(applied)
		if progress.Watermark = uint64(applied); isComplete && !l.state.IsUnadmittedStandby() {
			progress.VisibleCut, progress.VisibleWallTime = uint64(applied), l.monitor.logged.AppliedWallTime
		}
		l.planRefills(progress)
	} else {
		progress.Watermark, progress.LagCause = uint64(l.monitor.shards.GetCompleteTimestamp()), l.lagCause
		progress.LeaseEpoch = l.leases.grantedEpoch
		progress.LastCommit = uint64(l.monitor.shards.LastCommit)
		progress.RestoredUpTo = l.monitor.shards.Restore.CompleteUpTo
		progress.FullArchiveNode = uint32(l.fullArchiveNode)
		l.monitor.adoptStandbyProgress(progress)
		l.monitor.limitToMatchedCuts(progress)
	}
	if l.adoptProgress(progress, l.mayClearProcesses()) {
		l.updates.hasUnsentChanges, l.crossSiteHeartbeats.hasUnsentChanges = true, l.state.Mode.Role.IsStandby()
	}
	l.lag.update(kv.Timestamp(l.progress.VisibleCut), l.sequencer.GetNextEpoch(), l.env.Now())
}

func (l *leader) observe() failover.Observation {
	now := l.env.Now()
	if id := l.state.SiteProcedure.GetId(); id != l.procedureID {
		l.procedureID, l.procedureSeenAt = id, now
	}
	if id := l.state.Suspension.GetAnnouncementId(); id != l.announcementID {
		l.announcementID, l.announcementSeenAt = id, now
	}
	if id := failover.GetRevokedClaimID(l.state); id != l.revokedClaimID {
		l.revokedClaimID, l.revocationSeenAt = id, now
	}
	remote, remoteMembers := l.link.getCurrentSummary(l.state, now)
	return failover.Observation{
		Shards: l.monitor.shards, Redundancy: l.monitor.redundancy, GrowthObstacle: l.membership.GetGrowthObstacle(),
		PrimaryCut: kv.Timestamp(l.getPrimaryProgress().GetCut()), PrimaryWatermark: l.getPrimaryWatermark(),
		RecoveryOrder: l.describeRecoveryOrder(), IsProposingCut: l.isProposingCut, MayDeferForks: l.mayDeferPendingForks(),
		Rollback: l.monitor.assessRollback(), Cut: kv.Timestamp(l.progress.Cut),
		RemoteCut: kv.Timestamp(l.link.getStandbyProgress(l.state.Mode.Timeline).GetCut()), DivergedShards: l.monitor.listDivergedShards(),
		IsInstallingRefills: l.progress.RefillsStaged && l.progress.RefillTimestamp != 0 && l.monitor.shards.StagedCount > 0,
		Remote:              remote, RemoteMembers: remoteMembers, LinkSilence: l.link.getSilence(now),
		RemoteNodeSilence:  l.detector.GetOtherSiteSilence(),
		HasLostAttachment:  remote != nil && failover.HasLostAttachment(l.state, l.link.heartbeat),
		RemoteUnreadyCount: int(l.link.heartbeat.GetUnreadyGroupCount()), IsStandbyEmpty: l.link.heartbeat.GetEmpty(),
		Nodes: l.nodes, IsBehind: l.link.heartbeat.GetStandbyBehind(), StandbyStallTime: l.standbyStall.update(l.progress, l.monitor.shards.IsStandbyDiskSpaceLow, now),
		Lag: l.lag.getLag(now), IsLagMeasured: l.lag.isMeasured, LagLimit: l.getLagLimit(),
		ProcedureTime: now - l.procedureSeenAt, LeadershipTime: now - l.startedAt,
		LeadershipID: l.view.continuity.getID(l.env), AnnouncementTime: now - l.announcementSeenAt, RevocationTime: now - l.revocationSeenAt,
		Arbiters: l.observeArbiters(), LeaseGrantAge: l.getLeaseGrantAge(), LeaseWaitTime: now - l.leaseTimes.waitStart,
		NextEpoch: l.sequencer.GetNextEpoch(), EpochCeiling: kv.Epoch(max(l.group.machine.EpochCeiling, l.link.epochCeiling)),
		WallTime: l.env.WallTime(), Random: l.env.Random, FinishedTombstones: l.merges.getFinishedTombstones(),
	}
}

// proposeState replicates next, which may be nil.
func (l *leader) proposeState(next *wire.SiteState) {
	if next == nil || l.isUnvouched {
		return
	}
	if next.InstanceId == 0 {
		next.InstanceId = l.env.Random() | 1
	}
	l.recordRestoredVote(next)
	next.FoundingProcessIds = l.listFoundingProcesses()
	maybeRecordRecovery(l.state, next)
	next.RemovedNodes = l.listRemovedNodes(next.ListMembers(true), l.state.RemovedNodes, placement.ListMemberIDs(l.state.ListMembers(true)))
	if next.Mode.Timeline == l.state.Mode.Timeline && !slices.Equal(next.WaivedProcessIds, l.state.WaivedProcessIds) {
		l.skipRestoredEpochs()
	}
	if next.Mode.Timeline != l.state.Mode.Timeline {
		next.OutageLogs = l.continueOutageLogs(next)
	}
	next.ExportHolders = l.getMembershipView().ListExportHolders(next)
	if failover.CompletesHandover(l.state, next) {
		l.handover = sequencer.Handover{Timeline: next.Mode.Timeline, ProposalTime: l.env.Now()}
		l.sequencer.SetHandover(l.handover)
	}
	recordReplacedProcedures(l.state, next)
	failover.StampSummary(l.state, next)
	l.isProposingState = l.group.propose(&wire.ControlRecord{State: next, MinStateVersion: getMinStateVersion(l.state, next)})
}

// completeProposal is called after each record is applied. All of them are this leader's own.
func (l *leader) completeProposal(record *wire.ControlRecord) {
	l.isStale, l.lastEvaluation = true, l.env.Now()-evaluationInterval
	switch {
	case record.State != nil:
		l.isProposingState, l.nodes = false, l.surveyNodes()
		l.sequencer.RaiseFloor(kv.Epoch(max(l.state.EpochFloor, l.state.RestoredEpoch)))
		if l.lag.timeline != l.state.Mode.Timeline || l.state.Remote == nil {
			l.lag, l.monitor.frontiers, l.monitor.backlogs = lagProbe{timeline: l.state.Mode.Timeline}, frontierHistory{}, nil
			l.leases.grantedEpoch = 0
		}
		l.monitor.aggregateShards()
		l.announceState()
		l.sendDeferredReply()
	case record.EpochCeiling != 0:
		l.sequencer.CompleteReservation(kv.Epoch(record.EpochCeiling))
	default:
		l.isProposingCut = false
	}
}

// lagProbe estimates the standby's lag as the time that an epoch takes to become visible there.
type lagProbe struct {
	timeline uint64
	// epoch was not yet issued at startedAt. It is zero before the first probe.
	epoch      kv.Epoch
	startedAt  time.Duration
	last       time.Duration
	isMeasured bool
}

func (p *lagProbe) update(visibleCut kv.Timestamp, nextEpoch kv.Epoch, now time.Duration) {
	if p.epoch != 0 {
		if visibleCut.Epoch() < p.epoch {
			return
		}
		p.last, p.isMeasured = max(now-p.startedAt, 0), true
	}
	p.epoch, p.startedAt = nextEpoch, now
}

func (p *lagProbe) getLag(now time.Duration) time.Duration {
	if p.epoch == 0 {
		return 0
	}
	return max(p.last, now-p.startedAt)
}
