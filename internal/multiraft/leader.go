package multiraft

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// transferTimeoutTicks is the number of heartbeats after which the library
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

// hasEntriesInFlight reports whether a follower whose next entry is index has not acknowledged the earlier ones.
func (r *Replica) hasEntriesInFlight(index uint64) (result bool) {
	r.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		result = result || id != r.id && progress.State == tracker.StateReplicate && progress.Next == index && progress.Match+1 < index
	})
	return result
}
