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
	return &wire.ArbiterVote{Record: site.Record, Proposal: site.Proposal, ClaimId: site.ClaimId}
}

// NewSuccessor returns the record of site with change. Its generation follows that of any pending
// proposal, which another arbiter may have accepted. site may be nil.
func NewSuccessor(site *wire.Arbitration, change Change) *wire.ArbiterRecord {
	successor := cmp.Or(site.GetRecord().CloneVT(), &wire.ArbiterRecord{})
	successor.Generation = getNextGeneration(GetLastVote(GetVote(site)))
	change(successor)
	return successor
}

// FindDecision returns the record that site must adopt after the other site's vote, or nil. Either may be nil.
// isStandby means that the record names the other site as the primary.
func FindDecision(site *wire.Arbitration, vote *wire.ArbiterVote, isStandby bool) *wire.ArbiterRecord {
	switch order := Compare(vote.GetRecord(), site.GetRecord()); {
	case order > 0:
		return vote.Record
	case order < 0 || vote.GetProposal() == nil:
		return nil
	case site.GetProposal() == nil || changesWitness(GetVote(site)):
		return vote.Proposal
	case !isStandby || changesWitness(vote):
		return nil
	}
	// The standby yields, or two proposals would wait for each other while the witness is down. The
	// witness may have accepted the standby's, on which nobody has acted, so the result outranks both.
	decision := vote.Proposal.CloneVT()
	decision.Term, decision.Generation = max(decision.Term, site.Proposal.Term), decision.Generation+1
	return decision
}

// Adopt makes record, which is decided and later than that of site, the site's own.
func Adopt(site *wire.Arbitration, record *wire.ArbiterRecord) {
	if record.Term != site.Record.GetTerm() || record.Generation >= site.Proposal.GetGeneration() {
		site.Proposal = nil
	}
	if record.ClaimId == site.ClaimId && site.Record.GetClaimId() != site.ClaimId {
		site.ReplacedRecord = site.Record
	}
	site.Record = record.CloneVT()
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
