package failover

import (
	"errors"
	"fmt"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/site/arbiter"
)

// fencedSiteWait bounds the wait for a site whose shards have stopped serving. A node that has missed that starts calls for timing.MaxFetchAge.
const fencedSiteWait = timing.LeaseMargin

// MayGrantLease reports whether a promotion that follows state would wait for a lease that answers request.
func MayGrantLease(state *wire.SiteState, request *wire.LeaseRequest) bool {
	t := &transition{state: state}
	if state.IsOtherSiteDetached {
		return false
	}
	if t.isRunning(pb.ProcedureKind_PROMOTE) || state.RecoveryHold != nil || !arbiter.MayGrantLease(state, request.Vote) {
		return false
	}
	if state.Fence != nil && state.GetArbiterRecord() != nil {
		return true
	}
	if state.Fence.GetCause() == wire.Fence_HANDOVER {
		// The new primary of a switchover serves reads before this site has become its standby.
		return request.HandoverTimeline == state.Mode.Timeline
	}
	return state.Mode.Role.IsStandby() && request.Timeline == state.Mode.Timeline
}

// clearStaleReads serves a rolling upgrade from a release that had allow_stale_reads. Until the flag is
// cleared, that release's standby grants no lease, and the upgraded gateways of the primary serve nothing.
func (t *transition) clearStaleReads() {
	if t.state.LagLimit.GetAllowsStaleReads() {
		t.edit().LagLimit.AllowsStaleReads = false
	}
}

// requireCurrentPrimary returns an error unless this site, whose role is that of the primary, has proof that it has not been replaced.
func (t *transition) requireCurrentPrimary() error {
	if t.state.IsAwaitingStandby() {
		return errors.New(wire.AwaitingStandbyReason)
	}
	if needsLease := t.state.RequiresReadLease() || t.getRecord() != nil; needsLease && !t.Arbiters.HasCurrentGrant {
		return errors.New("no arbiter grants it a read lease, so the other site may have been promoted since: see `plimsoll status` on both sites")
	}
	return nil
}

// computeLeaseWait returns how long the other site may still hold a read lease from this one, which is drained and about to be promoted.
func (t *transition) computeLeaseWait() time.Duration {
	replaced := t.getReplacedRecord()
	// A fenced primary has granted leases only after a handover, or as the standby that its restored disks have forgotten.
	mayHaveGranted := t.getRole().IsStandby() || t.state.Fence.GetCause() == wire.Fence_HANDOVER ||
		t.state.Remote.GetRole() == wire.Role_ROLE_PRIMARY || replaced != nil && replaced.PrimarySite != t.state.Site
	if !mayHaveGranted {
		return 0
	}
	wait := max(timing.ComputeMaxLeaseWait(t.findLeaseDuration(t.state.Remote.GetLagLimit(), replaced))-t.findLastGrantAge(replaced), 0)
	if t.hasRemoteStoppedServing() || t.findRemoteFence() != nil {
		return min(wait, fencedSiteWait)
	}
	return wait
}

// findLeaseDuration returns the longest lease of a primary with limit and record.
func (t *transition) findLeaseDuration(limit *wire.LagLimit, record *wire.ArbiterRecord) time.Duration {
	// The nodes' own values cover a state from an old disk.
	duration := max(time.Duration(limit.GetAnnouncedMs())*time.Millisecond, t.Nodes.LowestLagLimit)
	if record.HasEnrolledWitness() {
		return min(duration, timing.WitnessLeaseDuration)
	}
	return duration
}

// findLastGrantAge returns a lower bound on the time since any arbiter has granted a lease to the holder of replaced.
// Once the claim is decided, that site has stopped asking, or the witness has stopped granting.
func (t *transition) findLastGrantAge(replaced *wire.ArbiterRecord) time.Duration {
	claimID, witness := t.getRecord().GetClaimId(), t.Arbiters.Witness
	switch {
	case replaced.IsLeaseWaived() && t.state.Remote.GetVote().GetRecord().GetClaimId() == claimID:
		// The other site has granted leases to itself until it accepted the claim.
		return 0
	case !replaced.HasEnrolledWitness():
		return t.LeaseGrantAge
	case witness.GetSession() == replaced.WitnessSession && witness.Record.GetClaimId() == claimID:
		return min(t.LeaseGrantAge, time.Duration(witness.ReplacedGrantAgeMs)*time.Millisecond)
	default:
		return 0
	}
}

// hasRemoteStoppedServing reports whether every shard of the other site has applied a fence that ends only with a new timeline or with this promotion.
func (t *transition) hasRemoteStoppedServing() bool {
	remote := t.state.Remote
	fence := remote.GetFence()
	// The earlier instance of a site that was initialized again, or the second majority of a split, recovered or restored one, may be running.
	if !fence.GetDrained() || remote.LimitState == wire.LimitState_LIMIT_AWAITING_STANDBY || len(fence.SplitShards) > 0 ||
		fence.FollowsRecovery() || remote.HasCopiedVote || t.mayRemoteFenceHaveEnded() {
		return false
	}
	return fence.Cause == wire.Fence_SUPERSEDED || fence.Cause == wire.Fence_LOST_HISTORY ||
		fence.Cause == wire.Fence_PROMOTION && t.isRunning(pb.ProcedureKind_PROMOTE) && fence.PromotionId == t.state.SiteProcedure.Id
}

// beginLeaseWait refuses writes on the timeline that has just started, for the result of computeLeaseWait.
func (t *transition) beginLeaseWait(wait time.Duration) {
	// An earlier promotion's wait may not have ended.
	wait = max(wait, t.getRemainingLeaseWait())
	t.edit().LeaseWaitMs, t.LeaseWaitTime = uint64((wait + time.Millisecond - 1).Milliseconds()), 0
}

func (t *transition) getRemainingLeaseWait() time.Duration {
	return time.Duration(t.state.LeaseWaitMs)*time.Millisecond - t.LeaseWaitTime
}

// advanceLeaseWait ends the wait when the lease has expired, and shortens it when the other site has fenced itself.
func (t *transition) advanceLeaseWait() {
	if t.state.LeaseWaitMs == 0 {
		return
	}
	relation, _ := t.compareWithRemote()
	// A new instance says nothing about the one that holds the lease (A8).
	replaced := t.getReplacedRecord()
	isLeaseHolder := replaced == nil || arbiter.NamesInstance(replaced, t.state.Remote.GetInstanceId())
	hasRemoteStopped := isLeaseHolder && (t.hasRemoteStoppedServing() || relation == same && t.state.Remote.Role.IsStandby())
	switch remaining := t.getRemainingLeaseWait(); {
	case remaining <= 0:
		t.edit().LeaseWaitMs = 0
	case t.isOnRecoveryTimeline():
		// The holder of the lease is in this site.
	case hasRemoteStopped && remaining > fencedSiteWait:
		t.edit().LeaseWaitMs, t.LeaseWaitTime = uint64(fencedSiteWait.Milliseconds()), 0
	}
}

func (t *transition) describeLeaseWait() string {
	return fmt.Sprintf("serving reads, and refusing writes for %v, until the old primary's read lease has expired",
		max(t.getRemainingLeaseWait().Round(time.Second), time.Second))
}
