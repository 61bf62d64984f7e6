package control

import (
	"fmt"
	"slices"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/version"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/multiraft"
	"github.com/jinhai-freight/plimsoll/internal/storage/wal"
)

// Until Config.StartGate opens, the agent gets no events or, if the whole site waits, proposes no state.
// This file has what it does for operators meanwhile.

func (n *nodeView) isHeld() bool { return n.config.StartGate != nil && !n.config.StartGate.IsOpen() }

// ExpireCalls takes the position of Tick until the node may run.
func (a *Agent) ExpireCalls() {
	a.maybeRefuseForStartWait()
	a.calls.retryCalls(0)
}

// maybeRefuseForStartWait names the cause to calls that find no control leader while nodes wait for their observers.
// It allows the other nodes of a cold start, or an election, the time of one call.
func (a *Agent) maybeRefuseForStartWait() {
	for _, call := range slices.Clone(a.calls.pending) {
		request, hasWaited := call.request, a.env.Now() >= call.deadline || a.isHeld() && a.env.Now() >= timing.ProcedureCallTimeout
		if !hasWaited || usesOverride(request) || request.ProcedureId != 0 || !a.isHeld() && a.getControlLeader() != 0 {
			continue
		}
		if predicate, nextStep := wire.DescribeStartWait(a.GetStatus()); predicate != "" {
			a.calls.completeCall(&wire.ProcedureReply{RequestId: request.RequestId, Procedure: &pb.Procedure{
				Kind: request.Kind, RequestId: request.RequestId, State: pb.Procedure_FAILED, NeedsOverride: true,
				Message: fmt.Sprintf("site %q %s: %s", a.state.Site, predicate, nextStep),
			}})
		}
	}
}

// minRecoveryVersionGap is less than a re-formed control group adds to the state version, and more than a site ever uses.
const minRecoveryVersionGap = 1 << 32

// MarkMissedRecovery returns nil unless newer shows that `node recover` has continued the primary without this node.
// Otherwise it returns newer with the marks that make the node's replicas wait for all of their voters. Two lost nodes
// would else get a survivor's approval for their intact disks, lose contact with it, and elect leaders of the old groups.
func (a *Agent) MarkMissedRecovery(newer *wire.SiteState) []wal.Metadata {
	if !hasMissedRecovery(a.config.Self, a.state, newer) {
		return nil
	}
	return append(multiraft.MarkRestored(a.log).Metadata, encodeSnapshot(knownStateKey, &wire.ControlSnapshot{State: newer}))
}

func hasMissedRecovery(self kv.NodeID, stored, newer *wire.SiteState) bool {
	missed := newer.Timelines[min(len(stored.Timelines), len(newer.Timelines)):]
	mayHaveContinued := newer.Version-stored.Version >= minRecoveryVersionGap ||
		newer.Fence.GetIsRecovery() && !stored.Fence.GetIsRecovery() ||
		slices.ContainsFunc(missed, func(timeline *wire.Timeline) bool { return !timeline.Lossless })
	// A failover or a switchover has those signs too. Deployment version 5 records the difference.
	hasRecovered := mayHaveContinued &&
		(!stored.HasStoredVersion(version.V5) || newer.LastRecoveryVersion > stored.Version || newer.InstanceId != stored.InstanceId)
	// A survivor that restarts during the command is like one that was cut off. If it distrusted
	// its disk, each shard that it shares with one lost node would lose its majority too.
	hasMissedOnlyRecoveries := !slices.ContainsFunc(missed, func(timeline *wire.Timeline) bool { return !timeline.IsRollback })
	isSurvivor := stored.HasStoredVersion(version.V4) && hasMissedOnlyRecoveries && newer.IsRecoverySurvivor(self)
	return hasRecovered && !isSurvivor && !isStandby(stored) && !isStandby(newer)
}

// maybeRecordRecovery sets LastRecoveryVersion in next, the successor of current, if that shows a shard's
// recovery or a lost history, or ends one. The recovery of the control group sets it in applyRecord.
func maybeRecordRecovery(current, next *wire.SiteState) {
	isRecovering := func(state *wire.SiteState) bool {
		return state.Fence.FollowsRecovery() || state.Fence.GetCause() == wire.Fence_LOST_HISTORY || len(state.LostNodes)+len(state.DestroyedShards) > 0
	}
	isSameFormation := func(left, right *wire.Formation) bool { return left.Shard == right.Shard && left.Term == right.Term }
	isRollback := next.Mode.Timeline != current.Mode.Timeline && next.Timelines[len(next.Timelines)-1].IsRollback
	if next.HasStoredVersion(version.V5) && (isRecovering(current) != isRecovering(next) || isRollback || !slices.EqualFunc(current.Formations, next.Formations, isSameFormation)) {
		next.LastRecoveryVersion = next.Version
	}
}

func usesOverride(request *pb.ProcedureRequest) bool {
	return (request.AllowUnreportedLoss || request.EndsStartWait) && !request.DryRun
}

func (a *Agent) maybeOverrideStartWait(request *pb.ProcedureRequest) {
	if a.config.StartGate != nil && usesOverride(request) {
		a.config.StartGate.Override()
	}
}

func (a *Agent) maybeGiveUpObservers(request *pb.ReformGroupsRequest) {
	if a.config.StartGate == nil || request.DryRun && !request.EndsStartWait {
		return
	}
	if a.config.StartGate.GiveUpNodes(request.LostNodes); request.AllowUnreportedLoss {
		a.config.StartGate.Override()
	}
}

func (a *Agent) addStartWaits(status *pb.SiteStatus) {
	if a.config.StartGate == nil {
		return
	}
	if status.WaitingNodes = a.config.StartGate.ListWaitingNodes(); !a.isHeld() {
		return
	}
	status.Available, status.FenceReason = false, fmt.Sprintf("node %d %s", a.config.Self, wire.UnvouchedDiskReason)
	if slices.ContainsFunc(status.WaitingNodes, func(waiting *pb.WaitingNode) bool {
		return waiting.Id == status.NodeId && len(waiting.AwaitedObservers) == 0
	}) {
		status.FenceReason = fmt.Sprintf("node %d waits for a disk to sync its start", a.config.Self)
	}
	if wire.IsRunning(status.SiteProcedure) {
		status.SiteProcedure = withMessage(status.SiteProcedure, status.FenceReason)
	}
	if a.config.StartGate.MayRun() {
		return
	}
	// The failure detector does not run yet.
	for _, node := range status.Nodes {
		node.BinaryVersion = max(node.BinaryVersion, status.DeploymentVersion)
		node.Alive = node.Id == status.NodeId || !slices.ContainsFunc(status.WaitingNodes, func(waiting *pb.WaitingNode) bool {
			return slices.Contains(waiting.AwaitedObservers, node.Id)
		})
	}
}
