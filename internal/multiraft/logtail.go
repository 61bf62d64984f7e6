package multiraft

import (
	"slices"
	"sync/atomic"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/multiraft/consensus"
	"github.com/jinhai-freight/plimsoll/internal/storage/wal"
)

// These bound what a logTail holds. A further message goes to the replica's loop.
const (
	maxTailBytes      = 256 << 10
	maxTailEntryCount = 1024
)

// logTail is the end of a follower's log, which its consensus.Node has not seen yet.
type logTail struct {
	replicaID, leaderID uint64
	// The entry at lastIndex has the term of state.
	state     wal.HardState
	lastIndex uint64
	// entries end at lastIndex. Those up to durableIndex may have been acknowledged.
	entries      []wal.Entry
	durableIndex atomic.Uint64
	byteCount    atomic.Int64
	// hasLargeTail is shared by the tails of a host. It is set after each write that leaves one of them large.
	hasLargeTail *atomic.Bool
	// afterWrite, unless it is nil, is called once when durableIndex has been set.
	afterWrite atomic.Pointer[func()]
}

func (t *logTail) isLarge() bool { return t.byteCount.Load() >= maxPostponedBytes }

// isContinuedBy returns false for a message that the consensus.Node must handle.
func (t *logTail) isContinuedBy(request *wire.Raft) bool {
	byteCount := t.byteCount.Load()
	for _, entry := range request.Entries {
		if byteCount += int64(len(entry.Data)); entry.Term != t.state.Term || raftpb.EntryType(entry.Type) != raftpb.EntryNormal {
			return false
		}
	}
	isFromLeader := request.From == t.leaderID && request.To == t.replicaID && request.Term == t.state.Term
	isNext := raftpb.MessageType(request.Type) == raftpb.MsgApp && request.Index == t.lastIndex && request.LogTerm == t.state.Term
	return isFromLeader && isNext && byteCount <= maxTailBytes && len(t.entries)+len(request.Entries) <= maxTailEntryCount
}

// extend adds the entries of a request that continues the tail, and returns them. The slice is valid until the tail changes.
func (t *logTail) extend(request *wire.Raft) []wal.Entry {
	for _, entry := range request.Entries {
		t.lastIndex++
		t.byteCount.Add(int64(len(entry.Data)))
		t.entries = append(t.entries, wal.Entry{Index: t.lastIndex, Term: entry.Term, Data: entry.Data})
	}
	t.state.Commit = max(t.state.Commit, min(request.Commit, t.lastIndex))
	return t.entries[len(t.entries)-len(request.Entries):]
}

// moveEntries moves the entries up to index to node, and reports whether there were any.
func (t *logTail) moveEntries(index uint64, node *consensus.Node) bool {
	if len(t.entries) == 0 || index < t.entries[0].Index {
		return false
	}
	moved := t.entries[:index+1-t.entries[0].Index]
	node.ExtendLog(moved, t.state.Commit)
	for _, entry := range moved {
		t.byteCount.Add(-int64(len(entry.Data)))
	}
	t.entries = slices.Delete(t.entries, 0, len(moved))
	return true
}
