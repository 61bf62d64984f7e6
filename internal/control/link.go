package control

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/failover"
	"github.com/jinhai-freight/plimsoll/internal/kv"
	"github.com/jinhai-freight/plimsoll/internal/wire"
)

const (
	// detailsInterval paces wire.BeaconDetails.
	detailsInterval = 200 * time.Millisecond
	// membersInterval paces the members in the details while the site's state does not change.
	membersInterval = time.Second
)

// link is what a node has heard from the other site. Every control replica keeps
// it, so that a new leader starts with it.
type link struct {
	// beacon and details are nil before the first ones arrive.
	beacon  *wire.Beacon
	details *wire.BeaconDetails
	// settings has the live nodes in the last details that listed the members.
	settings     []*wire.NodeSettings
	heardAt      time.Duration
	epochCeiling uint64
	// olderSince is when the current run of older summaries began, or zero.
	olderSince time.Duration
	// isReset means that beacon is valid although the replicated summary has a higher version.
	isReset bool
	// unknownSite is the name in the last beacon that came from no site of the state.
	unknownSite        string
	unknownSiteHeardAt time.Duration
}

type beaconSchedule struct {
	hasUnsentChanges                                bool
	lastSend                                        time.Duration
	nextBeacon, nextDetails, nextMembers, nextProbe time.Duration
	// lostBatchCount is the total in the last details.
	lostBatchCount int
	// membersVersion is the version of the state whose members were sent last.
	membersVersion uint64
}

func (k *link) getSilence(now time.Duration) time.Duration {
	if k.beacon == nil {
		return math.MaxInt64
	}
	return now - k.heardAt
}

// describeConflict returns how the other site's configuration contradicts state, or "".
func (k *link) describeConflict(state *wire.SiteState, now time.Duration) string {
	remote := k.beacon.GetSummary()
	switch {
	case k.unknownSite != "" && now-k.unknownSiteHeardAt < probeInterval+timing.LinkTimeout:
		return fmt.Sprintf("a site with sites.name %q is sending to it, and is not attached", k.unknownSite)
	case k.getSilence(now) < timing.LinkTimeout && remote.Role == state.Mode.Role && len(remote.Timelines) == 1 && len(state.Timelines) == 1:
		return fmt.Sprintf("site %q was initialized with the same sites.role", k.beacon.Site)
	}
	return ""
}

// getStandbyProgress returns nil unless the other site is a standby of timeline.
func (k *link) getStandbyProgress(timeline uint64) *wire.SiteProgress {
	if k.beacon.GetSummary().GetRole().IsStandby() && k.beacon.Progress.GetTimeline() == timeline {
		return k.beacon.Progress
	}
	return nil
}

// getCurrentSummary returns the other site's summary and any members in its last details, unless they may be older than those in state.
func (k *link) getCurrentSummary(state *wire.SiteState, now time.Duration) (*wire.SiteSummary, []*wire.Member) {
	if k.getSilence(now) >= timing.LinkTimeout || k.beacon.Summary.Version < state.Remote.GetVersion() && !k.isReset {
		return nil, nil
	}
	return k.beacon.Summary, k.details.GetMembers()
}

// restoreSummary returns beacon with a whole summary, or nil if it has only the version of one that is unknown.
func (k *link) restoreSummary(beacon *wire.Beacon) *wire.Beacon {
	if len(beacon.Summary.GetTimelines()) > 0 {
		return beacon
	}
	if k.beacon == nil || k.beacon.Site != beacon.Site || k.beacon.Summary.Version != beacon.Summary.GetVersion() {
		return nil
	}
	restored := beacon.CloneVT()
	restored.Summary = k.beacon.Summary
	return restored
}

// record ignores a beacon whose summary is older than the latest one, or than knownVersion.
func (k *link) record(beacon *wire.Beacon, knownVersion uint64, now time.Duration) {
	k.epochCeiling = max(k.epochCeiling, beacon.EpochCeiling)
	newestVersion := k.beacon.GetSummary().GetVersion()
	if !k.isReset {
		newestVersion = max(newestVersion, knownVersion)
	}
	if beacon.Summary.Version < newestVersion {
		if k.olderSince == 0 {
			k.olderSince = now
		}
		if now-k.olderSince < timing.SummaryResetTimeout {
			return
		}
	}
	k.beacon, k.heardAt, k.olderSince, k.isReset = beacon, now, 0, beacon.Summary.Version < knownVersion
	if beacon.Details != nil {
		k.details = beacon.Details
	}
	if len(beacon.Details.GetMembers()) > 0 {
		k.settings = extractSettings(beacon.Details)
	}
}

func (a *Agent) receiveBeacon(from kv.NodeID, beacon *wire.Beacon) {
	if !a.hasState {
		a.maybeRestartAsStandby(from, beacon)
		return
	}
	isOtherSite := func(member *wire.Member) bool { return member.Site == beacon.Site }
	if beacon.Site == a.state.Site || !slices.ContainsFunc(a.state.Members, isOtherSite) {
		a.link.unknownSite, a.link.unknownSiteHeardAt = strings.Clone(beacon.Site), a.env.Now()
		return
	}
	if beacon = a.link.restoreSummary(beacon); beacon == nil {
		return
	}
	isFromOtherSite := a.detector.findPeer(from) == nil
	if isFromOtherSite {
		a.detector.recordOtherSite()
		// A control group without a majority cannot record new members, and needs a term from one.
		a.host.AddRemoteNode(from)
	}
	a.link.record(beacon, a.state.Remote.GetVersion(), a.env.Now())
	if a.leader != nil {
		a.leader.isStale = true
		return
	}
	// The sender may have an outdated list of this site's control nodes.
	if leader := a.getControlLeader(); isFromOtherSite && leader != 0 && !slices.Contains(a.state.Control.Nodes, uint32(a.config.Self)) {
		a.env.Send(leader, beacon)
	}
}

func (l *leader) maybeSendBeacon() {
	now, schedule := l.env.Now(), &l.beacons
	if now < schedule.nextBeacon && (!schedule.hasUnsentChanges || now-schedule.lastSend < timing.BeaconInterval) {
		return
	}
	schedule.hasUnsentChanges, schedule.lastSend, schedule.nextBeacon = false, now, now.Truncate(timing.MaxUpdateInterval)+timing.MaxUpdateInterval
	isSilent := l.link.getSilence(now) >= timing.LinkTimeout
	if !isSilent && (isRunning(l.state.SiteProcedure) || l.state.Fence != nil) {
		// A lost beacon would prolong the pause in writes. A link that is cut would only queue them.
		schedule.nextBeacon = now + timing.MaxUpdateInterval/4
	}
	beacon := &wire.Beacon{
		Site: l.state.Site, Summary: failover.Summarize(l.state), KnownSummaryVersion: l.link.beacon.GetSummary().GetVersion(),
		EpochCeiling: l.group.machine.EpochCeiling, LinkSilent: isSilent,
	}
	if p := l.progress; l.state.Mode.Role.IsStandby() {
		beacon.Progress = &wire.SiteProgress{
			Timeline: p.Timeline, Cut: p.Cut, VisibleCut: p.VisibleCut, VisibleWallTime: p.VisibleWallTime, Backlogs: l.backlogs,
		}
		beacon.UnreadyGroupCount = uint32(max(l.shards.PendingCount+l.redundancy.DeficientGroupCount, len(l.shards.Leaderless)))
		beacon.Empty = l.shards.PendingCount == 0 && !l.shards.HasData
	} else {
		beacon.Progress = &wire.SiteProgress{Timeline: p.Timeline, Watermark: p.Watermark, DivergedShards: l.listDivergedShards()}
	}
	recipients := toNodeIDs(l.state.Remote.GetControl().GetNodes())
	// The primary must know of lost batches before it sees this site catch up.
	if now >= schedule.nextDetails || l.shards.LostBatchCount > schedule.lostBatchCount {
		beacon.Details = l.takeBeaconDetails()
		if isSilent {
			recipients = nil
		}
	}
	// A probe avoids the large details, unless this leader is so slow that every beacon has them.
	isProbeDue := now >= schedule.nextProbe && (beacon.Details == nil || now >= schedule.nextProbe+detailsInterval)
	if isProbeDue || len(recipients) == 0 && beacon.Details != nil {
		recipients, schedule.nextProbe = l.state.ListRemoteNodes(), now+probeInterval
	} else if !isSilent && l.link.beacon.KnownSummaryVersion == beacon.Summary.Version {
		// The summary grows with every timeline. A replica that lacks it gets it with the next probe.
		beacon.Summary = &wire.SiteSummary{Version: beacon.Summary.Version}
	}
	for _, node := range recipients {
		l.env.Send(node, beacon)
	}
}

func (l *leader) takeBeaconDetails() *wire.BeaconDetails {
	now, schedule := l.env.Now(), &l.beacons
	schedule.nextDetails, schedule.lostBatchCount = now+detailsInterval, l.shards.LostBatchCount
	details := &wire.BeaconDetails{Pin: l.findShardPin(), LostSources: l.table.listLostSources()}
	if now >= schedule.nextMembers || l.state.Version != schedule.membersVersion {
		details.Members, schedule.nextMembers, schedule.membersVersion = l.state.ListMembers(true), now+membersInterval, l.state.Version
		details.Settings = l.listLocalSettings()
	}
	return details
}
