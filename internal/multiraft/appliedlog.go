package multiraft

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/storage/wal"
)

// AppliedLog is the part of a replica's log that was applied and durable at one instant.
// Those entries never change, so it may be read outside the loop.
type AppliedLog struct {
	log       wal.Log
	group     kv.ShardID
	lastIndex uint64
}

// GetAppliedLog returns the entries that the replica has applied so far.
func (s *replicaState) GetAppliedLog() AppliedLog {
	return AppliedLog{s.disk, s.group, min(s.applied.Index, s.log.last)}
}

// ReadUnappliedEntries returns the proposals after the applied ones, which need not be committed.
// The replica must be closed, and WaitForWrites must have finished. It blocks, and may run outside the loop.
func (s *replicaState) ReadUnappliedEntries() (proposals [][]byte, err error) {
	state, _ := s.disk.GetGroup(s.group)
	log := AppliedLog{s.disk, s.group, state.LastIndex}
	for index := s.applied.Index; index < state.LastIndex && err == nil; {
		index, err = log.Read(index, maxMessageBytes, func(data []byte) error {
			proposals = append(proposals, data)
			return nil
		})
	}
	return proposals, err
}

// GetFirstIndex returns the index of the oldest entry that is still retained. It does not block.
func (l AppliedLog) GetFirstIndex() uint64 {
	state, _ := l.log.GetGroup(l.group)
	return state.FirstIndex
}

// Read passes about maxBytes of the entries above index to apply, as StateMachine.Apply got
// them. It returns the index of the last one, which is index itself at the end. It blocks.
func (l AppliedLog) Read(index uint64, maxBytes int, apply func(data []byte) error) (uint64, error) {
	if index >= l.lastIndex {
		return index, nil
	}
	entries, err := l.log.ReadEntries(l.group, index+1, l.lastIndex, maxBytes)
	for _, entry := range entries {
		if err == nil && raftpb.EntryType(entry.Type) == raftpb.EntryNormal && len(entry.Data) > 0 {
			err = apply(entry.Data)
		}
	}
	return index + uint64(len(entries)), err
}
