package timing

import "time"

// The Go client.
const (
	ClientTickInterval  = 50 * time.Millisecond
	ClientDialTimeout   = 5 * time.Second
	DefaultRetryTimeout = 30 * time.Second
	// MaxEpochAge keeps transaction IDs well above the shards' GC threshold.
	MaxEpochAge = 3 * time.Second
	// SiteDiscoveryTimeout bounds a new client's wait for the second site. It covers a handshake with one lost packet.
	SiteDiscoveryTimeout = 2 * time.Second
	// ClientRouteTimeout bounds one attempt's wait for a site to appear.
	ClientRouteTimeout   = time.Second
	MinClientRedialDelay = 25 * time.Millisecond
	MaxClientRedialDelay = 500 * time.Millisecond
	// LateLockRetryDelay precedes the only retry of a lock queue that is too long for the caller's deadline.
	// That can only correct an estimate that a stall has raised: the deadline nears as fast as the queue advances.
	LateLockRetryDelay = 100 * time.Millisecond
	// LockRefusalDelay bounds the delay of a full lock queue's failure that is not retried.
	LockRefusalDelay = 200 * time.Millisecond
	// HotKeyLockingPeriod is how long a client's cross-shard commits lock a key after one has had repeated conflicts on it.
	HotKeyLockingPeriod = time.Second
	// MaxDeadlineMargin is the time before its deadline at which a queued request is dropped,
	// because the node might do the work after the caller has given up.
	MaxDeadlineMargin = time.Second
	// OverloadQueueTimeout bounds the wait in a queue that has long not been empty.
	OverloadQueueTimeout   = time.Second
	DefaultSnapshotTTL     = time.Minute
	MinSnapshotTTL         = time.Second
	SnapshotReleaseTimeout = 2 * time.Second
	// SiteFallbackDuration is how long a feed stays on the other site before it tries the preferred one again.
	SiteFallbackDuration = 30 * time.Second
	// WatchSilenceTimeout moves a feed to another node.
	WatchSilenceTimeout     = 1500 * time.Millisecond
	TopologyRefreshInterval = time.Second
	// UploadProgressInterval spaces the responses by which a node shows that a request is still arriving.
	UploadProgressInterval = 50 * time.Millisecond
	// ClientCallTimeout bounds the wait for a node that answers probes but not a call.
	ClientCallTimeout = 23 * time.Second
)

// The client's backoff between the attempts of an operation, by cause.
const (
	MinConflictBackoff = 250 * time.Microsecond
	MaxConflictBackoff = 20 * time.Millisecond
	// The stall after a node failure includes one such backoff, so the bound is low.
	MinUnavailableBackoff = 4 * time.Millisecond
	MaxUnavailableBackoff = 100 * time.Millisecond
	MinThrottledBackoff   = 10 * time.Millisecond
	MaxThrottledBackoff   = 500 * time.Millisecond
)
