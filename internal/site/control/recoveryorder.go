package control

import (
	"errors"
	"fmt"
	"slices"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/site/failover"
	"github.com/jinhai-freight/plimsoll/internal/site/placement"
)

// startRecoveryOrder starts or renews the order of request.
func (a *Agent) startRecoveryOrder(request *pb.ReformGroupsRequest) {
	// A running node answers surveys itself, and may host voters. If it counted as lost, a partition would let the minority recover their groups.
	lostNodes := slices.DeleteFunc(slices.Clone(request.LostNodes), func(node uint32) bool { return a.detector.HasAnswered(kv.NodeID(node)) })
	a.env.Logger().Warn("an operator has declared nodes lost", "nodes", request.LostNodes, "silent_nodes", lostNodes)
	if a.lifecycle.orderExpiry = a.env.Now() + timing.QuorumRecoveryOrderLifetime; request.AllowUnreportedLoss {
		a.recoveryOverrideExpiry = a.lifecycle.orderExpiry
	}
	declaredNodes := slices.Concat(request.LostNodes, request.ActiveLostNodes)
	a.givenUpNodes, a.givenUpNodesExpiry = append(placement.Subtract(a.givenUpNodes, declaredNodes), declaredNodes...), a.lifecycle.orderExpiry
	order := &wire.QuorumRecoveryOrder{LostNodes: lostNodes, IsNew: a.recordRecoveryRequest(request.RequestId)}
	if a.lifecycle.mustKeepCut = request.PrecedesRemoval && isStandby(a.state); a.lifecycle.mustKeepCut {
		a.host.Receive(a.config.Self, order)
	} else {
		a.env.Send(a.config.Self, order)
	}
	if a.lifecycle.group == nil && len(placement.Subtract(a.state.Control.Nodes, request.LostNodes)) == 0 && a.getControlLeader() == 0 {
		a.lifecycle.createGroup()
	}
}

// describeRecoveryOrder returns failover.Observation.RecoveryOrder.
func (n *nodeView) describeRecoveryOrder() failover.RecoveryOrder {
	return failover.RecoveryOrder{
		HasSilentMajority:    n.state.Fence.FollowsRecovery() && n.detector.HasSilentMajority(),
		AllowsUnreportedLoss: n.env.Now() < n.recoveryOverrideExpiry,
		GivenUpNodes:         n.listGivenUpNodes(),
	}
}

// listGivenUpNodes returns all of the site's nodes unless this one has an order, because others may have recovered without any of them.
func (n *nodeView) listGivenUpNodes() (nodes []uint32) {
	if n.env.Now() < n.givenUpNodesExpiry {
		return n.givenUpNodes
	}
	for _, node := range n.state.ListLocalNodes() {
		nodes = append(nodes, uint32(node))
	}
	return nodes
}

func (a *Agent) checkRecovery(request *pb.ReformGroupsRequest, plan *pb.ReformGroupsResponse) error {
	if isStandby(a.state) {
		return a.checkStandbyRecovery(request, func(node kv.NodeID) bool { return !a.detector.HasAnswered(node) })
	}
	return a.checkPrimaryRecovery(request, plan)
}

func (a *Agent) checkStandbyRecovery(request *pb.ReformGroupsRequest, isSilent func(kv.NodeID) bool) error {
	if request.PrecedesRemoval && a.needsControlRecovery(request.LostNodes) && a.wouldRecoveryEndCut() {
		return fmt.Errorf("site %q cannot prove its confirmed cut without the nodes %v, so it could not be promoted until it has caught up with the primary: "+
			"start them and repeat the command, or pass --force to give that cut up", a.state.Site, request.LostNodes)
	}
	return failover.CheckStandbyRecoveryOrder(a.state, isSilent, request.AllowUnreportedLoss)
}

// needsControlRecovery reports whether this node would re-form the control group without lostNodes.
func (a *Agent) needsControlRecovery(lostNodes []uint32) bool {
	if a.lifecycle.group == nil {
		return len(placement.Subtract(a.state.Control.Nodes, lostNodes)) == 0
	}
	voters := a.lifecycle.group.replica.AppliedPosition().Voters
	survivors := slices.DeleteFunc(slices.Clone(voters), func(voter uint64) bool { return slices.Contains(lostNodes, uint32(kv.NodeOfReplica(voter))) })
	return len(survivors) <= len(voters)/2
}

// checkPrimaryRecovery refuses an order that would re-form groups of a primary which could not serve afterwards.
func (a *Agent) checkPrimaryRecovery(request *pb.ReformGroupsRequest, plan *pb.ReformGroupsResponse) error {
	order := failover.RecoveryOrder{
		HasSilentMajority: a.detector.HasSilentMajority() || plan.ControlGroup, AllowsUnreportedLoss: request.AllowUnreportedLoss,
	}
	var remote *wire.SiteSummary
	if a.link.getSilence(a.env.Now()) < timing.LinkTimeout {
		remote = a.link.heartbeat.Summary
	}
	mayRecoverShards := len(plan.MinorityShards) > 0 || len(request.LostNodes) == 0
	if !mayRecoverShards && !plan.ControlGroup {
		return nil
	}
	if a.mayHaveMissedAttachment() {
		return errors.New(failover.DescribeRecoveryRefusal("the survivors know no standby, but may have missed its attachment. "+
			"If the other site was never attached, stop it, delete it from the configuration file and restart them", true))
	}
	return failover.CheckRecoveryOrder(a.state, remote, order, mayRecoverShards)
}

// mayHaveMissedAttachment reports whether the state lacks a site that the configuration file has, or that sends to this node.
func (n *nodeView) mayHaveMissedAttachment() bool {
	return !n.state.HasOtherSite() && (n.config.InitialState.HasOtherSite() || n.link.unknownSite != "")
}
