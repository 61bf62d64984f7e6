package membership

import (
	"fmt"
	"slices"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/site/failover"
	"github.com/jinhai-freight/plimsoll/internal/site/placement"
)

// StartChange returns the state that starts request, after the checks that protect the disks of a removal's silent nodes.
func (v View) StartChange(request *pb.ProcedureRequest, mayWait bool) (*wire.SiteState, *pb.Procedure, error) {
	next, procedure, err := startMembershipChange(v.State, request, v.Detector.GetLiveness().Dead)
	if err != nil {
		return nil, nil, err
	}
	// A lower count needs no new replica, so it does not wait for a dead node to take one.
	var excluded []uint32
	if next.ReplicaCount < v.State.ReplicaCount {
		excluded = v.Detector.GetLiveness().Dead
	}
	// A shortage is an estimate, so it refuses no operator. The change waits once a node is full.
	if fitNewTarget(next, excluded, v.getNodeCondition); request.Kind != pb.ProcedureKind_REMOVE_NODES {
		return next, procedure, nil
	}
	target := next.MembershipTarget
	named := placement.Subtract(target.Lost, v.State.MembershipTarget.GetLost())
	if node := v.findSpoolHolder(named, nil); node != 0 && !request.Force {
		return nil, nil, fmt.Errorf("node %d is down, and may hold commits of another majority that are not in the reconciliation log yet: "+
			"start the node and repeat the command, or pass --force to give those commits up", node)
	}
	if !v.State.Mode.Role.IsStandby() {
		return next, procedure, nil
	}
	target.RequiresStagedRefills = !request.Force
	// The failure detector's verdict alone takes 400 ms, which a restart or a pause exceeds.
	restarting := slices.DeleteFunc(slices.Clone(named), func(node uint32) bool { return v.Detector.GetDowntime(kv.NodeID(node)) >= timing.NodeRestartTimeout })
	if len(restarting) > 0 && !request.DryRun && hasGroupWithoutMajority(v.State, target.Lost) {
		if mayWait {
			return nil, nil, failover.NewTransientError(fmt.Errorf("nodes %v have been silent for less than %v", restarting, timing.NodeRestartTimeout))
		}
		target.Lost, named = placement.Subtract(target.Lost, restarting), placement.Subtract(named, restarting)
	}
	if shards := v.ListShardsWithUnexportedCommits(target.Lost); len(named) > 0 && len(shards) > 0 && !request.Force && !request.HasExportedLostCommits {
		err := fmt.Errorf("nodes %v are down, and shards %v on them may hold lost commits that are not in the reconciliation log yet: "+
			"start the nodes and repeat the command, or pass --force to give those commits up", target.Lost, shards)
		if mayWait && !hasGroupWithoutMajority(v.State, target.Lost) {
			// The other voters may be electing a leader.
			err = failover.NewTransientError(err)
		}
		return nil, nil, err
	}
	return next, procedure, nil
}

// continueRemoval returns a target without placements that removes the same nodes as running, which may be nil.
func continueRemoval(running *wire.MembershipTarget) *wire.MembershipTarget {
	return &wire.MembershipTarget{Leaving: running.GetLeaving(), Lost: running.GetLost(), RequiresStagedRefills: running.GetRequiresStagedRefills()}
}

func hasGroupWithoutMajority(state *wire.SiteState, lostNodes []uint32) bool {
	return slices.ContainsFunc(state.Shards, func(group *wire.Placement) bool {
		return slices.ContainsFunc(group.ListPossibleVoters(), func(voters []uint32) bool { return len(placement.Subtract(voters, lostNodes)) <= len(voters)/2 })
	})
}

// ListShardsWithUnexportedCommits returns the shards of a standby that may hold lost commits of which only lostNodes have a copy.
func (v View) ListShardsWithUnexportedCommits(lostNodes []uint32) (shards []uint32) {
	mode := v.State.Mode
	// The primary records tombstones at least until it has every lost commit.
	mayBeExporting := mode.ForkTimestamp != 0 && slices.ContainsFunc(v.State.Remote.GetTimelines(), func(timeline *wire.Timeline) bool {
		return timeline.Tombstones == wire.Timeline_RECORDING
	})
	// No report counts the commits above a fork that the site has yet to follow.
	remote := v.State.Remote.GetTimelines()
	awaitsFork := len(remote) > 0 && !slices.ContainsFunc(v.State.Timelines, func(timeline *wire.Timeline) bool { return timeline.Id == remote[len(remote)-1].Id })
	// The shards that `rejoin --lost` has given up never report.
	awaitsDestroyedShards := mode.ExportsPrepares && wire.IsRunning(v.State.SiteProcedure)
	isLost := func(voters []uint32) bool { return len(placement.Subtract(voters, lostNodes)) == 0 }
	mayLoseIntactDisk := func(voters []uint32) bool {
		return isLost(voters) && len(placement.Subtract(voters, v.State.LostNodes)) > 0
	}
	for shard, group := range v.State.Shards {
		report, _ := v.Reports.GetShardReport(shard)
		needsIntactDisk := v.MayNeedNodesForMajority(shard, placement.Subtract(lostNodes, v.State.LostNodes))
		isDestroyed := awaitsDestroyedShards && !needsIntactDisk && !slices.ContainsFunc(group.ListPossibleVoters(), mayLoseIntactDisk)
		mayHoldCommits := mayBeExporting && !isDestroyed
		if report.HasApplied(mode) {
			// A stale base exports its rows during its refill.
			mayHoldCommits = report.LostBatchCount > 0 || report.BaseStale && mayHoldCommits
		}
		if (mayHoldCommits || awaitsFork && !isDestroyed) && (needsIntactDisk || slices.ContainsFunc(group.ListPossibleVoters(), isLost)) {
			shards = append(shards, uint32(shard))
		}
	}
	return shards
}

// MayNeedNodesForMajority reports whether shard has a voter on nodes, and the other voters may lack committed entries. Its quorum recovery would drop those.
func (v View) MayNeedNodesForMajority(shard int, nodes []uint32) bool {
	isOnNodes := func(node uint32) bool { return slices.Contains(nodes, node) }
	if _, hasLeader := v.Reports.GetShardReport(shard); hasLeader {
		// A leader has every committed entry, even if it has just lost its majority.
		return false
	}
	return slices.ContainsFunc(v.State.Shards[shard].ListPossibleHosts(), isOnNodes)
}
