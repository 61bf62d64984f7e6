package multiraft

import "go.etcd.io/raft/v3"

const (
	// minLoadDifference is by how many percentage points a follower's load must be lower to be offered a shed leadership.
	minLoadDifference = 20
	// A preferred follower is not offered its leadership while its load is above both maxReturnPercent and the leader's.
	maxReturnPercent = 60
)

// SetLoad sets the node's load in percent, which heartbeat responses carry to the leaders.
func (h *Host) SetLoad(percent uint32) { h.loadPercent = percent }

// ShedCount returns how many leaderships this host's replicas have given up through ShedLeadership.
func (h *Host) ShedCount() uint64 { return h.shedCount }

// ShedLeadership offers the leadership to the least loaded follower, for as long as that one's load
// is well below this node's. It returns false if there is no such follower, or already an offer.
func (r *Replica) ShedLeadership() bool {
	if !r.IsLeading() || r.leader.sheddingTarget != raft.None {
		return false
	}
	loads := r.leader.followerLoads
	for _, follower := range r.leader.synchronized {
		target := r.leader.sheddingTarget
		if r.mayShedTo(follower.id) && (target == raft.None || loads[follower.id] < loads[target]) {
			r.leader.sheddingTarget = follower.id
		}
	}
	return r.leader.sheddingTarget != raft.None
}

func (r *Replica) mayShedTo(replicaID uint64) bool {
	return r.isEligibleSuccessor(replicaID) && r.isPlaced(replicaID) && r.leader.followerLoads[replicaID]+minLoadDifference <= r.host.loadPercent
}

func (r *Replica) maybeCancelShedding() {
	if target := r.leader.sheddingTarget; target != raft.None && !r.mayShedTo(target) {
		r.leader.sheddingTarget = raft.None
	}
}

// isTooBusyToLead reports whether a preferred follower would only shed the leadership again.
func (r *Replica) isTooBusyToLead(replicaID uint64) bool {
	return r.isPlaced(r.id) && r.leader.followerLoads[replicaID] > max(maxReturnPercent, r.host.loadPercent)
}
