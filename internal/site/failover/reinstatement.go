package failover

import (
	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/version"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/site/arbiter"
)

// A promotion can fail after it has fenced the primary. The standby then proposes a reinstatement: a record that names the
// primary's claim again. Either other arbiter accepts it, so the primary resumes even if the sites cannot reach each other.
//
// The primary must not take the record back by itself. A repeated command could use the
// standby's claim at the same moment, and the primary would serve beside that site's lease.
// While it still holds the record, it ends the promotion of a silent standby there, and the witness orders that against the claim.

// AwaitsReinstatement reports whether the site of state would resume as the primary after a reinstatement.
func AwaitsReinstatement(state *wire.SiteState) bool {
	t := &transition{state: state}
	hasUsedClaim := state.Arbitration.GetClaimId() != 0 && t.getProposal() == nil && !t.hasUnusedClaim()
	return state.Fence.GetCause() == wire.Fence_PROMOTION && hasUsedClaim && !wire.IsRunning(state.SiteProcedure)
}

// HasAbandonedClaim reports whether the site's proposal is the claim of a role change that has failed.
func HasAbandonedClaim(state *wire.SiteState) bool {
	t := &transition{state: state}
	return t.getProposal().GetParentTimeline() != 0 && !arbiter.IsHolder(state) && !t.isAwaitingArbiters()
}

func (t *transition) advanceReinstatement() {
	// A former primary has fenced the site that had replaced it if its own promotion has failed.
	hasFencedSuccessor := t.state.Fence != nil && t.hasUnusedClaim() && t.getReplacedRecord().GetPrimarySite() == t.state.GetOtherSiteName()
	switch record := t.getRecord(); {
	case record == nil:
	case (t.getRole() == wire.Role_ROLE_STANDBY || hasFencedSuccessor) && !t.isRunning(pb.ProcedureKind_PROMOTE) && t.getProposal() == nil:
		if claimID := t.findFencedClaim(); claimID != 0 {
			t.proposeReinstatement(claimID, t.getRecord().CancelledHandover)
		}
	case AwaitsReinstatement(t.state) && arbiter.IsHolder(t.state) && record.EndedPromotionId >= max(t.state.Fence.PromotionId, 1):
		// A later promotion may rely on the fence for its loss window, and waits for no lease.
		t.maybeResume()
	case AwaitsReinstatement(t.state) && arbiter.IsHolder(t.state) && t.isPromotingStandbyLost():
		t.requestChange(func(record *wire.ArbiterRecord) { record.EndedPromotionId = t.state.Fence.PromotionId })
	}
}

// isPromotingStandbyLost reports whether the site is fenced for the promotion of a standby that has been silent since.
// A standby below deployment version 5 would go on relying on a fence that the record has ended.
func (t *transition) isPromotingStandbyLost() bool {
	return t.state.Fence.PromotionId != 0 && min(t.LinkSilence, t.LeadershipTime) >= timing.PromotionSilenceTimeout &&
		wire.ToDeploymentVersion(t.state.Remote.GetDeploymentVersion()) >= version.V5
}

// getEndedPromotionID returns a value other than zero that is at least the ID of each promotion that this standby has run.
func (t *transition) getEndedPromotionID() uint64 { return max(t.state.SiteProcedure.GetId(), 1) }

// findFencedClaim returns the claim of a primary that knows this standby's record and that only a failed promotion keeps fenced, or zero.
// Without such a primary the site keeps its claim, with which a repeated command reports a bounded loss window.
func (t *transition) findFencedClaim() uint64 {
	if t.Remote != nil {
		relation, _ := t.compareWithRemote()
		cause, vote := t.Remote.Fence.GetCause(), t.Remote.Vote
		mayResume := (cause == wire.Fence_PROMOTION || cause == wire.Fence_SIBLING) && (relation == same || relation == descendant) &&
			t.Remote.LimitState != wire.LimitState_LIMIT_AWAITING_STANDBY
		if t.getRole().IsPrimary() {
			mayResume = cause == wire.Fence_PROMOTION && vote.GetClaimId() == t.getReplacedRecord().ClaimId
		}
		if mayResume && t.hasUnusedClaim() && arbiter.Compare(arbiter.GetLastVote(vote), t.getRecord()) == 0 {
			return vote.ClaimId
		}
		return 0
	}
	// The witness does not know the sites' timelines, so only the claim tells the primary from an old copy of its disks.
	claimID := t.Arbiters.Witness.GetFencedClaimId()
	isReinstated := t.getRecord().EndedPromotionId >= t.getEndedPromotionID()
	if claimID == 0 || claimID != t.getReplacedRecord().GetClaimId() || isReinstated {
		return 0
	}
	if !t.mayWitnessAcceptClaim() || !t.isRecordConfirmed() || t.isCutUnchecked() {
		return 0
	}
	return claimID
}

// proposeReinstatement raises the term, so that the proposal differs from any of the primary's for the same generation.
func (t *transition) proposeReinstatement(claimID, cancelledHandover uint64) {
	// The witness may accept the proposal unnoticed, so the site's own claim ends now.
	t.editArbitration().ClaimId = 0
	t.proposeChange(func(record *wire.ArbiterRecord) {
		record.Term, record.ClaimId, record.ParentTimeline = record.Term+1, claimID, 0
		record.CancelledHandover = cancelledHandover
		record.PrimarySite, record.EndedPromotionId = t.state.GetOtherSiteName(), t.getEndedPromotionID()
		record.PrimaryInstanceId, record.StandbyInstanceId = t.state.Attachment.GetInstanceId(), t.state.InstanceId
	})
}
