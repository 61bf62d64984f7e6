package timing

import "time"

// A primary that has lost commits goes back to one cut.
const (
	// RollbackResolutionTimeout bounds a rejoin's wait for the resolved timestamp, which unresolvable prepares hold back.
	RollbackResolutionTimeout = 2 * time.Second
	// RollbackFloorsInterval is how often a worker tells its agent how far its replicas can go back.
	RollbackFloorsInterval = time.Second
	RollbackFloorsTimeout  = 3 * RollbackFloorsInterval
	// RecoveryFetchInterval is when a recovered shard repeats a request for the standby's commits, and RecoveryFetchTimeout when it reports a failure.
	RecoveryFetchInterval = 500 * time.Millisecond
	RecoveryFetchTimeout  = 10 * RecoveryFetchInterval
	// MaxUnappliedLogSpan exceeds the timestamps that a surviving replica has logged, but not applied.
	MaxUnappliedLogSpan = time.Second
)
