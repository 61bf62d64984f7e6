package wire

import pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"

func init() {
	register[ArbiterRequest](ToAgent, ControlLane)
	register[ArbiterReply](ToAgent, ControlLane)
	allowToWitness[ArbiterRequest]()
	allowFromWitness[ArbiterReply]()
}

// Kind implements Message.
func (*ArbiterRequest) Kind() Kind { return 234 }

// Kind implements Message.
func (*ArbiterReply) Kind() Kind { return 235 }

// GetArbiterRecord returns the latest decided record that the site knows, or nil. state may be nil.
func (state *SiteState) GetArbiterRecord() *ArbiterRecord { return state.GetArbitration().GetRecord() }

// GetLastAutoFailover returns the automatic failover that has started the site's timeline, or nil.
func (state *SiteState) GetLastAutoFailover() *pb.AutoFailover {
	return state.Timelines[len(state.Timelines)-1].AutoFailover
}

// HasShortLease reports whether the site's leases last at most timing.WitnessLeaseDuration. That begins with the proposal
// to enroll a witness, because the other site may accept it and be promoted before this one hears of either. state may be nil.
func (state *SiteState) HasShortLease() bool {
	return state.GetArbiterRecord().HasEnrolledWitness() || state.GetArbitration().GetProposal().HasEnrolledWitness()
}

// HasEnrolledWitness reports whether a witness process votes. record may be nil.
func (record *ArbiterRecord) HasEnrolledWitness() bool { return record.GetWitnessSession() != 0 }

// IsLeaseWaived reports whether the primary may grant its leases to itself. record may be nil.
func (record *ArbiterRecord) IsLeaseWaived() bool {
	return record.GetIsLimitLifted() && !record.HasEnrolledWitness()
}
