package multiraft

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/storage/wal"
)

func encodeRaftMessage(group kv.ShardID, message *raftpb.Message) *wire.Raft {
	encoded := &wire.Raft{
		Shard: uint32(group), Type: uint32(message.GetType()), From: message.GetFrom(), To: message.GetTo(),
		Term: message.GetTerm(), LogTerm: message.GetLogTerm(), Index: message.GetIndex(), Commit: message.GetCommit(),
		Reject: message.GetReject(), RejectHint: message.GetRejectHint(), Context: message.Context,
		Entries: make([]*wire.RaftEntry, len(message.Entries)),
	}
	for i, entry := range message.Entries {
		encoded.Entries[i] = &wire.RaftEntry{Term: entry.GetTerm(), Type: uint32(entry.GetType()), Data: entry.Data}
	}
	return encoded
}

// decodeRaftMessage copies the scalar fields. A response points to them, and must not retain the entries while it waits for the log.
func decodeRaftMessage(encoded *wire.Raft) *raftpb.Message {
	header := &struct {
		from, to, term, logTerm, index, commit, rejectHint uint64
		kind                                               raftpb.MessageType
		isRejected                                         bool
	}{encoded.From, encoded.To, encoded.Term, encoded.LogTerm, encoded.Index, encoded.Commit, encoded.RejectHint, raftpb.MessageType(encoded.Type), encoded.Reject}
	message := &raftpb.Message{
		Type: &header.kind, From: &header.from, To: &header.to,
		Term: &header.term, LogTerm: &header.logTerm, Index: &header.index, Commit: &header.commit,
		Reject: &header.isRejected, RejectHint: &header.rejectHint, Context: encoded.Context,
		Entries: make([]*raftpb.Entry, len(encoded.Entries)),
	}
	for i, entry := range encoded.Entries {
		message.Entries[i] = newRaftEntry(wal.Entry{Index: encoded.Index + 1 + uint64(i), Term: entry.Term, Type: uint8(entry.Type), Data: entry.Data})
	}
	return message
}

// newRaftEntry allocates an entry and the targets of its pointer fields together.
func newRaftEntry(source wal.Entry) *raftpb.Entry {
	block := &struct {
		entry       raftpb.Entry
		index, term uint64
		kind        raftpb.EntryType
	}{index: source.Index, term: source.Term, kind: raftpb.EntryType(source.Type)}
	block.entry.Index, block.entry.Term, block.entry.Type, block.entry.Data = &block.index, &block.term, &block.kind, source.Data
	return &block.entry
}

func newRaftEntries(source []wal.Entry) []*raftpb.Entry {
	entries := make([]*raftpb.Entry, len(source))
	for i, entry := range source {
		entries[i] = newRaftEntry(entry)
	}
	return entries
}

func newLogEntries(source []*raftpb.Entry) []wal.Entry {
	entries := make([]wal.Entry, len(source))
	for i, entry := range source {
		entries[i] = wal.Entry{Index: entry.GetIndex(), Term: entry.GetTerm(), Type: uint8(entry.GetType()), Data: entry.Data}
	}
	return entries
}
