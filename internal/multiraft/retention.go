package multiraft

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/multiraft/recovery"
)

// Snapshots travel outside this package. The leader keeps the log for a follower that is
// catching up, so that a slow snapshot still joins up with it. The follower learns when it needs one.

// truncationNotice says that the log of the leader on node starts after this replica's ends.
type truncationNotice struct {
	node   kv.NodeID
	expiry time.Duration
	// mayReplaceHistory means that the leader does not count this replica as a voter, or is of the first release.
	mayReplaceHistory bool
}

// logHold keeps the entries above index for the follower on node.
type logHold struct {
	node   kv.NodeID
	index  uint64
	expiry time.Duration
}

// logHolds has at most one hold per node.
type logHolds []logHold

func (holds *logHolds) removeHold(node kv.NodeID) {
	*holds = slices.DeleteFunc(*holds, func(hold logHold) bool { return hold.node == node })
}

func (holds *logHolds) setHold(node kv.NodeID, index uint64, now time.Duration) {
	holds.removeHold(node)
	*holds = append(*holds, logHold{node, index, now + timing.LogHoldTimeout})
}

// advanceHold is setHold, except that it lets the hold of a follower without progress expire.
func (holds *logHolds) advanceHold(node kv.NodeID, index uint64, now time.Duration) {
	if !slices.ContainsFunc(*holds, func(hold logHold) bool { return hold.node == node && hold.index == index }) {
		holds.setHold(node, index, now)
	}
}

// limitRelease returns the highest index up to index that no hold keeps.
func (holds *logHolds) limitRelease(index uint64, now time.Duration) uint64 {
	for _, hold := range *holds {
		if hold.expiry > now {
			index = min(index, hold.index)
		}
	}
	return index
}

// ReleaseLog allows the log to delete the entries up to index, which a durable
// snapshot covers, except those that a follower is catching up on.
func (r *Replica) ReleaseLog(index uint64) {
	if !r.host.log.GetStats().LowSpace {
		index = r.holds.limitRelease(index, r.host.env.Now())
	}
	r.host.log.Release(r.group, index)
}

// HoldLog keeps the entries above index for the follower on node, for a limited
// time. It replaces that node's earlier hold.
func (r *Replica) HoldLog(node kv.NodeID, index uint64) {
	r.holds.setHold(node, index, r.host.env.Now())
}

// superviseLaggingFollowers holds the log for followers that advance through it,
// and notifies those that are behind its start.
func (r *Replica) superviseLaggingFollowers() {
	r.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		node := kv.NodeOfReplica(id)
		switch {
		case r.members.isSynchronized(id):
			r.holds.removeHold(node)
		case r.host.IsDead(node):
		case progress.Next < r.log.first:
			r.host.env.Send(node, &wire.LogTruncated{
				Shard: uint32(r.group), From: r.id, To: id, Term: r.Term(), FirstIndex: r.log.first, Applied: r.AppliedPosition(), IsForLearner: !r.members.isVoter(id),
			})
		case progress.State == tracker.StateReplicate:
			r.holds.advanceHold(node, progress.Match, r.host.env.Now())
		}
	})
}

func (r *Replica) receiveLogTruncated(notice *wire.LogTruncated) {
	if !r.MayAnswer() || notice.Term != r.Term() || len(r.writes) > 0 {
		return
	}
	if r.applied.Index+1 < notice.FirstIndex && (notice.IsForLearner || !recovery.AreDivergent(r.applied, notice.Applied)) {
		if leader := kv.NodeOfReplica(notice.From); r.mayDiscard(leader, notice.Applied) {
			r.truncation = truncationNotice{leader, r.host.env.Now() + timing.TruncationNoticeExpiry, notice.IsForLearner || notice.Applied == nil}
		}
		return
	}
	// Either a snapshot has been installed, or this shows the leader that the two have diverged.
	r.sendRaft(&raftpb.Message{Type: raftpb.MsgAppResp.Enum(), From: &r.id, To: &notice.From, Term: &notice.Term, Index: &r.applied.Index})
}

// GetSnapshotSource returns the node to fetch a snapshot from, or false if the
// leader's log suffices. To install one, make it durable, close the replica,
// call WaitForWrites, and open the replica at the snapshot's position.
func (r *Replica) GetSnapshotSource() (kv.NodeID, bool) {
	return r.truncation.node, r.host.env.Now() < r.truncation.expiry
}

// NeedsSnapshotAsVoter reports whether the leader whose snapshot the replica needs counts it as a voter.
// That leader may be unable to commit until then, and MayInstallSnapshot compares its history.
func (r *Replica) NeedsSnapshotAsVoter() bool {
	_, isNeeded := r.GetSnapshotSource()
	return isNeeded && !r.truncation.mayReplaceHistory
}

// MayInstallSnapshot is false if the snapshot of source at position would replace entries that this voter has committed.
func (r *Replica) MayInstallSnapshot(source kv.NodeID, position *wire.LogPosition) bool {
	leader, isNeeded := r.GetSnapshotSource()
	return isNeeded && source == leader && r.truncation.mayReplaceHistory || !recovery.AreDivergent(r.applied, position)
}

// GetInitialPosition returns the position of the group's state before any snapshot.
func (r *Replica) GetInitialPosition() (*wire.LogPosition, error) {
	return loadInitialPosition(r.host.log, r.group)
}
