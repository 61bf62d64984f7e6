// Package failover decides a site's role: fencing, switchover, promotion,
// rejoin, and when the lag limit applies.
//
// Its functions map a wire.SiteState and an Observation to the next state, which
// the control leader replicates before it takes effect. The state alone says
// which step is next, so any leader continues a procedure after a crash. The
// sites exchange only summaries of their replicated states, so a lost or repeated
// message changes nothing.
//
// Invariants:
//   - The timeline changes only while every shard has applied a fenced Mode and
//     has no transaction in doubt. A rejoin excepts the shards that an operator has
//     declared destroyed, and the transactions that only they could resolve. A site that becomes or stays the standby
//     excepts those that outage logs can stand for, after a handover or if the fork keeps its cut. After a loss
//     of commits, the fork is below every transaction in doubt, and exports them.
//   - Every fork keeps only whole transactions, and is at or above every cut that a standby has confirmed.
//   - A primary that has offered a handover accepts writes on its timeline again
//     only after the standby has replicated that it declines.
//   - A new primary accepts no write before each group has had the redundancy that P1 requires, unless an operator waives that.
//   - A promoted site accepts no write while the other site may serve under a read lease that it has granted.
//   - A primary that learns of a descendant or sibling timeline fences itself. So does one whose
//     standby has a part of its timeline that it lacks; it serves again only after a rejoin.
//   - A handover is offered only while every shard has accepted its standby's history.
//   - A site is the primary, and lifts its lag limit, only while the arbiter record that it knows says so.
//   - No automatic failover has an open-ended loss window.
//   - A newly initialized primary serves nothing until its standby has reported
//     that it is empty, or an operator has suspended the standby.
package failover

import (
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/site/arbiter"
)

// TransientError is a refusal whose cause can end without an operator.
type TransientError struct{ error }

// NewTransientError marks cause as transient.
func NewTransientError(cause error) TransientError { return TransientError{cause} }

// Shards aggregates the reports of a site's shard leaders.
type Shards struct {
	// PendingCount shards have not reported the current Mode; FirstPending is one
	// of them. The timestamps below are meaningful only if there are none.
	PendingCount int
	FirstPending kv.ShardID
	// Leaderless lists the shards without a live leader. No other field covers a destroyed shard.
	Leaderless     []kv.ShardID
	InDoubtCount   int
	LostBatchCount int
	// HasStaleBase means that some shard resolves nothing until it is refilled.
	HasStaleBase bool
	// IsStandbyDiskSpaceLow means that some shard of a primary accepts only deletes under an enforced limit, although the cut may advance.
	IsStandbyDiskSpaceLow bool
	// HasUnreadOutageLog means that some shard's leader does not read its open outage log, such as one whose rows end before that log.
	HasUnreadOutageLog bool
	// DamagedLogShards cannot reach the cut from their outage logs.
	DamagedLogShards []kv.ShardID
	Restored         RestoredGroups
	// Restore is set if Restored.ShardCount is not zero and NeedsRestoreComparison holds.
	Restore RestoreComparison
	// Histories and Recovered are set on a primary.
	Histories HistoryChecks
	Recovered Recovered
	// FetchingCount standby shards need or are fetching a row diff, and StagedCount have one.
	FetchingCount, StagedCount int
	// Floor is the lowest timestamp at which all of a standby's shards can be read or promoted.
	Floor kv.Timestamp
	// ResolvedTimestamp is the lowest resolved or received timestamp, which SlowestShard
	// has. A standby shard with a stale base counts as zero.
	ResolvedTimestamp kv.Timestamp
	SlowestShard      kv.ShardID
	// HasData means that some shard has a resolved or received timestamp, or a commit.
	HasData bool
	// Applied is a standby's lowest applied timestamp.
	Applied kv.Timestamp
	// AppliedWallTime precedes every commit above Applied on a standby, in Unix nanoseconds. It is zero if it is unknown.
	AppliedWallTime int64
	// EarliestWallTime precedes every commit above ResolvedTimestamp. ResolvedWallTime follows the issue of
	// ResolvedTimestamp, and of every visible cut that the standby has lost with its disks.
	EarliestWallTime, ResolvedWallTime int64
	LastCommit                         kv.Timestamp
	// RestoredUpTo is how far the shards that await the check of restored disks had every commit, or nil if none has reported.
	RestoredUpTo *uint64
}

// HasCut reports whether a standby with the given cut can be promoted.
func (s Shards) HasCut(cut kv.Timestamp) bool {
	return cut > 0 && s.ResolvedTimestamp >= max(cut, s.Floor)
}

// Redundancy describes the Raft groups that one lost disk could destroy or leave without a leader.
type Redundancy struct {
	// DeficientGroupCount groups have no majority of current replicas, or lack a voter that a working node will provide.
	DeficientGroupCount int
	// AwaitedNodes are the nodes whose replicas those groups need, in ascending order.
	AwaitedNodes []kv.NodeID
}

// Observation is what the control leader knows beyond the replicated state.
type Observation struct {
	Shards Shards
	// Rollback is set on a fenced primary.
	Rollback Rollback
	// Redundancy omits the shards that are pending.
	Redundancy Redundancy
	// GrowthObstacle says why the replica count of FindRequiredReplicaCount does not fit the site. It is empty otherwise.
	GrowthObstacle string
	// Cut is the replicated cut on a standby, and the confirmed cut on a primary.
	Cut kv.Timestamp
	// On a standby, PrimaryCut is the confirmed cut that the primary reports. PrimaryWatermark is zero, or at or above every earlier cut.
	PrimaryCut, PrimaryWatermark kv.Timestamp
	RecoveryOrder                RecoveryOrder
	// RemoteCut is the cut that a standby of this timeline reports, even if its history is another.
	RemoteCut kv.Timestamp
	// DivergedShards are the primary's HistoryChecks.DivergedShards, on either site.
	DivergedShards []uint32
	// IsInstallingRefills means that a standby is moving from one cut to the next.
	IsInstallingRefills bool
	// IsProposingCut means that a cut above Cut is being replicated.
	IsProposingCut bool
	// MayDeferForks means that a fenced site's pending shards are down or read their outage logs, and can fork later.
	MayDeferForks bool
	// Remote and RemoteMembers are the latest from the other site, or nil if it is silent.
	// RemoteMembers is also nil between the cross-site heartbeats that list them.
	Remote        *wire.SiteSummary
	RemoteMembers []*wire.Member
	LinkSilence   time.Duration
	// RemoteNodeSilence is a lower bound on the time since any node of a primary has reached this node, or a peer that has reported it.
	RemoteNodeSilence time.Duration
	Arbiters          Arbiters
	// HasLostAttachment is the result of that function for the sender of Remote.
	HasLostAttachment bool
	// RemoteUnreadyCount is the number of the standby's groups that could not take over now.
	RemoteUnreadyCount int
	// IsBehind means that the primary does not count this standby as caught up.
	IsBehind bool
	// IsStandbyEmpty means that no shard of the standby has received anything.
	IsStandbyEmpty bool
	Nodes          Nodes
	// MayWait means that the request being started is repeated after a TransientError.
	MayWait bool
	// Lag is a lower bound on the standby's lag. IsLagMeasured means that it is also an estimate.
	Lag           time.Duration
	IsLagMeasured bool
	LagLimit      time.Duration
	// StandbyStallTime is how long the visible cut has stood still below a primary's watermark, or Shards.IsStandbyDiskSpaceLow has been set.
	StandbyStallTime time.Duration
	// ProcedureTime is how long this leader has seen the current site procedure.
	ProcedureTime time.Duration
	// LeadershipTime is how long this leader has led.
	LeadershipTime time.Duration
	// LeadershipID is random. It stays the same only while one leader follows another without a pause: in the next term, unless a witness is enrolled.
	LeadershipID uint64
	// AnnouncementTime is how long this leader has seen the current wire.Suspension.AnnouncementId.
	AnnouncementTime time.Duration
	// RevocationTime is how long this leader has seen the current wire.RestoreClaim as revoked.
	RevocationTime time.Duration
	// LeaseGrantAge is a lower bound on the time since this site granted a read lease, once all shards have reported a fenced Mode.
	LeaseGrantAge time.Duration
	// LeaseWaitTime is how long this node has known wire.SiteState.LeaseWaitMs.
	LeaseWaitTime time.Duration
	// NextEpoch is above every epoch that this site has issued, or zero if unknown.
	NextEpoch kv.Epoch
	// EpochCeiling is the highest epoch that either site is known to have reserved.
	EpochCeiling kv.Epoch
	WallTime     time.Time
	// FinishedTombstones is the tombstone state that the collector has found may end, or NONE.
	FinishedTombstones wire.Timeline_TombstoneState
	// Random returns the ID for a new timeline.
	Random func() uint64
}

// transition builds the successor of a state. It copies the state on the first change.
type transition struct {
	Observation
	state     *wire.SiteState
	isChanged bool
}

// Advance returns the state that follows state, or nil if there is nothing to do.
func Advance(state *wire.SiteState, observation Observation) *wire.SiteState {
	t := &transition{Observation: observation, state: state}
	t.recordRemote()
	t.advanceVersion()
	t.advanceContinuation()
	t.advanceOtherSiteDetached()
	t.advanceArbitration()
	t.advanceOverride()
	t.advanceSuspension()
	t.maybeConfirmRestoreClaim()
	t.recordDrainedFence()
	t.recordRedundancy()
	t.advanceLeaseWait()
	t.advanceConfirmedCut()
	t.fenceForRecovery()
	t.fenceForLostHistory()
	if t.state.Remote != nil {
		t.reactToRemote()
	}
	t.advanceReinstatement()
	t.cancelReplacedRecovery()
	if procedure := t.state.SiteProcedure; procedure.GetState() == pb.Procedure_RUNNING {
		switch procedure.Kind {
		case pb.ProcedureKind_SWITCHOVER:
			t.advanceSwitchover()
		case pb.ProcedureKind_PROMOTE:
			t.advancePromotion()
		case pb.ProcedureKind_REJOIN:
			t.advanceRejoin()
		}
	}
	t.obeyRecord()
	t.advanceRestoreClaim()
	t.advanceLimit()
	t.advanceLagLimit()
	t.advanceAutoSuspension()
	t.clearStaleReads()
	t.advanceTombstones()
	t.advanceArchive()
	t.maintainRecord()
	if !t.state.HasStartedShards && t.Shards.PendingCount == 0 {
		t.edit().HasStartedShards = true
	}
	t.advanceAutoFailover()
	return t.getResult()
}

// Start checks request. It returns the procedure, and the state that starts it
// or nil if nothing changes. An error is a refusal, which can come with a state that announces the request.
func Start(state *wire.SiteState, request *pb.ProcedureRequest, observation Observation) (*wire.SiteState, *pb.Procedure, error) {
	t := &transition{Observation: observation, state: state}
	if request.Kind == pb.ProcedureKind_SWITCHOVER && t.isTakingOver() {
		// The request is for the opposite direction, so it does not repeat the running procedure.
		return nil, nil, TransientError{fmt.Errorf("site %q is still taking over in the previous switchover", state.Site)}
	}
	if request.Kind == pb.ProcedureKind_PROMOTE && t.getRole() == wire.Role_ROLE_PRIMARY {
		if err := t.requireCurrentPrimary(); err != nil {
			return nil, nil, TransientError{fmt.Errorf("site %q was the primary, but %w", state.Site, err)}
		}
	}
	if request.Kind == pb.ProcedureKind_PROMOTE && t.isRunning(request.Kind) {
		if t.addOverride(request); request.AllowFewerReplicas {
			return t.allowFewerReplicas(request)
		}
		return t.getResult(), t.state.SiteProcedure, nil
	}
	// A rejoin that still waits for its shards can be told that some are destroyed.
	if t.isRunning(request.Kind) && (len(request.Nodes) == 0 || !t.getRole().IsPrimary()) {
		return nil, state.SiteProcedure, nil
	}
	if err := t.requireNoSecondWriter(request.Kind); err != nil {
		return nil, nil, err
	}
	if err := t.requireAttachment(request.Kind); err != nil {
		return nil, nil, err
	}
	if err := t.requireExclusiveClaim(request); err != nil {
		return nil, nil, err
	}
	var start func(*pb.ProcedureRequest) (*pb.Procedure, error)
	switch request.Kind {
	case pb.ProcedureKind_SUSPEND_STANDBY:
		start = t.suspendStandby
	case pb.ProcedureKind_RECORD_SUSPENSION:
		start = t.recordSuspension
	case pb.ProcedureKind_RESUME_STANDBY:
		start = t.resumeStandby
	case pb.ProcedureKind_ATTACH_STANDBY:
		start = t.attachStandby
	case pb.ProcedureKind_SWITCHOVER:
		start = t.startSwitchover
	case pb.ProcedureKind_PROMOTE:
		start = t.startPromotion
	case pb.ProcedureKind_REJOIN:
		start = t.startRejoin
	case pb.ProcedureKind_FINALIZE_UPGRADE:
		start = t.finalizeBothSites
	case pb.ProcedureKind_ADD_WITNESS:
		start = t.addWitness
	case pb.ProcedureKind_REMOVE_WITNESS:
		start = t.removeWitness
	case pb.ProcedureKind_RECORD_OTHER_SITE_DETACHED:
		start = t.recordOtherSiteDetached
	case pb.ProcedureKind_DISCARD_COMMIT_ARCHIVE:
		start = t.discardCommitArchive
	default:
		return nil, nil, fmt.Errorf("procedure kind %v is not supported", request.Kind)
	}
	procedure, err := start(request)
	isAnnounced := t.state.Suspension.GetAnnouncementId() != state.Suspension.GetAnnouncementId() ||
		t.state.DeploymentVersion != state.DeploymentVersion || !proto.Equal(t.state.Arbitration, state.Arbitration)
	if err != nil && isAnnounced {
		return t.state, nil, err
	} else if err != nil {
		return nil, nil, err
	}
	t.maybeCreateRecord()
	t.advanceOverride()
	procedure.Kind, procedure.RequestId = request.Kind, request.RequestId
	return t.getResult(), procedure, nil
}

// Summarize returns what the other site needs to know about state.
func Summarize(state *wire.SiteState) *wire.SiteSummary {
	summary := &wire.SiteSummary{
		Version: state.SummaryVersion, Role: state.Mode.Role, Timelines: state.Timelines,
		Control: state.Control, ReplicaCount: state.GetEffectiveReplicaCount(), LimitState: state.LimitState,
		Fence: state.Fence, DeclinedHandover: state.DeclinedHandover, KnownRejoinId: state.Remote.GetRejoinId(),
		DeploymentVersion: state.DeploymentVersion, LagLimit: state.LagLimit,
		InstanceId: state.InstanceId, RemovedNodes: state.RemovedNodes, Suspension: state.Suspension,
		KnownLagLimitAnnouncement: state.Remote.GetLagLimit().GetAnnouncement(),
		AttachmentCount:           state.Attachment.GetCount(),
	}
	summary.Vote = arbiter.GetVote(state.Arbitration)
	summary.ExportHolders = state.ExportHolders
	summary.RecoveryHold = state.RecoveryHold
	summary.OutageLogShardCount, summary.EvacuatedNodes = state.CountOutageLogShards(), state.ListEvacuatedNodes()
	summary.AutoFailover, summary.HasCopiedVote = state.AutoFailover, state.HasCopiedVote
	summarizeRedundancy(state, summary)
	if count := state.Attachment.GetRemoteCount(); count > 0 {
		summary.KnownAttachmentCount, summary.KnownInstanceId = count, state.Attachment.InstanceId
	}
	switch t := (&transition{state: state}); {
	case t.isRunning(pb.ProcedureKind_PROMOTE) && state.Mode.Role.IsStandby():
		summary.PromotionId = state.SiteProcedure.Id
	case t.isRunning(pb.ProcedureKind_REJOIN) && state.Mode.Role.IsPrimary():
		summary.RejoinId = state.SiteProcedure.Id
	}
	return summary
}

// StampSummary gives next, the successor of current, a new summary version if
// its summary differs. The other site acts on a summary only if its version is new.
func StampSummary(current, next *wire.SiteState) {
	if !proto.Equal(Summarize(next), Summarize(current)) {
		next.SummaryVersion = next.Version
	}
}

func (t *transition) edit() *wire.SiteState {
	if !t.isChanged {
		t.state, t.isChanged = t.state.CloneSuccessor(), true
	}
	return t.state
}

func (t *transition) getResult() *wire.SiteState {
	if !t.isChanged {
		return nil
	}
	return t.state
}

func (t *transition) getRole() wire.Role { return t.state.Mode.Role }

func (t *transition) isLocalNode(node uint32) bool {
	return t.state.FindMember(node).GetSite() == t.state.Site
}

// setRole starts a new Mode, which no shard has applied yet.
func (t *transition) setRole(role wire.Role) {
	state := t.edit()
	state.Mode.Version++
	state.Mode.Role, state.Fence = role, nil
	t.Shards.PendingCount = len(state.Shards)
}

// enterTimeline replaces the history. The shards fork at forkTimestamp.
func (t *transition) enterTimeline(role wire.Role, timelines []*wire.Timeline, forkTimestamp kv.Timestamp) {
	fence := t.state.Fence
	t.setRole(role)
	state := t.edit()
	state.Timelines = timelines
	t.endRedundancyWait()
	state.Mode.Timeline, state.Mode.ForkTimestamp = timelines[len(timelines)-1].Id, uint64(forkTimestamp)
	state.Mode.ExportsPrepares = len(state.DestroyedShards) > 0 || fence.GetHasRecoveredShards()
	state.RecoveryHold, state.RequiredCut = nil, min(state.RequiredCut, uint64(forkTimestamp))
	// LostNodes stays until the procedure ends, so that a removal can distinguish destroyed shards from unreported ones.
	state.DestroyedShards = nil
	state.SiteProcedure.Timeline, state.SiteProcedure.ForkTimestamp = state.Mode.Timeline, state.Mode.ForkTimestamp
}

// isDrained reports whether every shard has applied a fenced Mode and has no transaction in doubt.
func (t *transition) isDrained() bool {
	isFenced := t.getRole() == wire.Role_ROLE_FENCED_PRIMARY || t.getRole() == wire.Role_ROLE_FENCED_STANDBY
	return isFenced && t.Shards.PendingCount == 0 && t.Shards.InDoubtCount == 0
}

func (t *transition) isRunning(kind pb.ProcedureKind) bool {
	return t.state.SiteProcedure.GetState() == pb.Procedure_RUNNING && t.state.SiteProcedure.Kind == kind
}

// beginProcedure replaces the site procedure. plan is the message of a dry run.
func (t *transition) beginProcedure(kind pb.ProcedureKind, plan string) *pb.Procedure {
	state := t.edit()
	state.SiteProcedure = &pb.Procedure{Id: state.Version, Kind: kind, State: pb.Procedure_RUNNING, Message: plan}
	state.LostNodes, state.DestroyedShards, t.ProcedureTime = nil, nil, 0
	return state.SiteProcedure
}

func (t *transition) finishProcedure(result pb.Procedure_State, format string, arguments ...any) {
	state := t.edit()
	procedure := state.SiteProcedure
	state.LostNodes, state.DestroyedShards = nil, nil
	procedure.State, procedure.Message = result, fmt.Sprintf(format, arguments...)
}

// newSuccess returns a procedure that has finished in one step.
func newSuccess(format string, arguments ...any) *pb.Procedure {
	return &pb.Procedure{State: pb.Procedure_SUCCEEDED, Message: fmt.Sprintf(format, arguments...)}
}

// recordRemote replicates the other site's summary and members.
func (t *transition) recordRemote() {
	if t.Remote != nil && !isSameSummary(t.Remote, t.state.Remote) {
		t.edit().Remote = t.Remote
	}
	t.recordInstance()
	t.recordAttachmentCounts()
	isEqual := func(left, right *wire.Member) bool {
		return left.Id == right.Id && left.Site == right.Site && left.PeerAddress == right.PeerAddress &&
			left.RemotePeerAddress == right.RemotePeerAddress && left.ClientAddress == right.ClientAddress
	}
	if len(t.RemoteMembers) > 0 && !slices.EqualFunc(t.RemoteMembers, t.state.ListMembers(false), isEqual) {
		t.edit().Members = slices.Concat(t.state.ListMembers(true), t.RemoteMembers)
	}
}

func (t *transition) requirePrimary() error {
	if t.getRole() != wire.Role_ROLE_PRIMARY {
		return fmt.Errorf("site %q is %s, and this procedure runs on the primary", t.state.Site, describeRole(t.getRole()))
	}
	return nil
}

func (t *transition) requireLink() error {
	if t.state.Remote == nil || t.LinkSilence >= timing.LinkTimeout {
		return fmt.Errorf("site %q has heard nothing from the other site for more than %v", t.state.Site, timing.LinkTimeout)
	}
	return nil
}

func (t *transition) requireShardLeaders() error {
	if shards := t.Shards.Leaderless; len(shards) > 0 {
		return fmt.Errorf("%d shards of site %q have no leader, shard %d among them", len(shards), t.state.Site, shards[0])
	}
	if t.Shards.PendingCount > 0 {
		return fmt.Errorf("%d shards of site %q have not applied its role yet, shard %d among them", t.Shards.PendingCount, t.state.Site, t.Shards.FirstPending)
	}
	return nil
}

func describeRole(role wire.Role) string {
	switch role {
	case wire.Role_ROLE_PRIMARY:
		return "the primary"
	case wire.Role_ROLE_STANDBY:
		return "the standby"
	default:
		return "fenced"
	}
}
