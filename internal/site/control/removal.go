package control

import (
	"fmt"
	"slices"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/version"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/site/failover"
	"github.com/jinhai-freight/plimsoll/internal/site/placement"
)

// startCheckedMembershipChange is startMembershipChange, with the checks that protect the disks of a removal's silent nodes.
func (l *leader) startCheckedMembershipChange(request *pb.ProcedureRequest, mayWait bool) (*wire.SiteState, *pb.Procedure, error) {
	next, procedure, err := startMembershipChange(l.state, request, l.detector.liveness.Dead)
	if err != nil || request.Kind != pb.ProcedureKind_REMOVE_NODES {
		return next, procedure, err
	}
	target := next.MembershipTarget
	named := placement.Subtract(target.Lost, l.state.MembershipTarget.GetLost())
	if node := l.findSpoolHolder(named, nil); node != 0 && !request.Force {
		return nil, nil, fmt.Errorf("node %d is down, and may hold commits of another majority that are not in the reconciliation log yet: "+
			"start the node and repeat the command, or pass --force to give those commits up", node)
	}
	if !isStandby(l.state) {
		return next, procedure, nil
	}
	target.RequiresStagedRefills = !request.Force && l.state.Allows(version.V4)
	// The failure detector's verdict alone takes 400 ms, which a restart or a pause exceeds.
	restarting := slices.DeleteFunc(slices.Clone(named), func(node uint32) bool { return l.detector.getDowntime(kv.NodeID(node)) >= timing.NodeRestartTimeout })
	if len(restarting) > 0 && !request.DryRun && hasGroupWithoutMajority(l.state, target.Lost) {
		if mayWait {
			return nil, nil, failover.NewTransientError(fmt.Errorf("nodes %v have been silent for less than %v", restarting, timing.NodeRestartTimeout))
		}
		target.Lost, named = placement.Subtract(target.Lost, restarting), placement.Subtract(named, restarting)
	}
	if shards := l.listShardsWithUnexportedCommits(target.Lost); len(named) > 0 && len(shards) > 0 && !request.Force && !request.HasExportedLostCommits {
		err := fmt.Errorf("nodes %v are down, and shards %v on them may hold lost commits that are not in the reconciliation log yet: "+
			"start the nodes and repeat the command, or pass --force to give those commits up", target.Lost, shards)
		if mayWait && !hasGroupWithoutMajority(l.state, target.Lost) {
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

// listShardsWithUnexportedCommits returns the shards of a standby that may hold lost commits of which only lostNodes have a copy.
func (l *leader) listShardsWithUnexportedCommits(lostNodes []uint32) (shards []uint32) {
	mode := l.state.Mode
	// The primary records tombstones at least until it has every lost commit.
	mayBeExporting := mode.ForkTimestamp != 0 && slices.ContainsFunc(l.state.Remote.GetTimelines(), func(timeline *wire.Timeline) bool {
		return timeline.Tombstones == wire.Timeline_RECORDING
	})
	// No report counts the commits above a fork that the site has yet to follow.
	remote := l.state.Remote.GetTimelines()
	awaitsFork := len(remote) > 0 && !slices.ContainsFunc(l.state.Timelines, func(timeline *wire.Timeline) bool { return timeline.Id == remote[len(remote)-1].Id })
	// The shards that `rejoin --lost` has given up never report.
	awaitsDestroyedShards := mode.ExportsPrepares && isRunning(l.state.SiteProcedure)
	isLost := func(voters []uint32) bool { return len(placement.Subtract(voters, lostNodes)) == 0 }
	mayLoseIntactDisk := func(voters []uint32) bool {
		return isLost(voters) && len(placement.Subtract(voters, l.state.LostNodes)) > 0
	}
	for shard, group := range l.state.Shards {
		entry := &l.monitor.table[shard]
		needsIntactDisk := l.mayNeedNodesForMajority(shard, placement.Subtract(lostNodes, l.state.LostNodes))
		isDestroyed := awaitsDestroyedShards && !needsIntactDisk && !slices.ContainsFunc(group.ListPossibleVoters(), mayLoseIntactDisk)
		mayHoldCommits := mayBeExporting && !isDestroyed
		if entry.hasApplied(mode) {
			// A stale base exports its rows during its refill.
			mayHoldCommits = entry.LostBatchCount > 0 || entry.BaseStale && mayHoldCommits
		}
		if (mayHoldCommits || awaitsFork && !isDestroyed) && (needsIntactDisk || slices.ContainsFunc(group.ListPossibleVoters(), isLost)) {
			shards = append(shards, uint32(shard))
		}
	}
	return shards
}

// mayNeedNodesForMajority reports whether shard has a voter on nodes, and the other voters may lack committed entries. Its quorum recovery would drop those.
func (l *leader) mayNeedNodesForMajority(shard int, nodes []uint32) bool {
	isOnNodes := func(node uint32) bool { return slices.Contains(nodes, node) }
	entry := &l.monitor.table[shard]
	if entry.getLeader(l.detector, l.env.Now()) != 0 {
		// A leader has every committed entry, even if it has just lost its majority.
		return false
	}
	return slices.ContainsFunc(l.state.Shards[shard].ListPossibleHosts(), isOnNodes)
}
