package consensus

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/storage/wal"
)

// stepFollower handles an append or a heartbeat of the current term.
func (n *Node) stepFollower(message *wire.Raft) {
	if n.status.RaftState != raft.StateFollower {
		n.becomeFollower(n.status.Term, n.status.Vote)
	}
	n.status.Lead = message.From
	if raftpb.MessageType(message.Type) == raftpb.MsgApp {
		n.responses = append(n.responses, n.receiveAppend(message))
		return
	}
	// A heartbeat's commit index is at most what this node has acknowledged.
	n.commitUpTo(message.Commit)
	n.messages = append(n.messages, n.newMessage(raftpb.MsgHeartbeatResp, message.From))
}

func (n *Node) receiveAppend(request *wire.Raft) (response *wire.Raft) {
	response = n.newMessage(raftpb.MsgAppResp, request.From)
	switch {
	case request.Index < n.log.committed:
		response.Index = n.log.committed
	case !n.log.hasEntry(request.Index, request.LogTerm):
		response.Index, response.Reject = request.Index, true
		response.RejectHint, response.LogTerm = n.log.findLastUpToTerm(min(request.Index, n.log.lastIndex), request.LogTerm)
	default:
		response.Index = request.Index
		for _, entry := range request.Entries {
			// A repeated request must not truncate the entries that followed it.
			if response.Index++; !n.log.hasEntry(response.Index, entry.Term) {
				n.log.appendEntry(wal.Entry{Index: response.Index, Term: entry.Term, Type: uint8(entry.Type), Data: entry.Data})
			}
		}
		// The entries after those of the request may be of another leader.
		n.commitUpTo(min(request.Commit, response.Index))
	}
	return response
}

// ExtendLog adds entries that a follower has accepted from its leader outside the node, and for which the node sends
// no response. They must be of the current term, and continue the log. committed is the leader's commit index.
func (n *Node) ExtendLog(entries []wal.Entry, committed uint64) {
	for _, entry := range entries {
		if entry.Index != n.log.lastIndex+1 || entry.Term != n.status.Term || n.status.RaftState != raft.StateFollower {
			n.logger.Panicf("the entry with index %d and term %d does not continue the log of a %v at index %d in term %d",
				entry.Index, entry.Term, n.status.RaftState, n.log.lastIndex, n.status.Term)
		}
		n.log.appendEntry(entry)
	}
	n.commitUpTo(min(committed, n.log.lastIndex))
}

func (n *Node) commitUpTo(index uint64) {
	if index > n.log.lastIndex {
		n.logger.Panicf("the commit index %d is beyond the last entry at index %d", index, n.log.lastIndex)
	}
	n.log.committed = max(n.log.committed, index)
}
