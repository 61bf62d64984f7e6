package sim

import (
	"slices"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/site/arbiter"
)

const trueOverrideCountName = "true override"

// arbitrationMonitor checks that a site acts alone only with an arbiter's recorded consent.
type arbitrationMonitor struct {
	// falseOverrideSites have received AllowUnreportedLoss while its statement was false for a silent arbiter.
	falseOverrideSites []string
	// hasFalseOverride means that one of them has since decided a record alone, and that the sites have not agreed since.
	// No other override suspends a check.
	hasFalseOverride bool
	// votes has each record that an arbiter has told another one.
	votes []recordVote
	// isAdmissionBlocked means that the operator of maybeAdmitNewStandby is running, or that a script takes that part.
	isAdmissionBlocked bool
	lostVotes          lostVoteEvidence
}

type recordVote struct {
	location string
	record   *wire.ArbiterRecord
}

func (s *simulation) observeVote(location string, record *wire.ArbiterRecord) {
	isSame := func(vote recordVote) bool {
		return vote.location == location && arbiter.Compare(vote.record, record) == 0
	}
	if votes := &s.monitor.arbitration.votes; !slices.ContainsFunc(*votes, isSame) {
		*votes = append(*votes, recordVote{location, record})
	}
}

func (s *simulation) hasSecondVote(site string, record *wire.ArbiterRecord) bool {
	return slices.ContainsFunc(s.monitor.arbitration.votes, func(vote recordVote) bool {
		return vote.location != site && arbiter.Compare(vote.record, record) == 0
	})
}

// observeRequest sees every request of an operator.
func (s *simulation) observeRequest(site string, request *pb.ProcedureRequest) {
	s.observeLimitRequest(request)
	switch sites := &s.monitor.arbitration.falseOverrideSites; {
	case !request.AllowUnreportedLoss || request.DryRun:
	case s.isOverrideTrue(site):
		s.counts[trueOverrideCountName]++
	case !slices.Contains(*sites, site):
		*sites = append(*sites, site)
	}
}

// isOverrideTrue reports whether the other arbiters of site are stopped.
func (s *simulation) isOverrideTrue(site string) bool {
	return (s.witness == nil || s.witness.instance == nil) && s.isRemoteStopped(site)
}

// isRemoteStopped reports whether the other site is stopped as an arbiter, and has no record that site lacks.
func (s *simulation) isRemoteStopped(site string) bool {
	states := s.monitor.siteStates
	return !s.isRemoteArbiterRunning(site) && arbiter.Compare(states[getOtherSite(site)].GetArbiterRecord(), states[site].GetArbiterRecord()) <= 0
}

// observeOverrideEffect sets hasFalseOverride if state has a new record that no other arbiter has proposed or accepted.
func (s *simulation) observeOverrideEffect(state *wire.SiteState) {
	monitor, record := &s.monitor.arbitration, state.GetArbiterRecord()
	isNew := arbiter.Compare(record, s.monitor.siteStates[state.Site].GetArbiterRecord()) != 0
	remoteProposal := s.monitor.siteStates[getOtherSite(state.Site)].GetArbitration().GetProposal()
	isDecidedAlone := isNew && !s.hasSecondVote(state.Site, record) && arbiter.Compare(record, remoteProposal) != 0
	if isDecidedAlone && slices.Contains(monitor.falseOverrideSites, state.Site) {
		monitor.hasFalseOverride = true
		s.monitor.timelines[s.monitor.siteStates[state.Site].Mode.Timeline].hasFalseOverride = true
	}
}

// endFalseOverride follows a contact of a primary under its limit with its standby, both on the timeline timelineID.
func (s *simulation) endFalseOverride(timelineID uint64) {
	monitor, states := &s.monitor.arbitration, s.monitor.siteStates
	if len(monitor.falseOverrideSites) == 0 || s.checkRequestsAnswered() != nil || wire.IsRunning(states[east].SiteProcedure) || wire.IsRunning(states[west].SiteProcedure) {
		return
	}
	s.counts["agreement after a false override"]++
	monitor.falseOverrideSites, monitor.hasFalseOverride, s.monitor.timelines[timelineID].hasFalseOverride = nil, false, false
}

// mayLackConsent reports whether a site may have acted alone under a false override on the timeline of state.
func (s *simulation) mayLackConsent(state *wire.SiteState) bool {
	line := s.monitor.timelines[state.GetMode().GetTimeline()]
	return line != nil && line.hasFalseOverride
}

// addOverride returns a copy of request with AllowUnreportedLoss.
func addOverride(request *pb.ProcedureRequest) *pb.ProcedureRequest {
	request = request.CloneVT()
	request.AllowUnreportedLoss, request.RequestId = true, 0
	return request
}

// isStandbyPromotionRefused reports whether procedure is a promotion of the standby site that needs the override.
func (s *simulation) isStandbyPromotionRefused(site string, procedure *pb.Procedure) bool {
	isWaiting := procedure.GetAwaitsOperator() && s.monitor.siteStates[site].Arbitration.GetProposal() != nil
	return procedure.GetKind() == pb.ProcedureKind_PROMOTE && (procedure.NeedsOverride || isWaiting) && s.monitor.siteStates[site].Mode.Role.IsStandby()
}

// checkArbitration runs for each new state of a site.
func (s *simulation) checkArbitration(state *wire.SiteState) {
	record := state.GetArbiterRecord()
	s.observeVote(state.Site, record)
	if proposal := state.Arbitration.GetProposal(); proposal.GetPrimarySite() == getOtherSite(state.Site) {
		// The proposal of a reinstatement is this site's vote. The primary may act on it before this site learns of the decision.
		s.observeVote(state.Site, proposal)
	}
	s.observeOverrideEffect(state)
	s.observeVoteHolders(state)
	s.maybeAdmitNewStandby(state)
	if record == nil || state.Mode.Role != wire.Role_ROLE_PRIMARY {
		return
	}
	isLifted := state.GetLimitPolicy() == wire.LimitLifted
	if !arbiter.IsHolder(state) || isLifted && !record.IsLimitLifted {
		s.fail("arbiter's consent", "site %s is a primary with the limit %v, and has the record {%v}", state.Site, state.LimitState, record)
	}
	// Without a witness a site can be the only arbiter.
	mayLackVote := !record.HasEnrolledWitness() || s.monitor.arbitration.hasFalseOverride
	previous := s.monitor.siteStates[state.Site]
	if previous.GetArbiterRecord().IsLeaseWaived() && arbiter.IsHolder(previous) {
		// The only arbiter may enroll a witness between the vote for a lift and the lift itself.
		s.observeVote("the only arbiter", record)
	}
	isNewAct := state.Version > previous.GetVersion() && previous.GetArbiterRecord().HasEnrolledWitness() &&
		(previous.Mode.Timeline != state.Mode.Timeline || isLifted && previous.IsLimitEnforced())
	if isNewAct && !mayLackVote && !s.hasSecondVote(state.Site, record) {
		s.fail("arbiter's consent", "site %s acts on the record {%v}, for which no other arbiter has voted", state.Site, record)
	}
}
