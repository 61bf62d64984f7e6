package multiraft

import (
	"slices"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/actor"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/multiraft/consensus"
	"github.com/jinhai-freight/plimsoll/internal/storage/wal"
)

// pendingWrite is a log write that is not durable yet.
type pendingWrite struct {
	consensus.Write
	// commitsMembership means that the write has the commit index of a membership change.
	commitsMembership bool
	// changesVote means that the write has a new term or vote. startedAt is set only then.
	changesVote bool
	startedAt   time.Duration
}

// writeQueue holds a replica's pending writes, oldest first.
type writeQueue []pendingWrite

// extendNewest makes the entries and responses of write wait for the newest write. It returns false if there is none.
func (q *writeQueue) extendNewest(write *consensus.Write) bool {
	if len(*q) == 0 {
		return false
	}
	newest := &(*q)[len(*q)-1]
	if newest.Responses = append(newest.Responses, write.Responses...); len(write.Entries) > 0 {
		newest.Entries, newest.Receipt = slices.Concat(newest.Entries, write.Entries), write.Receipt
	}
	return true
}

func (q *writeQueue) takeOldest() pendingWrite {
	oldest := (*q)[0]
	*q = slices.Delete(*q, 0, 1)
	return oldest
}

// updateList builds the updates of one wal.Batch, with a few allocations for all of them.
type updateList struct {
	updates []wal.Update
	// The updates refer to elements of states and entries.
	states  []wal.HardState
	entries []wal.Entry
}

// reserve makes room in an empty list for count updates with one entry each.
func (l *updateList) reserve(count int) {
	if l.updates == nil {
		l.updates, l.states, l.entries = make([]wal.Update, 0, count), make([]wal.HardState, 0, count), make([]wal.Entry, 0, count)
	}
}

// addUpdate copies entries, and returns the copy.
func (l *updateList) addUpdate(group kv.ShardID, state wal.HardState, entries []wal.Entry) []wal.Entry {
	l.states, l.entries = append(l.states, state), append(l.entries, entries...)
	entries = slices.Clip(l.entries[len(l.entries)-len(entries):])
	l.updates = append(l.updates, wal.Update{Group: group, HardState: &l.states[len(l.states)-1], Entries: entries})
	return entries
}

// logBatch collects the writes of a host's replicas.
type logBatch struct {
	// The updates are parallel to writers, each of which has one pendingWrite for it.
	updateList
	writers []*Replica
	// afterSync is sent as soon as the batch is durable.
	afterSync []actor.Envelope
	// isUrgent means that some write is not deferrable.
	isUrgent bool
}

func (b *logBatch) addWrite(writer *Replica, write pendingWrite) {
	if count := len(writer.shared.dirty); b.writers == nil {
		b.reserve(count)
		b.writers = make([]*Replica, 0, count)
	}
	b.isUrgent = b.isUrgent || len(write.Entries) != 1 || writer.deferrable != writer.last
	write.Entries = b.addUpdate(writer.group, writer.loggedState, write.Entries)
	b.writers, writer.writes = append(b.writers, writer), append(writer.writes, write)
}
