package multiraft

import (
	"slices"
	"sync"
	"sync/atomic"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/jinhai-freight/plimsoll/internal/base/actor"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/storage/wal"
)

// These bound what a logTail holds. A further message goes to the replica's loop.
const (
	maxTailBytes      = 256 << 10
	maxTailEntryCount = 1024
)

// Appender logs and acknowledges followers' entries on the goroutine that has received them, so that
// no commit waits for a follower's loop. It does that only where Raft has nothing to decide: the
// replica has delegated the end of its log, and the message continues it in the same term.
// A node's hosts share one Appender. It is safe for concurrent use.
type Appender struct {
	log          wal.Log
	sendMessages func([]actor.Envelope)
	deliverRelay func(*wire.Relay)

	// mutex is held until a batch is queued, so the writes of a replica that has removed its tail follow that batch.
	mutex sync.Mutex
	tails map[kv.ShardID]*logTail
}

// NewAppender returns an Appender that calls sendMessages and deliverRelay on the log's goroutine.
func NewAppender(log wal.Log, sendMessages func([]actor.Envelope), deliverRelay func(*wire.Relay)) *Appender {
	return &Appender{log: log, sendMessages: sendMessages, deliverRelay: deliverRelay, tails: map[kv.ShardID]*logTail{}}
}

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
	// afterWrite, unless it is nil, is called once when durableIndex has been set.
	afterWrite atomic.Pointer[func()]
}

// isContinuedBy returns false for a MsgApp that the Raft library must handle.
func (t *logTail) isContinuedBy(request *wire.Raft) bool {
	byteCount := t.byteCount.Load()
	for _, entry := range request.Entries {
		if byteCount += int64(len(entry.Data)); entry.Term != t.state.Term || raftpb.EntryType(entry.Type) != raftpb.EntryNormal {
			return false
		}
	}
	isFromLeader := request.From == t.leaderID && request.To == t.replicaID && request.Term == t.state.Term
	isNext := request.Index == t.lastIndex && request.LogTerm == t.state.Term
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

// AppendEntries handles those of the messages from one node that continue a tail, and sets them to nil.
func (a *Appender) AppendEntries(from kv.NodeID, messages []wire.Message) {
	first := slices.IndexFunc(messages, func(message wire.Message) bool { return isAppend(message) || isRelay(message) })
	if first < 0 {
		return
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	var batch wal.Batch
	var acknowledgments []acknowledgment
	for offset, message := range messages[first:] {
		if !isAppend(message) {
			continue
		}
		request := message.(*wire.Raft)
		tail := a.tails[kv.ShardID(request.Shard)]
		if tail == nil || kv.NodeOfReplica(request.From) != from || !tail.isContinuedBy(request) {
			continue
		}
		if entries := tail.extend(request); len(entries) > 0 {
			batch.Updates = append(batch.Updates, wal.Update{Group: kv.ShardID(request.Shard), HardState: new(tail.state), Entries: entries})
		}
		acknowledgments, messages[first+offset] = append(acknowledgments, acknowledgment{tail, request}), nil
	}
	if relays := a.takeRelays(messages); len(acknowledgments)+len(relays) > 0 {
		a.log.Append(batch, func() {
			a.sendAcknowledgments(from, acknowledgments)
			for _, relay := range relays {
				a.deliverRelay(relay)
			}
		})
	}
}

func isAppend(message wire.Message) bool {
	request, isRaft := message.(*wire.Raft)
	return isRaft && raftpb.MessageType(request.Type) == raftpb.MsgApp
}

// acknowledgment is due once the entries of request are durable.
type acknowledgment struct {
	tail    *logTail
	request *wire.Raft
}

func (a *Appender) sendAcknowledgments(leader kv.NodeID, acknowledgments []acknowledgment) {
	envelopes := make([]actor.Envelope, len(acknowledgments))
	for position, due := range acknowledgments {
		request := due.request
		lastIndex := request.Index + uint64(len(request.Entries))
		due.tail.durableIndex.Store(lastIndex)
		if notify := due.tail.afterWrite.Swap(nil); notify != nil {
			(*notify)()
		}
		envelopes[position] = actor.Envelope{To: leader, Message: &wire.Raft{
			Shard: request.Shard, Type: uint32(raftpb.MsgAppResp), From: request.To, To: request.From, Term: request.Term, Index: lastIndex,
		}}
	}
	a.sendMessages(envelopes)
}

func (a *Appender) addTail(group kv.ShardID, tail *logTail) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.tails[group] = tail
}

// removeTail leaves the tail of group to its replica alone.
func (a *Appender) removeTail(group kv.ShardID) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	delete(a.tails, group)
}

func (a *Appender) takeDurableEntries(tail *logTail) *raftpb.Message {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return tail.takeEntries(tail.durableIndex.Load())
}
