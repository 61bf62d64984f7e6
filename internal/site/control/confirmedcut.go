package control

import (
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/version"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// getPrimaryProgress returns nil unless the other site is the primary of this standby's timeline, fenced or not.
func (n *nodeView) getPrimaryProgress() *wire.SiteProgress {
	heartbeat := n.link.heartbeat
	if !isStandby(n.state) || !heartbeat.GetSummary().GetRole().IsPrimary() || heartbeat.Progress.GetTimeline() != n.state.Mode.Timeline {
		return nil
	}
	return heartbeat.Progress
}

// getPrimaryWatermark returns a timestamp at or above every cut that this standby has confirmed, or zero.
// A primary that is fenced, or has a shard without a leader or on restored disks, may have lost that cut itself.
func (n *nodeView) getPrimaryWatermark() kv.Timestamp {
	progress, heartbeat := n.getPrimaryProgress(), n.link.heartbeat
	if progress.GetWatermark() == 0 || n.link.getSilence(n.env.Now()) >= timing.LinkTimeout ||
		heartbeat.Summary.Role != wire.Role_ROLE_PRIMARY || heartbeat.UnreadyGroupCount > 0 {
		return 0
	}
	return kv.Timestamp(max(progress.Watermark, progress.Cut))
}

// hasRegainedCut reports whether a standby has reached the first watermark of the primary that this process has heard.
func (a *Agent) hasRegainedCut() bool {
	if a.recheck.GetTimeline() != a.state.Mode.Timeline {
		watermark := a.getPrimaryWatermark()
		if watermark == 0 {
			return false
		}
		a.recheck = &wire.SiteProgress{Timeline: a.state.Mode.Timeline, Watermark: uint64(watermark)}
	}
	return a.progress.Watermark >= a.recheck.Watermark
}

// limitToHold lowers a standby's cut to that of its wire.RecoveryHold, if it has one.
func limitToHold(state *wire.SiteState, cut kv.Timestamp) kv.Timestamp {
	if hold := state.RecoveryHold; hold != nil {
		return min(cut, kv.Timestamp(hold.Cut))
	}
	return cut
}

// knowsConfirmedCut reports whether a standby's control group loses no cut by re-forming from this node's replica, as in a site of two nodes.
// The primary's cut rules out that the other voter has continued alone. If the primary has forgotten it, its record of this site does.
func (a *Agent) knowsConfirmedCut() bool {
	group, primaryCut := a.lifecycle.group, a.getPrimaryProgress().GetCut()
	isStateRecorded := a.state.Allows(version.V5) && a.getPrimaryWatermark() != 0 && a.link.hasRecordedNoLaterSummary(a.state, a.env.Now())
	isPrimaryCutKnown := (primaryCut != 0 || isStateRecorded) && a.link.getSilence(a.env.Now()) < timing.LinkTimeout
	return isPrimaryCutKnown && primaryCut <= max(a.progress.Cut, group.machine.Cut) && a.state.MembershipTarget == nil && group.replica.HasEveryCommittedEntry()
}

// wouldRecoveryEndCut reports whether a standby could be promoted once its silent nodes return, but not after this node has re-formed the control group (O5).
func (a *Agent) wouldRecoveryEndCut() bool {
	cut, group := a.progress.Cut, a.lifecycle.group
	if group != nil {
		if group.replica.IsSuspect() || a.knowsConfirmedCut() {
			return false
		}
		cut = max(cut, group.machine.Cut)
	}
	// A process that has heard no control leader may not know the cut.
	isCutUnknown := cut == 0 && a.view.leader == 0 && a.state.Remote.GetLimitState() != wire.LimitState_LIMIT_FIRST_COPY
	return (isCutUnknown || cut != 0 && cut >= a.state.RequiredCut) && !a.state.HasRecoveredControlGroup
}
