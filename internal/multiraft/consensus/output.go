package consensus

import (
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/storage/wal"
)

// Write is what a node needs in its log. Writes must become durable in order.
type Write struct {
	State wal.HardState
	// Entries replace any at or above the first one's index. The slice is valid until the next call of the node.
	Entries []wal.Entry
	// Responses may be sent when this and all earlier writes are durable. Those to the node itself go to Step.
	Responses []*wire.Raft
	// Receipt is for RecordDurable. It is zero without Entries.
	Receipt Receipt
}

func (n *Node) getHardState() wal.HardState {
	return wal.HardState{Term: n.status.Term, Vote: n.status.Vote, Commit: n.log.committed}
}

// HasOutput reports whether TakeWrite, TakeMessages or TakeCommitted has anything new.
func (n *Node) HasOutput() bool {
	return len(n.messages)+len(n.responses) > 0 || n.log.taken < n.log.lastIndex || n.getHardState() != n.takenState ||
		n.log.released < n.getAppliableIndex()
}

// TakeWrite returns the current state, and the entries and responses since the last call.
func (n *Node) TakeWrite() Write {
	write := Write{State: n.getHardState(), Responses: n.responses}
	write.Entries, write.Receipt = n.log.takeEntries()
	n.takenState, n.responses = write.State, nil
	return write
}

// TakeMessages passes the messages that depend on no write to send, which may modify them and must not call the node.
func (n *Node) TakeMessages(send func(*wire.Raft)) {
	for index, message := range n.messages {
		n.messages[index] = nil
		send(message)
	}
	n.messages = n.messages[:0]
}

func (n *Node) getAppliableIndex() uint64 { return min(n.log.committed, n.log.durable) }

// TakeCommitted returns the last entry that is both committed and durable. RecordApplied must follow its application.
func (n *Node) TakeCommitted() uint64 {
	n.log.released = n.getAppliableIndex()
	return n.log.released
}

// GetUnappliedEntry returns the entry at index, which must be durable and not applied.
func (n *Node) GetUnappliedEntry(index uint64) wal.Entry { return n.log.storage.ListEntries(index)[0] }

// RecordApplied declares that the entries up to index have been applied.
func (n *Node) RecordApplied(index uint64) { n.log.applied = index }

// RecordDurable declares that the Write of receipt is durable, and that the Storage has its entries.
func (n *Node) RecordDurable(receipt Receipt) {
	if n.log.recordDurable(receipt) && n.isLeader() && n.maybeCommit() {
		n.broadcastAppend(nil, n.announcesCommits)
	}
}
