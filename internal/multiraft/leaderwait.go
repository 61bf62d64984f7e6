package multiraft

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// leaderWait is a call of WaitForOtherLeader.
type leaderWait struct {
	group kv.ShardID
	// deadline is zero until the next Tick, which can be long after a call during the node's start.
	deadline time.Duration
	done     func(isFound bool)
}

// WaitForOtherLeader calls done once, when another node has shown that it leads group, or after timing.OtherLeaderTimeout.
// The group's replica must be in the log, and not open. Such a leader has every committed entry, so the replica is not the only copy.
func (h *Host) WaitForOtherLeader(group kv.ShardID, done func(isFound bool)) {
	h.leaderWaits = append(h.leaderWaits, leaderWait{group: group, done: done})
}

// recordOtherLeader takes a message without an open addressee. A leader of an older term than the log's proves nothing.
func (h *Host) recordOtherLeader(from kv.NodeID, message *wire.Raft) {
	stored, _ := h.log.GetGroup(kv.ShardID(message.Shard))
	if raftpb.MessageType(message.Type) == raftpb.MsgHeartbeat && from != h.site.Self && message.To == stored.ReplicaID && message.Term >= stored.HardState.Term {
		h.finishLeaderWaits(true, func(wait leaderWait) bool { return wait.group == stored.Group })
	}
}

func (h *Host) expireLeaderWaits() {
	for index := range h.leaderWaits {
		if wait := &h.leaderWaits[index]; wait.deadline == 0 {
			wait.deadline = h.env.Now() + timing.OtherLeaderTimeout
		}
	}
	h.finishLeaderWaits(false, func(wait leaderWait) bool { return h.env.Now() >= wait.deadline })
}

func (h *Host) finishLeaderWaits(isFound bool, isFinished func(leaderWait) bool) {
	h.leaderWaits = slices.DeleteFunc(h.leaderWaits, func(wait leaderWait) bool {
		if !isFinished(wait) {
			return false
		}
		wait.done(isFound)
		return true
	})
}
