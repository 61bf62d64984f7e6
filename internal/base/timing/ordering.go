package timing

import "time"

// nonNegative asserts an ordering: the conversion of a negative constant does not compile.
type nonNegative uint64

// A timeout outlasts the loss of some of the periodic messages that reset it.
const (
	_ = nonNegative(NodeSilenceTimeout - 4*NodeHeartbeatInterval)
	_ = nonNegative(NodeSilenceTimeout - RouteSetupTime - 2*NodeHeartbeatInterval)
	_ = nonNegative(LeaderSilenceTimeout - 4*RaftHeartbeatInterval)
	_ = nonNegative(LogReportTimeout - 4*LogQueryInterval)
	_ = nonNegative(ShardReportTimeout - 4*ReportRepeatInterval)
	_ = nonNegative(ControlLeaderTimeout - 4*MaxUpdateInterval)
	_ = nonNegative(LinkTimeout - 4*MaxUpdateInterval)
	_ = nonNegative(DataStallHoldTime - 2*SameSiteAckTimeout)
	_ = nonNegative(FlappingInterval - 2*NodeSilenceTimeout)
	_ = nonNegative(PrimarySilenceTimeout - 2*MaxUpdateInterval)
	_ = nonNegative(AnnouncementLifetime - 3*MaxAnnouncementInterval)
	_ = nonNegative(StreamAckTimeout - 4*StreamAckInterval)
	_ = nonNegative(SubscriptionTimeout - 4*SubscriptionCopyInterval)
	_ = nonNegative(SourceSearchTimeout - 2*IdleCloseInterval)
	_ = nonNegative(DiffStallTimeout - 4*max(DiffKeepAliveInterval, DiffRetransmitTimeout))
	_ = nonNegative(min(PrepareTimeout, QueryTimeout) - 4*RequestRetransmitTimeout)
	_ = nonNegative(ProcedureCallTimeout - 4*ProcedureCallRetryInterval)
	_ = nonNegative(ProcedureReportTimeout - 4*ProcedureRepeatInterval)
	_ = nonNegative(LostSourcesTimeout - 4*LostSourcesInterval)
	_ = nonNegative(OtherSiteTimeout - 3*CrossSiteProbeInterval)
	_ = nonNegative(WatchSilenceTimeout - 3*FeedHeartbeatInterval)
	_ = nonNegative(MaxEpochAge - 2*TopologyRefreshInterval)
)

// Work that ticks drive cannot be more frequent than they are.
const _ = nonNegative(min(ActiveCloseInterval, EpochRetransmitInterval, CrossShardGrantTimeout, CampaignStagger, StreamAckInterval) - TickInterval)

// The same holds at the largest interval scale.
const (
	_ = nonNegative(LeaderSilenceTimeout - 3*MaxIntervalScale*RaftHeartbeatInterval)
	_ = nonNegative(StreamAckTimeout - 4*MaxIntervalScale*StreamAckInterval)
	_ = nonNegative(IdleCloseInterval - MaxIntervalScale*ActiveCloseInterval)
	_ = nonNegative(CampaignStagger - MaxIntervalScale*TickInterval)
)

// The cheaper or more precise reaction to a failure comes first.
const (
	_ = nonNegative(LeaderSilenceTimeout - NodeSilenceTimeout)
	_ = nonNegative(LeaderSearchTimeout - LeaderSilenceTimeout)
	_ = nonNegative(NodeFailureTimeout - MinSlowHoldTime)
	_ = nonNegative(StartupCheckTimeout - LogReportTimeout)
	_ = nonNegative(FenceTimeout - PrimarySilenceTimeout)
	_ = nonNegative(SubscriptionTimeout - StreamAckTimeout)
	_ = nonNegative(DiffOutageTimeout - DiffStallTimeout)
	_ = nonNegative(SameSiteAckTimeout - NodeSilenceTimeout)
	_ = nonNegative(CrossSiteAckTimeout - LinkTimeout)
	_ = nonNegative(FeedSourceTimeout - 2*FeedFetchTimeout)
)

const (
	// A commit survives the detection of a dead leader and an election.
	_ = nonNegative(PrepareTimeout - (NodeSilenceTimeout + CampaignStagger + CampaignTimeout))
	// A call lasts through both phases of its coordinator.
	_ = nonNegative(GatewayCallTimeout - (PrepareTimeout + QueryTimeout))
	// A shard recognizes a repeated read for as long as the gateway repeats it.
	_ = nonNegative(SlowReadLifetime - GatewayCallTimeout)
	// A lock wait ends before the other participants report the transaction as in doubt (C5).
	_ = nonNegative(ResolutionDelay - LockWaitTimeout)
	// A caller gets advisory locks with at least half of their lifetime.
	_ = nonNegative(AdvisoryLockTTL - 2*LockRenewalAge)
	// Resolve finds the outcome for at least 20 s after a transaction ID has expired (C4).
	_ = nonNegative(OutcomeRetention - (TransactionIDLifetime + 20*time.Second))
	// A read that has waited for memory, or for its epoch, still finds its snapshot (S1).
	_ = nonNegative(SnapshotLifetime - 2*ReadWaitTimeout)
	_ = nonNegative(FetchResultRetention - SnapshotLifetime)
)

const (
	// Without traffic, the lag measurement and the close records share one epoch fetch.
	_ = nonNegative(IdleFetchInterval-IdleCloseInterval) + nonNegative(IdleCloseInterval-IdleFetchInterval)
	// A shard without writes does not count as a backlog.
	_ = nonNegative(BacklogAge - (max(IdleCloseInterval, QuiescentCloseInterval) + WatermarkReportInterval))
	// A quiescent standby counts as caught up, and a switchover need not wait.
	_ = nonNegative(min(MinCaughtUpLag, PreferredSwitchoverLag) - 2*QuiescentCloseInterval)
	// A checkpoint finds a recent mark, and a smaller delta waits longer.
	_ = nonNegative(CheckpointInterval - MarkInterval)
	_ = nonNegative(SmallDeltaCheckpointInterval - CheckpointInterval)
	_ = nonNegative(IdleCheckpointInterval - SmallDeltaCheckpointInterval)
	// A new control leader knows whether the other site is reachable before it refuses a procedure.
	_ = nonNegative(ControlWarmUpTime - LinkTimeout)
	// A standby that has caught up can be switched over to.
	_ = nonNegative(MaxSwitchoverLag - max(MinCaughtUpLag, PreferredSwitchoverLag))
	// The source of a refill keeps its rows for as long as the transfer waits for the link.
	_ = nonNegative(RefillPinTTL - DiffOutageTimeout)
)

// A caller waits longer than its callee, so that it gets the callee's more precise error.
const (
	// A repeatable commit is followed by its resolution.
	_ = nonNegative(ClientCallTimeout - (MaxQueueDelay + LargeWriteWaitTimeout + 2*GatewayCallTimeout))
	// A pin first waits for its timestamp. A stalled replica refuses it when it is repeated.
	_ = nonNegative(ClientCallTimeout - (MaxQueueDelay + GatewayCallTimeout + PinTimeout))
	_ = nonNegative(PinTimeout - (AppliedWaitTimeout + MaxRetransmitInterval))
	_ = nonNegative(DefaultRetryTimeout - (ClientDialTimeout + ClientCallTimeout))
	// A request stays in a lock's queue for less than twice its expected wait.
	_ = nonNegative(GatewayCallTimeout - 2*MaxLockWait)
	_ = nonNegative(ProcedureReportTimeout - (max(ProcedureCallTimeout, ProcedureReadinessTimeout) + ProcedureRepeatInterval))
	_ = nonNegative(ProcedureReconnectTimeout - ProcedureReportTimeout)
	_ = nonNegative(NodeRecoveryTimeout - QuorumRecoveryOrderLifetime)
	_ = nonNegative(FailureDetectionTime - (NodeSilenceTimeout + MaxDistantHeartbeatInterval))
	_ = nonNegative(MergeStallTimeout - 2*LostFetchTimeout)
	_ = nonNegative(StatusPageTimeout - 2*RemoteStatusTimeout)
)

const (
	// An ID from a client's oldest epoch is valid for the whole call.
	_ = nonNegative(TransactionIDLifetime - (MaxEpochAge + GatewayCallTimeout))
	// A node does not close a connection for whose handshake the client still waits.
	_ = nonNegative(ClientHandshakeTimeout - ClientDialTimeout)
	// A new peer does not count as dead because of one failed dial.
	_ = nonNegative(FirstContactTimeout - (SameSiteConnectTimeout + MaxPeerRedialDelay))
	// The queue that a row diff causes does not look like a loss.
	_ = nonNegative(DiffRetransmitTimeout - 4*max(SameSiteDiffDelay, CrossSiteDiffDelay))
	// Under any lag limit, a standby that has caught up does not count as behind.
	_ = nonNegative(MinLagLimit/2-MinCaughtUpLag) + nonNegative(DefaultLagLimit-MinLagLimit)
)
