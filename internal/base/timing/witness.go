package timing

import "time"

// The status of the witness.
const (
	// WitnessProbeInterval separates a node's probes.
	WitnessProbeInterval = 500 * time.Millisecond
	// WitnessSilenceTimeout is the time without an answer after which a node reports the witness as unreachable.
	WitnessSilenceTimeout = 6 * WitnessProbeInterval
)
