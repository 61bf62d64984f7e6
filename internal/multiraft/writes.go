package multiraft

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/jinhai-freight/plimsoll/internal/base/actor"
	"github.com/jinhai-freight/plimsoll/internal/storage/wal"
)

// pendingWrite is a log write that is not durable yet.
type pendingWrite struct {
	entries []*raftpb.Entry
	// responses are delivered once the write is durable.
	responses []*raftpb.Message
	// commitsMembership means that the write has the commit index of a membership change.
	commitsMembership bool
	// changesVote means that the write has a new term or vote. startedAt is set only then.
	changesVote bool
	startedAt   time.Duration
}

// writeQueue holds a replica's pending writes, oldest first.
type writeQueue []pendingWrite

// extendNewest makes entries and responses wait for the newest write. It returns false if there is none.
func (q *writeQueue) extendNewest(entries []*raftpb.Entry, responses []*raftpb.Message) bool {
	if len(*q) == 0 {
		return false
	}
	newest := &(*q)[len(*q)-1]
	newest.entries, newest.responses = append(slices.Clip(newest.entries), entries...), append(newest.responses, responses...)
	return true
}

func (q *writeQueue) takeOldest() pendingWrite {
	oldest := (*q)[0]
	(*q)[0], *q = pendingWrite{}, (*q)[1:]
	return oldest
}

// logBatch collects the writes of a host's replicas.
type logBatch struct {
	// updates is parallel to writers, each of which has one pendingWrite for it.
	updates []wal.Update
	writers []*Replica
	// afterSync is sent as soon as the batch is durable.
	afterSync []actor.Envelope
}

func (b *logBatch) addWrite(writer *Replica, write pendingWrite) {
	b.updates = append(b.updates, wal.Update{Group: writer.group, HardState: new(writer.loggedState), Entries: newLogEntries(write.entries)})
	b.writers, writer.writes = append(b.writers, writer), append(writer.writes, write)
}
