package multiraft

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// transferTimeoutTicks is the number of heartbeats after which the library
// abandons a leadership transfer and accepts proposals again.
const transferTimeoutTicks = 4

// leaderState is reset whenever the replica wins an election.
type leaderState struct {
	nextHeartbeat time.Duration
	// isShedding means that the latest transfer went to the memberSet's sheddingTarget.
	isShedding bool
	// previousApplied is the applied index at the previous heartbeat.
	previousApplied uint64
	// membershipIndex is the index of the last membership change proposed.
	membershipIndex uint64
}

func (r *Replica) tickLeader() {
	now := r.host.env.Now()
	if now >= r.leader.nextHeartbeat {
		// All leaders of a node send in the same tick, so an idle peer wakes once per interval.
		r.leader.nextHeartbeat = now.Truncate(timing.RaftHeartbeatInterval) + timing.RaftHeartbeatInterval
		r.election.recordLeader(true)
		r.raft.Tick()
		r.refreshStatus()
		r.updateSynchronized()
		r.members.maybeFinishAnnouncement()
		r.members.maybeCancelShedding()
		r.retryConfirmation()
		r.superviseLaggingFollowers()
		r.maybeChangeMembership()
		// The answers reveal a competing leader.
		for _, node := range r.members.listMissingNodes() {
			r.host.env.Send(node, &wire.LogQuery{Shard: uint32(r.group), From: r.id})
		}
	}
	r.maybeTransferLeadership()
}

// updateSynchronized counts a follower as caught up if it has what was applied one heartbeat ago.
func (r *Replica) updateSynchronized() {
	var caughtUp []uint64
	followerCount := 0
	r.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if id == r.id {
			return
		}
		followerCount++
		if progress.State == tracker.StateReplicate && progress.Match >= r.leader.previousApplied && !r.host.site.IsOnDeadNode(id) {
			caughtUp = append(caughtUp, id)
		}
	})
	r.members.followers.recordHeartbeat(r.host.env.Now(), caughtUp)
	r.leader.previousApplied = r.applied.Index
	if len(r.members.followers.synchronized) == followerCount {
		r.log.loaded = nil
	}
}

// MarkStateLost declares that the state machine cannot follow the log until the
// replica is opened again. It still votes, but never counts as synchronized, so
// it is not promoted and no other replica is removed in its favor.
func (r *Replica) MarkStateLost() { r.members.lacksState = true }

// RecheckFollowers declares that the entry being applied can make a follower call
// MarkStateLost. None counts as synchronized until it has applied that entry.
func (r *Replica) RecheckFollowers() {
	r.recheckIndex = r.applied.Index
	r.members.followers.invalidateAll()
}

// recordHeartbeatResponse ignores the answer of a follower that has called
// MarkStateLost, may be about to, or still suspects its disk.
func (r *Replica) recordHeartbeatResponse(response *wire.Raft) {
	r.members.announcement.recordAppliedIndex(response.From, response.Index)
	if response.Reject || response.Index < r.recheckIndex {
		r.members.followers.invalidateResponse(response.From)
	} else if r.isRaftLeader() {
		r.members.followers.recordResponse(response)
	}
}

// pauseDeadFollowers stops streaming entries to nodes that are down.
func (r *Replica) pauseDeadFollowers() {
	for _, id := range slices.Concat(r.applied.Voters, r.applied.Learners) {
		if r.host.site.IsOnDeadNode(id) {
			r.raft.ReportUnreachable(id)
		}
	}
}

// resumeFollowersAt makes the library retry the followers whose next entry is index.
func (r *Replica) resumeFollowersAt(index uint64) {
	if !r.isRaftLeader() {
		return
	}
	var waiting []uint64
	r.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if id != r.id && progress.Next == index {
			waiting = append(waiting, id)
		}
	})
	for _, id := range waiting {
		r.step(&wire.Raft{Type: uint32(raftpb.MsgHeartbeatResp), From: id, To: r.id, Term: r.Term()})
	}
}
