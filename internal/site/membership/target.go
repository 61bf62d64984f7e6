package membership

import (
	"errors"
	"fmt"
	"slices"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/config"
	"github.com/jinhai-freight/plimsoll/internal/site/placement"
)

// startMembershipChange plans the placement that request leads to. It replaces
// the target of a running change, so that an operator can get past a node that failed meanwhile.
func startMembershipChange(state *wire.SiteState, request *pb.ProcedureRequest, deadNodes []uint32) (*wire.SiteState, *pb.Procedure, error) {
	next := state.CloneSuccessor()
	target := continueRemoval(next.MembershipTarget)
	var err error
	switch request.Kind {
	case pb.ProcedureKind_ADD_NODES:
		err = addMembers(next, target, request.Nodes)
	case pb.ProcedureKind_REMOVE_NODES:
		err = markLeaving(next, target, request.Nodes, placement.Subtract(deadNodes, request.RunningNodes))
	default:
		// A lower count than a promoted site waits for is the operator's choice.
		next.ReplicaCount, next.RequiredReplicaCount = request.ReplicaCount, min(next.RequiredReplicaCount, request.ReplicaCount)
	}
	if err != nil {
		return nil, nil, err
	}
	nodes := slices.DeleteFunc(next.ListLocalNodes(), func(node kv.NodeID) bool { return slices.Contains(target.Leaving, uint32(node)) })
	if next.ReplicaCount < 1 || next.ReplicaCount > config.MaxReplicaCount {
		return nil, nil, fmt.Errorf("the replica count is %d, and must be from 1 to %d", next.ReplicaCount, config.MaxReplicaCount)
	}
	if err := config.CheckNodeCount(state.Site, len(nodes), int(next.ReplicaCount)); err != nil {
		return nil, nil, err
	}
	// A dead member whose replicas have been moved away must not hold up the change.
	replicaCounts := countReplicas(state.Shards)
	usable := slices.DeleteFunc(slices.Clone(nodes), func(node kv.NodeID) bool {
		isNamed := slices.ContainsFunc(request.Nodes, func(named *pb.NodeDescription) bool { return named.Id == uint32(node) })
		return slices.Contains(deadNodes, uint32(node)) && replicaCounts[node] == 0 && !isNamed
	})
	if len(usable) >= max(int(next.ReplicaCount), len(state.Control.Nodes)) {
		nodes = usable
	}
	setMembershipTarget(state, next, target, nodes, request)
	return next, next.MembershipProcedure, nil
}

// setMembershipTarget completes target with a placement on nodes, and starts its procedure in next, the successor of state.
func setMembershipTarget(state, next *wire.SiteState, target *wire.MembershipTarget, nodes []kv.NodeID, request *pb.ProcedureRequest) {
	domains := placement.GetFailureDomains(next)
	target.EffectiveReplicaCount = min(state.GetEffectiveReplicaCount(), next.ReplicaCount)
	target.Shards = placement.Rebalance(state.Shards, nodes, domains, int(next.ReplicaCount))
	target.Control = placement.PlaceControlGroup(state.Control, nodes, domains, placement.CountControlReplicas(next.ReplicaCount))
	next.MembershipTarget = target
	next.MembershipProcedure = &pb.Procedure{
		Id: next.Version, Kind: request.Kind, RequestId: request.RequestId, State: pb.Procedure_RUNNING,
		Message: fmt.Sprintf("site %q copies %d replicas, to have %d per shard on nodes %v",
			state.Site, placement.CountCopies(state.Shards, target.Shards), next.ReplicaCount, nodes),
	}
}

func addMembers(state *wire.SiteState, target *wire.MembershipTarget, nodes []*pb.NodeDescription) error {
	members, err := wire.NewMembers(nodes)
	if err != nil {
		return err
	}
	for _, member := range members {
		existing := state.FindMember(member.Id)
		if member.Site != state.Site || existing != nil && existing.Site != state.Site {
			return fmt.Errorf("node %d does not belong to site %q", member.Id, state.Site)
		}
		if existing == nil {
			state.Members = append(state.Members, member)
		} else {
			existing.PeerAddress, existing.RemotePeerAddress, existing.ClientAddress = member.PeerAddress, member.RemotePeerAddress, member.ClientAddress
			existing.FailureDomain = member.FailureDomain
		}
		target.Leaving, target.Lost = placement.Subtract(target.Leaving, []uint32{member.Id}), placement.Subtract(target.Lost, []uint32{member.Id})
	}
	return nil
}

// markLeaving ignores a node that is no member, so that a finished removal can be repeated.
// Naming a dead node gives up its disk. The later silence of a node that was running does not.
func markLeaving(state *wire.SiteState, target *wire.MembershipTarget, nodes []*pb.NodeDescription, deadNodes []uint32) error {
	if len(nodes) == 0 {
		return errors.New("the request names no node")
	}
	for _, node := range nodes {
		member := state.FindMember(node.Id)
		if member != nil && member.Site != state.Site {
			return fmt.Errorf("node %d belongs to site %q, not to site %q", node.Id, member.Site, state.Site)
		}
		if member != nil && !slices.Contains(target.Leaving, node.Id) {
			target.Leaving = append(target.Leaving, node.Id)
		}
		if member != nil && slices.Contains(deadNodes, node.Id) && !slices.Contains(target.Lost, node.Id) {
			target.Lost = append(target.Lost, node.Id)
		}
	}
	return nil
}

// PlaceGroups gives state, which has its members and replica count, the placement of a new site.
func PlaceGroups(state *wire.SiteState, shardCount int) {
	nodes, domains := state.ListLocalNodes(), placement.GetFailureDomains(state)
	state.Shards = placement.PlaceShards(shardCount, nodes, domains, int(state.ReplicaCount))
	state.Control = placement.PlaceControlGroup(nil, nodes, domains, placement.InitialControlReplicaCount)
}
