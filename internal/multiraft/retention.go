package multiraft

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/multiraft/recovery"
	"github.com/jinhai-freight/plimsoll/internal/storage/wal"
)

// Snapshots travel outside this package. The leader keeps the log for a follower that is
// catching up, so that a slow snapshot still joins up with it. The follower learns when it needs one.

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
func (s *Supervisor) ReleaseLog(index uint64) {
	if mayHoldLog(s.disk.GetStats(), s.group) {
		index = s.holds.limitRelease(index, s.env.Now())
	}
	s.disk.Release(s.group, index)
}

// mayHoldLog bounds the holds of group. Beyond the log's budget, they may take half of the space that is above the
// minimum without the log. The follower then needs a snapshot, and the node keeps room for its own writes.
func mayHoldLog(stats wal.Stats, group kv.ShardID) bool {
	return !stats.LowSpace && (stats.DiskBytes <= stats.SpareBytes || !slices.Contains(stats.PinningGroups, group))
}

// HoldLog keeps the entries above index for the follower on node, for a limited
// time. It replaces that node's earlier hold.
func (s *Supervisor) HoldLog(node kv.NodeID, index uint64) {
	s.holds.setHold(node, index, s.env.Now())
}

// superviseLaggingFollowers holds the log for followers that advance through it,
// and notifies those that are behind its start.
func (s *Supervisor) superviseLaggingFollowers() {
	for _, progress := range s.raft.ListFollowers() {
		id, node := progress.ID, kv.NodeOfReplica(progress.ID)
		switch {
		case s.members.isSynchronized(id):
			s.holds.removeHold(node)
		case s.site.IsDead(node):
		case progress.Next < s.log.first:
			s.env.Send(node, &wire.LogTruncated{
				Shard: uint32(s.group), From: s.id, To: id, Term: s.Term(), FirstIndex: s.log.first, Applied: s.AppliedPosition(), IsForLearner: !s.members.isVoter(id),
			})
		case progress.State == tracker.StateReplicate:
			s.holds.advanceHold(node, progress.Match, s.env.Now())
		}
	}
}

func (r *Replica) receiveLogTruncated(notice *wire.LogTruncated) {
	if !r.MayAnswer() || notice.Term != r.Term() || len(r.writes) > 0 || r.hasPostponedEntries() {
		return
	}
	// A row diff would replace the commits of a primary's diverged learner without an export. Its site may have become the standby since.
	hasOnlyCopies := r.site.IsStandby && (r.Snapshot.MayHoldLastCopy == nil || !r.Snapshot.MayHoldLastCopy())
	mayReplace := notice.IsForLearner && (hasOnlyCopies || r.group == kv.ControlGroup)
	if r.applied.Index+1 < notice.FirstIndex && (mayReplace || !recovery.AreDivergent(r.applied, notice.Applied)) {
		if leader := kv.NodeOfReplica(notice.From); r.mayDiscard(leader, notice.Applied) {
			r.Snapshot.truncation = truncationNotice{
				node: leader, expiry: r.env.Now() + timing.TruncationNoticeExpiry,
				mayReplaceHistory: notice.IsForLearner || notice.Applied == nil,
			}
			if notice.Applied.GetTerm() == notice.Term {
				r.Snapshot.truncation.committedByOthers = recovery.EntryID{Term: notice.Term, Index: notice.Applied.Index}
			}
		}
		return
	}
	isRebuilt, effects := r.recovery.ReceiveDivergentPosition(new(r.getView()), kv.NodeOfReplica(notice.From), notice.Applied, !notice.IsForLearner)
	if r.applyEffects(effects); isRebuilt {
		r.env.Logger().Warn("the replica has diverged from its group before the start of the log, and is rebuilt", "group", r.group, "term", notice.Term)
		return
	}
	// Either a snapshot has been installed, or this shows the leader that the two have diverged.
	r.outbox.sendRaft(&wire.Raft{Shard: notice.Shard, Type: uint32(raftpb.MsgAppResp), From: r.id, To: notice.From, Term: notice.Term, Index: r.applied.Index})
}

// GetInitialPosition returns the position of the group's state before any snapshot.
func (s *replicaState) GetInitialPosition() (*wire.LogPosition, error) {
	return loadInitialPosition(s.disk, s.group)
}
