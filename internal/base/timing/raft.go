package timing

import "time"

// Elections, membership and recovery of Raft groups.
const (
	// RaftHeartbeatInterval paces a leader's heartbeats. They retransmit lost
	// appends and carry the commit index; they do not detect dead nodes.
	RaftHeartbeatInterval = 100 * time.Millisecond
	// LeaderSilenceTimeout detects a leader that has stopped leading while its
	// node stays alive. The failure detector handles dead nodes sooner.
	LeaderSilenceTimeout  = 1500 * time.Millisecond
	DeferredPreVoteExpiry = 300 * time.Millisecond
	// CampaignTimeout is the time allowed for one election, apart from this node's log write.
	// It doubles with each term that elects nobody, so that a slow peer cannot prevent elections.
	CampaignTimeout = 150 * time.Millisecond
	// CampaignStagger separates the campaigns of consecutive voters.
	CampaignStagger = 60 * time.Millisecond
	// RebalanceInterval separates a host's voluntary transfers.
	RebalanceInterval = 50 * time.Millisecond
	// RebalanceDelay is how long a preferred follower must have kept up before it gets the leadership.
	RebalanceDelay = 2 * time.Second
	// WithdrawnHandoverDelay is how long a withdrawn follower must have kept up before a withdrawn leader hands over to it.
	WithdrawnHandoverDelay = time.Second
	// OtherLeaderTimeout is how long a former sole voter with an unusable log waits for proof that its group has grown.
	OtherLeaderTimeout = 30 * time.Second
	// LearnerPromotionDelay is how long a learner must keep up before it becomes a voter.
	LearnerPromotionDelay = 300 * time.Millisecond
	JoinRequestInterval   = 250 * time.Millisecond
	// LeaderSearchTimeout is the time without a leader after which a replica asks all
	// nodes, because the group may have left every voter that the replica knows.
	LeaderSearchTimeout = 3 * time.Second
	// LogHoldTimeout frees the log from a follower that has stopped making progress.
	LogHoldTimeout = 10 * time.Second
	// TruncationNoticeExpiry ends a follower's need for a snapshot once the leader stops reporting it.
	TruncationNoticeExpiry = time.Second
	// SplitNoticeExpiry is how long a leader reports that another majority has refused its history.
	SplitNoticeExpiry = 2 * time.Second
	// QuorumRecoveryOrderLifetime is how long a wire.QuorumRecoveryOrder is obeyed.
	QuorumRecoveryOrderLifetime = 10 * time.Second

	LogSurveyInterval = 500 * time.Millisecond
	LogQueryInterval  = 50 * time.Millisecond
	// LogReportTimeout is how long a replica that has a majority of reports waits for the rest.
	LogReportTimeout = 300 * time.Millisecond
	// StartupCheckTimeout is when an unfinished check discards its reports. Their disks may have been replaced since.
	StartupCheckTimeout = 2 * time.Second
	// HistoryLeaseDuration is less than it takes to stop a majority, revert its disks, start it and elect a leader.
	HistoryLeaseDuration = time.Second

	// EmptySiteDelay is how long a site with empty disks waits for a node that still has its state.
	EmptySiteDelay           = 2 * time.Second
	TermGrantRequestInterval = 500 * time.Millisecond

	// TakeoverInterval lets a new leader cache its hottest rows before the next one begins.
	TakeoverInterval = 300 * time.Millisecond
)

// Replicas that catch up or move.
const (
	ControlSnapshotInterval = 200 * time.Millisecond
	RereplicationInterval   = time.Second
	// StalledChangeTimeout is how long a membership change waits to copy to a dead node, in a site without re-replication.
	StalledChangeTimeout = 30 * time.Second
	// MaxNodeReturnDelay is the longest time for which a node without replicas must be healthy before it gets some.
	MaxNodeReturnDelay = time.Minute
	// CatchUpAckTimeout is how long a leader waits for a lagging follower's acknowledgment before it sends more of its log.
	CatchUpAckTimeout = 200 * time.Millisecond
	// ThrottledAppendInterval paces the log of a follower that waits for its
	// checkpoint. It cannot stop: a mark needs a later close record to become eligible.
	ThrottledAppendInterval = 2 * time.Second
)
