package control

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/site/failover"
	"github.com/jinhai-freight/plimsoll/internal/site/placement"
)

// link is what a node has heard from the other site. Every control replica keeps
// it, so that a new leader starts with it.
type link struct {
	// heartbeat and details are nil before the first ones arrive.
	heartbeat *wire.CrossSiteHeartbeat
	details   *wire.CrossSiteDetails
	// settings has the live nodes in the last details that listed the members.
	settings                []*wire.NodeSettings
	heardAt, detailsHeardAt time.Duration
	epochCeiling            uint64
	// olderSince is when the current run of older summaries began, or zero.
	olderSince time.Duration
	// isReset means that heartbeat is valid although the replicated summary has a higher version.
	isReset bool
	// unknownSite is the name in the last cross-site heartbeat that came from a site that is not attached.
	unknownSite        string
	unknownSiteHeardAt time.Duration
	// nextLinkProbe is the earliest time of this node's next wire.LinkProbe.
	nextLinkProbe time.Duration
	// nextRouteRenewal is the earliest time at which a standby's node renews its routes to the primary.
	nextRouteRenewal time.Duration
}

type crossSiteHeartbeatSchedule struct {
	hasUnsentChanges                                   bool
	lastSend                                           time.Duration
	nextHeartbeat, nextDetails, nextMembers, nextProbe time.Duration
	// lostBatchCount is the total in the last details.
	lostBatchCount int
	// membersVersion is the version of the state whose members were sent last.
	membersVersion uint64
}

func (k *link) reset() { *k = link{epochCeiling: k.epochCeiling} }

func (k *link) getSilence(now time.Duration) time.Duration {
	if k.heartbeat == nil {
		return math.MaxInt64
	}
	return now - k.heardAt
}

// hasRecordedNoLaterSummary reports whether the other site has just said that it has replicated no summary of this site after that of state.
// A node that the site's control group has left can get probes without details.
func (k *link) hasRecordedNoLaterSummary(state *wire.SiteState, now time.Duration) bool {
	return k.details != nil && now-k.detailsHeardAt < timing.LinkTimeout && k.details.RecordedSummaryVersion <= state.SummaryVersion
}

// describeConflict returns how the other site's configuration contradicts state, or "".
func (k *link) describeConflict(state *wire.SiteState, now time.Duration) string {
	remote := k.heartbeat.GetSummary()
	switch {
	case k.unknownSite != "" && now-k.unknownSiteHeardAt < timing.CrossSiteProbeInterval+timing.LinkTimeout:
		return fmt.Sprintf("a site with sites.name %q is sending to it, and is not attached", k.unknownSite)
	case k.getSilence(now) < timing.LinkTimeout && remote.Role == state.Mode.Role && len(remote.Timelines) == 1 && len(state.Timelines) == 1:
		return fmt.Sprintf("site %q was initialized with the same sites.role", k.heartbeat.Site)
	case k.getSilence(now) < timing.LinkTimeout && remote.Detachment != nil:
		return fmt.Sprintf("it is not attached to site %q", k.heartbeat.Site)
	}
	return ""
}

// getStandbyProgress returns nil unless the other site is a standby of timeline.
func (k *link) getStandbyProgress(timeline uint64) *wire.SiteProgress {
	if k.heartbeat.GetSummary().GetRole().IsStandby() && k.heartbeat.Progress.GetTimeline() == timeline {
		return k.heartbeat.Progress
	}
	return nil
}

// getCurrentSummary returns the other site's summary and any members in its last details, unless they may be older than those in state.
func (k *link) getCurrentSummary(state *wire.SiteState, now time.Duration) (*wire.SiteSummary, []*wire.Member) {
	if k.getSilence(now) >= timing.LinkTimeout || k.heartbeat.Summary.Version < state.Remote.GetVersion() && !k.isReset {
		return nil, nil
	}
	return k.heartbeat.Summary, k.details.GetMembers()
}

// restoreSummary returns heartbeat with a whole summary, or nil if it has only the version of one that is unknown.
func (k *link) restoreSummary(heartbeat *wire.CrossSiteHeartbeat) *wire.CrossSiteHeartbeat {
	if len(heartbeat.Summary.GetTimelines()) > 0 {
		return heartbeat
	}
	known := k.heartbeat.GetSummary()
	if known == nil || known.Detachment != nil || k.heartbeat.Site != heartbeat.Site ||
		known.Version != heartbeat.Summary.GetVersion() || known.InstanceId != heartbeat.Summary.GetInstanceId() {
		return nil
	}
	restored := heartbeat.CloneVT()
	restored.Summary, restored.Sender = known, k.heartbeat.Sender
	return restored
}

// record ignores a cross-site heartbeat whose summary is older than the latest one, or than knownVersion.
func (k *link) record(heartbeat *wire.CrossSiteHeartbeat, knownVersion uint64, now time.Duration) {
	k.epochCeiling = max(k.epochCeiling, heartbeat.EpochCeiling)
	newestVersion := k.heartbeat.GetSummary().GetVersion()
	if !k.isReset {
		newestVersion = max(newestVersion, knownVersion)
	}
	if heartbeat.Summary.Version < newestVersion {
		if k.olderSince == 0 {
			k.olderSince = now
		}
		if now-k.olderSince < timing.SummaryResetTimeout {
			return
		}
	}
	k.heartbeat, k.heardAt, k.olderSince, k.isReset = heartbeat, now, 0, heartbeat.Summary.Version < knownVersion
	if heartbeat.Details != nil {
		k.details, k.detailsHeardAt = heartbeat.Details, now
	}
	if len(heartbeat.Details.GetMembers()) > 0 {
		k.settings = heartbeat.Details.Settings
	}
}

func (a *Agent) receiveCrossSiteHeartbeat(from kv.NodeID, heartbeat *wire.CrossSiteHeartbeat) {
	if !a.hasState {
		a.maybeRestartAsStandby(from, heartbeat)
		return
	}
	if heartbeat = a.admitCrossSiteHeartbeat(from, heartbeat); heartbeat == nil {
		return
	}
	if !failover.IsAttached(a.state, heartbeat) {
		// The sender displaces the attached site. Their versions are unrelated.
		a.link.reset()
		a.link.isReset = true
	}
	isFromOtherSite := !a.detector.IsPeer(from)
	if isFromOtherSite {
		a.checkContact(from)
		// A control group without a majority cannot record new members, and needs a term from one.
		a.host.AddRemoteNode(from)
	}
	a.link.record(heartbeat, a.state.Remote.GetVersion(), a.env.Now())
	if a.leader != nil {
		a.leader.isStale = true
		return
	}
	// The sender may have an outdated list of this site's control nodes.
	if leader := a.getControlLeader(); isFromOtherSite && leader != 0 && !slices.Contains(a.state.Control.Nodes, uint32(a.config.Self)) {
		a.env.Send(leader, heartbeat)
	}
}

func (l *leader) maybeSendCrossSiteHeartbeat() {
	now, schedule := l.env.Now(), &l.crossSiteHeartbeats
	if now < schedule.nextHeartbeat && (!schedule.hasUnsentChanges || now-schedule.lastSend < timing.CrossSiteHeartbeatInterval) {
		return
	}
	schedule.hasUnsentChanges, schedule.lastSend, schedule.nextHeartbeat = false, now, now.Truncate(timing.MaxUpdateInterval)+timing.MaxUpdateInterval
	isSilent := l.link.getSilence(now) >= timing.LinkTimeout
	if !isSilent && (wire.IsRunning(l.state.SiteProcedure) || l.state.Fence != nil) {
		// A lost cross-site heartbeat would prolong the pause in writes. A link that is cut would only queue them.
		schedule.nextHeartbeat = now + timing.MaxUpdateInterval/4
	}
	heartbeat := &wire.CrossSiteHeartbeat{
		Site: l.state.Site, Summary: failover.Summarize(l.state), KnownSummaryVersion: l.link.heartbeat.GetSummary().GetVersion(),
		EpochCeiling: l.group.machine.EpochCeiling, LinkSilent: isSilent, Sender: l.describeSender(), EchoedStamp: l.link.heartbeat.GetSendStamp(),
	}
	if l.isStampingHeartbeats() {
		heartbeat.SendStamp = &wire.SendStamp{Term: l.term, TimeNs: int64(now)}
	}
	if p := l.progress; l.state.Mode.Role.IsStandby() {
		heartbeat.Progress = &wire.SiteProgress{
			Timeline: p.Timeline, Cut: p.Cut, VisibleCut: p.VisibleCut, VisibleWallTime: p.VisibleWallTime, Backlogs: l.monitor.backlogs,
		}
		if l.state.IsUnadmittedStandby() {
			heartbeat.Progress.Cut = 0
		}
		heartbeat.UnreadyGroupCount = uint32(max(l.monitor.shards.PendingCount+l.monitor.redundancy.DeficientGroupCount, len(l.monitor.shards.Leaderless)))
		heartbeat.MatchedVectorHash = l.monitor.matcher.matchedHash
		heartbeat.Empty = l.monitor.shards.PendingCount == 0 && !l.monitor.shards.HasData
	} else {
		heartbeat.Progress = &wire.SiteProgress{Timeline: p.Timeline, Watermark: p.Watermark, Cut: p.Cut, DivergedShards: l.monitor.listDivergedShards(), HistoryChallenge: p.HistoryChallenge}
		heartbeat.UnreadyGroupCount = l.countUnreadyRefillSources()
		heartbeat.StandbyBehind = !l.state.IsLimitEnforced() && !failover.IsLagCaughtUp(l.lag.getLag(now), l.lag.isMeasured, l.getLagLimit())
	}
	recipients := placement.ToNodeIDs(l.state.Remote.GetControl().GetNodes())
	// The primary must know of lost batches before it sees this site catch up.
	if now >= schedule.nextDetails || l.monitor.shards.LostBatchCount > schedule.lostBatchCount {
		heartbeat.Details = l.takeCrossSiteDetails()
		if isSilent {
			recipients = nil
		}
	}
	// A probe avoids the large details, unless this leader is so slow that every cross-site heartbeat has them.
	isProbeDue := now >= schedule.nextProbe && (heartbeat.Details == nil || now >= schedule.nextProbe+timing.CrossSiteDetailsInterval)
	if isProbeDue || len(recipients) == 0 && heartbeat.Details != nil {
		recipients, schedule.nextProbe = l.state.ListRemoteNodes(), now+timing.CrossSiteProbeInterval
	} else if !isSilent && l.link.heartbeat.KnownSummaryVersion == heartbeat.Summary.Version {
		// The summary grows with every timeline. A replica that lacks it gets it with the next probe.
		heartbeat.Summary, heartbeat.Sender = &wire.SiteSummary{Version: heartbeat.Summary.Version, InstanceId: l.state.InstanceId}, nil
	}
	for _, node := range recipients {
		l.env.Send(node, heartbeat)
	}
}

func (l *leader) takeCrossSiteDetails() *wire.CrossSiteDetails {
	now, schedule := l.env.Now(), &l.crossSiteHeartbeats
	schedule.nextDetails, schedule.lostBatchCount = now+timing.CrossSiteDetailsInterval, l.monitor.shards.LostBatchCount
	details := &wire.CrossSiteDetails{Pin: l.monitor.findShardPin(), LostSources: l.monitor.listLocalLostSources(), UnpromotableMs: l.unpromotableMs}
	details.RecordedSummaryVersion = l.state.Remote.GetVersion()
	details.Timeline, details.UnreportedShardCount = l.state.Mode.Timeline, l.monitor.countUnreportedShards()
	if now >= schedule.nextMembers || l.state.Version != schedule.membersVersion {
		details.Members, schedule.nextMembers, schedule.membersVersion = l.state.ListMembers(true), now+timing.CrossSiteMembersInterval, l.state.Version
		details.Settings = l.listLocalSettings()
		if l.link.getSilence(now) >= timing.LinkTimeout {
			details.ReceiverRecord = newSiteRecord(l.state)
		}
	}
	return details
}
