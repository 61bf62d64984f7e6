package timing

import "time"

// The link between the sites, its change streams and row diffs.
const (
	// CrossSiteHeartbeatInterval paces a standby's cross-site heartbeats while its cut advances.
	CrossSiteHeartbeatInterval = 8 * time.Millisecond
	// SummaryResetTimeout is how long only older summaries must arrive before the
	// other site counts as re-created, and not its cross-site heartbeats as reordered.
	SummaryResetTimeout = 2 * time.Second

	// LinkTimeout is the silence after which the other site counts as unreachable.
	LinkTimeout = time.Second

	StreamAckInterval = 50 * time.Millisecond
	// StreamAckTimeout pauses a stream whose receiver has gone silent. A link that is cut delivers
	// the batches when it returns, and after a failover they are of no use.
	StreamAckTimeout = time.Second
	// SubscriptionTimeout is the silence after which no commits are retained for a receiver.
	SubscriptionTimeout = 3 * time.Second
	// SubscriptionCopyInterval adds to what a new leader sends a second time.
	SubscriptionCopyInterval = 200 * time.Millisecond
	// SourceSearchTimeout is the silence after which acknowledgments go to every node
	// of the primary, to find a new leader. An idle shard sends more often.
	SourceSearchTimeout  = 200 * time.Millisecond
	SourceSearchInterval = 100 * time.Millisecond
	// SourceSearchTimePerNode stretches both, so that a large primary that has stalled
	// does not get an acknowledgment per shard and node ten times a second.
	SourceSearchTimePerNode = 10 * time.Millisecond
	// StreamGapTimeout is how long a missing batch may be late. A stream that moves to another
	// connection overtakes its own batches, and a restart would send its whole window again.
	StreamGapTimeout = 300 * time.Millisecond
	// LossProbeInterval is the pause after which an empty batch is sent. If the batches before it were lost, the receiver sees a gap.
	LossProbeInterval = time.Second

	// DiffRetransmitTimeout is the time between probes. Without them, it doubles with each repetition of a request.
	DiffRetransmitTimeout = time.Second
	// DiffStallTimeout is the silence that ends a transfer, on both sides.
	DiffStallTimeout = 10 * time.Second
	// DiffOutageTimeout replaces it for a transfer without another source, and bounds the wait for one response.
	DiffOutageTimeout     = 5 * time.Minute
	DiffKeepAliveInterval = 1500 * time.Millisecond

	// StagedRefillTakeoverDelay is how long a follower with a staged refill waits for its leader to install one.
	StagedRefillTakeoverDelay = 2 * time.Second
	// RefillPinTTL outlasts a short failure of the link.
	RefillPinTTL = 5 * time.Minute
	// LiftedRetention is how long a primary whose lag limit is lifted keeps
	// unconfirmed commits for the standby, if memory allows.
	LiftedRetention = 5 * time.Minute
)

// The lag limit.
const (
	DefaultLagLimit = 10 * time.Second
	MinLagLimit     = time.Second
	// FirstLagMeasurementTimeout is how long commits wait for the first measurement of
	// the lag, which takes a few round trips after a start or a switchover. Refusing
	// them all would exhaust the clients' retry budgets.
	FirstLagMeasurementTimeout = time.Second
)

// Further messages between the sites, and the pacing of row diffs.
const (
	// CrossSiteDetailsInterval paces wire.CrossSiteDetails.
	CrossSiteDetailsInterval = 200 * time.Millisecond
	// CrossSiteMembersInterval paces the members in the details while the site's state does not change.
	CrossSiteMembersInterval = time.Second
	// CrossSiteProbeInterval paces the heartbeats to the other site's nodes outside its control group.
	CrossSiteProbeInterval = 300 * time.Millisecond
	// StreamCheckInterval is the least time by which a delayed change stream is behind the primary's cross-site heartbeats.
	StreamCheckInterval = 300 * time.Millisecond
	// SubscriberProbeInterval bounds how long a follower may lack a connection to the subscriber.
	SubscriberProbeInterval = 10 * time.Second
	DiffRetryDelay          = 200 * time.Millisecond
	// These are the queueing delays that row diffs may cause.
	SameSiteDiffDelay  = 25 * time.Millisecond
	CrossSiteDiffDelay = 200 * time.Millisecond
)
