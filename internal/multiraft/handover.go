package multiraft

import (
	"go.etcd.io/raft/v3"

	"github.com/jinhai-freight/plimsoll/internal/base/timing"
)

// A leader returns the leadership to a preferred follower only if that accepts it.
// Heartbeats make the offer, and their responses decline it until the follower's
// state machine is ready to serve. A draining leader does not wait for that.

// loadReportBatchCount is the number of batches until a follower's present load reaches its leader. A starved leader waits that
// long before it sheds. Its followers may be starved too, and the election would then delay resolutions by many more batches (P3).
const loadReportBatchCount = 4

// offerState is a follower's side of that exchange.
type offerState struct{ isOffered, isDeclined bool }

// IsOfferedLeadership reports whether the leader intends to hand over to this replica.
func (s *replicaState) IsOfferedLeadership() bool {
	return s.offer.isOffered && !s.isRaftLeader() && s.hasLiveLeader()
}

// FollowsWithoutVote reports whether the replica has a live leader that the other voters have elected.
func (s *replicaState) FollowsWithoutVote() bool {
	return s.status.Vote == raft.None && s.hasLiveLeader()
}

// SetDeclinesLeadership sets the answer to the leader's offers. It does not affect elections.
func (s *replicaState) SetDeclinesLeadership(isDeclined bool) { s.offer.isDeclined = isDeclined }

// SetLoad sets the node's load, which heartbeat responses carry to the leaders.
func (h *Host) SetLoad(load NodeLoad) { h.site.load = load }

// ShedCount returns how many leaderships this host's replicas have given up through ShedLeadership.
func (h *Host) ShedCount() uint64 { return h.shedCount }

// ShedLeadership offers the leadership to a follower, for as long as that one's load is well
// below this node's. It returns false if there is no such follower, or already an offer.
func (s *Supervisor) ShedLeadership(reason ShedReason) bool {
	if !s.IsLeading() || !s.members.startShedding(reason) {
		return false
	}
	s.site.requestSweep()
	s.leader.sheddingTime = s.env.Now() + loadReportBatchCount*s.leader.heartbeatDelay.Truncate(timing.RaftHeartbeatInterval)
	return true
}

// TransferToNextVoter hands the leadership to the voter that follows this one in the placement, even if that lacks its state.
// Repeated by each successor, it visits every working voter. It does nothing during a transfer.
func (r *Replica) TransferToNextVoter() {
	if r.Supervisor.startTransferToNextVoter() {
		r.refreshStatus()
		r.markDirty()
	}
}

func (s *Supervisor) startTransferToNextVoter() bool {
	if !s.IsLeading() || s.status.LeadTransferee != raft.None {
		return false
	}
	successor := s.members.selectNextVoter()
	if successor != raft.None {
		s.raft.TransferLeader(successor)
	}
	return successor != raft.None
}

func (r *Replica) maybeTransferLeadership() {
	if r.Supervisor.maybeStartTransfer() {
		r.refreshStatus()
	}
}

// maybeStartTransfer reports whether it has begun to hand the leadership over.
func (s *Supervisor) maybeStartTransfer() bool {
	now := s.env.Now()
	if s.status.LeadTransferee != raft.None || !s.members.mustHandOver() && now-*s.lastRebalance < timing.RebalanceInterval {
		return false
	}
	successor := s.members.selectSuccessor(now)
	if successor == raft.None || successor == s.members.sheddingTarget && now < s.leader.sheddingTime && !s.members.mustHandOver() {
		return false
	}
	*s.lastRebalance, s.leader.isShedding = now, successor == s.members.sheddingTarget
	// If the transfer fails, the successor has to qualify again.
	s.members.followers.resetFollower(successor)
	s.raft.TransferLeader(successor)
	return true
}
