package multiraft

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/jinhai-freight/plimsoll/internal/wire"
)

const (
	// heartbeatInterval paces the library's heartbeats. They retransmit lost
	// appends and carry the commit index; they do not detect dead nodes.
	heartbeatInterval = 100 * time.Millisecond
	// idleHeartbeatInterval is well below leaderSilenceTimeout.
	idleHeartbeatInterval = 600 * time.Millisecond
	// transferTimeoutTicks is the number of heartbeats after which the library
	// abandons a leadership transfer and accepts proposals again.
	transferTimeoutTicks = 4
	// maxUnansweredHeartbeats detects a follower that has lost its replica while its node is alive.
	maxUnansweredHeartbeats = 10
	// rebalanceDelay is how long a preferred follower must have kept up before it gets the leadership.
	rebalanceDelay = 2 * time.Second
	// rebalanceInterval separates a host's voluntary transfers.
	rebalanceInterval = 50 * time.Millisecond
)

// leaderState is reset whenever the replica wins an election.
type leaderState struct {
	nextHeartbeat time.Duration
	// heartbeatCount numbers the heartbeats, and answeredHeartbeats has its value at each follower's last answer.
	heartbeatCount     int
	answeredHeartbeats map[uint64]int
	// followerLoads has the load of each follower's node at that answer, in percent.
	followerLoads map[uint64]uint32
	// declines has whether each follower's last answer declined the leadership.
	declines map[uint64]bool
	// sheddingTarget, unless it is raft.None, is offered the leadership to lower this node's load.
	sheddingTarget uint64
	// isShedding means that the latest transfer went to sheddingTarget.
	isShedding bool
	// previousApplied is the applied index at the previous heartbeat.
	previousApplied uint64
	// synchronized lists the followers that had replicated previousApplied one heartbeat later.
	synchronized []synchronizedFollower
	// applicant is a replica that has asked to join and is not a member yet.
	applicant uint64
	// membershipIndex is the index of the last membership change proposed.
	membershipIndex uint64
	announcement    announcement
}

type synchronizedFollower struct {
	id    uint64
	since time.Duration
}

func (r *Replica) tickLeader() {
	now := r.host.env.Now()
	if now >= r.leader.nextHeartbeat && (!r.host.isIdle || now.Truncate(idleHeartbeatInterval) >= r.leader.nextHeartbeat) {
		// All leaders of a node send in the same tick, so an idle peer wakes once per interval.
		r.leader.nextHeartbeat = now.Truncate(heartbeatInterval) + heartbeatInterval
		r.election.termChangeCount, r.election.isScheduled = 0, false
		r.leader.heartbeatCount++
		r.raft.Tick()
		r.refreshStatus()
		r.updateSynchronized()
		r.maybeFinishAnnouncement()
		r.maybeCancelShedding()
		r.retryConfirmation()
		r.superviseLaggingFollowers()
		r.maybeChangeMembership()
		r.queryMissingReplicas()
	}
	r.maybeTransferLeadership()
}

func (r *Replica) updateSynchronized() {
	previous := r.leader.synchronized
	r.leader.synchronized = nil
	followerCount := 0
	r.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if id == r.id {
			return
		}
		followerCount++
		answered, hasAnswered := r.leader.answeredHeartbeats[id]
		isSilent := r.host.IsDead(NodeOfReplica(id)) || !hasAnswered || r.leader.heartbeatCount-answered > maxUnansweredHeartbeats
		if progress.State != tracker.StateReplicate || progress.Match < r.leader.previousApplied || isSilent {
			return
		}
		follower := synchronizedFollower{id: id, since: r.host.env.Now()}
		if i := slices.IndexFunc(previous, func(f synchronizedFollower) bool { return f.id == id }); i >= 0 {
			follower = previous[i]
		}
		r.leader.synchronized = append(r.leader.synchronized, follower)
	})
	r.leader.previousApplied = r.applied.Index
	if len(r.leader.synchronized) == followerCount {
		r.log.loaded = nil
	}
}

// MarkStateLost declares that the state machine cannot follow the log until the
// replica is opened again. It still votes, but never counts as synchronized, so
// it is not promoted and no other replica is removed in its favor.
func (r *Replica) MarkStateLost() { r.lacksState = true }

// RecheckFollowers declares that the entry being applied can make a follower call
// MarkStateLost. None counts as synchronized until it has applied that entry.
func (r *Replica) RecheckFollowers() {
	r.recheckIndex, r.leader.synchronized = r.applied.Index, nil
	clear(r.leader.answeredHeartbeats)
}

// recordHeartbeatResponse ignores the answer of a follower that has called
// MarkStateLost, may be about to, or still suspects its disk.
func (r *Replica) recordHeartbeatResponse(response *wire.Raft) {
	r.leader.announcement.recordAppliedIndex(response.From, response.Index)
	if response.Reject || response.Index < r.recheckIndex {
		delete(r.leader.answeredHeartbeats, response.From)
	} else if r.isRaftLeader() {
		r.leader.answeredHeartbeats[response.From] = r.leader.heartbeatCount
		r.leader.declines[response.From], r.leader.followerLoads[response.From] = response.DeclinesLeadership, response.LoadPercent
	}
}

// IsSynchronized reports whether a leading replica considers replicaID's log current.
func (r *Replica) IsSynchronized(replicaID uint64) bool {
	return replicaID == r.id && !r.lacksState ||
		slices.ContainsFunc(r.leader.synchronized, func(f synchronizedFollower) bool { return f.id == replicaID })
}

// maybeTransferLeadership hands over to the most preferred follower that has
// kept up, if it is preferred to this replica and ready, this node is draining, or this
// replica has lost its state.
func (r *Replica) maybeTransferLeadership() {
	now, isDraining := r.host.env.Now(), !r.host.canLead(r.host.self) || r.lacksState
	if r.status.LeadTransferee != raft.None || !isDraining && now-r.host.lastRebalance < rebalanceInterval {
		return
	}
	target := raft.None
	for _, follower := range r.leader.synchronized {
		isEligible := slices.Contains(r.applied.Voters, follower.id) && r.mayHandOverTo(follower.id) &&
			(isDraining || r.isPreferredSuccessor(follower.id) && r.hasKeptUp(follower.id, rebalanceDelay) && !r.leader.declines[follower.id])
		if isEligible && (target == raft.None || r.isPreferred(follower.id, target)) {
			target = follower.id
		}
	}
	if target == raft.None {
		return
	}
	r.host.lastRebalance, r.leader.isShedding = now, target == r.leader.sheddingTarget
	// If the transfer fails, the target has to qualify again.
	r.leader.synchronized = slices.DeleteFunc(r.leader.synchronized, func(f synchronizedFollower) bool { return f.id == target })
	r.raft.TransferLeader(target)
	r.refreshStatus()
}

// mayHandOverTo keeps the leadership inside the placement even if every node there is
// draining, because a move cannot finish otherwise, and gateways ask only those nodes for epochs.
func (r *Replica) mayHandOverTo(replicaID uint64) bool {
	node := NodeOfReplica(replicaID)
	switch isPlaced := r.isPlaced(replicaID); {
	case r.lacksState || isPlaced == r.isPlaced(r.id):
		return r.host.canLead(node)
	default:
		return isPlaced && !r.host.IsDead(node)
	}
}

// pauseDeadFollowers stops streaming entries to nodes that are down.
func (r *Replica) pauseDeadFollowers() {
	for _, id := range slices.Concat(r.applied.Voters, r.applied.Learners) {
		if r.host.IsDead(NodeOfReplica(id)) {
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
