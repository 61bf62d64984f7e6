package wire

func init() {
	register[LeaseRequest](ToAgent, ControlLane)
	register[LeaseGrant](ToAgent, ControlLane)
}

// Kind implements Message.
func (*LeaseRequest) Kind() Kind { return 200 }

// Kind implements Message.
func (*LeaseGrant) Kind() Kind { return 201 }

// UsesReadLease reports whether the site requests read leases as a primary. It does so
// while its lag limit is lifted too, so that it has one when the limit returns. state may be nil.
func (state *SiteState) UsesReadLease() bool {
	return state.HasOtherSite()
}

// RequiresReadLease reports whether the site serves as a primary only under a read lease. state may be nil.
// Only an arbiter record can waive that, and a migrated site starts without one.
func (state *SiteState) RequiresReadLease() bool {
	return state.UsesReadLease() && (state.IsLimitEnforced() || state.GetArbiterRecord() == nil)
}
