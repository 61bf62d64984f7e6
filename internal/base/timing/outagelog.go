package timing

import "time"

const (
	// OutageLogSyncInterval is the least time between two syncs of one outage log.
	OutageLogSyncInterval = 50 * time.Millisecond
	// OutageLogRequestInterval is how often a replica repeats an unanswered request for a page of an outage log.
	OutageLogRequestInterval = 500 * time.Millisecond
	// OutageLogReadTimeout is the time without a usable page after which it refills from the primary.
	OutageLogReadTimeout = 3 * time.Second
	// EvacuationCheckInterval is how long a standby's sole voter outside the placement waits for a learner, before it looks for a newer group.
	EvacuationCheckInterval = 3 * time.Second
)

// MinStableUptime is how long a standby node that has crashed twice in a row must run before it replaces its outage logs, or holds others.
const MinStableUptime = 2 * time.Second

// ComputeOutageLogDelay returns how long the cut waits for a dead standby node before its shards get outage logs.
// It is also how far behind a returned replica may be when the cut begins to wait for it again.
func ComputeOutageLogDelay(lagLimit time.Duration) time.Duration {
	return max(lagLimit/20, 300*time.Millisecond)
}
