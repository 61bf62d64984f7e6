package control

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

const (
	// maxCopiesPerNode bounds the replicas that are being copied to one node.
	maxCopiesPerNode = 8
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
	domains := getFailureDomains(next)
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

// groupMove compares one group's replicas with its placement and its target.
type groupMove struct {
	group           kv.ShardID
	current, target *wire.Placement
	voters          []uint32
	hasLearners     bool
	// hasLeader means that voters is current, and that a new placement would be carried out.
	hasLeader bool
	// awaitsRestoreCheck means that the leader's data is from unchecked restored disks. The mark
	// belongs to their nodes, so a copy on another node would count as trusted.
	awaitsRestoreCheck bool
}

// isSettled reports whether the group's replicas match its current placement.
func (m groupMove) isSettled() bool {
	if m.awaitsRestoreCheck && len(m.current.PreviousVoters) > 0 {
		// Only PreviousVoters shows where the new replicas were copied from.
		return false
	}
	return !m.hasLearners && len(m.voters) == len(m.current.Nodes) && len(m.listJoiningNodes()) == 0
}

func (m groupMove) isDone() bool {
	return m.isSettled() && slices.Equal(m.current.Nodes, m.target.Nodes)
}

// withPreviousVoters returns the placement step, with the nodes that may remain voters until the group has carried it out.
func (m groupMove) withPreviousVoters(step *wire.Placement) *wire.Placement {
	if m.hasLeader {
		return &wire.Placement{Nodes: step.Nodes, PreviousVoters: m.voters}
	}
	return &wire.Placement{Nodes: step.Nodes, PreviousVoters: mergeNodes(m.current.ListPossibleHosts())}
}

func (m groupMove) listJoiningNodes() []uint32 { return placement.Subtract(m.current.Nodes, m.voters) }

// listMoves returns one element per shard, and a last one for the control group.
func (m *shardMonitor) listMoves() []groupMove {
	target := m.state.MembershipTarget
	moves := make([]groupMove, 0, len(m.table)+1)
	for shard := range m.table {
		entry := &m.table[shard]
		hasLeader := entry.getLeader(m.detector, m.env.Now()) != 0
		awaitsRestoreCheck := hasLeader && m.detector.isRestoredShard(m.state.Shards[shard])
		moves = append(moves, groupMove{kv.ShardID(shard), m.state.Shards[shard], target.Shards[shard], entry.GetVoters(), len(entry.GetLearners()) > 0, hasLeader, awaitsRestoreCheck})
	}
	members := m.group.replica.ListMembers()
	return append(moves, groupMove{kv.ControlGroup, m.state.Control, target.Control, members.Voters, len(members.Learners) > 0, true, false})
}

// advanceMembership changes one replica in the placement of each group that has
// caught up with its placement. The groups' leaders carry the changes out.
func (l *leader) advanceMembership() {
	if l.state.MembershipTarget == nil {
		return
	}
	hasReturned := func(node uint32) bool { return l.hasAnswered(kv.NodeID(node)) }
	if slices.ContainsFunc(l.state.MembershipTarget.Lost, hasReturned) {
		next := l.state.CloneSuccessor()
		next.MembershipTarget.Lost = slices.DeleteFunc(next.MembershipTarget.Lost, hasReturned)
		l.proposeState(next)
		return
	}
	moves := l.monitor.listMoves()
	if !slices.ContainsFunc(moves, func(move groupMove) bool { return !move.isDone() }) {
		if l.findLastSnapshotHolder() == 0 && l.findLeavingSpoolHolder() == 0 {
			next := finishMembershipChange(l.state)
			next.MembershipProcedure.Message += l.describeSkippedNodes(next)
			l.proposeState(next)
		}
		return
	}
	copyCounts := map[uint32]int{}
	for _, move := range moves {
		for _, node := range move.listJoiningNodes() {
			copyCounts[node]++
		}
	}
	var next *wire.SiteState
	for _, move := range moves {
		step := l.planStep(move, copyCounts)
		switch {
		case step != nil && move.group != kv.ControlGroup:
			step = move.withPreviousVoters(step)
		case step == nil && len(move.current.PreviousVoters) > 0 && move.isSettled():
			step = &wire.Placement{Nodes: move.current.Nodes}
		case step == nil:
			continue
		}
		if next == nil {
			next = l.state.CloneSuccessor()
		}
		if move.group == kv.ControlGroup {
			next.Control = step
		} else {
			next.Shards[move.group] = step
		}
	}
	l.proposeState(next)
}

// planStep returns the group's next placement, or nil if it has to wait.
func (n *nodeView) planStep(move groupMove, copyCounts map[uint32]int) *wire.Placement {
	move.target = n.skipUnavailableNodes(move)
	isDead := func(node uint32) bool { return n.detector.isDead(kv.NodeID(node)) }
	isAbandoned := func(node uint32) bool {
		return !slices.Contains(move.target.Nodes, node) && (isDead(node) || !slices.Contains(move.voters, node) && len(move.voters) > 0)
	}
	if move.awaitsRestoreCheck {
		return nil
	}
	// A primary's group cannot move without a leader, and its placement must tell an operator where its replicas are.
	// A standby's is recovered on its new nodes.
	if !move.hasLeader && !isStandby(n.state) {
		return nil
	}
	if slices.Equal(move.current.Nodes, move.target.Nodes) || !move.isSettled() && !slices.ContainsFunc(move.current.Nodes, isAbandoned) {
		return nil
	}
	step := placement.StepToward(move.current, move.target, isAbandoned)
	for _, node := range placement.Subtract(step.Nodes, move.current.Nodes) {
		if !n.hasAnswered(kv.NodeID(node)) || copyCounts[node] >= maxCopiesPerNode {
			return nil
		}
		copyCounts[node]++
	}
	return step
}

// hasAnswered reports whether node is alive by evidence, and not only because it is new.
func (n *nodeView) hasAnswered(node kv.NodeID) bool {
	p := n.detector.findPeer(node)
	return node == n.config.Self || p != nil && p.last != nil && !n.detector.isDead(node)
}

func finishMembershipChange(state *wire.SiteState) *wire.SiteState {
	next := state.CloneSuccessor()
	next.Members = slices.DeleteFunc(next.Members, func(member *wire.Member) bool {
		return slices.Contains(state.MembershipTarget.Leaving, member.Id)
	})
	for _, group := range next.Shards {
		group.PreviousVoters = nil
	}
	next.MembershipTarget, next.MembershipProcedure.State = nil, pb.Procedure_SUCCEEDED
	next.MembershipProcedure.Message = fmt.Sprintf("site %q has %d replicas per shard on nodes %v", next.Site, next.ReplicaCount, next.ListLocalNodes())
	return next
}

// describeSkippedNodes names the dead members that the finished change in state has left without replicas, or returns "".
func (n *nodeView) describeSkippedNodes(state *wire.SiteState) string {
	replicaCounts := countReplicas(state.Shards)
	skipped := slices.DeleteFunc(state.ListLocalNodes(), func(node kv.NodeID) bool { return replicaCounts[node] > 0 || !n.detector.isDead(node) })
	if len(skipped) == 0 {
		return ""
	}
	return fmt.Sprintf(", except on nodes %v, which do not answer", skipped)
}

func (m *shardMonitor) describeMembershipStep() string {
	moves := m.listMoves()
	doneCount, waiting := 0, ""
	for _, move := range moves {
		if move.isDone() {
			doneCount++
		} else if move.awaitsRestoreCheck {
			waiting = fmt.Sprintf("; waiting for the other site to check shard %d, which is on copied or restored disks", move.group)
		}
		for _, node := range placement.Subtract(move.target.Nodes, move.voters) {
			if !m.hasAnswered(kv.NodeID(node)) {
				waiting = fmt.Sprintf("; waiting for node %d, which does not answer", node)
			}
		}
	}
	for _, node := range placement.Subtract(m.state.MembershipTarget.Leaving, m.state.MembershipTarget.Lost) {
		if m.state.Mode.Role.IsStandby() && len(m.shards.Leaderless) > 0 && !m.hasAnswered(kv.NodeID(node)) {
			waiting = fmt.Sprintf("; waiting for node %d, which does not answer: start it, or repeat `plimsoll node remove %[1]d` while it is stopped to give up its disk", node)
		}
	}
	if target := m.state.MembershipTarget; waiting == "" && target.RequiresStagedRefills && len(target.Lost) > 0 && len(m.shards.Leaderless) > 0 {
		waiting = fmt.Sprintf("; %d shards need their rows from the primary before the disks of nodes %v are given up", len(m.shards.Leaderless), target.Lost)
	}
	if node := m.findLastSnapshotHolder(); node != 0 && doneCount == len(moves) {
		waiting = m.describeSnapshotWait(node)
	}
	if node := m.findLeavingSpoolHolder(); node != 0 && doneCount == len(moves) {
		waiting = m.describeSpoolWait(node)
	}
	return fmt.Sprintf("%d of %d groups have their final replicas%s", doneCount, len(moves), waiting)
}
