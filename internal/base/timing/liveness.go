package timing

import "time"

// Failure detection between the nodes of a site.
const (
	NodeHeartbeatInterval = 100 * time.Millisecond
	NodeSilenceTimeout    = 400 * time.Millisecond
	// Heartbeats between nodes that are not neighbors are this much further apart for
	// each node of the site, so that a node's total does not grow with the site.
	DistantHeartbeatIntervalPerNode = 5 * time.Millisecond
	MaxDistantHeartbeatInterval     = 500 * time.Millisecond
	// UnheardTimeout is the time that a peer gets to hear this node again, after
	// it has said that it does not. It covers a restart or a pause of this node.
	UnheardTimeout = 200 * time.Millisecond
	// RouteSetupTime is how long before the verdict on a link its ends look for a route through a third node.
	RouteSetupTime = 200 * time.Millisecond
	// RouteReportDelay keeps the short routes of a restart or a late heartbeat out of the status.
	RouteReportDelay = 2 * time.Second
	// FlappingInterval is the longest time between the silences of a peer that counts as flapping, and how long its link is then not used.
	FlappingInterval = time.Second
	// MaxDataLag is the delay of a data connection behind its heartbeats from which it counts as stalled.
	// A resolution crosses a node's links up to five times, and must end within 5 s (P3).
	MaxDataLag = 800 * time.Millisecond
	// DataStallHoldTime is how long a link is not used after its data connection has stalled.
	DataStallHoldTime = 4 * time.Second
	// CrossSiteStallHoldTime is the same for a link to the standby. Each new attempt there holds the cut for CrossSiteAckTimeout.
	CrossSiteStallHoldTime = time.Minute
	// FirstContactTimeout is the time that a new peer gets to connect.
	FirstContactTimeout = time.Second
	// NodeFailureTimeout is how long a peer must be dead or draining until a promotion stops waiting for
	// its replicas. It outlasts a restart, and the verdict on a disk that a copy has slowed for a moment.
	NodeFailureTimeout = 5 * time.Second
	// PartitionTimeout outlasts the moment in which a returning node has reconnected to only some peers.
	PartitionTimeout = 200 * time.Millisecond
	// OtherSiteTimeout is the silence after which a node has lost the other site. It
	// then waits as long again for its peers to lose it too.
	OtherSiteTimeout = time.Second
	// DiskStallThreshold is the duration at which a single write makes a disk slow at once.
	DiskStallThreshold = 500 * time.Millisecond
	// MinStallReportTime is how long a stall is reported after its end, beyond its own duration.
	MinStallReportTime = 400 * time.Millisecond
	// A disk or network is slow if its latency is at least MinSlowLatency, and several
	// times that of its peers. It recovers below half of either limit.
	MinSlowLatency = 20 * time.Millisecond
	// MinSlowCPUWait is the shortest mean wait for a core for which a node drains.
	MinSlowCPUWait = 500 * time.Microsecond
	// MinSlowSequencerWait is the shortest for which it gives up the sequencer.
	MinSlowSequencerWait = 120 * time.Microsecond
	// SlowNodeReturnTime is the time over which a node that has lacked CPU takes its leaderships back.
	SlowNodeReturnTime = 8 * time.Second
	// SlowVerdictTimeout is how long it must be slow. That exceeds the time by which
	// the reports of nodes on one shared disk can differ.
	SlowVerdictTimeout = time.Second
	// It counts as slow for a hold time after it has recovered. That time doubles
	// whenever it is slow again within MaxSlowHoldTime.
	MinSlowHoldTime = 3 * time.Second
	MaxSlowHoldTime = 30 * time.Second
)
