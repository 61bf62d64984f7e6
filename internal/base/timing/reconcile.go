package timing

import "time"

// The collection of lost commits.
const (
	// LostSourcesInterval paces the control leader's assignments to its collector.
	LostSourcesInterval = 50 * time.Millisecond
	// LostSourcesTimeout stops a collector whose node no longer leads the control group.
	LostSourcesTimeout = time.Second
	// A fetch times out after LostFetchTimeout plus twice the latency of the last batches, up to MaxLostFetchLatency.
	// On a slow link, the results of all shards share one queue.
	MaxLostFetchLatency   = time.Minute
	LostFetchTimeout      = 3 * time.Second
	CollectorPollInterval = 250 * time.Millisecond
	CollectorRetryDelay   = 50 * time.Millisecond
	// TombstoneSweepInterval paces the search for a pending entry. It also precedes each task,
	// so that both sites have reported their lost batches and the last tombstone is written.
	TombstoneSweepInterval = 2 * time.Second
	MergePollInterval      = 100 * time.Millisecond
	// MergeStallTimeout is how long merging may make no progress.
	MergeStallTimeout = 15 * time.Second
	// DismissalConfirmationTimeout is how long a dismissal or a purge waits for the standby.
	DismissalConfirmationTimeout = 15 * time.Second
	// LookupPageTimeout bounds one request of a search by transaction ID, so that a client leaves a silent node.
	LookupPageTimeout = 15 * time.Second
)
