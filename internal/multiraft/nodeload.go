package multiraft

const (
	// minLoadDifference is by how many percentage points a follower's load must be lower to relieve an overload.
	minLoadDifference = 20
	// A preferred follower is not offered its leadership while its peak is above both maxReturnPercent and the leader's load.
	maxReturnPercent = 60

	// A node whose queueing delay is at least minBalancedDelayUs sheds from balancingRatio times a follower's on,
	// and gets its leaderships back below returnRatio times the leader's. See journal/leader-balancing.md.
	minBalancedDelayUs          = 250
	balancingRatio, returnRatio = 1.8, 1.2
)

// NodeLoad describes how busy a node's actors are. Zero also means unknown.
type NodeLoad struct {
	// SustainedPercent and PeakPercent are the recent minimum and maximum of wire.Load.Percent. A follower reports only the latter.
	SustainedPercent, PeakPercent uint32
	// QueueDelayUs is that of wire.Load.
	QueueDelayUs uint32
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
	return load.exceedsDelay(follower, balancingRatio) && load.mayReturnTo(follower)
}

func (load NodeLoad) mayReturnTo(follower NodeLoad) bool {
	return follower.PeakPercent <= max(maxReturnPercent, load.SustainedPercent) && !follower.exceedsDelay(load, returnRatio)
}

func (load NodeLoad) exceedsDelay(other NodeLoad, ratio float64) bool {
	return other.QueueDelayUs > 0 && float64(load.QueueDelayUs) >= max(minBalancedDelayUs, ratio*float64(other.QueueDelayUs))
}
