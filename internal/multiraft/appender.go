package multiraft

import (
	"sync"
	"sync/atomic"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/jinhai-freight/plimsoll/internal/base/actor"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/multiraft/consensus"
	"github.com/jinhai-freight/plimsoll/internal/storage/wal"
)

// Appender logs and acknowledges followers' entries on the goroutine that has received them, so that
// no commit waits for a follower's loop. It does that only where Raft has nothing to decide: the
// replica has delegated the end of its log, and the message continues it in the same term.
// A node's hosts share one Appender. It is safe for concurrent use.
type Appender struct {
	log          wal.Log
	sendMessages func([]actor.Envelope)
	deliverRelay func(*wire.Relay)
	// pendingBytes is the memory of the messages that wait for the log.
	pendingBytes atomic.Int64

	// mutex is held until a batch is queued, so the writes of a replica that has removed its tail follow that batch.
	mutex sync.Mutex
	tails map[kv.ShardID]*logTail
}

// NewAppender returns an Appender that calls sendMessages and deliverRelay on the log's goroutine.
func NewAppender(log wal.Log, sendMessages func([]actor.Envelope), deliverRelay func(*wire.Relay)) *Appender {
	return &Appender{log: log, sendMessages: sendMessages, deliverRelay: deliverRelay, tails: map[kv.ShardID]*logTail{}}
}

// HandleMessages handles those of the messages from one node that need only a tail, and sets them to nil.
func (a *Appender) HandleMessages(from kv.NodeID, messages []wire.Message) {
	count := 0
	for _, message := range messages {
		if isForTail(message) {
			count++
		}
	}
	if count == 0 || a.pendingBytes.Load() > minBacklogBytes {
		return
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	write := tailWrite{ends: make([]tailEnd, 0, count), afterSync: make([]actor.Envelope, 0, count)}
	write.reserve(count)
	for index, message := range messages {
		request, isRaft := message.(*wire.Raft)
		if !isRaft || kv.NodeOfReplica(request.From) != from {
			continue
		}
		if tail := a.tails[kv.ShardID(request.Shard)]; tail != nil && tail.isContinuedBy(request) {
			write.addEntries(tail, request)
			messages[index] = nil
		}
	}
	if relays := a.takeRelays(messages); len(write.afterSync)+len(relays) > 0 {
		byteCount := write.measureBytes(relays)
		a.pendingBytes.Add(byteCount)
		a.log.Append(wal.Batch{Updates: write.updates, IsDeferrable: !write.isUrgent && len(relays) == 0}, func() {
			a.pendingBytes.Add(-byteCount)
			write.complete(a.sendMessages)
			for _, relay := range relays {
				a.deliverRelay(relay)
			}
		})
	}
}

func isForTail(message wire.Message) bool {
	request, isRaft := message.(*wire.Raft)
	return isRelay(message) || isRaft && raftpb.MessageType(request.Type) == raftpb.MsgApp
}

// tailWrite is the work that one call of HandleMessages causes.
type tailWrite struct {
	updateList
	ends []tailEnd
	// afterSync is sent once the updates and all earlier ones are durable.
	afterSync []actor.Envelope
	// isUrgent means that some request is not deferrable.
	isUrgent bool
}

type tailEnd struct {
	tail  *logTail
	index uint64
}

func (w *tailWrite) addEntries(tail *logTail, request *wire.Raft) {
	if entries := tail.extend(request); len(entries) > 0 {
		w.addUpdate(kv.ShardID(request.Shard), tail.state, entries)
	}
	w.ends, w.isUrgent = append(w.ends, tailEnd{tail, tail.lastIndex}), w.isUrgent || !request.IsDeferrable
	w.afterSync = append(w.afterSync, actor.Envelope{To: kv.NodeOfReplica(request.From), Message: &wire.Raft{
		Shard: request.Shard, Type: uint32(raftpb.MsgAppResp), From: request.To, To: request.From, Term: request.Term, Index: tail.lastIndex,
	}})
}

func (w *tailWrite) measureBytes(relays []*wire.Relay) int64 {
	byteCount := (len(w.afterSync) + len(relays)) * pendingMessageBytes
	for _, entry := range w.entries {
		byteCount += len(entry.Data)
	}
	for _, relay := range relays {
		byteCount += relay.SizeVT()
	}
	return int64(byteCount)
}

func (w *tailWrite) complete(sendMessages func([]actor.Envelope)) {
	for _, end := range w.ends {
		end.tail.durableIndex.Store(end.index)
		if end.tail.isLarge() {
			end.tail.hasLargeTail.Store(true)
		}
		if notify := end.tail.afterWrite.Swap(nil); notify != nil {
			(*notify)()
		}
	}
	sendMessages(w.afterSync)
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

// moveDurableEntries is logTail.moveEntries for those that are durable.
func (a *Appender) moveDurableEntries(tail *logTail, node *consensus.Node) bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return tail.moveEntries(tail.durableIndex.Load(), node)
}
