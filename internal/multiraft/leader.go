package multiraft

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/multiraft/consensus"
)

// transferTimeoutTicks is the number of heartbeats after which a leader
// abandons a leadership transfer and accepts proposals again.
const transferTimeoutTicks = 4

func (r *Replica) tickLeader() {
	if r.Supervisor.pollHeartbeat() {
		r.election.timer.recordLeader(true)
		if !r.Supervisor.maybeSkipHeartbeat(r.shared.intervalScale) {
			r.raft.Tick()
			r.refreshStatus()
		}
		r.Supervisor.updateSynchronized()
		r.members.maybeFinishAnnouncement()
		r.members.maybeCancelShedding()
		r.confirmation.retryConfirmation()
		r.Supervisor.superviseLaggingFollowers()
		if r.Supervisor.maybeChangeMembership() {
			r.markDirty()
		}
		r.Supervisor.queryMissingNodes()
	}
	r.maybeTransferLeadership()
}

// resumeFollowersAt makes a leader retry the followers whose next entry is index.
func (r *Replica) resumeFollowersAt(index uint64) {
	for _, follower := range r.raft.ListFollowers() {
		if follower.Next == index {
			r.step(&wire.Raft{Type: uint32(raftpb.MsgHeartbeatResp), From: follower.ID, To: r.id, Term: r.Term()})
		}
	}
}

// hasEntriesInFlight reports whether a follower whose next entry is index has not acknowledged the earlier ones.
func (r *Replica) hasEntriesInFlight(index uint64) bool {
	return slices.ContainsFunc(r.raft.ListFollowers(), func(follower consensus.Follower) bool {
		return follower.State == tracker.StateReplicate && follower.Next == index && follower.Match+1 < index
	})
}
