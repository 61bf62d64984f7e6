package multiraft

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// Leaders bound what they send to each follower, but not what a node receives for all of its
// groups, and they repeat requests without end. So a node whose log is behind drops them, as a network may.
const (
	// minBacklogBytes is the lowest limit of Host.SetBacklogBytes, and the limit of the Appender.
	minBacklogBytes = 32 << 20
	// pendingMessageBytes is the memory of a message that waits for the log, apart from its data.
	pendingMessageBytes = 512
	// maxPendingResponseCount bounds the responses that wait for one write of a replica.
	maxPendingResponseCount = 2 * maxInflightCount
)

// SetBacklogBytes sets the size of the node's pending log writes above which the host's followers accept no entries.
// The default is no limit, for a host whose single group must not wait for the others.
func (h *Host) SetBacklogBytes(byteCount int) {
	h.backlogLimitBytes = uint64(max(byteCount, minBacklogBytes))
}

func (h *Host) sampleBacklog() {
	h.isBacklogFull = h.backlogLimitBytes > 0 && h.log.GetStats().PendingBytes > h.backlogLimitBytes
}

// mustDropForBacklog reports whether message would exceed a bound on what waits for the log.
func (r *Replica) mustDropForBacklog(message *wire.Raft) bool {
	switch raftpb.MessageType(message.Type) {
	case raftpb.MsgApp, raftpb.MsgPreVote, raftpb.MsgVote:
		return r.shared.isBacklogFull && len(message.Entries) > 0 ||
			len(r.writes) > 0 && len(r.writes[len(r.writes)-1].Responses) >= maxPendingResponseCount
	default:
		return false
	}
}
