package failover

import (
	"cmp"
	"slices"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/site/arbiter"
)

// This file is the site's part as an arbiter. authorization.go has the steps that need a decision.

// Arbiters is what the control leader has heard from the other arbiters, beside Observation.Remote.
type Arbiters struct {
	// Witness is the last reply of the witness, or nil if it is silent.
	Witness *wire.ArbiterReply
	// HasRecentGrant means that one of them has granted a lease to this leader within timing.LinkTimeout.
	HasRecentGrant bool
	// HasCurrentGrant means that this primary has a lease that it has requested recently, and after any promotion request that is being started.
	HasCurrentGrant bool
	// GrantWaitTime is how long this primary has been waiting for the next such lease.
	GrantWaitTime time.Duration
	// HasRunSinceGrant means that the site has had a lease on its timeline, and has not stopped since.
	HasRunSinceGrant bool
	// IsRequestPending means that an operator's request waits for a decision, and is about to be repeated.
	IsRequestPending bool
	// IsLinkOneWay means that the other site has last reported that it does not hear this one.
	IsLinkOneWay bool
	// These mean that the arbiter has not answered a message that is newer than the request that is being started.
	AwaitsRemoteReply, AwaitsWitnessReply bool
}

// usesArbiterRecord is false on a new site, which cannot tell its deployment's record from one that precedes its initialization.
func (t *transition) usesArbiterRecord() bool {
	return t.state.UsesReadLease() && !t.isNewSite()
}

func (t *transition) getRecord() *wire.ArbiterRecord { return t.state.GetArbiterRecord() }

func (t *transition) getProposal() *wire.ArbiterRecord { return t.state.Arbitration.GetProposal() }

func (t *transition) editArbitration() *wire.Arbitration {
	state := t.edit()
	state.Arbitration = cmp.Or(state.Arbitration, &wire.Arbitration{})
	return state.Arbitration
}

// advanceArbitration learns decisions, and votes on the other site's proposal.
func (t *transition) advanceArbitration() {
	if !t.usesArbiterRecord() {
		return
	}
	t.maybeCreateRecord()
	previous := t.getRecord()
	if record := t.Arbiters.Witness.GetRecord(); arbiter.Compare(record, previous) > 0 && t.mayLearnFromWitness() {
		t.adoptRecord(record)
	}
	vote := t.Remote.GetVote()
	if vote.GetProposal() != nil && !t.maySitesDecide() {
		vote = &wire.ArbiterVote{Record: vote.Record}
	}
	if record := arbiter.FindDecision(t.state.Arbitration, vote); record != nil && !t.state.IsOtherSiteDetached && !t.isRecordOfNewPrimary(record) {
		t.adoptRecord(record)
	}
	t.fenceForRestoreClaim(previous)
	t.advanceContinuity()
	t.maybeEndOutdatedPromotion(previous)
}

// isRecordOfNewPrimary reports whether a primary without a vote has created record after `init`. It can outrank this
// standby's in the same term, and would take the place of the instance that has sent the standby's data. A lift has had a vote or the override.
func (t *transition) isRecordOfNewPrimary(record *wire.ArbiterRecord) bool {
	own, mayHaveData := t.getRecord(), t.Shards.HasData || t.Shards.PendingCount > 0
	isUnrelated := own != nil && record.Term == own.Term && record.ClaimId != own.ClaimId && !arbiter.NamesInstance(own, record.PrimaryInstanceId)
	return isUnrelated && t.getRole().IsStandby() && !record.IsLimitLifted && mayHaveData && !t.maySitesDecide()
}

// maySitesDecide reports whether the votes of this site and the attached one make a decision.
func (t *transition) maySitesDecide() bool {
	if arbiter.AreSitesArbiters(t.state) {
		return true
	}
	record, isStandbyEmpty := t.getRecord(), t.IsStandbyEmpty && t.state.IsAwaitingStandby()
	needsLeases := record.StandbyInstanceId == t.state.Attachment.GetInstanceId() && !record.IsLimitLifted
	if t.getRole().IsStandby() {
		isPrimaryNew := t.state.Remote.GetLimitState() == wire.LimitState_LIMIT_AWAITING_STANDBY
		needsLeases, isStandbyEmpty = t.isLimitConfirmed(), isPrimaryNew && t.Shards.PendingCount == 0 && !t.Shards.HasData
	}
	// Without a witness, the record's primary serves only under this standby's leases, or the two sites are a new deployment.
	return !record.HasEnrolledWitness() && (needsLeases || isStandbyEmpty)
}

// isRemoteVoting reports whether the other site answers, and its vote would count. requireAttachment covers one that sends detachments.
func (t *transition) isRemoteVoting() bool {
	return t.requireLink() == nil && (t.maySitesDecide() || t.isDetached())
}

// mayLearnFromWitness reports whether the witness's record comes from a process that votes, or that this site still counts on.
//
// The disk of any other may hold a claim that the standby never learned of, and that the primary's override has passed
// over, or a record from before both sites were initialized again. Either would fence a working primary.
func (t *transition) mayLearnFromWitness() bool {
	session := t.Arbiters.Witness.Record.WitnessSession
	isCounted := session != 0 && session == t.getRecord().GetWitnessSession()
	return isCounted || session == t.Arbiters.Witness.Session && !t.isWitnessOfOtherSites()
}

// isWitnessOfOtherSites reports whether the witness has kept running while both sites were initialized again.
func (t *transition) isWitnessOfOtherSites() bool {
	witness, known := t.Arbiters.Witness, []uint64{t.state.InstanceId, t.state.Attachment.GetInstanceId()}
	if witness == nil || witness.Record.GetWitnessSession() != witness.Session || slices.Contains(known, 0) {
		return false
	}
	return !slices.Contains(known, witness.Record.PrimaryInstanceId) && !slices.Contains(known, witness.Record.StandbyInstanceId)
}

// maybeCreateRecord makes the first record, which only describes what the primary may already do.
// Its term outranks that of any site which this one has replaced before there was a record.
//
// It names no continuous process: a migration stops the site, and the standby may have been promoted meanwhile.
func (t *transition) maybeCreateRecord() {
	if t.getRecord() != nil || !t.usesArbiterRecord() || t.getRole() != wire.Role_ROLE_PRIMARY {
		return
	}
	claim := t.newClaim(0, !t.state.IsLimitEnforced())
	t.adoptRecord(arbiter.NewSuccessor(t.state.Arbitration, func(record *wire.ArbiterRecord) {
		claim(record)
		record.Term = uint64(len(t.state.Timelines))
	}))
}

// maybeCreateRecordAlone is maybeCreateRecord for a primary whose standby cannot have been promoted, so that a lifted limit needs no lease.
func (t *transition) maybeCreateRecordAlone() {
	if t.getRecord() != nil {
		return
	}
	if t.maybeCreateRecord(); t.getRecord() != nil {
		t.recordContinuousProcesses()
	}
}

// drawClaimID never returns zero, which means that a site has no claim.
func (t *transition) drawClaimID() uint64 { return t.Random() | 1 }

// newClaim returns the change that makes this site the holder. From now on it does not hold the current record.
func (t *transition) newClaim(parentTimeline uint64, liftsLimit bool) arbiter.Change {
	claimID, state := t.drawClaimID(), t.edit()
	t.editArbitration().ClaimId = claimID
	return func(record *wire.ArbiterRecord) {
		record.Term, record.ClaimId = max(record.Term, uint64(len(state.Timelines)))+1, claimID
		record.PrimarySite, record.ParentTimeline, record.IsLimitLifted = state.Site, parentTimeline, liftsLimit
		record.PrimaryInstanceId, record.StandbyInstanceId = state.InstanceId, state.Attachment.GetInstanceId()
		record.CancelledHandover, record.EndedPromotionId, record.OriginalClaimId, record.Witness = 0, 0, 0, state.Witness
		if state.Fence.GetCause() == wire.Fence_HANDOVER {
			// The other site may still have the offer, and would take over from this claim without a lease wait.
			record.CancelledHandover = state.Fence.Id
		}
	}
}

func (t *transition) adoptRecord(record *wire.ArbiterRecord) {
	site := t.editArbitration()
	if site.Record == nil && site.ClaimId == 0 && t.getRole().IsPrimary() {
		// A primary that was fenced when it was migrated has created no record. It needs
		// a claim ID that a reinstatement can name. No record has that ID yet, so it permits nothing.
		site.ClaimId = t.drawClaimID()
	}
	if t.inheritsClaim(record) {
		site.ClaimId = record.ClaimId
	}
	arbiter.Adopt(site, record)
	t.edit().Witness = t.getRecord().Witness
}

// requestChange is proposeChange, unless no arbiter that could accept change answers. A proposal cannot be
// withdrawn: it would take effect long after its cause, and one that changes the witness would end that one's leases.
func (t *transition) requestChange(change arbiter.Change) {
	keepsWitness := arbiter.NewSuccessor(t.state.Arbitration, change).WitnessSession == t.getRecord().GetWitnessSession()
	mayWitnessAccept := keepsWitness && t.isWitnessVoting() && !t.Arbiters.AwaitsWitnessReply
	mayRemoteAccept := t.isLinkTwoWay() && t.maySitesDecide() && !t.Arbiters.AwaitsRemoteReply
	if mayWitnessAccept || mayRemoteAccept || t.isPrimaryAlone() {
		t.proposeChange(change)
	}
}

func (t *transition) isLinkTwoWay() bool { return t.requireLink() == nil && !t.Arbiters.IsLinkOneWay }

// proposeChange starts the decision of change, unless the site has already voted for the next generation.
func (t *transition) proposeChange(change arbiter.Change) {
	switch {
	case t.isPrimaryAlone():
		t.decideAlone(change)
	case t.getProposal() == nil:
		site := t.editArbitration()
		site.Proposal, site.ContinuousProcessIds = arbiter.NewSuccessor(site, change), t.listLocalProcessIDs()
	}
}

// decideAlone is for a site that is the only arbiter, or has the override.
func (t *transition) decideAlone(change arbiter.Change) {
	t.adoptRecord(arbiter.NewSuccessor(t.state.Arbitration, change))
	t.recordContinuousProcesses()
}

func (t *transition) recordContinuousProcesses() {
	t.editArbitration().ContinuousProcessIds = t.listLocalProcessIDs()
	t.advanceContinuity()
}

func (t *transition) isPrimaryAlone() bool { return arbiter.IsPrimaryAlone(t.state, t.Nodes.Live) }

// advanceContinuity passes a waived lease on to the processes that start while the site keeps running.
func (t *transition) advanceContinuity() {
	var processIDs []uint64
	isWaived := t.getRecord().IsLeaseWaived() && arbiter.IsHolder(t.state)
	switch {
	case t.getProposal() != nil:
		return
	case isWaived && (t.isPrimaryAlone() || t.Arbiters.HasRecentGrant):
		processIDs = t.listLocalProcessIDs()
	case isWaived:
		// One of the processes may only be cut off from this leader.
		return
	}
	if !slices.Equal(processIDs, t.state.Arbitration.GetContinuousProcessIds()) {
		t.editArbitration().ContinuousProcessIds = processIDs
	}
}

func (t *transition) listLocalProcessIDs() (processIDs []uint64) {
	for _, node := range t.Nodes.Live {
		if t.isLocalNode(node.Node) {
			processIDs = append(processIDs, node.ProcessId)
		}
	}
	slices.Sort(processIDs)
	return processIDs
}

// obeyRecord stops a primary from doing what the record does not permit. It runs after every step that can end a fence.
func (t *transition) obeyRecord() {
	mayResume := t.getRole() == wire.Role_ROLE_PRIMARY || t.state.Fence.GetCause() == wire.Fence_SWITCHOVER
	switch record := t.getRecord(); {
	case record == nil || !mayResume:
	case !arbiter.IsHolder(t.state):
		t.supersede(wire.Fence_PROMOTION)
	case t.state.GetLimitPolicy() == wire.LimitLifted && !record.IsLimitLifted:
		// The site's disks are from before the return of the limit.
		t.setLimit(wire.LimitState_LIMIT_ENFORCED, "")
	}
}

// maybeResume ends a fence whose cause is gone, once the record permits what the site would do.
func (t *transition) maybeResume() {
	switch record := t.getRecord(); {
	case !arbiter.IsHolder(t.state):
		t.maybeReclaimRecord()
	case t.hasUnusedClaim() && t.state.Remote.GetVote().GetRecord().GetClaimId() != record.ClaimId:
		// The site's own promotion has failed. The other site may have been promoted between its last summary and that claim.
	case record != nil && !t.state.IsLimitEnforced() && (!record.IsLimitLifted || t.getProposal() != nil):
		t.requestChange(recordLiftedLimit)
	default:
		t.setRole(wire.Role_ROLE_PRIMARY)
	}
}

// maybeReclaimRecord runs on a fenced primary that could resume if it held the record. That is so after
// the rejoin of a sibling whose claim had prevailed, or if the site's own claim has lost against a reinstatement.
func (t *transition) maybeReclaimRecord() {
	record, remoteVote := t.getRecord(), t.Remote.GetVote()
	if t.Remote.GetRole() != wire.Role_ROLE_STANDBY || t.getProposal() != nil || arbiter.Compare(remoteVote.GetRecord(), record) != 0 {
		return
	}
	// Otherwise the claim is that of `node recover`, or of a promotion that the standby may repeat or its disks have forgotten.
	isClaimUnused := record.ParentTimeline != t.state.Mode.Timeline
	if t.state.IsAwaitingStandby() {
		isClaimUnused = t.IsStandbyEmpty
	}
	if isClaimUnused {
		t.proposeChange(t.newClaim(0, !t.state.IsLimitEnforced()))
	}
}

// maintainRecord records the return of the limit and a new standby, and enrolls each process of the witness.
func (t *transition) maintainRecord() {
	t.maybeCreateRecord()
	if t.getRecord() == nil || t.getRole() != wire.Role_ROLE_PRIMARY || t.isChanged || t.mayHaveRunningOriginals() {
		return
	}
	if t.mayEnrollSealedWitness() {
		t.enrollWitnessAlone()
		return
	}
	if t.lacksArbiterForNewStandby() {
		// A proposal would stay pending, and the record's standby would accept its own replacement if it returned.
		return
	}
	change := arbiter.Change(func(record *wire.ArbiterRecord) {
		record.PrimaryInstanceId = t.state.InstanceId
		if t.state.Remote.GetPromotionId() == 0 {
			record.EndedPromotionId = 0
		}
		if t.state.LimitState == wire.LimitState_LIMIT_SUSPENDED && t.mayDropSilentWitness() {
			record.WitnessSession = 0
		}
		if !t.isWitnessOfOtherSites() {
			record.WitnessSession = cmp.Or(t.Arbiters.Witness.GetSession(), record.WitnessSession)
		}
		if !t.Arbiters.IsRequestPending {
			record.IsLimitLifted, record.StandbyInstanceId = !t.state.IsLimitEnforced(), t.state.Attachment.GetInstanceId()
		}
	})
	if !change.IsApplied(t.getRecord()) {
		t.requestChange(change)
	}
}

func (t *transition) lacksArbiterForNewStandby() bool {
	return !arbiter.AreSitesArbiters(t.state) && !t.isWitnessVoting() && !t.isPrimaryAlone()
}

// hasUnusedClaim reports whether the arbiters have decided that this site starts a timeline, and it has not yet.
func (t *transition) hasUnusedClaim() bool {
	return arbiter.IsHolder(t.state) && t.getRecord().GetParentTimeline() == t.state.Mode.Timeline
}

// isRecordConfirmed reports whether a second arbiter has the site's record now. A claim
// from the site's disks is not enough: the other site may have used the override since.
func (t *transition) isRecordConfirmed() bool {
	isSame := func(record *wire.ArbiterRecord) bool { return arbiter.Compare(record, t.getRecord()) == 0 }
	return isSame(t.Remote.GetVote().GetRecord()) && t.maySitesDecide() || t.isWitnessVoting() && isSame(t.Arbiters.Witness.Record)
}

// getReplacedRecord returns the record that the site's promotion replaces, or would replace.
func (t *transition) getReplacedRecord() *wire.ArbiterRecord {
	if t.hasUnusedClaim() || t.getRole() == wire.Role_ROLE_PRIMARY {
		return t.state.Arbitration.GetReplacedRecord()
	}
	return t.getRecord()
}

// hasReplacedRemoteClaim reports whether this site's promotion has ended the other site's leases. No operator then has to choose between their timelines.
func (t *transition) hasReplacedRemoteClaim() bool {
	if t.state.Fence != nil && t.hasUnusedClaim() && !t.isRunning(pb.ProcedureKind_PROMOTE) {
		// The promotion has failed after its claim, so neither site serves.
		return false
	}
	replaced := t.state.Arbitration.GetReplacedRecord()
	return arbiter.IsHolder(t.state) && replaced.HasEnrolledWitness() && replaced.ClaimId == t.state.Remote.GetVote().GetClaimId()
}

// isRemoteSummaryOutdated reports whether the other site and the witness have decided something since that site's last summary.
func (t *transition) isRemoteSummaryOutdated() bool {
	record := t.getReplacedRecord()
	return record.GetPrimarySite() != t.state.Site && arbiter.Compare(record, arbiter.GetLastVote(t.state.Remote.GetVote())) > 0
}

// mayRemoteFenceHaveEnded reports whether the record that this site's claim replaces lets the other site end the fence in its last summary.
// The proposal in that summary does not count as current, because a fenced site proposes a change in order to serve again.
func (t *transition) mayRemoteFenceHaveEnded() bool {
	record, remote := t.getReplacedRecord(), t.state.Remote
	if record == nil || record.PrimarySite == t.state.Site || remote.GetFence() == nil {
		return false
	}
	// A promotion, even a repeated one, uses such a claim without a further decision.
	hasUnusedClaim := record.IsLimitLifted && record.ParentTimeline == remote.Timelines[len(remote.Timelines)-1].Id
	isOfferWithdrawn := remote.Fence.Cause == wire.Fence_HANDOVER && record.CancelledHandover == remote.Fence.Id
	order := arbiter.Compare(record, remote.Vote.GetRecord())
	return order > 0 || order == 0 && (hasUnusedClaim || isOfferWithdrawn)
}

// isAwaitingArbiters reports whether the running role change needs the decision of the site's proposal.
func (t *transition) isAwaitingArbiters() bool {
	isChangingRole := t.isRunning(pb.ProcedureKind_PROMOTE) || t.isTakingOver()
	return isChangingRole && t.getRole() != wire.Role_ROLE_PRIMARY && t.getProposal() != nil
}
