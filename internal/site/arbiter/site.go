package arbiter

import (
	"cmp"
	"slices"

	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// IsHolder reports whether the record permits the site to be the primary. Before the first record, its role alone does.
func IsHolder(state *wire.SiteState) bool {
	record := state.GetArbiterRecord()
	return record == nil || record.ClaimId == state.Arbitration.ClaimId
}

// GetVote returns what the site tells the other arbiters. It is nil if site is.
func GetVote(site *wire.Arbitration) *wire.ArbiterVote {
	if site == nil {
		return nil
	}
	return &wire.ArbiterVote{Record: site.Record, Proposal: site.Proposal, ClaimId: site.ClaimId, ExclusiveClaimId: site.ExclusiveClaimId}
}

// NewSuccessor returns the record of site with change. Its generation follows that of any pending
// proposal, which another arbiter may have accepted. site may be nil.
func NewSuccessor(site *wire.Arbitration, change Change) *wire.ArbiterRecord {
	successor := cmp.Or(site.GetRecord().CloneVT(), &wire.ArbiterRecord{})
	successor.Generation = GetLastVote(GetVote(site)).GetGeneration() + 1
	change(successor)
	return successor
}

// AreSitesArbiters reports whether the record of state names both the site's instance and the attached one. Only then does one vote
// for the other or grant it leases. A new instance knows nothing of its predecessor's votes, and that one may only be cut off.
//
// Any instance may fill a vacancy in the record, until the site has proposed one for it.
func AreSitesArbiters(state *wire.SiteState) bool {
	record, proposal := state.GetArbiterRecord(), state.Arbitration.GetProposal()
	primaryID, standbyID := record.GetPrimaryInstanceId(), record.GetStandbyInstanceId()
	if standbyID == 0 && proposal.GetClaimId() == record.GetClaimId() {
		standbyID = proposal.GetStandbyInstanceId()
	}
	matches := func(primary, standby uint64) bool {
		return cmp.Or(primaryID, primary) == primary && cmp.Or(standbyID, standby) == standby
	}
	localID, remoteID := state.InstanceId, state.Attachment.GetInstanceId()
	return matches(localID, remoteID) || matches(remoteID, localID)
}

// ReplaceInstance makes state that of a new instance. The claim and the proposal stay with the old one, which may still be running.
func ReplaceInstance(state *wire.SiteState, instanceID uint64) {
	if state.InstanceId = instanceID; state.Arbitration != nil {
		site := state.Arbitration
		site.ClaimId, site.Proposal, site.RestoreClaim = 0, nil, nil
	}
}

// FindDecision returns the record that site must adopt after the other site's vote, or nil. Either may be nil.
//
// Of two proposals the lower one yields, or they would wait for each other while the witness is down. The
// witness may have accepted it, but its proposer has not acted on it, and the higher one replaces it there.
func FindDecision(site *wire.Arbitration, vote *wire.ArbiterVote) *wire.ArbiterRecord {
	switch order := Compare(vote.GetRecord(), site.GetRecord()); {
	case order > 0:
		return vote.Record
	case order == 0 && Compare(vote.GetProposal(), site.GetProposal()) > 0:
		return vote.Proposal
	default:
		return nil
	}
}

// Adopt makes record, which is decided and later than that of site, the site's own.
func Adopt(site *wire.Arbitration, record *wire.ArbiterRecord) {
	if record.ClaimId == site.ClaimId && site.Record.GetClaimId() != site.ClaimId {
		site.ReplacedRecord = site.Record
	}
	site.Record, site.Proposal = record.CloneVT(), nil
}

// IsPrimaryAlone reports whether the site is the only arbiter, and grants its own leases. liveNodes may include the other site's.
//
// That ends when all of its processes have stopped. Otherwise an operator could stop a primary with a
// lifted limit, promote the standby with the override, and have two primaries after the next reboot.
func IsPrimaryAlone(state *wire.SiteState, liveNodes []*wire.NodeSettings) bool {
	site := state.Arbitration
	isContinuous := func(node *wire.NodeSettings) bool { return slices.Contains(site.ContinuousProcessIds, node.ProcessId) }
	return site.GetRecord().IsLeaseWaived() && IsHolder(state) && site.Proposal == nil && slices.ContainsFunc(liveNodes, isContinuous)
}

// MayGrantLease reports whether the record lets a site grant a lease to the other one, which has sent vote.
func MayGrantLease(state *wire.SiteState, vote *wire.ArbiterVote) bool {
	// The witness may have accepted the site's proposal, which would be a claim.
	return state.Arbitration.GetProposal() == nil && (state.GetArbiterRecord() == nil || isVoteCurrent(vote, state.GetArbiterRecord()))
}
