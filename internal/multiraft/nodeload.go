package multiraft

const (
	// minLoadDifference is by how many percentage points a follower's load must be lower to relieve an overload.
	minLoadDifference = 20
	// A preferred follower is not offered its leadership while its peak is above both maxReturnPercent and the leader's load.
	maxReturnPercent = 60

	// A node whose mean load is at least minBalancedPercent sheds from balancingRatio times a follower's on,
	// and gets its leaderships back up to returnRatio times the leader's. See journal/leader-balancing.md.
	minBalancedPercent          = 20
	balancingRatio, returnRatio = 1.4, 1.1
)

// NodeLoad holds shares of time for which a node's actors are busy. Zero also means unknown.
type NodeLoad struct {
	// SustainedPercent and PeakPercent are the recent minimum and maximum of the busiest actor. A follower reports only the latter.
	SustainedPercent, PeakPercent uint32
	// MeanPercent is that of wire.Load.
	MeanPercent uint32
}

// ShedReason selects the loads that a leader compares before it sheds.
type ShedReason uint8

// The reasons.
const (
	// ShedForOverload relieves an actor that is nearly saturated.
	ShedForOverload ShedReason = iota
	// ShedForBalance relieves a machine that is slower than others, whose queues would set the site's tail latency.
	ShedForBalance
)

func (load NodeLoad) mayShedTo(follower NodeLoad, reason ShedReason) bool {
	if reason == ShedForOverload {
		return follower.PeakPercent+minLoadDifference <= load.SustainedPercent
	}
	return load.exceedsMean(follower, balancingRatio) && load.mayReturnTo(follower)
}

func (load NodeLoad) mayReturnTo(follower NodeLoad) bool {
	return follower.PeakPercent <= max(maxReturnPercent, load.SustainedPercent) && !follower.exceedsMean(load, returnRatio)
}

func (load NodeLoad) exceedsMean(other NodeLoad, ratio float64) bool {
	return other.MeanPercent > 0 && float64(load.MeanPercent) >= max(minBalancedPercent, ratio*float64(other.MeanPercent))
}
