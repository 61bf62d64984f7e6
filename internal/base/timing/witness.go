package timing

import "time"

// The status of the witness.
const (
	// WitnessProbeInterval separates a node's probes.
	WitnessProbeInterval = 500 * time.Millisecond
	// WitnessSilenceTimeout is the time without an answer after which a node reports the witness as unreachable.
	WitnessSilenceTimeout = 6 * WitnessProbeInterval
)

// Decisions through the witness.
const (
	// MaxClaimDelay is how long after a reply the witness accepts a claim from its recipient. A promotion fails after the same silence.
	MaxClaimDelay = LinkTimeout
	// WitnessContactGapTimeout is the time without any message of a site after which the witness may have been cut off itself.
	WitnessContactGapTimeout = 3 * WitnessProbeInterval
	// WitnessRelayDelay is the time without a reply after which a control leader also asks the witness through its peers.
	WitnessRelayDelay = 3 * LeaseRequestInterval
	// MinAutoFailoverDelay is the lowest auto_failover_delay.
	MinAutoFailoverDelay = 2 * time.Second
	// WitnessSealTimeout bounds the last write of a stopping witness.
	WitnessSealTimeout = 5 * time.Second
)

// A gap that the witness does not notice cannot start an automatic failover.
const _ = nonNegative(MinAutoFailoverDelay - (WitnessContactGapTimeout + WitnessProbeInterval))
