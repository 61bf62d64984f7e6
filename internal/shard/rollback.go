package shard

import (
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/shard/shardstate"
)

// After a primary has lost commits on some shards, all of them fork at a timestamp up to which none lacks any (H7).

// addRecoveryRecords adds what a primary's replica logs first when it becomes the only voter of its group.
func (s *localShard) addRecoveryRecords(entry *shardstate.EntryBuilder) {
	descendants, _ := wire.ListDescendants(s.site.Timelines, s.state.Mode().Timeline)
	record := s.state.NewRecovery()
	record.Timeline, record.MissedFork = s.site.Mode.Timeline, uint64(wire.FindLowestFork(descendants))
	if s.state.Mode().Version == 0 {
		// A replica that has applied nothing has no timeline yet.
		record.MissedFork = uint64(wire.FindLowestFork(s.site.Timelines[1:]))
	}
	entry.AddRecovery(record)
	recovered := s.newIncarnation()
	// The survivor has not applied the end of its log, so it does not know its last vote.
	recovered.FollowsRecovery, recovered.LeaderNode, recovered.LastVote = true, 0, 0
	entry.AddIncarnation(recovered, nil)
}

// mayHaveLostVotes reports whether the shard must not abort an ID that it does not know.
// The other shards keep their prepares, and export them at the fork.
func (s *localShard) mayHaveLostVotes() bool {
	return s.state.IsRecovered()
}

// hasLostTimeline reports whether the shard is on timeline with a log that ends below its fork, and thus has none of
// its votes. A copy from the site's time as the standby has such a log. Its base is stale until the site has rejoined.
func (s *localShard) hasLostTimeline(timeline uint64) bool {
	mode := s.state.Mode()
	return mode.Timeline == timeline && s.state.IsStale() && uint64(s.state.ResolvedTimestamp()) < mode.ForkTimestamp
}

// adjustForkToLoss completes the record of the fork to mode for a shard that has lost commits.
func (s *localShard) adjustForkToLoss(mode *wire.Mode) {
	if recovered, isRecovered := s.state.GetRecoveredTimestamp(); isRecovered {
		// As a standby, the shard claims only the commits that it has.
		if mode.ExportsPrepares = true; mode.Role.IsStandby() {
			mode.ForkTimestamp = min(mode.ForkTimestamp, uint64(recovered))
		}
	}
}

// reportRollbackFloors tells the local agent how far the replicas can go back. While the site may
// have to, their checkpoints stand still, and the agent of any node may be the one that decides.
func (w *Worker) reportRollbackFloors() {
	isAwaited := w.site.GetFence().GetHasRecoveredShards()
	if !w.site.GetMode().GetRole().IsPrimary() || w.env.Now() < w.nextRollbackFloors && !isAwaited {
		return
	}
	w.nextRollbackFloors = w.env.Now() + timing.RollbackFloorsInterval
	floors, recipients := &wire.RollbackFloors{}, []kv.NodeID{w.site.self}
	if isAwaited {
		floors.FenceId, recipients = w.site.Fence.Id, w.site.ListLocalNodes()
	}
	for _, r := range w.replicas.running {
		if isAwaited && r.checkpoints.isRunning {
			continue
		}
		replica := &wire.RollbackFloors_Replica{Shard: uint32(r.shard), IsEmpty: r.raft.LastIndex() == 0}
		// A stale base is replaced by that of another replica.
		if !r.state.IsStale() {
			floor, complete := r.state.GetRollbackFloor(), r.state.GetCompleteTimestamp()
			replica.Floor, replica.FloorWallTime = uint64(floor), r.state.GetEarliestWallTime(r.state.CheckpointTimestamp())
			replica.CompleteUpTo, replica.CompleteWallTime = uint64(complete), r.state.GetWallTime(complete)
		}
		floors.Replicas = append(floors.Replicas, replica)
	}
	if len(floors.Replicas) == 0 {
		return
	}
	for _, node := range recipients {
		w.env.Send(node, floors)
	}
}
