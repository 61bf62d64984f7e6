package shardstate

import (
	"bytes"
	"fmt"
	"sync"

	"github.com/jinhai-freight/plimsoll/internal/kv"
	"github.com/jinhai-freight/plimsoll/internal/wire"
)

// maxReferencedEntryBytes keeps the rows of a bulk load inline: a read decodes a whole entry.
const maxReferencedEntryBytes = 48 << 10

// SetEntry names the log entry that Apply gets next.
func (s *State) SetEntry(index uint64, byteCount int) {
	if s.logIndex = uint32(index); byteCount > maxReferencedEntryBytes {
		s.logIndex = 0
	}
}

var scratchPool = sync.Pool{New: func() any { return new([2]wire.Scratch) }}

// FindLoggedValue returns the last value that entry gives to key at or below version.
func FindLoggedValue(entry, key []byte, version kv.Timestamp) ([]byte, error) {
	scratch := scratchPool.Get().(*[2]wire.Scratch)
	defer scratchPool.Put(scratch)
	records, err := unpackEntry(entry, &scratch[0])
	if err != nil {
		return nil, err
	}
	var value []byte
	search := func(commit kv.Commit) {
		for rest := []byte(commit.Mutations); len(rest) > 0 && commit.Timestamp <= version; {
			kind := kv.MutationKind(rest[0])
			mutationKey, afterKey, _ := kv.CutField(rest[1:])
			var payload []byte
			if payload, rest, _ = kv.CutField(afterKey); kind == kv.Put && bytes.Equal(mutationKey, key) {
				value = append(value[:0], payload...)
			}
		}
	}
	for reader := (recordReader{rest: records}); len(reader.rest) > 0; {
		switch reader.readBytes(1)[0] {
		case recordCommit:
			search(reader.readCommit())
		case recordPrepare:
			commit, _, _ := wire.CutCommit(reader.readPrepareBody())
			search(commit)
		case recordChangeBatch:
			batch := &wire.ChangeBatch{}
			if err := batch.UnmarshalVTUnsafe(reader.readField()); err != nil {
				return nil, err
			}
			data, err := scratch[1].Decompress(batch.Commits)
			if err != nil {
				return nil, err
			}
			for len(data) > 0 {
				var commit kv.Commit
				commit, data, _ = wire.CutCommit(data)
				search(commit)
			}
		case recordDecision:
			reader.readBytes(kv.TxnIDBytes + 8)
		case recordClose:
			reader.readBytes(24)
		case recordMode:
			reader.readField()
		default:
			reader.readBytes(8)
		}
	}
	if value == nil {
		return nil, fmt.Errorf("log entry has no value of key %q at version %v", key, version)
	}
	return value, nil
}
