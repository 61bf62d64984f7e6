package failover

import (
	"fmt"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/site/arbiter"
)

// fence stops a primary's writes, or changes the cause for which they are stopped.
func (t *transition) fence(cause wire.Fence_Cause) {
	if t.state.Fence == nil {
		t.setRole(wire.Role_ROLE_FENCED_PRIMARY)
		t.edit().Fence = &wire.Fence{Id: t.state.Version}
	}
	if t.state.Fence.Cause != cause {
		t.edit().Fence.Cause = cause
	}
}

// recordDrainedFence replicates that the fenced site's last commit is final.
func (t *transition) recordDrainedFence() {
	if t.state.Fence != nil && !t.state.Fence.Drained && t.isDrained() && len(t.state.DestroyedShards) == 0 {
		fence := t.edit().Fence
		fence.Drained, fence.LastCommitTimestamp, fence.WallTime = true, uint64(t.Shards.LastCommit), t.WallTime.UnixNano()
		// The nodes beside a restored one still know a cut, although its shards lack their latest commits.
		fence.IsHistoryUnchecked = !t.Shards.Restored.IsEmpty() || t.Cut == 0 && !t.Shards.Histories.IsCommon()
	}
}

// reactToRemote takes the steps that the other site's summary calls for.
func (t *transition) reactToRemote() {
	relation, _ := t.compareWithRemote()
	isRemoteAhead := relation == descendant || relation == sibling
	switch {
	case t.getRole().IsPrimary() && relation == same:
		t.reactToStandby()
	case t.getRole().IsPrimary() && isRemoteAhead:
		t.fenceForTimeline(relation)
	case t.getRole() != wire.Role_ROLE_STANDBY || t.isRunning(pb.ProcedureKind_PROMOTE) || t.isDetached():
	case relation == same:
		t.maybeAcceptHandover()
	case isRemoteAhead && (t.state.Remote.Role == wire.Role_ROLE_PRIMARY || t.state.Remote.Fence.GetCause() == wire.Fence_SIBLING):
		// A standby has acknowledged nothing, so it follows without an operator.
		t.beginProcedure(pb.ProcedureKind_REJOIN, "the standby follows the new timeline")
		t.setRole(wire.Role_ROLE_FENCED_STANDBY)
	}
}

// reactToStandby runs on a primary, fenced or not, whose timeline the other site follows.
func (t *transition) reactToStandby() {
	remote, fence := t.state.Remote, t.state.Fence
	switch cause := fence.GetCause(); {
	case remote.PromotionId > t.getRecord().GetEndedPromotionId():
		t.fenceForPromotion()
	case cause == wire.Fence_PROMOTION && remote.Version > fence.PromotionId && remote.Role == wire.Role_ROLE_STANDBY,
		cause == wire.Fence_SIBLING && remote.Role.IsStandby():
		// The promotion was cancelled, or the sibling has rejoined.
		if !t.isRunning(pb.ProcedureKind_REJOIN) && !t.isRunning(pb.ProcedureKind_PROMOTE) {
			t.maybeResume()
		}
	case (cause == wire.Fence_SWITCHOVER || t.isHandoverEnded()) && !wire.IsRunning(t.state.SiteProcedure) && remote.Role == wire.Role_ROLE_STANDBY:
		// A promotion has replaced the switchover, and has failed, so no timeout would end the fence.
		if t.getProposal() == nil {
			t.maybeResume()
		}
	case t.state.IsAwaitingStandby() && fence == nil && t.Remote.GetRole() == wire.Role_ROLE_STANDBY && t.IsStandbyEmpty:
		t.setLimit(wire.LimitState_LIMIT_ENFORCED, "")
	}
}

func (t *transition) fenceForPromotion() {
	if t.state.Fence == nil || t.state.Fence.Cause == wire.Fence_SWITCHOVER {
		t.supersede(wire.Fence_PROMOTION)
	}
	if t.state.Fence.PromotionId != t.state.Remote.PromotionId {
		t.edit().Fence.PromotionId = t.state.Remote.PromotionId
	}
}

func (t *transition) fenceForTimeline(relation relation) {
	remote := t.state.Remote
	switch {
	case relation == descendant && t.isHandoverAccepted():
	case relation == descendant:
		t.supersede(wire.Fence_SUPERSEDED)
		// Only this site can have been the primary of a standby's later timeline, so its disks have lost it.
		if remote.Role.IsStandby() && !t.state.Fence.DiffersFromStandby {
			t.edit().Fence.DiffersFromStandby = true
		}
	case t.Remote == nil:
		// An operator has promoted this site although it knew of the sibling, which is silent.
	case t.hasReplacedRemoteClaim():
	case remote.Role.IsPrimary() && remote.Timelines[len(remote.Timelines)-1].Id != t.state.RejectedTimeline:
		t.supersede(wire.Fence_SIBLING)
		if t.state.LimitState == wire.LimitState_LIMIT_ENFORCED {
			// A sibling that rejoins may have no cut until this site has written its lost rows.
			t.setLimit(wire.LimitState_LIMIT_CATCHING_UP, "the other site has not rejoined and caught up since it started a timeline of its own")
		}
	}
}

// supersede fences the site for a cause that ends its own switchover.
func (t *transition) supersede(cause wire.Fence_Cause) {
	t.fence(cause)
	if t.isRunning(pb.ProcedureKind_SWITCHOVER) {
		t.finishProcedure(pb.Procedure_FAILED, "%s", DescribeFence(t.state))
	}
}

// DescribeFence returns why the site serves nothing, or "" if it is not fenced.
func DescribeFence(state *wire.SiteState) string {
	if state.Mode.Role == wire.Role_ROLE_FENCED_STANDBY {
		return "the standby is changing its timeline"
	}
	if relation, _ := compareHistories(state.Timelines, state.Remote.GetTimelines()); state.Fence != nil && state.IsAwaitingStandby() && relation == same {
		return "the site has been initialized again, and the standby holds its earlier commits; run `plimsoll promote --force` there, then `plimsoll rejoin` here"
	}
	if shards := state.Fence.GetSplitShards(); len(shards) > 0 {
		return fmt.Sprintf("rolled-back disks have left the Raft groups %v with two majorities that hold different commits; %s", shards, describeSplitRemedy(state))
	}
	if state.Fence != nil && HasPrimaryLostHistory(state) {
		return "the site has lost commits that the standby holds; run `plimsoll promote --force` there, then `plimsoll rejoin` here. " +
			"To keep this site's history instead, " + DetachAdvice
	}
	switch state.Fence.GetCause() {
	case wire.Fence_LOST_HISTORY:
		return "`node recover` has continued some shards, and all must go back to one cut"
	case wire.Fence_SWITCHOVER:
		return "a switchover is draining the last commits"
	case wire.Fence_HANDOVER:
		return "a switchover has offered the primary role to the other site; " + describeHandoverRemedy(state)
	case wire.Fence_PROMOTION:
		if record := state.GetArbiterRecord(); !arbiter.IsHolder(state) && record.PrimarySite == state.Site {
			return "the arbiters know a later promotion or recovery of this site than its disks do; run `plimsoll promote --force` on the other site"
		}
		return "the other site is being promoted, or has been promoted"
	case wire.Fence_SUPERSEDED:
		return "the other site has a later history; run `plimsoll rejoin` to become its standby"
	case wire.Fence_SIBLING:
		return "both sites started a timeline; run `plimsoll rejoin` on the site whose recent commits should go to the reconciliation log"
	default:
		return ""
	}
}

// describeSplitRemedy names the commands that end the fence of a site with two majorities. That site itself cannot be promoted.
func describeSplitRemedy(state *wire.SiteState) string {
	const detachment = DetachAdvice + " with the rolled-back nodes in --lost"
	rejoin := fmt.Sprintf("`plimsoll rejoin --site %s`", state.Site)
	switch {
	case !state.HasOtherSite() || state.IsOtherSiteDetached:
		return detachment
	case (&transition{state: state}).requireLaterPrimary() == nil:
		return "run " + rejoin
	default:
		return fmt.Sprintf("run `plimsoll promote --force --site %s`, then %s. If that standby cannot be promoted, %s", state.GetOtherSiteName(), rejoin, detachment)
	}
}
