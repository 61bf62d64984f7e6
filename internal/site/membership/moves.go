package membership

import (
	"fmt"
	"slices"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/version"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/site/placement"
)

// A node receives minCopiesPerNode replicas at a time, or as many as have copyWindowBytes, up to the shard count divided by
// copyRoundCount. The time of a small copy is that of its protocol steps, which overlap.
const (
	minCopiesPerNode, copyRoundCount = 8, 8
	copyWindowBytes                  = 256 << 20
)

// getCopyWindow returns how many replicas may be copied to one node at a time.
func (v View) getCopyWindow() int {
	isMeasured := func(node kv.NodeID) bool { return v.getNodeCondition(node).disk != nil }
	if !slices.ContainsFunc(v.LocalNodes, isMeasured) {
		return minCopiesPerNode
	}
	fittingCount := int(copyWindowBytes / max(measureCopyBytes(v.State.Shards, v.getNodeCondition), 1))
	return max(min(fittingCount, len(v.State.Shards)/copyRoundCount), minCopiesPerNode)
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
	// liveVoterCount is set only by AdvanceChange.
	liveVoterCount int
}

// isSettled reports whether the group's replicas match its current placement.
func (m groupMove) isSettled() bool {
	if (m.awaitsRestoreCheck || !m.hasLeader) && len(m.current.PreviousVoters) > 0 {
		// Only PreviousVoters shows where the new replicas were copied from. Without a leader, the voters may have changed since their report.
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
	return &wire.Placement{Nodes: step.Nodes, PreviousVoters: placement.Merge(m.current.ListPossibleHosts())}
}

// hasUnlistedVoters reports whether the voters are none of the sets that the placement allows for.
// That happens after a step before deployment version 5, and after one that has redirected an unfinished step.
func (m groupMove) hasUnlistedVoters() bool {
	return !slices.ContainsFunc(m.current.ListPossibleVoters(), func(voters []uint32) bool {
		return slices.Equal(placement.Merge(voters), placement.Merge(m.voters))
	})
}

func (m groupMove) listJoiningNodes() []uint32 { return placement.Subtract(m.current.Nodes, m.voters) }

// listMoves returns one element per shard, and a last one for the control group.
func (v View) listMoves() []groupMove {
	target := v.State.MembershipTarget
	moves := make([]groupMove, 0, len(v.State.Shards)+1)
	for shard := range v.State.Shards {
		report, hasLeader := v.Reports.GetShardReport(shard)
		awaitsRestoreCheck := hasLeader && v.Restore.IsRestoredShard(v.State.Shards[shard])
		moves = append(moves, groupMove{kv.ShardID(shard), v.State.Shards[shard], target.Shards[shard], report.GetVoters(), len(report.GetLearners()) > 0, hasLeader, awaitsRestoreCheck, 0})
	}
	voters, learners := v.Reports.ListControlMembers()
	// A primary that moved its control group off restored disks would not depose their originals. A standby has a new instance by then.
	awaitsRestoreCheck := v.State.Mode.Role.IsPrimary() && v.Restore.IsRestoredShard(v.State.Control)
	return append(moves, groupMove{kv.ControlGroup, v.State.Control, target.Control, voters, len(learners) > 0, true, awaitsRestoreCheck, 0})
}

// AdvanceChange returns the state that changes one replica in the placement of each group that has
// caught up with its placement, or nil. The groups' leaders carry the changes out.
func (v View) AdvanceChange() *wire.SiteState {
	if v.State.MembershipTarget == nil || v.IsProposing {
		return nil
	}
	hasReturned := func(node uint32) bool { return v.Detector.HasAnswered(kv.NodeID(node)) }
	if slices.ContainsFunc(v.State.MembershipTarget.Lost, hasReturned) {
		next := v.State.CloneSuccessor()
		next.MembershipTarget.Lost = slices.DeleteFunc(next.MembershipTarget.Lost, hasReturned)
		cancelEvacuation(v.State, next)
		return next
	}
	// An evacuated node that is only cut off grants read leases until the primary has a later summary than its own.
	if len(v.State.ListEvacuatedNodes()) > 0 && !v.IsSummaryKnown {
		return nil
	}
	moves := v.listMoves()
	if !slices.ContainsFunc(moves, func(move groupMove) bool { return !move.isDone() }) {
		if v.findLastSnapshotHolder() == 0 && v.findLeavingSpoolHolder() == 0 && v.findLeavingOutageLog() == nil {
			next := finishMembershipChange(v.State)
			next.MembershipProcedure.Message += v.describeSkippedNodes(next)
			return next
		}
		return nil
	}
	if next := v.keepLiveVoters(moves); next != nil {
		return next
	}
	copyCounts, copyWindow := map[uint32]int{}, v.getCopyWindow()
	for _, move := range moves {
		for _, node := range move.listJoiningNodes() {
			copyCounts[node]++
		}
	}
	// The groups with the fewest live voters get a node's free copy slots first.
	isLive := func(node kv.NodeID) bool { return !v.Detector.IsDead(node) }
	for index := range moves {
		moves[index].liveVoterCount = placement.CountMatchingNodes(moves[index].voters, isLive)
	}
	slices.SortStableFunc(moves, func(left, right groupMove) int { return left.liveVoterCount - right.liveVoterCount })
	var next *wire.SiteState
	for _, move := range moves {
		step := v.planStep(move, copyCounts, copyWindow)
		// A leader of an earlier release would finish the change without clearing the control group's previous voters.
		recordsControlVoters := move.group == kv.ControlGroup && v.State.Allows(version.V5)
		switch {
		case step != nil && (move.group != kv.ControlGroup || recordsControlVoters):
			step = move.withPreviousVoters(step)
		case !move.awaitsRestoreCheck && (recordsControlVoters && move.hasUnlistedVoters() || v.hasUnlistedSoleVoter(move)):
			step = move.withPreviousVoters(move.current)
		case step == nil && len(move.current.PreviousVoters) > 0 && move.isSettled():
			step = &wire.Placement{Nodes: move.current.Nodes}
		case step == nil:
			continue
		}
		if next == nil {
			next = v.State.CloneSuccessor()
		}
		if move.group == kv.ControlGroup {
			next.Control = step
		} else {
			next.Shards[move.group] = step
		}
	}
	return next
}

// planStep returns the group's next placement, or nil if it has to wait.
func (v View) planStep(move groupMove, copyCounts map[uint32]int, copyWindow int) *wire.Placement {
	move.target = v.skipUnavailableNodes(move)
	isDead := func(node uint32) bool { return v.Detector.IsDead(kv.NodeID(node)) }
	isAbandoned := func(node uint32) bool {
		return !slices.Contains(move.target.Nodes, node) && (isDead(node) || !slices.Contains(move.voters, node) && len(move.voters) > 0)
	}
	if move.awaitsRestoreCheck {
		return nil
	}
	// A primary's group cannot move without a leader, and its placement must tell an operator where its replicas are.
	// A standby's is recovered on its new nodes.
	if !move.hasLeader && !v.State.Mode.Role.IsStandby() {
		return nil
	}
	if slices.Equal(move.current.Nodes, move.target.Nodes) || !move.isSettled() && !slices.ContainsFunc(move.current.Nodes, isAbandoned) {
		return nil
	}
	step := placement.StepToward(move.current, move.target, isAbandoned)
	for _, node := range placement.Subtract(step.Nodes, move.current.Nodes) {
		needsCopy := !slices.Contains(move.voters, node)
		if !v.Detector.HasAnswered(kv.NodeID(node)) || needsCopy && !v.mayReceiveCopy(kv.NodeID(node)) || copyCounts[node] >= copyWindow || v.mayFormRestoredMajority(move, step, kv.NodeID(node)) {
			return nil
		}
		copyCounts[node]++
	}
	return step
}

// mayFormRestoredMajority reports whether step, which adds node, has to wait for the check of a disk. Restore checks count
// the nodes of a placement, so node and a restored minority would be a restored majority, which peers cannot check.
func (v View) mayFormRestoredMajority(move groupMove, step *wire.Placement, node kv.NodeID) bool {
	if !move.hasLeader || v.State.Mode.Role.IsStandby() {
		return false
	}
	return v.isUncheckedNewNode(node) || v.Restore.IsRestoredShard(move.withPreviousVoters(step))
}

// isUncheckedNewNode reports whether node has no shard, and has or is about to get the mark of a replacement.
// It drops that mark once it has confirmed its state, whichever nodes are dead.
func (v View) isUncheckedNewNode(node kv.NodeID) bool {
	// A newly initialized disk gets the mark with its first state. The ID of a procedure is the version that has started it.
	lacksState := node != v.Self && v.Detector.GetHeartbeat(node).GetStateVersion() < v.State.MembershipProcedure.GetId()
	hasReplica := func(shard *wire.Placement) bool { return slices.Contains(shard.ListPossibleHosts(), uint32(node)) }
	return (lacksState || v.Restore.IsReplacement(node)) && !slices.ContainsFunc(v.State.Shards, hasReplica)
}

func finishMembershipChange(state *wire.SiteState) *wire.SiteState {
	next := state.CloneSuccessor()
	next.Members = slices.DeleteFunc(next.Members, func(member *wire.Member) bool {
		return slices.Contains(state.MembershipTarget.Leaving, member.Id)
	})
	for _, group := range next.Shards {
		group.PreviousVoters = nil
	}
	next.Control.PreviousVoters = nil
	next.MembershipTarget, next.MembershipProcedure.State = nil, pb.Procedure_SUCCEEDED
	next.MembershipProcedure.Message = fmt.Sprintf("site %q has %d replicas per shard on nodes %v", next.Site, next.ReplicaCount, next.ListLocalNodes())
	return next
}

// describeSkippedNodes names the dead members that the finished change in state has left without replicas, or returns "".
func (v View) describeSkippedNodes(state *wire.SiteState) string {
	replicaCounts := countReplicas(state.Shards)
	skipped := slices.DeleteFunc(state.ListLocalNodes(), func(node kv.NodeID) bool { return replicaCounts[node] > 0 || !v.Detector.IsDead(node) })
	if len(skipped) == 0 {
		return ""
	}
	return fmt.Sprintf(", except on nodes %v, which do not answer", skipped)
}

func (v View) describeMembershipStep() string {
	moves := v.listMoves()
	doneCount, waiting := 0, ""
	for _, move := range moves {
		if move.isDone() {
			doneCount++
		} else if move.awaitsRestoreCheck {
			group := fmt.Sprintf("shard %d", move.group)
			if move.group == kv.ControlGroup {
				group = "the control group"
			}
			waiting = fmt.Sprintf("; waiting for the other site to check %s, which is on copied or restored disks", group)
		}
		for _, node := range placement.Subtract(move.target.Nodes, move.voters) {
			if !v.Detector.HasAnswered(kv.NodeID(node)) {
				waiting = fmt.Sprintf("; waiting for node %d, which does not answer", node)
			} else if !v.mayReceiveCopy(kv.NodeID(node)) {
				waiting = fmt.Sprintf("; waiting for node %d, whose free space is below min_free_disk", node)
			}
		}
	}
	for _, node := range placement.Subtract(v.State.MembershipTarget.Leaving, v.State.MembershipTarget.Lost) {
		if v.State.Mode.Role.IsStandby() && v.LeaderlessCount > 0 && !v.Detector.HasAnswered(kv.NodeID(node)) {
			waiting = fmt.Sprintf("; waiting for node %d, which does not answer: start it, or repeat `plimsoll node remove %[1]d` while it is stopped to give up its disk", node)
		}
	}
	target := v.State.MembershipTarget
	if isStaging := target.RequiresStagedRefills && len(target.Lost) > 0 || len(v.State.ListEvacuatedNodes()) > 0; waiting == "" && isStaging && v.LeaderlessCount > 0 {
		waiting = fmt.Sprintf("; %d shards need their rows from the primary before the disks of nodes %v are given up", v.LeaderlessCount, target.Lost)
		if len(v.State.OutageLogs) > 0 {
			waiting += "; `plimsoll status` says if it no longer has those of the cut"
		} else {
			waiting += "; if it no longer has those of the cut, start the nodes, or run `plimsoll node remove --force` for them, after which the site has no cut until its refills end"
		}
	}
	if log := v.findLeavingOutageLog(); log != nil && doneCount == len(moves) {
		waiting = v.describeOutageLogWait(log)
	}
	if node := v.findLastSnapshotHolder(); node != 0 && doneCount == len(moves) {
		waiting = v.describeSnapshotWait(node)
	}
	if node := v.findLeavingSpoolHolder(); node != 0 && doneCount == len(moves) {
		waiting = v.describeSpoolWait(node)
	}
	return fmt.Sprintf("%d of %d groups have their final replicas%s", doneCount, len(moves), waiting)
}

// hasUnlistedSoleVoter reports whether a recovery has left a group of a primary with one voter, and its placement does not show that.
func (v View) hasUnlistedSoleVoter(move groupMove) bool {
	return v.State.Allows(version.V5) && v.State.Mode.Role.IsPrimary() && move.hasLeader && len(move.voters) == 1 && move.hasUnlistedVoters()
}

// PlanSoleVoters returns the state that lists the sole voter of each recovered group of a primary in PreviousVoters,
// or clears that list once the group has regained its placement. It returns nil if nothing changes, and during a change, when AdvanceChange does both.
func (v View) PlanSoleVoters() (next *wire.SiteState) {
	if v.State.MembershipTarget != nil || v.IsProposing || !v.State.Allows(version.V5) {
		return nil
	}
	for index, current := range append(slices.Clone(v.State.Shards), v.State.Control) {
		move, isControl := groupMove{current: current, hasLeader: true}, index == len(v.State.Shards)
		if isControl {
			move.voters, _ = v.Reports.ListControlMembers()
		} else {
			var report *wire.ShardReport
			report, move.hasLeader = v.Reports.GetShardReport(index)
			move.voters = report.GetVoters()
		}
		var previousVoters []uint32
		switch {
		case !move.hasLeader:
			continue
		case v.hasUnlistedSoleVoter(move):
			previousVoters = move.voters
		case len(current.PreviousVoters) == 0 || !move.isSettled() || v.Restore.IsRestoredShard(current):
			continue
		}
		if next == nil {
			next = v.State.CloneSuccessor()
		}
		if step := (&wire.Placement{Nodes: current.Nodes, PreviousVoters: previousVoters}); isControl {
			next.Control = step
		} else {
			next.Shards[index] = step
		}
	}
	return next
}
