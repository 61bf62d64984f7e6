package multiraft

import (
	"fmt"
	"iter"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/storage/wal"
)

// storedEntryReadBytes bounds one read of ReadStoredEntries.
const storedEntryReadBytes = 4 << 20

// StoredEntry is an entry in the log of a replica that is not running.
type StoredEntry struct {
	Index, Term uint64
	// Data is empty unless the entry is for the state machine.
	Data []byte
	// IsCommitted is false if the replica has not logged that the entry is.
	IsCommitted bool
	// Voters are those before the entry.
	Voters []uint64
}

// ReadStoredEntries returns the entries of group that follow applied, the position of its state machine's snapshot
// or nil. There are none if the snapshot replaces the log, as in OpenReplica. It blocks, and ends after an error.
func ReadStoredEntries(log wal.Log, group kv.ShardID, applied *wire.LogPosition) iter.Seq2[StoredEntry, error] {
	return func(yield func(StoredEntry, error) bool) {
		if err := visitStoredEntries(log, group, applied, func(entry StoredEntry) bool { return yield(entry, nil) }); err != nil {
			yield(StoredEntry{}, err)
		}
	}
}

func visitStoredEntries(log wal.Log, group kv.ShardID, applied *wire.LogPosition, visit func(StoredEntry) bool) (err error) {
	state, exists := log.GetGroup(group)
	if !exists {
		return nil
	}
	if applied == nil {
		if applied, err = loadInitialPosition(log, group); err != nil {
			return err
		}
	}
	if state.FirstIndex > applied.Index+1 {
		return fmt.Errorf("it starts at index %d, after the tables at index %d", state.FirstIndex, applied.Index)
	}
	if applied.Index > state.LastIndex || findTerm(state.Terms, applied.Index) != applied.Term {
		return nil
	}
	for next, voters := applied.Index+1, applied.Voters; next <= state.LastIndex; {
		entries, err := log.ReadEntries(group, next, state.LastIndex, storedEntryReadBytes)
		if err != nil {
			return err
		}
		for _, entry := range entries {
			stored := StoredEntry{entry.Index, entry.Term, entry.Data, entry.Index <= state.HardState.Commit, voters}
			if raftpb.EntryType(entry.Type) != raftpb.EntryNormal {
				stored.Data = nil
				if voters, err = changeVoters(voters, entry.Data); err != nil {
					return fmt.Errorf("entry %d: %w", entry.Index, err)
				}
			}
			if next++; !visit(stored) {
				return nil
			}
		}
	}
	return nil
}

// changeVoters returns the voters after the encoded raftpb.ConfChange.
func changeVoters(voters []uint64, encoded []byte) ([]uint64, error) {
	change := &raftpb.ConfChange{}
	if err := proto.Unmarshal(encoded, change); err != nil {
		return nil, fmt.Errorf("decode a membership change: %w", err)
	}
	voters = slices.DeleteFunc(slices.Clone(voters), func(id uint64) bool { return id == change.GetNodeId() })
	if change.GetType() == raftpb.ConfChangeAddNode {
		voters = append(voters, change.GetNodeId())
	}
	return voters, nil
}
