package multiraft

import (
	"slices"
	"sync/atomic"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/storage/wal"
)

// These bound what a logTail holds. A further message goes to the replica's loop.
const (
	maxTailBytes      = 256 << 10
	maxTailEntryCount = 1024
)

// logTail is the end of a follower's log, which its Raft library has not seen yet.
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

// isContinuedBy returns false for a message that the Raft library must handle.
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

// extend adds the entries of a request that continues the tail, and returns them.
func (t *logTail) extend(request *wire.Raft) []wal.Entry {
	entries := make([]wal.Entry, len(request.Entries))
	for offset, entry := range request.Entries {
		t.lastIndex++
		t.byteCount.Add(int64(len(entry.Data)))
		entries[offset] = wal.Entry{Index: t.lastIndex, Term: entry.Term, Data: entry.Data}
	}
	t.entries = append(t.entries, entries...)
	t.state.Commit = max(t.state.Commit, min(request.Commit, t.lastIndex))
	return entries
}

// takeEntries removes the entries up to index, and returns them as one MsgApp. It returns nil if there are none.
func (t *logTail) takeEntries(index uint64) *raftpb.Message {
	if len(t.entries) == 0 || index < t.entries[0].Index {
		return nil
	}
	taken := t.entries[:index+1-t.entries[0].Index]
	message := &raftpb.Message{
		Type: raftpb.MsgApp.Enum(), From: &t.leaderID, To: &t.replicaID, Term: new(t.state.Term), LogTerm: new(t.state.Term),
		Index: new(taken[0].Index - 1), Commit: new(t.state.Commit), Entries: newRaftEntries(taken),
	}
	for _, entry := range taken {
		t.byteCount.Add(-int64(len(entry.Data)))
	}
	t.entries = slices.Delete(t.entries, 0, len(taken))
	return message
}
