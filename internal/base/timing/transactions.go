package timing

import "time"

// Commits, reads and locks.
const (
	// RequestRetransmitTimeout covers lost messages. A leader change does not wait for it.
	RequestRetransmitTimeout = 200 * time.Millisecond
	// MaxRetransmitInterval ends the backoff of a request without an answer.
	MaxRetransmitInterval = 8 * RequestRetransmitTimeout
	// EpochRetransmitInterval bounds the delay after the election of a control leader.
	EpochRetransmitInterval = 20 * time.Millisecond
	// EpochRelayTimeout is the silence after which a gateway avoids its relay.
	EpochRelayTimeout = 100 * time.Millisecond
	// EpochRelayRetryDelay is for how long it does.
	EpochRelayRetryDelay = 2 * time.Second
	// DataLaneRetryDelay is how long epoch fetches avoid the data lane after it has held one up.
	DataLaneRetryDelay = 250 * time.Millisecond
	// PrepareTimeout is how long prepares are repeated before queries replace them.
	PrepareTimeout = 2 * time.Second
	// QueryTimeout is how long queries are repeated before the outcome is reported as unknown.
	QueryTimeout = 2 * time.Second
	// GatewayCallTimeout exceeds PrepareTimeout plus QueryTimeout.
	GatewayCallTimeout = 5 * time.Second
	// PinTimeout covers the wait until every leader has applied the pinned timestamp.
	PinTimeout    = 17 * time.Second
	DigestTimeout = 10 * time.Minute
	// ReadWaitTimeout is well below the age at which a read timestamp expires.
	ReadWaitTimeout = 2 * time.Second
	// LargeWriteWaitTimeout is long, because a large commit that is refused must be uploaded again.
	LargeWriteWaitTimeout = 2 * time.Second
	// MaxLargeWritePause bounds the effect of one large commit that a failure has delayed.
	MaxLargeWritePause = 4 * time.Second
	// LockRenewalAge is the wait for one lock after which the others are renewed, so that the caller has most of their lifetime.
	LockRenewalAge = 100 * time.Millisecond
	// TransactionIDLifetime leaves at least 20 s of OutcomeRetention for Resolve (C4).
	TransactionIDLifetime = 10 * time.Second
	// AnnouncementLifetime is how long a leader's term excludes lower ones. Terms
	// start again when a group is restarted by quorum recovery.
	AnnouncementLifetime = 3 * time.Second

	// Announcements go to every node, so their interval grows with the site.
	MinAnnouncementInterval     = 250 * time.Millisecond
	MaxAnnouncementInterval     = time.Second
	AnnouncementIntervalPerNode = 20 * time.Millisecond
	// AdvisoryLockTTL is how long a client that died can delay a row's writers.
	AdvisoryLockTTL = 500 * time.Millisecond
	// CrossShardGrantTimeout is short, because the wait of a cross-shard write may be a deadlock.
	CrossShardGrantTimeout = 20 * time.Millisecond
	// LockWaitTimeout bounds a transaction's wait for locks. It is below the age at
	// which the transaction's other participants would report it as in doubt.
	LockWaitTimeout = 200 * time.Millisecond
	// A commit that has read keys which its caller cannot write may always claim TrustedPriorityAge.
	// Whether a higher age counts is decided per PriorityLimitInterval, which spans several retries.
	TrustedPriorityAge    = time.Second
	PriorityLimitInterval = 250 * time.Millisecond
	// ResolutionDelay is the age at which a prepare with a live coordinator is
	// reported as in doubt, and the interval between further reports.
	ResolutionDelay = 300 * time.Millisecond
	// OutcomeRetention is the minimum age of the GC threshold (C4).
	OutcomeRetention    = 30 * time.Second
	GCThresholdInterval = 2 * time.Second
	// SlowReadLifetime exceeds the time for which a gateway repeats a read.
	SlowReadLifetime = 6 * time.Second
	// FetchResultRetention exceeds the lifetime of a snapshot on a shard with writes.
	FetchResultRetention = 20 * time.Second
	AppliedWaitTimeout   = 15 * time.Second

	// SnapshotLifetime is how long a timestamp stays readable after a checkpoint could have passed it (S1).
	SnapshotLifetime = 5 * time.Second
)

// Limits on what a request may wait for, or keep.
const (
	// MaxLockWait is the longest expected wait with which a request joins the queue of an
	// advisory lock. It refuses the load beyond a row's capacity.
	MaxLockWait = 2 * time.Second
	// MaxQueueDelay bounds the time that new work may have waited before it reaches the gateway.
	MaxQueueDelay = 500 * time.Millisecond
	// MaxPinTTL bounds how long an abandoned snapshot keeps disk space.
	MaxPinTTL = 24 * time.Hour
)
