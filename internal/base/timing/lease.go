package timing

import "time"

// The read lease. It lasts one lag limit.
const (
	// WitnessLeaseDuration bounds the lease while a witness votes. It covers an election of the primary's control leader.
	WitnessLeaseDuration = 2500 * time.Millisecond
	// PendingRequestTimeout is how long a primary keeps a decision for the repetition of the request that has asked for it.
	PendingRequestTimeout = 500 * time.Millisecond
	LeaseRequestInterval  = 100 * time.Millisecond
	// LeaseWaitTimeout is how long calls wait for a missing lease, as after a start, a pause or an election in the standby.
	LeaseWaitTimeout = 2 * time.Second
	// LeaseMargin is what a promotion waits beyond a lease and the drift of the clocks. It covers the time
	// by which an actor's clock reading precedes its event, LeaseExemptionLifetime and MaxFetchAge.
	LeaseMargin = 500 * time.Millisecond
	// LeaseExemptionLifetime is how long the calls that follow an epoch fetch may rely on its sequencer's lifted lag limit.
	LeaseExemptionLifetime = 250 * time.Millisecond
	// MaxFetchAge is how long the calls that follow an epoch fetch may rely on its sequencer having no fence.
	MaxFetchAge = 250 * time.Millisecond
)

// ComputeMaxLeaseWait returns how long after a grant a promotion refuses writes, if the primary has lagLimit.
// The rates of two monotonic clocks may differ by 1%.
func ComputeMaxLeaseWait(lagLimit time.Duration) time.Duration {
	return lagLimit + lagLimit/100 + LeaseMargin
}

const (
	_ = nonNegative(PendingRequestTimeout - 4*ProcedureCallRetryInterval)
	_ = nonNegative(min(MinLagLimit, WitnessLeaseDuration) - 4*(LeaseRequestInterval+IdleFetchInterval))
	_ = nonNegative(GatewayCallTimeout - 2*LeaseWaitTimeout)
	_ = nonNegative(LeaseMargin - LeaseExemptionLifetime)
	_ = nonNegative(LeaseMargin - 2*MaxFetchAge)
	_ = nonNegative(min(LeaseExemptionLifetime, MaxFetchAge) - 2*IdleFetchInterval)
)
