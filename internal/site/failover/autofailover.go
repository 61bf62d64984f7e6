package failover

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/site/arbiter"
)

// An automatic failover is a promotion and a rejoin that the sites start by themselves. The arbiter record and the
// read lease make it safe, as they do for an operator. The conditions here only keep it from losing commits needlessly or without a bound.

// advanceAutoFailover acts only on a state that no other step has changed, because Observation describes that one.
func (t *transition) advanceAutoFailover() {
	switch t.recordAutoFailoverPolicy(); {
	case t.isChanged || t.isChangingRole():
	case (t.getRole() == wire.Role_ROLE_STANDBY || t.hasClaimedHandover()) && t.isPrimaryLost() && t.requireArmed() == nil:
		t.startAutomatically(&pb.ProcedureRequest{Kind: pb.ProcedureKind_PROMOTE, Force: true, AllowFewerReplicas: t.allowsFewerReplicas()})
	case t.wasReplacedAutomatically():
		t.startAutomatically(&pb.ProcedureRequest{Kind: pb.ProcedureKind_REJOIN})
	}
}

// isChangingRole is false in the switchover of an old primary, which cannot end once the new one is lost.
func (t *transition) isChangingRole() bool {
	return wire.IsRunning(t.state.SiteProcedure) && (!t.isRunning(pb.ProcedureKind_SWITCHOVER) || t.isTakingOver())
}

// startAutomatically passes request through every check of an operator's command. A refusal changes nothing.
func (t *transition) startAutomatically(request *pb.ProcedureRequest) {
	if next, procedure, err := Start(t.state, request, t.Observation); err == nil && next != nil {
		procedure.IsAutomatic = true
		t.state, t.isChanged = next, true
	}
}

// recordAutoFailoverPolicy replicates the settings of this site's nodes, so that the other site still has them when this one is lost.
func (t *transition) recordAutoFailoverPolicy() {
	policy := t.combineLocalSettings()
	if proto.Equal(policy, t.state.AutoFailover) {
		return
	}
	// A silent node may have stricter settings, so only turning the policy off does not wait for it.
	if policy == nil || !slices.ContainsFunc(t.Nodes.Silent, func(node kv.NodeID) bool { return t.isLocalNode(uint32(node)) }) {
		t.edit().AutoFailover = policy
	}
}

// combineLocalSettings returns nil unless every live node of this site has auto_failover_delay.
func (t *transition) combineLocalSettings() *wire.AutoFailoverPolicy {
	delayMs, allowsFewerReplicas := uint64(0), true
	for _, node := range t.Nodes.Live {
		if !t.isLocalNode(node.Node) {
			continue
		}
		if node.AutoFailoverDelayMs == 0 {
			return nil
		}
		delayMs, allowsFewerReplicas = max(delayMs, node.AutoFailoverDelayMs), allowsFewerReplicas && node.AllowsFewerReplicas
	}
	if delayMs == 0 {
		return nil
	}
	return &wire.AutoFailoverPolicy{DelayMs: delayMs, AllowsFewerReplicas: allowsFewerReplicas}
}

// getAutoFailoverDelay returns the longer delay of the two sites, or zero if neither has one.
func (t *transition) getAutoFailoverDelay() time.Duration {
	return time.Duration(max(t.state.AutoFailover.GetDelayMs(), t.state.Remote.GetAutoFailover().GetDelayMs())) * time.Millisecond
}

func (t *transition) allowsFewerReplicas() bool {
	return t.state.AutoFailover.GetAllowsFewerReplicas() && t.state.Remote.GetAutoFailover().GetAllowsFewerReplicas()
}

// isPrimaryLost reports whether neither this standby nor the witness has heard any node of the primary for the delay.
// The control leader's messages alone would not do: a site with hanging disks has no leader, and recovers with all of its commits.
func (t *transition) isPrimaryLost() bool {
	delay := t.getAutoFailoverDelay()
	witnessSilence := time.Duration(t.Arbiters.Witness.GetOtherSiteSilenceMs()) * time.Millisecond
	return delay != 0 && min(t.LinkSilence, t.RemoteNodeSilence, witnessSilence) >= delay
}

// requireArmed returns why this standby would not take over from a lost primary.
func (t *transition) requireArmed() error {
	switch requiredCount := FindRequiredReplicaCount(t.state); {
	case t.state.AutoFailover == nil:
		return fmt.Errorf("not every node of site %q runs with auto_failover_delay", t.state.Site)
	case t.state.Remote.GetAutoFailover() == nil:
		return errors.New("not every node of the other site is known to run with auto_failover_delay")
	case requiredCount > 0 && !t.allowsFewerReplicas():
		return fmt.Errorf("it needs the primary's %d replicas per shard, or allow_fewer_replicas = true on every node", requiredCount)
	case t.isChangingRole():
		return errors.New("the site has not finished its last change of role")
	case !t.mayWitnessAcceptClaim():
		return errors.New("no witness votes with this site")
	}
	return cmp.Or(t.requireNoSecondWriter(pb.ProcedureKind_PROMOTE), t.requireAttachment(pb.ProcedureKind_PROMOTE),
		t.requirePromotable(), t.requireBoundedLoss())
}

// requireBoundedLoss refuses a standby that could lack more than the commits of the last lag limit.
func (t *transition) requireBoundedLoss() error {
	relation, _ := t.compareWithRemote()
	isHistoryInDoubt := len(t.DivergedShards) > 0 || t.state.RecoveryHold != nil || t.state.Remote.GetFence().GetCause() == wire.Fence_LOST_HISTORY
	switch {
	case relation != same || !t.state.Remote.Role.IsPrimary() && !t.hasClaimedHandover() || isHistoryInDoubt:
		return errors.New("the other site is not a primary with the same history")
	case len(t.Nodes.RestoredProcessIDs) > 0:
		return errors.New("the primary has not checked the restored disks of this site")
	case t.computeLossWindow().Bound == pb.LossWindow_OPEN_ENDED:
		return errors.New("the loss would have no bound, because the primary's lag limit is not known to be in force")
	}
	return nil
}

// recheckAutomaticPromotion runs before the running promotion makes its claim, and again before it uses it.
// The witness may have accepted the primary's suspension first, and the next claim would then replace a site that has continued alone.
func (t *transition) recheckAutomaticPromotion() error {
	if !t.state.SiteProcedure.IsAutomatic || t.state.SiteProcedure.Timeline != 0 {
		return nil
	}
	if hasClaimed := t.hasUnusedClaim() || t.getProposal() != nil; !hasClaimed && !t.isPrimaryLost() {
		return errors.New("the automatic failover was cancelled, because the primary no longer counts as lost")
	}
	if err := t.requireBoundedLoss(); err != nil {
		return fmt.Errorf("the automatic failover was cancelled: %w", err)
	}
	return nil
}

// maybeRecordAutoFailover marks the timeline that the running promotion has just started.
func (t *transition) maybeRecordAutoFailover() {
	if procedure := t.state.SiteProcedure; procedure.IsAutomatic {
		t.editCurrentTimeline().AutoFailover = &pb.AutoFailover{
			UnixMs: t.WallTime.UnixMilli(), PromotedSite: t.state.Site, ReplacedSite: t.state.GetOtherSiteName(),
			DelayMs: uint64(t.getAutoFailoverDelay().Milliseconds()), LossWindow: procedure.LossWindow.CloneVT(),
		}
	}
}

// wasReplacedAutomatically reports whether this site has met the primary that an automatic failover has put in its place.
// After a switchover, that is a sibling, or the site that has taken the handover and has returned during this one's automatic promotion.
func (t *transition) wasReplacedAutomatically() bool {
	cause, procedure := t.state.Fence.GetCause(), t.state.SiteProcedure
	if cause != wire.Fence_SUPERSEDED && cause != wire.Fence_SIBLING || t.Remote.GetRole() != wire.Role_ROLE_PRIMARY {
		return false
	}
	commonCount := countCommonTimelines(t.state.Timelines, t.state.Remote.Timelines)
	own, remote := t.state.Timelines[commonCount:], t.state.Remote.Timelines[commonCount:]
	switch {
	case len(remote) == 0:
		return false
	case cause == wire.Fence_SIBLING:
		return len(own) == 1 && own[0].Lossless && remote[0].AutoFailover != nil && !arbiter.IsHolder(t.state)
	default:
		hasFailedPromotion := procedure.GetIsAutomatic() && procedure.Kind == pb.ProcedureKind_PROMOTE && procedure.Timeline == 0
		return len(own) == 0 && (remote[0].AutoFailover != nil || remote[0].Lossless && hasFailedPromotion)
	}
}

// DescribeAutoFailover returns nil unless all nodes of either site have auto_failover_delay.
func DescribeAutoFailover(state *wire.SiteState, observation Observation) *pb.AutoFailoverStatus {
	t := &transition{Observation: observation, state: state}
	delay := t.getAutoFailoverDelay()
	if delay == 0 {
		return nil
	}
	status := &pb.AutoFailoverStatus{DelayMs: uint64(delay.Milliseconds())}
	if !t.getRole().IsStandby() {
		return status
	}
	if err := t.requireArmed(); err != nil {
		status.Obstacle = err.Error()
	}
	status.Armed = status.Obstacle == ""
	return status
}
