package failover

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/version"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// wallTimeMargin widens the start of a loss window, because the clocks of
// the primary's nodes differ.
const wallTimeMargin = 250 * time.Millisecond

func (t *transition) startPromotion(request *pb.ProcedureRequest) (*pb.Procedure, error) {
	if t.getRole() == wire.Role_ROLE_PRIMARY {
		return t.confirmPrimary(request)
	}
	if !request.Force && !request.DryRun {
		return nil, errors.New("a promotion can lose acknowledged commits: pass --force, or use `plimsoll switchover` while both sites work")
	}
	if err := t.requirePromotable(); err != nil {
		return nil, err
	}
	if t.state.Fence.GetCause() == wire.Fence_HANDOVER && t.isRunning(pb.ProcedureKind_SWITCHOVER) && t.isLinkTwoWay() {
		// The other site may be starting its timeline, and a sibling of that would fence both.
		return nil, TransientError{fmt.Errorf("site %q has offered a handover, and the other site answers: wait for the result of the switchover", t.state.Site)}
	}
	if t.awaitsRemotePromotion() {
		// The same applies to the timeline of that promotion.
		return nil, TransientError{fmt.Errorf("site %q has fenced itself for the promotion of the other site, which answers: wait for its result", t.state.Site)}
	}
	if relation, _ := t.compareWithRemote(); t.getRole().IsStandby() && relation == descendant && t.requireLink() == nil && t.state.Remote.Role == wire.Role_ROLE_STANDBY {
		return nil, fmt.Errorf("site %q has lost a timeline that the other site has as a standby: promote that site with --site", t.state.Site)
	}
	rollbackPlan, err := t.planRollback(request)
	if err != nil {
		return nil, err
	}
	if err := cmp.Or(t.requireStoppedOriginals(request.AllowUnreportedLoss), t.requireArbiters(request)); err != nil {
		return nil, err
	}
	procedure := t.beginProcedure(pb.ProcedureKind_PROMOTE, "")
	if t.usesArbiterRecord() {
		t.editArbitration().PromotionLeadershipId = t.LeadershipID
	}
	procedure.ForkTimestamp, procedure.LossWindow = uint64(t.Shards.ResolvedTimestamp), t.computeLossWindow()
	procedure.Message = fmt.Sprintf("site %q becomes the primary at timestamp %v or later; %s",
		t.state.Site, t.Shards.ResolvedTimestamp, describeLoss(procedure.LossWindow))
	procedure.Message += rollbackPlan
	if other := t.getRecord().GetPrimarySite(); request.DryRun && t.getRole().IsPrimary() && other != "" && other != t.state.Site {
		procedure.Message += fmt.Sprintf("; warning: site %q has replaced this one, which should rejoin unless that site is lost", other)
	}
	procedure.AllowsFewerReplicas, procedure.AllowsUnreportedLoss = request.AllowFewerReplicas, request.AllowUnreportedLoss
	if wait := t.describeRedundancyWait(); wait != "" && !request.AllowFewerReplicas && request.DryRun {
		procedure.Message += "; " + wait
	}
	switch {
	case t.getRole() != wire.Role_ROLE_STANDBY:
	case t.LinkSilence >= timing.PrimarySilenceTimeout:
		t.setRole(wire.Role_ROLE_FENCED_STANDBY)
	default:
		procedure.Message = "the old primary is asked to fence itself, which narrows the loss; " + procedure.Message
	}
	return procedure, nil
}

// awaitsRemotePromotion reports whether the other site answers and is being promoted, and no witness could order the two claims.
func (t *transition) awaitsRemotePromotion() bool {
	isRemotePromoting := t.state.Fence.GetCause() == wire.Fence_PROMOTION && t.state.Remote.GetPromotionId() != 0
	return isRemotePromoting && t.usesArbiterRecord() && t.isRemoteVoting() && t.isLinkTwoWay() && !t.mayWitnessAcceptClaim()
}

// confirmPrimary answers a promotion request on a site that is already the current primary.
func (t *transition) confirmPrimary(request *pb.ProcedureRequest) (*pb.Procedure, error) {
	switch {
	case t.Shards.HasStaleBase:
		return nil, TransientError{fmt.Errorf("site %q is already the primary, but %w", t.state.Site, errStaleShard)}
	case t.state.AwaitsRedundancy:
		return t.repeatPromotionDuringWait(request)
	case t.state.LeaseWaitMs != 0:
		return nil, TransientError{fmt.Errorf("site %q is already the primary, and is %s", t.state.Site, t.describeLeaseWait())}
	default:
		return newSuccess("site %q is already the primary", t.state.Site), nil
	}
}

// finishPromotion reports the result of a promotion whose site has started its timeline, and waits for nothing else.
func (t *transition) finishPromotion() {
	fork := kv.Timestamp(t.state.Mode.ForkTimestamp)
	switch err := t.requireCurrentPrimary(); {
	case t.Shards.HasStaleBase:
		// Another replica of that shard may still repair it.
		if t.ProcedureTime >= timing.RoleChangeTimeout {
			t.finishProcedure(pb.Procedure_FAILED, "site %q became the primary at timestamp %v; %s; but %v", t.state.Site, fork, t.describePromotionLoss(), errStaleShard)
		}
	case err == nil || t.isOnRecoveryTimeline():
		// `node recover` repairs the shards also for a site that has yet to suspend its standby.
		t.finishProcedure(pb.Procedure_SUCCEEDED, "site %q is the primary from timestamp %v; %s%s", t.state.Site, fork, t.describePromotionLoss(), t.describeRedundancy())
	case t.Arbiters.GrantWaitTime >= timing.ProcedureReadinessTimeout:
		t.finishProcedure(pb.Procedure_FAILED, "site %q became the primary at timestamp %v; %s; but %v", t.state.Site, fork, t.describePromotionLoss(), err)
	}
}

func (t *transition) advancePromotion() {
	switch t.getRole() {
	case wire.Role_ROLE_STANDBY:
		fence := t.findRemoteFence()
		if fence != nil && t.Cut >= kv.Timestamp(fence.LastCommitTimestamp) || t.ProcedureTime >= timing.FenceTimeout || t.LinkSilence >= timing.PrimarySilenceTimeout {
			t.setRole(wire.Role_ROLE_FENCED_STANDBY)
		}
	case wire.Role_ROLE_PRIMARY:
		if t.Shards.PendingCount == 0 && !t.state.AwaitsRedundancy && t.state.LeaseWaitMs == 0 {
			t.finishPromotion()
		}
	default:
		if t.advanceRollback() {
			return
		}
		// A fenced primary keeps all of its commits, so it waits until they are resolved.
		if t.isDrained() && (t.getRole().IsStandby() || t.Shards.ResolvedTimestamp >= t.Shards.LastCommit) {
			t.completePromotion()
		} else if t.ProcedureTime >= timing.RoleChangeTimeout {
			t.failStalledPromotion()
		}
	}
}

// failStalledPromotion ends a promotion that waits for a shard without a majority. A working link is no
// reason to wait longer: it cannot repair a shard whose nodes are down, and the other site stays fenced meanwhile.
func (t *transition) failStalledPromotion() {
	switch shards := t.Shards; {
	case shards.PendingCount > 0:
		t.finishProcedure(pb.Procedure_FAILED, "%d shards of site %q have not changed their role within %v, shard %d among them: each needs a majority of its replicas",
			shards.PendingCount, t.state.Site, timing.RoleChangeTimeout, shards.FirstPending)
	case len(shards.Leaderless) > 0:
		t.finishProcedure(pb.Procedure_FAILED, "%v: each needs a majority of its replicas", t.requireShardLeaders())
	default:
		return
	}
	if t.getRole().IsStandby() {
		t.setRole(wire.Role_ROLE_STANDBY)
	}
}

// failPromotion returns a standby to its role. A fenced primary stays fenced.
func (t *transition) failPromotion(err error) {
	t.finishProcedure(pb.Procedure_FAILED, "%v", err)
	_, t.edit().SiteProcedure.NeedsOverride = errors.AsType[OverrideError](err)
	if t.getRole().IsStandby() {
		t.setRole(wire.Role_ROLE_STANDBY)
	}
}

func (t *transition) completePromotion() {
	isOverridden := t.state.SiteProcedure.AllowsUnreportedLoss
	if err := cmp.Or(t.requireCompleteCut(), t.requireStoppedOriginals(isOverridden), t.requireRevocableLeases(isOverridden), t.recheckAutomaticPromotion()); err != nil {
		if !errors.Is(err, errRemoteDraining) {
			t.failPromotion(err)
		}
		return
	}
	if t.state.SiteProcedure.Timeline != 0 {
		// This promotion has had its effect, and the site was fenced afterwards.
		t.finishProcedure(pb.Procedure_FAILED, "%s", DescribeFence(t.state))
		return
	}
	if !t.authorizePromotion() || t.awaitsRevocation() {
		return
	}
	if t.state.Fence.GetCause() == wire.Fence_SIBLING {
		timelines := t.state.Remote.Timelines
		t.edit().RejectedTimeline = timelines[len(timelines)-1].Id
	}
	t.edit().SiteProcedure.LossWindow = t.computeLossWindow()
	requiredCount := FindRequiredReplicaCount(t.state)
	leaseWait := max(t.computeLeaseWait(), t.computeOwnLeaseWait())
	isRecovery, awaitedRedundancy := isRecoveryFence(t.state), t.state.AwaitsRedundancy
	t.startTimeline(false)
	t.maybeRecordAutoFailover()
	t.beginLeaseWait(leaseWait)
	if !isRecovery || awaitedRedundancy {
		t.beginRedundancyWait(requiredCount)
	}
	if isRecovery || t.state.LimitState == wire.LimitState_LIMIT_NO_STANDBY {
		// The site has been the primary throughout, so any standby follows by itself.
		return
	}
	t.setLimit(wire.LimitState_LIMIT_CATCHING_UP, "the other site has not rejoined and caught up since the forced promotion")
}

// findRemoteFence returns the old primary's fence if it is drained and lasts until this promotion ends.
func (t *transition) findRemoteFence() *wire.Fence {
	relation, _ := t.compareWithRemote()
	fence := t.state.Remote.GetFence()
	if t.state.Remote.GetLimitState() == wire.LimitState_LIMIT_AWAITING_STANDBY || fence.GetCause() == wire.Fence_LOST_HISTORY || fence.GetIsHistoryUnchecked() {
		// The site may have been restored or initialized again, and its fence says nothing about the commits before that.
		return nil
	}
	isAnswer := t.isRunning(pb.ProcedureKind_PROMOTE) && fence.GetPromotionId() == t.state.SiteProcedure.Id
	if relation == same && fence.GetDrained() && !t.mayRemoteFenceHaveEnded() && (isAnswer || t.hasHandoverOffer()) {
		return fence
	}
	return nil
}

// newOpenWindow returns an open-ended window for the commits after startWallTime, in Unix nanoseconds. Zero is an unknown start in both.
func newOpenWindow(startWallTime int64) *pb.LossWindow {
	window := &pb.LossWindow{Bound: pb.LossWindow_OPEN_ENDED}
	if startWallTime != 0 {
		window.StartUnixMs = time.Unix(0, startWallTime).Add(-wallTimeMargin).UnixMilli()
	}
	return window
}

// computeLossWindow returns what a fork at the shards' resolved timestamp loses.
func (t *transition) computeLossWindow() *pb.LossWindow {
	if isRecoveryFence(t.state) && !t.state.Fence.HasRecoveredShards {
		return &pb.LossWindow{Bound: pb.LossWindow_EMPTY}
	}
	if t.state.Fence.GetCause() == wire.Fence_LOST_HISTORY || t.state.Fence.GetHasRecoveredShards() {
		return &pb.LossWindow{Bound: pb.LossWindow_OPEN_ENDED}
	}
	if t.getRole().IsPrimary() {
		window := newOpenWindow(t.findEarliestRemoteTakeover())
		if t.hasClaimedHandover() {
			// That site gets no lease for a timeline that it starts after this site's claim.
			window.Bound, window.EndUnixMs = pb.LossWindow_LAG_LIMIT, t.WallTime.Add(wallTimeMargin+t.getRemoteLagLimit()).UnixMilli()+1
		}
		return window
	}
	window := newOpenWindow(t.Shards.EarliestWallTime)
	relation, _ := t.compareWithRemote()
	switch fence := t.findRemoteFence(); {
	case t.mayRemoteHaveLiftedLimit(), t.isRemoteSummaryOutdated(), !t.Shards.Restored.IsEmpty():
	case t.mayRemoteHaveSecondMajority() && t.getRecord().HasEnrolledWitness():
		// That majority can lift its limit through the witness, of which the summary says nothing.
	case fence != nil && kv.Timestamp(fence.LastCommitTimestamp) <= t.Shards.ResolvedTimestamp:
		return &pb.LossWindow{Bound: pb.LossWindow_EMPTY}
	case fence != nil && t.state.Allows(version.V6) && t.state.Remote.GetLimitState().GetPolicy() == wire.LimitLifted:
		// The loss may include durable commits that have not waited (D2).
	case fence != nil:
		window.Bound, window.LastCommitTimestamp = pb.LossWindow_FENCE, fence.LastCommitTimestamp
		window.EndUnixMs = time.Unix(0, fence.WallTime).UnixMilli() + 1
	case t.getReplacedRecord().GetIsLimitLifted():
	case relation == same && t.state.Remote.LimitState == wire.LimitState_LIMIT_ENFORCED && t.Shards.ResolvedWallTime != 0 && !t.mayRemoteSuspendAutomatically():
		// The primary measures lag from the visible cut that it last heard of. That can be above Applied after a restart.
		// If the site's disks have been rolled back, it can be above ResolvedTimestamp too, but it precedes this leader.
		cutWallTime := max(t.Shards.ResolvedWallTime, t.getLeadershipWallTime())
		if timeline := t.state.Timelines[len(t.state.Timelines)-1]; timeline.Lossless {
			// Until it hears of a cut, the new primary of a switchover measures lag from the start of its timeline.
			cutWallTime = max(cutWallTime, timeline.StartWallTime+int64(wallTimeMargin))
		}
		window.Bound, window.EndUnixMs = pb.LossWindow_LAG_LIMIT, time.Unix(0, cutWallTime).Add(t.getRemoteLagLimit()).UnixMilli()+1
	}
	return window
}

// findEarliestRemoteTakeover returns a wall time before which the other site has made no commit that this fenced
// primary lacks, or zero if it knows none. The fence is no such time: the site may have been down or cut off before it.
func (t *transition) findEarliestRemoteTakeover() int64 {
	remote := t.state.Remote.GetTimelines()
	if index := countCommonTimelines(t.state.Timelines, remote); index < len(remote) {
		return remote[index].StartWallTime
	}
	if fence := t.state.Fence; fence.Cause == wire.Fence_HANDOVER && fence.PromotionId == 0 {
		// The switchover began at most its timeout before the fence was drained, with recent news of a standby.
		return fence.WallTime - int64(timing.SwitchoverTimeout+timing.LinkTimeout)
	}
	return 0
}

func describeLoss(window *pb.LossWindow) string {
	const layout = "2006-01-02T15:04:05.000Z"
	start, end := time.UnixMilli(window.StartUnixMs).UTC().Format(layout), time.UnixMilli(window.EndUnixMs).UTC().Format(layout)
	// A control leader of 4ec7aff2 stores an unknown start as a negative time.
	if window.StartUnixMs <= 0 {
		if window.Bound == pb.LossWindow_OPEN_ENDED {
			return "the commits that only the other site has go to the reconciliation log, or may be lost with that site"
		}
		start = "an unknown time"
	}
	switch window.Bound {
	case pb.LossWindow_EMPTY:
		return "the old primary has fenced itself and no commit is lost"
	case pb.LossWindow_FENCE:
		return fmt.Sprintf("commits from %s until the old primary's fence at %s may be lost", start, end)
	case pb.LossWindow_LAG_LIMIT:
		return fmt.Sprintf("commits from %s to %s may be lost", start, end)
	default:
		return fmt.Sprintf("any commit on the other site from %s on may be lost, because its lag limit was not known to be in force", start)
	}
}
