package multiraft

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
	"google.golang.org/protobuf/proto"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// Supervisor is the part of a Replica that watches the followers while it leads. It keeps
// the log for those that lag, changes the membership and hands the leadership over.
type Supervisor struct {
	*replicaState
	leader leaderState
	// lastRebalance is the time of the latest transfer by any replica of the host.
	lastRebalance *time.Duration
	// recheckIndex is at or above the last entry for which RecheckFollowers was called.
	recheckIndex uint64
	holds        logHolds
}

// leaderState is reset whenever the replica wins an election.
type leaderState struct {
	nextHeartbeat time.Duration
	// skippedHeartbeatCount counts the heartbeats since the last one that was sent.
	skippedHeartbeatCount int
	// isShedding means that the latest transfer went to the memberSet's sheddingTarget.
	isShedding bool
	// heartbeatDelay is by how much the last heartbeat was late, and sheddingTime the earliest time of a transfer to the sheddingTarget.
	heartbeatDelay, sheddingTime time.Duration
	// previousApplied is the applied index at the previous heartbeat, and olderApplied at the one before.
	previousApplied, olderApplied uint64
	// membershipIndex is the index of the last membership change proposed.
	membershipIndex uint64
	// unplacedIndex is the position of selectUnplacedNodes in its rotation.
	unplacedIndex int
}

// pollHeartbeat reports whether a heartbeat is due, and if so schedules the next.
func (s *Supervisor) pollHeartbeat() bool {
	now := s.env.Now()
	if now < s.leader.nextHeartbeat {
		return false
	}
	if s.leader.nextHeartbeat != 0 {
		s.leader.heartbeatDelay = now - s.leader.nextHeartbeat
	}
	// All leaders of a node send in the same tick, so an idle peer wakes once per interval.
	s.leader.nextHeartbeat = now.Truncate(timing.RaftHeartbeatInterval) + timing.RaftHeartbeatInterval
	return true
}

// maybeSkipHeartbeat returns true for all but one in intervalScale heartbeats, while appends
// reach every follower and the leader awaits no other answer from them.
func (s *Supervisor) maybeSkipHeartbeat(intervalScale int) bool {
	followers := s.members.followers.synchronized
	isOffered := func(follower synchronizedFollower) bool { return s.members.offersLeadershipTo(follower.id) }
	s.leader.skippedHeartbeatCount++
	if s.leader.skippedHeartbeatCount < intervalScale && s.applied.Index > s.leader.olderApplied && s.CanPropose() &&
		len(followers) == len(s.applied.Voters)-1 && len(s.applied.Learners) == 0 && s.members.announcement.previous == nil && !slices.ContainsFunc(followers, isOffered) {
		return true
	}
	s.leader.skippedHeartbeatCount = 0
	return false
}

// queryMissingNodes asks for the answers that reveal a competing leader.
func (s *Supervisor) queryMissingNodes() {
	for _, node := range append(s.members.listMissingNodes(), s.selectUnplacedNodes()...) {
		s.env.Send(node, &wire.LogQuery{Shard: uint32(s.group), From: s.id})
	}
}

// selectUnplacedNodes returns, for a primary's control group, one live node outside the placement, and each of them in turn.
//
// The group moves off all of its voters, which are then rolled back. Each of the two leaders has its
// own placement, and no node in it has a replica of the other group, so they would never meet.
func (s *Supervisor) selectUnplacedNodes() []kv.NodeID {
	if s.group != kv.ControlGroup || s.site.IsStandby {
		return nil
	}
	nodes := slices.DeleteFunc(slices.Clone(s.site.Nodes), func(node kv.NodeID) bool {
		return node == s.site.Self || s.site.IsDead(node) || slices.Contains(s.members.placement, uint32(node))
	})
	if len(nodes) == 0 {
		return nil
	}
	s.leader.unplacedIndex = (s.leader.unplacedIndex + 1) % len(nodes)
	return nodes[s.leader.unplacedIndex:][:1]
}

// updateSynchronized counts a follower as caught up if it has what was applied one heartbeat ago.
func (s *Supervisor) updateSynchronized() {
	followers, caughtUp := s.raft.ListFollowers(), make([]uint64, 0, usualFollowerCount)
	for _, follower := range followers {
		if follower.State == tracker.StateReplicate && follower.Match >= s.leader.previousApplied && !s.site.IsOnDeadNode(follower.ID) {
			caughtUp = append(caughtUp, follower.ID)
		}
	}
	s.members.followers.recordHeartbeat(s.env.Now(), caughtUp)
	s.leader.olderApplied, s.leader.previousApplied = s.leader.previousApplied, s.applied.Index
	if len(s.members.followers.synchronized) == len(followers) {
		s.log.loaded = nil
	}
}

// RecheckFollowers declares that the entry being applied can make a follower call
// MarkStateLost. None counts as synchronized until it has applied that entry.
func (s *Supervisor) RecheckFollowers() {
	s.recheckIndex = s.applied.Index
	s.members.followers.invalidateAll()
}

// recordHeartbeatResponse ignores the answer of a follower that has called
// MarkStateLost, may be about to, or still suspects its disk.
func (s *Supervisor) recordHeartbeatResponse(response *wire.Raft) {
	s.members.announcement.recordAppliedIndex(response.From, response.Index)
	if response.Reject || response.Index < s.recheckIndex {
		s.members.followers.invalidateResponse(response.From)
	} else if s.isRaftLeader() {
		s.members.followers.recordResponse(response)
	}
}

// pauseDeadFollowers stops streaming entries to nodes that are down.
func (s *Supervisor) pauseDeadFollowers() {
	for _, id := range slices.Concat(s.applied.Voters, s.applied.Learners) {
		if s.site.IsOnDeadNode(id) {
			s.raft.ReportUnreachable(id)
		}
	}
}

// maybeChangeMembership proposes the next single step toward the placement, and reports whether it has.
func (s *Supervisor) maybeChangeMembership() bool {
	if !s.CanPropose() || s.HasDiverged() || len(s.members.placement) == 0 || s.applied.Index < s.leader.membershipIndex {
		return false
	}
	kind, replicaID := s.members.planChange(s.env.Now())
	if replicaID == 0 {
		return false
	}
	if change, err := proto.Marshal(&raftpb.ConfChange{Type: new(kind), NodeId: new(replicaID)}); err != nil {
		s.env.Fail(err)
	} else if !s.raft.ProposeMembershipChange(change) {
		return false
	}
	s.last.Index++
	s.leader.membershipIndex = s.last.Index
	s.env.Logger().Info("changing membership", "group", s.group, "change", kind, "node", kv.NodeOfReplica(replicaID))
	return true
}
