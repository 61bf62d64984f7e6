package multiraft

import (
	"go.etcd.io/raft/v3"

	"github.com/jinhai-freight/plimsoll/internal/base/timing"
)

// A leader returns the leadership to a preferred follower only with its consent.
// Heartbeats make the offer, and their responses decline it until the follower's
// state machine is ready to serve. A draining leader does not wait for that.

// offerState is a follower's side of that exchange.
type offerState struct{ isOffered, isDeclined bool }

// IsOfferedLeadership reports whether the leader intends to hand over to this replica.
func (r *Replica) IsOfferedLeadership() bool {
	return r.offer.isOffered && !r.isRaftLeader() && r.hasLiveLeader()
}

// SetDeclinesLeadership sets the answer to the leader's offers. It does not affect elections.
func (r *Replica) SetDeclinesLeadership(isDeclined bool) { r.offer.isDeclined = isDeclined }

// SetLoad sets the node's load, which heartbeat responses carry to the leaders.
func (h *Host) SetLoad(load NodeLoad) { h.site.load = load }

// ShedCount returns how many leaderships this host's replicas have given up through ShedLeadership.
func (h *Host) ShedCount() uint64 { return h.shedCount }

// ShedLeadership offers the leadership to a follower, for as long as that one's load is well
// below this node's. It returns false if there is no such follower, or already an offer.
func (r *Replica) ShedLeadership(reason ShedReason) bool {
	return r.IsLeading() && r.members.startShedding(reason)
}

func (r *Replica) maybeTransferLeadership() {
	now := r.host.env.Now()
	if r.status.LeadTransferee != raft.None || !r.members.mustHandOver() && now-r.host.lastRebalance < timing.RebalanceInterval {
		return
	}
	successor := r.members.selectSuccessor(now)
	if successor == raft.None {
		return
	}
	r.host.lastRebalance, r.leader.isShedding = now, successor == r.members.sheddingTarget
	// If the transfer fails, the successor has to qualify again.
	r.members.followers.resetFollower(successor)
	r.raft.TransferLeader(successor)
	r.refreshStatus()
}
