package timing

import "time"

// Switchover, promotion and rejoin.
const (
	ProcedureCallRetryInterval = 20 * time.Millisecond
	ProcedureCallTimeout       = 5 * time.Second
	// ProcedureReadinessTimeout is how long a call waits for the end of a failover.TransientError.
	ProcedureReadinessTimeout = 5 * time.Second
	// VoterStartTime is how long after a control voter's start a promotion waits for the voters that may have skipped terms.
	VoterStartTime = 2 * ProcedureReadinessTimeout
	// ControlWarmUpTime is how long a new leader collects reports and cross-site heartbeats before it refuses a procedure.
	ControlWarmUpTime = 1500 * time.Millisecond
	// AnnouncementTimeout is how long a primary lets an operator record a suspension in the standby, whose loss window is open meanwhile.
	AnnouncementTimeout = 30 * time.Second
	// LeadershipGapTimeout is the time without a running control leader after which an operator may have taken the standby for down.
	LeadershipGapTimeout = 2 * time.Second

	// FenceTimeout is how long a promotion waits for the old primary to fence and
	// ship its last commits.
	FenceTimeout = 400 * time.Millisecond
	// PrimarySilenceTimeout ends that wait early. A live primary sends a cross-site heartbeat every 100 ms.
	PrimarySilenceTimeout = 250 * time.Millisecond
	// RoleChangeTimeout bounds the wait for a standby shard that may have lost its majority.
	// Without the primary it cannot recover its quorum, and the fenced standby serves nothing.
	RoleChangeTimeout = 30 * time.Second
	// MinCaughtUpLag is above the steady lag of a distant standby, and below half of the lowest lag limit.
	MinCaughtUpLag = 450 * time.Millisecond
	// MaxSwitchoverLag is the lag above which a switchover would pause writes for too long.
	MaxSwitchoverLag = time.Second
	// PreferredSwitchoverLag applies while the request may wait, because the lag is part of the pause.
	PreferredSwitchoverLag = 400 * time.Millisecond
	// SwitchoverTimeout bounds the primary's drain and, separately, the standby's takeover.
	SwitchoverTimeout = 2 * time.Second
	// HandoverTimeout follows both of those. Either site then gives a handover back through the arbiters.
	HandoverTimeout = 3 * SwitchoverTimeout
	// PromotionSilenceTimeout is how long a primary stays fenced for a standby that has neither claimed the record nor been heard.
	PromotionSilenceTimeout = 5 * time.Second
	// SwitchoverStallTimeout is how long the command waits for the old primary to follow the new one.
	SwitchoverStallTimeout = 15 * time.Second
)
