package membership

import (
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/site/placement"
)

// copyMarginPercent is the disk space that a copy needs, relative to its source. The rest is for compactions.
const copyMarginPercent = 125

// nodeCondition is what the control leader knows about one node of its site.
type nodeCondition struct {
	isDead bool
	// disk is nil if the node has not reported it.
	disk *wire.DiskUsage
}

// isFull reports whether the node is at or below min_free_disk.
func (c nodeCondition) isFull() bool { return c.disk != nil && c.disk.SpareBytes == 0 }

// getCopyLimit returns how many copies of copyBytes each fit on the node.
func (c nodeCondition) getCopyLimit(copyBytes uint64) int {
	switch {
	case c.isFull():
		return 0
	case c.disk == nil || copyBytes == 0:
		return math.MaxInt32
	}
	return int(min(c.disk.SpareBytes/copyBytes, math.MaxInt32))
}

func (v View) getNodeCondition(node kv.NodeID) nodeCondition {
	if node == v.Self {
		return nodeCondition{disk: v.OwnDiskUsage}
	}
	return nodeCondition{v.Detector.IsDead(node), v.Detector.GetHeartbeat(node).GetDiskUsage()}
}

// mayReceiveCopy reports whether node is alive and has space. No copy starts on any other.
func (v View) mayReceiveCopy(node kv.NodeID) bool {
	return v.Detector.HasAnswered(node) && !v.getNodeCondition(node).isFull()
}

// measureCopyBytes returns the disk space that one new replica of shards needs.
func measureCopyBytes(shards []*wire.Placement, getCondition func(kv.NodeID) nodeCondition) (copyBytes uint64) {
	for node, count := range countReplicas(shards) {
		copyBytes = max(copyBytes, getCondition(node).disk.GetDataBytes()/uint64(count)*copyMarginPercent/100)
	}
	return copyBytes
}

// fitTarget changes target so that it copies no more to a node than fits there, and nothing to excluded. present has the nodes that need no copy of
// each shard of state, and last of its control group. If the other nodes cannot take those copies, it leaves target unchanged and describes the shortage.
func fitTarget(state *wire.SiteState, target *wire.MembershipTarget, present [][]uint32, excluded []uint32, getCondition func(kv.NodeID) nodeCondition) (shortage string) {
	copyBytes, targetCounts := measureCopyBytes(state.Shards, getCondition), countReplicas(append(slices.Clone(target.Shards), target.Control))
	nodes := slices.DeleteFunc(state.ListLocalNodes(), func(node kv.NodeID) bool {
		return targetCounts[node] == 0 && (getCondition(node).isDead || slices.Contains(target.Leaving, uint32(node)))
	})
	droppedCounts := map[uint32]int{}
	for shard, group := range target.Shards {
		for _, node := range placement.Subtract(present[shard], group.Nodes) {
			droppedCounts[node]++
		}
	}
	var dead []uint32
	shardLimits, controlLimits := map[uint32]int{}, map[uint32]int{}
	for _, node := range nodes {
		condition := getCondition(node)
		if condition.isDead {
			dead = append(dead, uint32(node))
		}
		if !slices.Contains(excluded, uint32(node)) && !condition.isFull() {
			shardLimits[uint32(node)], controlLimits[uint32(node)] = condition.getCopyLimit(copyBytes)+droppedCounts[uint32(node)], 1
		}
	}
	domains, controlIndex := placement.GetFailureDomains(state), len(state.Shards)
	shards := placement.ReplaceUnavailable(target.Shards, present, nodes, dead, shardLimits, domains)
	control := placement.ReplaceUnavailable([]*wire.Placement{target.Control}, present[controlIndex:], nodes, dead, controlLimits, domains)
	switch {
	case shards == nil:
		return describeShortage(placement.CountCopiesByNode(target.Shards, present), shardLimits, copyBytes, getCondition)
	case control == nil:
		return describeShortage(placement.CountCopiesByNode([]*wire.Placement{target.Control}, present[controlIndex:]), controlLimits, 0, getCondition)
	}
	target.Shards, target.Control = shards, control[0]
	return ""
}

// fitNewTarget is fitTarget for the target of next, toward which no group has moved yet.
func fitNewTarget(next *wire.SiteState, excluded []uint32, getCondition func(kv.NodeID) nodeCondition) (shortage string) {
	var present [][]uint32
	for _, group := range append(slices.Clone(next.Shards), next.Control) {
		present = append(present, group.Nodes)
	}
	return fitTarget(next, next.MembershipTarget, present, excluded, getCondition)
}

func describeShortage(copyCounts, copyLimits map[uint32]int, copyBytes uint64, getCondition func(kv.NodeID) nodeCondition) string {
	exceeded := slices.DeleteFunc(slices.Sorted(maps.Keys(copyCounts)), func(node uint32) bool { return copyCounts[node] <= copyLimits[node] })
	if dead := slices.DeleteFunc(slices.Clone(exceeded), func(node uint32) bool { return !getCondition(kv.NodeID(node)).isDead }); len(dead) > 0 {
		return describeUnavailableNodes(dead, "dead")
	}
	node := exceeded[0]
	return fmt.Sprintf("node %d would need %d bytes of disk space, and has %d above min_free_disk",
		node, max(uint64(copyCounts[node])*copyBytes, 1), getCondition(kv.NodeID(node)).disk.GetSpareBytes())
}

func describeUnavailableNodes(nodes []uint32, condition string) string {
	return fmt.Sprintf("nodes %v are %s, and no other node can take their new replicas", nodes, condition)
}

// keepLiveVoters returns the state whose target drops no live voter of a group in favor of a dead one, or nil if the present target does not.
// It runs before every step, because a node can die at any time after the plan.
func (v View) keepLiveVoters(moves []groupMove) (next *wire.SiteState) {
	target := v.State.MembershipTarget
	var replicaCounts map[kv.NodeID]int
	isLive := func(node kv.NodeID) bool { return !v.Detector.IsDead(node) }
	for _, move := range moves {
		dropped := slices.DeleteFunc(placement.Subtract(move.voters, move.target.Nodes), func(node uint32) bool {
			return !v.Detector.HasAnswered(kv.NodeID(node)) || slices.Contains(target.Leaving, node)
		})
		// Only a group with a leader has reported its present voters. A new copy makes up for one dropped voter.
		if !move.hasLeader || len(dropped) <= placement.CountMatchingNodes(placement.Subtract(move.target.Nodes, move.voters), isLive) {
			continue
		}
		position := slices.IndexFunc(move.target.Nodes, func(node uint32) bool { return !isLive(kv.NodeID(node)) && slices.Contains(move.voters, node) })
		if position < 0 {
			continue
		}
		if next == nil {
			next, replicaCounts = v.State.CloneSuccessor(), countReplicas(target.Shards)
		}
		nodes := slices.Clone(move.target.Nodes)
		nodes[position] = placement.SelectSubstitute(nodes, position, dropped, placement.GetFailureDomains(next), replicaCounts)
		if replicaCounts[kv.NodeID(nodes[position])]++; move.group == kv.ControlGroup {
			next.MembershipTarget.Control = &wire.Placement{Nodes: nodes}
		} else {
			next.MembershipTarget.Shards[move.group] = &wire.Placement{Nodes: nodes}
		}
	}
	return next
}
