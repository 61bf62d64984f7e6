package failover

import (
	"errors"
	"fmt"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/site/placement"
)

// The nodes that `node recover` gives up may only be cut off, and still serve as a majority. So the re-formed groups of a
// primary serve only on a new timeline, whose claim ends the leases of those nodes, and take writes once these have expired.

// RecoveryOrder describes a `node recover` as one node sees it.
type RecoveryOrder struct {
	// HasSilentMajority means that most nodes of some group are silent or, in the check of an order, that the control group would be re-formed.
	HasSilentMajority    bool
	AllowsUnreportedLoss bool
	// GivenUpNodes includes every node that the command has declared lost.
	GivenUpNodes []uint32
}

// CheckRecoveryOrder returns the refusal of a primary's recovery that is certain before any group has been re-formed.
// remote is the summary of the other site, or nil if that is silent.
func CheckRecoveryOrder(state *wire.SiteState, remote *wire.SiteSummary, order RecoveryOrder, mayRecoverShards bool) error {
	switch {
	case state.Fence.GetCause() == wire.Fence_SUPERSEDED || remote.GetRole() == wire.Role_ROLE_PRIMARY:
		// The site needs its groups to rejoin.
		return nil
	case state.HasOtherSite() && remote == nil && mayRecoverShards && state.GetRemoteHold() == nil:
		return errors.New(DescribeRecoveryRefusal(errStandbySilent.Error(), true))
	case !order.AllowsUnreportedLoss && order.HasSilentMajority && !canRevokeLeases(state, remote != nil):
		return newRecoveryOverrideError(state)
	default:
		return nil
	}
}

// CheckStandbyRecoveryOrder refuses to re-form the control group of a standby whose silent nodes are a majority of it. They
// can be promoted through the witness or alone, while the re-formed group goes on granting leases to the old primary.
func CheckStandbyRecoveryOrder(state *wire.SiteState, isSilent func(kv.NodeID) bool, allowsUnreportedLoss bool) error {
	if allowsUnreportedLoss || !placement.IsMajority(state.Control, isSilent) {
		return nil
	}
	return OverrideError{error: fmt.Errorf("the silent nodes of site %q are a majority, and may have been promoted; %s", state.Site, wire.OverrideAdvice)}
}

// canRevokeLeases reports whether a second majority needs leases, and the other site, if any, can stop granting them.
func canRevokeLeases(state *wire.SiteState, hasLink bool) bool {
	return state.UsesReadLease() && !state.GetArbiterRecord().IsLeaseWaived() && (hasLink || !state.HasOtherSite())
}

func newRecoveryOverrideError(state *wire.SiteState) error {
	return OverrideError{error: fmt.Errorf("site %q cannot rule out that its silent or replaced nodes still serve, which takes a lease that every arbiter can revoke; %s",
		state.Site, wire.OverrideAdvice)}
}

// fenceForRecovery stops a primary with recovered groups. Without another cause for a fence, it starts the promotion that ends it.
func (t *transition) fenceForRecovery() {
	fence := t.state.Fence
	hasNewShards := t.Shards.Recovered.Count > 0 && !fence.GetHasRecoveredShards()
	if !t.getRole().IsPrimary() || !hasNewShards && !t.state.HasRecoveredControlGroup {
		return
	}
	cause := fence.GetCause()
	isOnlyCause := (fence == nil || cause == wire.Fence_SWITCHOVER) && t.state.Remote.GetPromotionId() == 0 || isRecoveryFence(t.state)
	if cause != wire.Fence_SUPERSEDED && cause != wire.Fence_SIBLING {
		t.supersede(wire.Fence_LOST_HISTORY)
	}
	state := t.edit()
	state.AddGivenUpNodes(t.RecoveryOrder.GivenUpNodes)
	state.Fence.HasRecoveredShards = state.Fence.HasRecoveredShards || hasNewShards
	state.Fence.HasRecoveredControlGroup = state.Fence.HasRecoveredControlGroup || state.HasRecoveredControlGroup
	if state.Fence.IsRecovery, state.HasRecoveredControlGroup = isOnlyCause, false; isOnlyCause {
		procedure := state.SiteProcedure
		if !t.isRunning(pb.ProcedureKind_PROMOTE) || procedure.Timeline != 0 {
			procedure = t.beginProcedure(pb.ProcedureKind_PROMOTE, "all shards continue from the last cut that has survived `node recover`")
		}
		procedure.AllowsUnreportedLoss = procedure.AllowsUnreportedLoss || t.RecoveryOrder.AllowsUnreportedLoss
	}
}

// cancelReplacedRecovery keeps the promotion that fenceForRecovery has started from deposing the other site.
func (t *transition) cancelReplacedRecovery() {
	isOtherSitePrimary := t.getRecord() != nil && t.getRecord().PrimarySite != t.state.Site
	if !t.state.Fence.GetIsRecovery() || isRecoveryFence(t.state) && !isOtherSitePrimary {
		return
	}
	if t.edit().Fence.IsRecovery = false; t.isRunning(pb.ProcedureKind_PROMOTE) {
		t.finishProcedure(pb.Procedure_FAILED, "the other site is the primary, or is becoming it: run `plimsoll rejoin`")
	}
}

// AwaitsRecoveryCut reports whether only a promotion of the site itself remains of `node recover`.
func AwaitsRecoveryCut(state *wire.SiteState, shards Shards) bool {
	isRecovered := shards.Recovered.Count > 0 || state.HasRecoveredControlGroup
	return state.Mode.Role == wire.Role_ROLE_PRIMARY && isRecovered || isRecoveryFence(state)
}

func isRecoveryFence(state *wire.SiteState) bool {
	return state.Fence.GetIsRecovery() && state.Fence.Cause == wire.Fence_LOST_HISTORY && state.Remote.GetPromotionId() == 0
}

// mayHaveSecondMajority reports whether nodes that a recovery has given up may be serving. An answer does not
// rule that out for the control group's lost voters, because an empty, initialized or restored machine answers under its predecessor's ID.
func (t *transition) mayHaveSecondMajority() bool {
	return (t.RecoveryOrder.HasSilentMajority || t.state.Fence.GetHasRecoveredControlGroup() || t.mayHaveRunningOriginals()) && t.state.Fence.FollowsRecovery()
}

// mayRemoteHaveSecondMajority is mayHaveSecondMajority as a standby sees it. The vote of such a site does not bind its other nodes.
func (t *transition) mayRemoteHaveSecondMajority() bool {
	fence := t.state.Remote.GetFence()
	// Until it is drained, the fence of a re-formed control group may not show the recovery.
	mayFollowRecovery := fence.FollowsRecovery() || fence.GetCause() == wire.Fence_LOST_HISTORY && !fence.Drained
	return t.getRole().IsStandby() && (mayFollowRecovery || t.state.Remote.GetHasCopiedVote() || len(fence.GetSplitShards()) > 0)
}

// awaitsRevocation reports whether an arbiter that could grant leases to a second majority lacks the claim. The
// other two have decided it, but the recovered site's vote stands for only one of its majorities.
func (t *transition) awaitsRevocation() bool {
	record, isOverridden := t.getRecord(), t.state.SiteProcedure.GetAllowsUnreportedLoss()
	if !t.hasUnusedClaim() || !t.mayHaveSecondMajority() && !t.mayRemoteHaveSecondMajority() {
		return false
	}
	mayWitnessGrant := record.HasEnrolledWitness() && !isOverridden
	if t.isWitnessVoting() {
		mayWitnessGrant = t.Arbiters.Witness.Record.GetClaimId() != record.ClaimId
	}
	mayStandbyGrant := t.getRole().IsPrimary() && !isOverridden && t.state.GetRemoteHold() == nil &&
		t.state.Remote.GetVote().GetRecord().GetClaimId() != record.ClaimId
	return mayWitnessGrant || mayStandbyGrant
}

var errRemoteDraining = TransientError{errors.New("the other site has not drained its fence yet")}

// mayAwaitRemoteDrain reports whether the other site is about to show whether its fence follows a recovery, and the promotion has time to wait.
func (t *transition) mayAwaitRemoteDrain() bool {
	fence := t.state.Remote.GetFence()
	hasTime := t.MayWait || t.isRunning(pb.ProcedureKind_PROMOTE) && t.ProcedureTime < timing.ProcedureReadinessTimeout
	return hasTime && fence.GetCause() == wire.Fence_LOST_HISTORY && !fence.Drained && t.isLinkTwoWay()
}

// requireRevocableLeases needs every arbiter, because a second majority could get its leases from any one of them.
func (t *transition) requireRevocableLeases(allowsUnreportedLoss bool) error {
	hasWitnessVote := !t.getRecord().HasEnrolledWitness() || t.isWitnessVoting()
	lacksWitness := !hasWitnessVote && t.LeadershipTime >= timing.ControlWarmUpTime
	mayLackLease := t.getReplacedRecord().IsLeaseWaived() && len(t.state.Remote.GetFence().GetSplitShards()) == 0
	// The originals of restored disks may have lifted the limit with a vote that the operator has relayed.
	mayLackLease = mayLackLease || t.state.Remote.GetHasCopiedVote() && !t.getRecord().HasEnrolledWitness() && !t.isLimitConfirmedIn(t.getReplacedRecord())
	if t.mayRemoteHaveSecondMajority() && (lacksWitness || mayLackLease) && !allowsUnreportedLoss {
		if t.mayAwaitRemoteDrain() {
			return errRemoteDraining
		}
		return OverrideError{error: fmt.Errorf("site %q cannot take over, because nodes that the other site has given up or restored may still serve, "+
			"and no witness ends their leases; %s", t.state.Site, wire.OverrideAdvice)}
	}
	if allowsUnreportedLoss || !t.mayHaveSecondMajority() || hasWitnessVote && canRevokeLeases(t.state, t.requireLink() == nil) {
		return nil
	}
	return newRecoveryOverrideError(t.state)
}

// computeOwnLeaseWait returns how long a second majority may hold a lease after the recovery's claim has been decided.
func (t *transition) computeOwnLeaseWait() time.Duration {
	replaced := t.getReplacedRecord()
	if !t.mayHaveSecondMajority() || !t.state.UsesReadLease() || replaced.IsLeaseWaived() {
		return 0
	}
	return timing.ComputeMaxLeaseWait(t.findLeaseDuration(t.state.LagLimit, replaced))
}
