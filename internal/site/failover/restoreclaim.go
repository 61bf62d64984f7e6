package failover

import (
	"cmp"
	"fmt"
	"slices"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/version"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/site/arbiter"
)

// The machines from which a primary's control group was copied, its originals, may only be cut off. They hold the same claim, and one
// arbiter's leases keep them serving. So restored disks serve only under a claim of their own, which every arbiter
// has adopted one lease ago, or after the override (A10). Until then the site makes no other change to the record.

// mayHaveRunningOriginals reports whether the site is a restored primary whose originals may hold a lease, or could get one.
func (t *transition) mayHaveRunningOriginals() bool {
	hasArbiters := t.state.Allows(version.V5) && t.getRecord() != nil && t.state.HasOtherSite() && !t.state.IsOtherSiteDetached
	return hasArbiters && (t.state.HasCopiedVote || t.Shards.Restored.HasControlGroup) &&
		AwaitsContinuation(t.state, t.Shards, t.Nodes.RestoredProcessIDs) && t.getOwnRestoreClaim().GetStage() != wire.RestoreClaim_EXCLUSIVE
}

// getOwnRestoreClaim returns nil if the stored claim is that of earlier processes, which may be the originals.
func (t *transition) getOwnRestoreClaim() *wire.RestoreClaim {
	if claim := t.state.Arbitration.GetRestoreClaim(); IsRestoreWaived(claim.GetProcessIds(), t.Nodes.RestoredProcessIDs) {
		return claim
	}
	return nil
}

// GetRevokedClaimID returns the claim for which the site of state waits out its originals' lease, or zero.
func GetRevokedClaimID(state *wire.SiteState) uint64 {
	if claim := state.Arbitration.GetRestoreClaim(); claim.GetStage() == wire.RestoreClaim_REVOKED {
		return claim.ClaimId
	}
	return 0
}

// advanceRestoreClaim deposes the originals only for disks that could serve afterwards.
func (t *transition) advanceRestoreClaim() {
	if t.getRole() != wire.Role_ROLE_PRIMARY || !t.mayHaveRunningOriginals() {
		return
	}
	record, claim := t.getRecord(), t.getOwnRestoreClaim()
	switch {
	case claim.GetClaimId() != record.ClaimId:
		if t.getProposal() == nil && t.hasCommonHistory() && t.doAllArbitersVote() {
			t.proposeRestoreClaim()
		}
	case claim.Stage == wire.RestoreClaim_PROPOSED:
		isWitnessInformed := !record.HasEnrolledWitness() || t.isWitnessVoting() && t.Arbiters.Witness.Record.GetClaimId() == claim.ClaimId
		if isWitnessInformed && t.maySitesDecide() && t.Remote.GetVote().GetExclusiveClaimId() == claim.ClaimId {
			t.editArbitration().RestoreClaim.Stage = wire.RestoreClaim_REVOKED
		}
	// The originals may have raised their lag limit since the copy, which the standby then knows.
	case t.RevocationTime >= timing.ComputeMaxLeaseWait(max(t.findLeaseDuration(t.state.LagLimit, record), t.findLeaseDuration(t.state.Remote.GetLagLimit(), record))):
		t.editArbitration().RestoreClaim.Stage = wire.RestoreClaim_EXCLUSIVE
	}
}

// doAllArbitersVote is false if the originals could get leases from an arbiter that this site does not reach, or from themselves.
// That includes the predecessors of a restored standby and of a restarted witness.
func (t *transition) doAllArbitersVote() bool {
	record := t.getRecord()
	return t.isLinkTwoWay() && arbiter.AreSitesArbiters(t.state) && !record.IsLeaseWaived() && (!record.HasEnrolledWitness() || t.isWitnessVoting())
}

// proposeRestoreClaim leaves the site the holder of the current record, so it does not fence itself meanwhile.
func (t *transition) proposeRestoreClaim() {
	claimID := t.drawClaimID()
	t.editArbitration().RestoreClaim = &wire.RestoreClaim{ProcessIds: t.Nodes.RestoredProcessIDs, ClaimId: claimID}
	t.proposeChange(func(record *wire.ArbiterRecord) {
		record.Term, record.ClaimId, record.OriginalClaimId = record.Term+1, claimID, getOriginalClaimID(record)
	})
}

func getOriginalClaimID(record *wire.ArbiterRecord) uint64 {
	return cmp.Or(record.GetOriginalClaimId(), record.GetClaimId())
}

// inheritsClaim reports whether this primary stays the holder when it adopts record. That is so for its own restore claim and,
// while it serves nothing, for that of another copy, which it then has to depose like the originals.
func (t *transition) inheritsClaim(record *wire.ArbiterRecord) bool {
	return record.OriginalClaimId != 0 && record.OriginalClaimId == getOriginalClaimID(t.getRecord()) && arbiter.IsHolder(t.state) &&
		(record.ClaimId == t.state.Arbitration.GetRestoreClaim().GetClaimId() || t.mayHaveRunningOriginals())
}

// fenceForRestoreClaim stops a primary that a copy of it has deposed. No promotion may take that fence for the end of the copy's lease.
// previous is the record before this transition.
func (t *transition) fenceForRestoreClaim(previous *wire.ArbiterRecord) {
	record := t.getRecord()
	isDeposed := record.GetOriginalClaimId() != 0 && record.ClaimId != previous.GetClaimId() &&
		record.PrimaryInstanceId == t.state.InstanceId && !arbiter.IsHolder(t.state)
	if cause := t.state.Fence.GetCause(); !isDeposed || !t.getRole().IsPrimary() || cause == wire.Fence_SUPERSEDED || t.state.Fence.GetDiffersFromStandby() {
		return
	}
	t.supersede(wire.Fence_LOST_HISTORY)
	state := t.edit()
	state.Fence.DiffersFromStandby, state.HasCopiedVote = true, true
}

// maybeConfirmRestoreClaim runs on the standby. The host of a group's only replica grants leases by its own state.
// Without a witness, the originals may have lifted the limit with the override while this site was down.
func (t *transition) maybeConfirmRestoreClaim() {
	record := t.getRecord()
	if t.isChanged || t.getRole() != wire.Role_ROLE_STANDBY || record.GetOriginalClaimId() == 0 || t.state.Arbitration.ExclusiveClaimId == record.ClaimId {
		return
	}
	hasOneReplica := func(shard *wire.Placement) bool { return len(shard.Nodes) == 1 }
	grantsOnlyAsLeader := len(t.state.Control.Nodes) > 2 && !slices.ContainsFunc(t.state.Shards, hasOneReplica)
	if (grantsOnlyAsLeader || t.Nodes.HaveCurrentState) && (record.HasEnrolledWitness() || t.isLimitConfirmed()) {
		t.editArbitration().ExclusiveClaimId = record.ClaimId
	}
}

// requireExclusiveClaim refuses a request that would let a restored primary or its standby serve beside the originals.
// It records the override of a suspension.
func (t *transition) requireExclusiveClaim(request *pb.ProcedureRequest) error {
	needsClaim := slices.Contains([]pb.ProcedureKind{
		pb.ProcedureKind_SUSPEND_STANDBY, pb.ProcedureKind_ATTACH_STANDBY, pb.ProcedureKind_SWITCHOVER, pb.ProcedureKind_ADD_WITNESS, pb.ProcedureKind_REMOVE_WITNESS,
	}, request.Kind)
	if !needsClaim || t.getRole() != wire.Role_ROLE_PRIMARY || !t.mayHaveRunningOriginals() {
		return nil
	}
	if err := t.requireWholeRestore(); err != nil {
		return err
	}
	isSuspension := request.Kind == pb.ProcedureKind_SUSPEND_STANDBY
	if isSuspension && request.AllowUnreportedLoss {
		// An arbiter may yet accept a pending claim.
		claimID := t.state.Arbitration.RestoreClaim.GetClaimId()
		t.editArbitration().RestoreClaim = &wire.RestoreClaim{ProcessIds: t.Nodes.RestoredProcessIDs, ClaimId: claimID, Stage: wire.RestoreClaim_EXCLUSIVE}
		return nil
	}
	switch err := fmt.Errorf("site %q %s", t.state.Site, t.describeRestoreClaim()); {
	case !t.isRestoreClaimBlocked():
		return TransientError{err}
	case isSuspension:
		return OverrideError{error: err}
	default:
		return err
	}
}

// isRestoreClaimBlocked reports whether the site waits for more than a round trip or the end of a lease.
func (t *transition) isRestoreClaimBlocked() bool {
	isRevoked := t.getOwnRestoreClaim().GetStage() == wire.RestoreClaim_REVOKED
	return !isRevoked && t.LeadershipTime >= timing.ControlWarmUpTime && (!t.doAllArbitersVote() || t.LeadershipTime >= timing.ProcedureReadinessTimeout)
}

func (t *transition) describeRestoreClaim() string {
	if !t.isRestoreClaimBlocked() {
		return "is on restored disks, and waits until any lease of the machines that they were copied from has expired"
	}
	description := "is on restored disks, and not every arbiter confirms that the machines that they were copied from get no lease; "
	if nodes := t.listAwaitedStandbyNodes(); len(nodes) > 0 {
		description += fmt.Sprintf("the standby's nodes %v are silent and may grant one, so start them; otherwise, ", nodes)
	}
	return description + wire.FormatOverrideCommand("standby suspend") + ", and then `plimsoll standby resume`"
}

// listAwaitedStandbyNodes returns the silent nodes of a standby that answers, and has adopted this site's claim without confirming it.
func (t *transition) listAwaitedStandbyNodes() []kv.NodeID {
	claim, vote := t.getOwnRestoreClaim(), t.Remote.GetVote()
	if claim == nil || vote.GetRecord().GetClaimId() != claim.ClaimId || vote.GetExclusiveClaimId() == claim.ClaimId {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(t.Nodes.Silent), func(node kv.NodeID) bool { return t.isLocalNode(uint32(node)) })
}

// DescribeRestoreClaim returns why the originals of a restored primary keep it from serving, or "".
func DescribeRestoreClaim(state *wire.SiteState, observation Observation) string {
	switch t := (&transition{Observation: observation, state: state}); {
	case t.getRole() != wire.Role_ROLE_PRIMARY:
	case t.mayHaveRunningOriginals() && t.hasCommonHistory():
		return "the site " + t.describeRestoreClaim()
	case t.awaitsRestoreOverride() && t.requireWholeRestore() == nil:
		return "the site is on restored disks; " + wire.DescribeRestoreOverride()
	}
	return ""
}
