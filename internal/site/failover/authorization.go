package failover

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/version"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/site/arbiter"
)

// A site lifts its lag limit or starts a timeline only after the arbiter record says so. That takes a second arbiter's
// vote, unless the site is the only arbiter or has the override. Without an enrolled witness, the only arbiter is
// the standby while the primary needs its leases, and the primary while it needs none.

// OverrideError is a refusal that pb.ProcedureRequest.AllowUnreportedLoss would end.
type OverrideError struct {
	error
	// AnnouncementID is the value for pb.Procedure.AnnouncementId, or zero.
	AnnouncementID uint64
}

// maxUnusedClaimCount is how many terms of the other site the witness may have accepted without a new timeline:
// those of a reinstatement, a handover and a promotion. A promotion with the override must outrank them.
const maxUnusedClaimCount = 3

var errAwaitingWitness = TransientError{errors.New("the witness has not recorded the change yet: repeat the command")}

var errStandbyWithoutVote = errors.New("the standby has started with new or restored disks, and has no vote yet: see `plimsoll status`")

// describeMissingVotes says why no other arbiter decides.
func (t *transition) describeMissingVotes() string {
	siteSilence, hasLink := "the other site does not answer", t.requireLink() == nil
	if hasLink && !t.isRemoteVoting() {
		siteSilence = "a site has started with new or restored disks, and has no vote while the one that it replaces may be running"
	}
	switch {
	case !t.getRecord().HasEnrolledWitness():
		return siteSilence
	case t.Arbiters.Witness == nil && hasLink && !t.isRemoteVoting():
		return siteSilence + ", and the witness does not answer"
	case t.Arbiters.Witness == nil:
		return "neither the other site nor the witness answers"
	case t.isChangingWitness() && !t.getProposal().HasEnrolledWitness():
		return siteSilence + ", and may have accepted the removal of the witness"
	case !t.isWitnessVoting():
		return siteSilence + ", and the witness has restarted, so it votes only after both sites have enrolled it again"
	default:
		return siteSilence + ", and the witness knows another site as its standby"
	}
}

func (t *transition) isWitnessVoting() bool {
	return t.Arbiters.Witness != nil && t.Arbiters.Witness.Session == t.getRecord().GetWitnessSession() && !t.isChangingWitness()
}

// isChangingWitness reports whether the site's proposal is one on which only the other site votes.
func (t *transition) isChangingWitness() bool {
	return t.getProposal() != nil && t.getProposal().WitnessSession != t.getRecord().GetWitnessSession()
}

// enrollWitnessAlone also is the whole effect of the override while a restarted witness answers. The other
// site may have voted for its enrollment before it stopped, so that witness must order the sites' proposals.
func (t *transition) enrollWitnessAlone() {
	t.decideAlone(func(record *wire.ArbiterRecord) { record.WitnessSession = t.Arbiters.Witness.Session })
}

// overrideArbiters decides change on the operator's statement that both other arbiters are stopped.
func (t *transition) overrideArbiters(change arbiter.Change) {
	t.decideAlone(func(record *wire.ArbiterRecord) {
		change(record)
		record.WitnessSession = 0
	})
}

func recordLiftedLimit(record *wire.ArbiterRecord) { record.IsLimitLifted = true }

// isAuthorized reports whether a primary may act on change now. A record that it only has from its disks may be outdated.
func (t *transition) isAuthorized(change arbiter.Change) bool {
	isCurrent := t.isPrimaryAlone() || t.Arbiters.HasRecentGrant
	return isCurrent && t.getProposal() == nil && change.IsApplied(t.getRecord())
}

// authorizeLift returns an error until request may lift the lag limit. It changes the state even if it returns an error.
func (t *transition) authorizeLift(request *pb.ProcedureRequest) error {
	if t.maybeCreateRecord(); t.getRecord() != nil {
		return t.authorizeChange(request, recordLiftedLimit)
	}
	if t.isLimitKnownLifted() {
		return nil
	}
	return t.announceSuspension(request)
}

// authorizeChange is authorizeLift for any change of a primary's record.
func (t *transition) authorizeChange(request *pb.ProcedureRequest, change arbiter.Change) error {
	if t.maybeCreateRecord(); t.getRecord() == nil || t.isAuthorized(change) {
		return nil
	}
	// The operator would fetch the vote from the attached site.
	mayRelayVote := t.maySitesDecide()
	hasRelayedVote := mayRelayVote && t.isVoteRelayed(request)
	if mayRelayVote && t.state.Witness == nil {
		// The operator can carry the proposal to a standby that this site does not reach.
		t.proposeChange(change)
	} else {
		t.requestChange(change)
	}
	if t.isAuthorized(change) {
		return nil
	}
	err := t.newLiftError()
	if request.RecordedAnnouncementId != 0 && !t.isRecordedByAttachedSite(request) {
		err = fmt.Errorf("the command has not shown which instance of the other site has voted, which needs the current binary; %w", err)
	}
	isAnswered := t.isRemoteVoting() || t.isWitnessVoting()
	switch {
	case request.DryRun && (isAnswered || mayRelayVote && request.RecordedAnnouncementId != 0):
	case hasRelayedVote:
		t.decideAlone(change)
	case t.MayWait && (isAnswered || t.LeadershipTime < timing.ControlWarmUpTime):
		return TransientError{err}
	case t.isWitnessVoting():
		return errAwaitingWitness
	case request.AllowUnreportedLoss && t.Arbiters.Witness != nil && !request.DryRun:
		t.enrollWitnessAlone()
		return errAwaitingWitness
	case request.AllowUnreportedLoss:
		t.overrideArbiters(change)
	case !mayRelayVote:
		return OverrideError{error: err}
	default:
		return OverrideError{err, cmp.Or(t.getProposal().GetGeneration(), t.getRecord().Generation+1)}
	}
	return nil
}

func (t *transition) newLiftError() error {
	return fmt.Errorf("site %q cannot continue alone, because %s; %s", t.state.Site, t.describeMissingVotes(), wire.OverrideAdvice)
}

// isVoteRelayed reports whether the operator has carried the pending lift to the standby, which then no longer
// decides a promotion alone. With a witness it would not have to, so only the witness's own vote counts.
func (t *transition) isVoteRelayed(request *pb.ProcedureRequest) bool {
	proposal := t.getProposal()
	return t.state.Witness == nil && proposal.IsLeaseWaived() && request.RecordedAnnouncementId == proposal.Generation && t.isRecordedByAttachedSite(request)
}

// isRecordedByAttachedSite does not leave that check to the command, because the one of 4ec7aff2 has none.
func (t *transition) isRecordedByAttachedSite(request *pb.ProcedureRequest) bool {
	instanceID := t.state.Attachment.GetInstanceId()
	return instanceID == 0 || request.ExpectedInstanceId == instanceID || !t.state.Allows(version.V5)
}

// isStandbyAlone reports whether a standby can prove that the primary serves only under its leases. One that
// has stopped since their last contact cannot, because the override may truthfully have been used meanwhile.
func (t *transition) isStandbyAlone() bool {
	isLimitEnforced := t.state.Remote.GetLimitState().GetPolicy() == wire.LimitEnforced && !t.getRecord().GetIsLimitLifted()
	return t.getRole().IsStandby() && !t.getRecord().HasEnrolledWitness() && isLimitEnforced && t.maySitesDecide() &&
		!t.mayRemoteHaveLiftedLimit() && !t.mayRemoteSuspendAutomatically()
}

func (t *transition) isOnlyArbiter() bool {
	return !t.state.UsesReadLease() || t.isStandbyAlone() || t.isPrimaryAlone()
}

// mayWitnessAcceptClaim is false on a site that `standby attach` has replaced. Its successor may grant leases.
func (t *transition) mayWitnessAcceptClaim() bool {
	return t.isWitnessVoting() && arbiter.NamesInstance(t.getRecord(), t.state.InstanceId)
}

// requireArbiters refuses a promotion that nobody could decide.
func (t *transition) requireArbiters(request *pb.ProcedureRequest) error {
	switch {
	case t.getRole().IsPrimary() && !t.usesArbiterRecord():
		return t.announcePromotion(request)
	case request.AllowUnreportedLoss, t.isOnlyArbiter(), t.isRemoteVoting() && t.isLinkTwoWay(), t.mayWitnessAcceptClaim():
		return nil
	case t.isRemoteVoting():
		// The claim would stay pending, and would replace the primary whenever the link returned.
		return TransientError{fmt.Errorf("site %q cannot take over, because no witness votes, and the other site runs and does not hear it: "+
			"repair the link, or stop that site's nodes", t.state.Site)}
	default:
		return t.newTakeoverError()
	}
}

func (t *transition) newTakeoverError() error {
	risk := "may be a primary"
	if t.getRole().IsStandby() && !t.getRecord().HasEnrolledWitness() && t.maySitesDecide() {
		risk = "may be running without a lease: its lag limit was lifted, or this site has been down since their last contact"
	}
	return OverrideError{error: fmt.Errorf("site %q cannot take over, because %s. The other site %s; %s",
		t.state.Site, t.describeMissingVotes(), risk, wire.OverrideAdvice)}
}

// authorizeTakeover reports whether the running procedure may start a timeline now, and otherwise asks the arbiters.
// A claim cannot be withdrawn and stops the other site, so it is the last step, and is made only if some arbiter answers.
func (t *transition) authorizeTakeover(liftsLimit bool) bool {
	mayOverride := t.state.SiteProcedure.AllowsUnreportedLoss && (t.areArbitersSilent() || t.isRemoteVoteOverdue())
	if !t.usesArbiterRecord() {
		isRemoteFenced := t.hasHandoverOffer() || t.state.Remote.GetFence() != nil && t.requireLink() == nil
		return t.getRole().IsPrimary() || t.isOnlyArbiter() || isRemoteFenced || mayOverride
	}
	isAnswered := t.LinkSilence < timing.PrimarySilenceTimeout && !t.isDetached() && t.maySitesDecide() || t.mayWitnessAcceptClaim()
	hasClaim := t.hasUnusedClaim() && t.getRecord().IsLimitLifted == liftsLimit
	switch timeline := t.state.Mode.Timeline; {
	case hasClaim && t.isRecordConfirmed():
	case t.isOnlyArbiter():
		t.decideAlone(t.newClaim(timeline, liftsLimit))
	case mayOverride && t.getRecord() != nil && t.Arbiters.Witness != nil && !t.isWitnessVoting():
		t.enrollWitnessAlone()
		return false
	case mayOverride && !t.mayWitnessAcceptClaim():
		claim := t.newClaim(timeline, liftsLimit)
		t.overrideArbiters(func(record *wire.ArbiterRecord) {
			claim(record)
			record.Term += maxUnusedClaimCount
		})
	case isAnswered && !hasClaim && t.getProposal() == nil:
		t.proposeChange(t.newClaim(timeline, liftsLimit))
		return false
	default:
		return false
	}
	return true
}

// isRemoteVoteOverdue reports whether the override covers a site that is heard and does not vote. It never covers a working primary.
func (t *transition) isRemoteVoteOverdue() bool {
	return t.ProcedureTime >= timing.ProcedureReadinessTimeout && t.Remote.GetRole() != wire.Role_ROLE_PRIMARY
}

func (t *transition) areArbitersSilent() bool {
	return !t.isRemoteVoting() && !t.mayWitnessAcceptClaim() && t.LeadershipTime >= timing.ControlWarmUpTime
}

// authorizePromotion is authorizeTakeover for a promotion, which fails if there is nobody to ask.
func (t *transition) authorizePromotion() bool {
	if t.authorizeTakeover(!isRecoveryFence(t.state) || !t.state.IsLimitEnforced()) {
		return true
	}
	// The promotion that completes `node recover` has no command that could be repeated.
	mayFail := t.getProposal() == nil || t.state.Arbitration.PromotionLeadershipId != 0
	switch err := t.requireAttachment(pb.ProcedureKind_PROMOTE); {
	case !mayFail:
	case err != nil && !t.mayWitnessAcceptClaim():
		// `standby attach` has replaced the site since the command. The other site keeps answering, and never votes.
		t.failPromotion(err)
	case t.areArbitersSilent():
		t.failPromotion(t.newTakeoverError())
	}
	return false
}

// maybeEndOutdatedPromotion fails an operator's promotion that has not started its timeline, if the site has stopped since
// the command, or the other site has continued without it. previous is the record before this transition.
//
// Otherwise the operator could give up on this site and let the old primary go on. Days later, the mere
// start of this site would replace that primary, and lose commits outside the window that the command has reported.
func (t *transition) maybeEndOutdatedPromotion(previous *wire.ArbiterRecord) {
	leadershipID, record := t.state.Arbitration.GetPromotionLeadershipId(), t.getRecord()
	// A decision that arrives sooner may precede the command, which then still waits for the final window.
	hasRemoteContinued := previous != nil && t.ProcedureTime >= timing.LinkTimeout && !arbiter.IsHolder(t.state) &&
		(record.ClaimId != previous.ClaimId || record.IsLimitLifted && !previous.IsLimitLifted)
	// This promotion may rely on the fence that the primary has ended.
	procedureID := t.state.SiteProcedure.GetId()
	hasRemoteResumed := previous.GetEndedPromotionId() < procedureID && record.GetEndedPromotionId() >= procedureID && t.getRole().IsStandby()
	switch {
	case leadershipID == 0:
		return
	case !t.isRunning(pb.ProcedureKind_PROMOTE) || t.state.SiteProcedure.Timeline != 0:
	case hasRemoteContinued || hasRemoteResumed:
		t.failPromotion(errors.New("the other site has continued without this one since the command: see `plimsoll status` before you repeat it"))
	case leadershipID != t.LeadershipID:
		t.failPromotion(fmt.Errorf("site %q was down before it had taken over: see `plimsoll status` before you repeat the command", t.state.Site))
	default:
		return
	}
	t.editArbitration().PromotionLeadershipId = 0
}

// addOverride applies that option of a repeated request to the running promotion.
func (t *transition) addOverride(request *pb.ProcedureRequest) {
	if request.AllowUnreportedLoss && !request.DryRun && !t.state.SiteProcedure.AllowsUnreportedLoss {
		t.edit().SiteProcedure.AllowsUnreportedLoss = true
		t.advanceOverride()
	}
}

// advanceOverride ends a promotion's override when the whole site has stopped. The operator may
// truthfully have let the other site continue alone since, and a reboot would then make this one a second primary.
func (t *transition) advanceOverride() {
	processIDs := t.state.Arbitration.GetOverrideProcessIds()
	hasOverride := t.isRunning(pb.ProcedureKind_PROMOTE) && t.state.SiteProcedure.AllowsUnreportedLoss && t.usesArbiterRecord()
	isFromOverride := func(node *wire.NodeSettings) bool { return slices.Contains(processIDs, node.ProcessId) }
	switch {
	case hasOverride && len(processIDs) == 0 && len(t.Nodes.Live) > 0:
		t.editArbitration().OverrideProcessIds = t.listLocalProcessIDs()
	case len(processIDs) == 0:
	case !hasOverride:
		t.editArbitration().OverrideProcessIds = nil
	case !slices.ContainsFunc(t.Nodes.Live, isFromOverride):
		t.editArbitration().OverrideProcessIds, t.edit().SiteProcedure.AllowsUnreportedLoss = nil, false
	}
}

func (t *transition) describeArbiterWait() string {
	if t.ProcedureTime >= timing.ProcedureReadinessTimeout && !t.isRemoteVoteOverdue() {
		return "the other site is a running primary, and has not voted: repair the link to it, or stop its nodes"
	}
	if !t.areArbitersSilent() {
		return "waiting for the vote of a second arbiter"
	}
	return fmt.Sprintf("waiting for a second vote, but %s; %s", t.describeMissingVotes(), wire.FormatOverrideCommand("promote --force"))
}
