package failover

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/site/arbiter"
)

// A switchover takes these steps, each a replicated state:
//
//	primary: fence; once the standby has confirmed the last commit, offer the handover
//	standby: fence; start a lossless timeline as its primary, or decline on a timeout
//	primary: become the standby of that timeline, or resume writes if declined
//
// If the link fails after the offer, the primary withdraws it and the standby claims the record. A witness accepts one of the two.

func (t *transition) startSwitchover(request *pb.ProcedureRequest) (*pb.Procedure, error) {
	if err := t.requirePrimary(); err != nil {
		return nil, err
	}
	if err := t.requireLink(); err != nil {
		return nil, TransientError{err}
	}
	// A switchover ends a promoted site's wait for replicas, so the standby needs the awaited count.
	if local, remote := max(t.state.ReplicaCount, t.state.RequiredReplicaCount), t.state.Remote.ReplicaCount; remote < local && !request.Force {
		verb := "has"
		if local > t.state.ReplicaCount {
			verb = "waits for"
		}
		// The announcement of a finished `site set-replicas` may still be in flight.
		return nil, TransientError{fmt.Errorf("the standby has %d replicas per shard and the primary %s %d: "+
			"run `plimsoll site set-replicas` on the standby first, or pass --allow-fewer-replicas", remote, verb, local)}
	}
	if nodes := t.Nodes.LowOnDiskSpace; len(nodes) > 0 {
		return nil, fmt.Errorf("nodes %v have too little disk space to follow as the standby, so the other site would refuse writes at the lag limit: "+
			"free some, or run `plimsoll promote --force`, which lifts that limit and first lets this site ship its last commits", nodes)
	}
	if err := cmp.Or(t.requireShardLeaders(), t.requireCurrentStandby()); err != nil {
		return nil, TransientError{err}
	}
	procedure := t.beginProcedure(pb.ProcedureKind_SWITCHOVER,
		fmt.Sprintf("site %q pauses writes, ships its last commits and becomes the standby", t.state.Site))
	t.fence(wire.Fence_SWITCHOVER)
	if t.getRecord().HasEnrolledWitness() {
		// The site misses no lift while this run of leaderships lasts, so it is armed as soon as it is the standby.
		t.edit().NoticeLeadershipId = t.LeadershipID
	}
	return procedure, nil
}

// requireCurrentStandby returns an error unless the standby could take over with a short pause in writes.
func (t *transition) requireCurrentStandby() error {
	switch relation, _ := t.compareWithRemote(); {
	case relation != same || t.state.Remote.Role != wire.Role_ROLE_STANDBY:
		return errors.New("the other site is not a standby of this timeline")
	case t.state.IsAwaitingStandby():
		return errors.New(wire.AwaitingStandbyReason)
	case !t.maySitesDecide():
		return errStandbyWithoutVote
	case !t.Shards.Histories.IsCommon():
		return t.Shards.Histories.newError()
	case t.state.LimitState != wire.LimitState_LIMIT_ENFORCED:
		return fmt.Errorf("the lag limit is lifted: %s", t.state.LimitLiftedReason)
	case t.Cut == 0:
		return errors.New("the standby has not confirmed a cut yet")
	case t.Lag > timing.MaxSwitchoverLag || t.MayWait && t.Lag > timing.PreferredSwitchoverLag:
		return fmt.Errorf("the standby lags by at least %v, and a switchover requires at most %v", t.Lag.Round(time.Millisecond), timing.MaxSwitchoverLag)
	case t.RemoteUnreadyCount > 0:
		return fmt.Errorf("%d groups of the standby have no leader, or replicas that have not caught up", t.RemoteUnreadyCount)
	default:
		return nil
	}
}

func (t *transition) advanceSwitchover() {
	switch t.getRole() {
	case wire.Role_ROLE_FENCED_PRIMARY:
		t.advanceHandover()
	case wire.Role_ROLE_FENCED_STANDBY:
		t.advanceTakeover()
	default:
		// A cut above the fork shows that the streams have reversed. Outage logs stand for the standby's pending shards.
		if (t.Shards.PendingCount == 0 || len(t.state.OutageLogs) > 0) && t.Cut > kv.Timestamp(t.state.Mode.ForkTimestamp) {
			t.finishProcedure(pb.Procedure_SUCCEEDED, "site %q is now %s; no commit was lost", t.state.Site, describeRole(t.getRole()))
		}
	}
}

// isTakingOver reports whether the site is the new primary of a running switchover.
func (t *transition) isTakingOver() bool {
	return t.isRunning(pb.ProcedureKind_SWITCHOVER) && (t.getRole() == wire.Role_ROLE_FENCED_STANDBY || t.getRole() == wire.Role_ROLE_PRIMARY)
}

// advanceHandover runs on the old primary.
func (t *transition) advanceHandover() {
	fence := t.state.Fence
	switch {
	case fence.Cause == wire.Fence_SWITCHOVER && fence.Drained && t.Cut >= kv.Timestamp(fence.LastCommitTimestamp) && t.Shards.Histories.IsCommon():
		t.fence(wire.Fence_HANDOVER)
	case fence.Cause == wire.Fence_SWITCHOVER && t.ProcedureTime >= timing.SwitchoverTimeout:
		t.finishProcedure(pb.Procedure_FAILED, "the switchover timed out after %v while %s; site %q has resumed writes",
			timing.SwitchoverTimeout, t.describeStep(), t.state.Site)
		t.setRole(wire.Role_ROLE_PRIMARY)
	case t.isHandoverAccepted():
		if t.isDrained() || t.mayFollowWithoutReplicas() {
			t.followRemote()
		}
	case fence.Cause == wire.Fence_HANDOVER && t.state.Remote.DeclinedHandover >= fence.Id:
		t.finishProcedure(pb.Procedure_FAILED, "the standby could not take over within %v; site %q has resumed writes", timing.SwitchoverTimeout, t.state.Site)
		t.endHandoverFence()
	case fence.Cause == wire.Fence_HANDOVER && t.getRecord() != nil && arbiter.IsHolder(t.state):
		t.maybeWithdrawHandover(fence.Id)
	}
}

func (t *transition) maybeWithdrawHandover(fenceID uint64) {
	switch {
	case t.getRecord().CancelledHandover == fenceID:
		t.finishProcedure(pb.Procedure_FAILED, "the link or the other site failed during the handover; site %q has withdrawn it, and stays the primary", t.state.Site)
		t.endHandoverFence()
	case t.state.Remote.PromotionId != 0 && !t.isPromotingStandbyLost():
		// The promotion has its own deadlines, and relies on the offer for its loss window.
	case !t.isLinkTwoWay() || t.ProcedureTime >= timing.HandoverTimeout:
		t.requestChange(func(record *wire.ArbiterRecord) { record.CancelledHandover = fenceID })
	}
}

// endHandoverFence keeps the site fenced if it has answered a promotion, until that has ended too.
func (t *transition) endHandoverFence() {
	if t.state.Fence.PromotionId != 0 {
		t.fence(wire.Fence_PROMOTION)
	} else {
		t.setRole(wire.Role_ROLE_PRIMARY)
	}
}

// isHandoverEnded reports whether the site is fenced for a handover that the other site can no longer take.
func (t *transition) isHandoverEnded() bool {
	fence := t.state.Fence
	return fence.GetCause() == wire.Fence_HANDOVER && (t.getRecord().GetCancelledHandover() == fence.Id || t.state.Remote.DeclinedHandover >= fence.Id)
}

// isHandoverAccepted reports whether the other site has started a timeline from this site's handover.
func (t *transition) isHandoverAccepted() bool {
	relation, _ := t.compareWithRemote()
	return t.isRunning(pb.ProcedureKind_SWITCHOVER) && t.state.Fence.GetCause() == wire.Fence_HANDOVER &&
		relation == descendant && t.state.Remote.Timelines[len(t.state.Timelines)].Lossless
}

// hasHandoverOffer reports whether the primary has offered a handover that it has not withdrawn, and that this site has not declined.
func (t *transition) hasHandoverOffer() bool {
	relation, _ := t.compareWithRemote()
	fence := t.state.Remote.GetFence()
	return relation == same && fence.GetCause() == wire.Fence_HANDOVER && fence.Id > t.state.DeclinedHandover &&
		fence.Id != t.getRecord().GetCancelledHandover() && !t.mayRemoteFenceHaveEnded()
}

func (t *transition) maybeAcceptHandover() {
	if t.hasHandoverOffer() && !t.state.IsOtherSiteDetached {
		t.beginProcedure(pb.ProcedureKind_SWITCHOVER, "the standby takes over")
		t.setRole(wire.Role_ROLE_FENCED_STANDBY)
	}
}

// advanceTakeover runs on the standby.
func (t *transition) advanceTakeover() {
	offer := t.state.Remote.GetFence()
	isReady := t.isDrained() && t.Redundancy.DeficientGroupCount == 0 && t.Shards.HasCut(max(t.Cut, kv.Timestamp(offer.GetLastCommitTimestamp())))
	switch {
	case !t.hasHandoverOffer():
		t.finishProcedure(pb.Procedure_FAILED, "the primary no longer offers a handover")
		t.setRole(wire.Role_ROLE_STANDBY)
	case isReady && t.authorizeTakeover(false):
		t.startTimeline(true)
	case t.isAwaitingArbiters():
	case t.hasUnusedClaim():
		// A shard has failed since the claim, which keeps the old primary from withdrawing its offer.
		if t.ProcedureTime >= timing.HandoverTimeout && t.isRecordConfirmed() && !t.isCutUnchecked() {
			t.declineHandover(offer.Id, timing.HandoverTimeout)
			t.proposeReinstatement(t.getReplacedRecord().GetClaimId(), offer.Id)
		}
	case t.ProcedureTime >= timing.SwitchoverTimeout:
		t.declineHandover(offer.Id, timing.SwitchoverTimeout)
	}
}

func (t *transition) declineHandover(fenceID uint64, timeout time.Duration) {
	t.finishProcedure(pb.Procedure_FAILED, "declined the handover after %v of %s", timeout, t.describeStep())
	t.edit().DeclinedHandover = fenceID
	t.setRole(wire.Role_ROLE_STANDBY)
}

// hasClaimedHandover reports whether this site is fenced for a handover that the other one has claimed with a witness's help, and
// keeps the limit of. That site has had no cut since, so it has acknowledged commits for at most one lag limit.
func (t *transition) hasClaimedHandover() bool {
	replaced := t.getReplacedRecord()
	return t.state.Fence.GetCause() == wire.Fence_HANDOVER && t.getRecord().HasEnrolledWitness() && replaced.HasEnrolledWitness() &&
		replaced.PrimarySite != t.state.Site && replaced.ParentTimeline == t.state.Mode.Timeline && !replaced.IsLimitLifted
}

// CompletesHandover reports whether next makes the site the primary by a switchover, with a witness that can grant its leases.
func CompletesHandover(current, next *wire.SiteState) bool {
	return next.Mode.Timeline != current.Mode.Timeline && next.Mode.Role == wire.Role_ROLE_PRIMARY &&
		next.Timelines[len(next.Timelines)-1].Lossless && next.HasShortLease()
}

// isSwitchoverStalled reports whether the other site has taken over, and this one has not followed in time.
// The new primary then refuses writes at the lag limit, so the command must return and say that.
func (t *transition) isSwitchoverStalled() bool {
	hasRemoteTakenOver := t.getRole() == wire.Role_ROLE_STANDBY || t.state.Fence.GetCause() == wire.Fence_HANDOVER && !arbiter.IsHolder(t.state)
	return t.isRunning(pb.ProcedureKind_SWITCHOVER) && hasRemoteTakenOver && t.ProcedureTime >= timing.SwitchoverStallTimeout
}

// describeHandoverRemedy names the commands that end a handover without the link. The old primary
// cannot resume by itself, because a lost offer and a lost acceptance look the same to it.
func describeHandoverRemedy(state *wire.SiteState) string {
	other := cmp.Or(state.GetOtherSiteName(), "SITE")
	return fmt.Sprintf("to accept writes without the link, run `plimsoll promote --force --site %[1]s` and `plimsoll standby suspend --site %[1]s`, "+
		"because that site has confirmed the last commit; if it is lost, and %[2]s", other, wire.FormatOverrideCommand("promote --force --site "+state.Site))
}
