package multiraft

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// A follower in a steady term delegates the end of its log to the Appender, and its consensus.Node learns
// of those entries later. That is safe because the node learns of all of them, and the delegation ends,
// before the replica votes, campaigns, changes its term, reports its log or writes to it.

// SetAppender lets the host's followers delegate to appender. Nil makes all entries pass through Receive.
func (h *Host) SetAppender(appender *Appender) {
	if appender == h.appender {
		return
	}
	for _, r := range h.replicas {
		r.endDelegation()
	}
	h.appender = appender
}

func (s *replicaState) mayDelegate() bool {
	// Applying a membership change writes to the log.
	isMembershipApplied := s.applied.Index >= max(s.initialLastIndex, s.loggedMembershipIndex)
	return s.status.RaftState == raft.StateFollower && !s.isClosed && s.hasUsableLeader() && s.last.Term == s.Term() &&
		isMembershipApplied && s.MayAnswer() && !s.recovery.IsSuspect()
}

// maybeDelegate requires that the node has no pending work, and that the log has queued all of the replica's writes.
func (r *Replica) maybeDelegate() {
	if r.tail == nil && r.shared.appender != nil && r.mayDelegate() {
		r.tail = &logTail{replicaID: r.id, leaderID: r.status.Lead, state: r.loggedState, lastIndex: r.last.Index, hasLargeTail: r.shared.hasLargeTail}
		r.shared.appender.addTail(r.group, r.tail)
	}
}

// endDelegation gives the node every entry of the tail. Those that are not durable yet are logged a second time.
func (r *Replica) endDelegation() {
	if r.tail == nil {
		return
	}
	r.shared.appender.removeTail(r.group)
	r.absorbDurableEntries()
	if r.tail.moveEntries(r.tail.lastIndex, &r.raft) {
		r.handleOutput(false)
	}
	r.tail = nil
	r.markDirty()
}

// absorbBeforeMessage brings the node up to date for message. The leader's heartbeat refers only to acknowledged entries.
func (r *Replica) absorbBeforeMessage(message *wire.Raft) {
	r.absorbDurableEntries()
	isRoutineHeartbeat := raftpb.MessageType(message.Type) == raftpb.MsgHeartbeat &&
		message.From == r.status.Lead && message.Term == r.Term() && message.Commit <= r.last.Index
	if !isRoutineHeartbeat {
		r.endDelegation()
	}
}

// absorbDurableEntries gives the node every entry that the Appender has acknowledged.
func (r *Replica) absorbDurableEntries() {
	if r.tail != nil && r.tail.durableIndex.Load() > r.last.Index && r.shared.appender.moveDurableEntries(r.tail, &r.raft) {
		r.handleOutput(true)
		r.lastLeaderContact = r.env.Now()
	}
}

// watchTail absorbs the durable entries, and makes the Appender wake the loop after its next write.
func (r *Replica) watchTail() {
	if env := r.env; r.tail != nil {
		r.tail.afterWrite.Store(new(func() { env.Post(r.absorbDurableEntries) }))
		r.absorbDurableEntries()
	}
}
