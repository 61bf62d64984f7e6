package wire

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/klauspost/compress/s2"

	"github.com/jinhai-freight/plimsoll/internal/kv"
)

// maxBlockBytes bounds what Decompress allocates for a damaged length field.
const maxBlockBytes = 1 << 30

// Compress appends the S2 block encoding of data to prefix, in a new slice of
// the exact size. It uses and returns scratch as working memory.
func Compress(prefix, data, scratch []byte) (block, newScratch []byte) {
	scratch = s2.Encode(scratch[:cap(scratch)], data)
	block = make([]byte, 0, len(prefix)+len(scratch))
	return append(append(block, prefix...), scratch...), scratch
}

// Decompress reverses Compress. The result uses buffer if that is large enough.
func Decompress(block, buffer []byte) ([]byte, error) {
	if size, err := s2.DecodedLen(block); err != nil || size > maxBlockBytes {
		return nil, errors.New("compressed block has an invalid length")
	}
	return s2.Decode(buffer[:cap(buffer)], block)
}

const commitHeaderBytes = 8 + kv.TxnIDBytes

// AppendCommit appends the encoding of commit to buffer.
func AppendCommit(buffer []byte, commit kv.Commit) []byte {
	buffer = commit.ID.Append(binary.BigEndian.AppendUint64(buffer, uint64(commit.Timestamp)))
	return kv.AppendField(kv.AppendField(buffer, commit.Participants), commit.Mutations)
}

// CutCommit reverses AppendCommit. The result aliases data.
func CutCommit(data []byte) (commit kv.Commit, rest []byte, ok bool) {
	if len(data) < commitHeaderBytes {
		return kv.Commit{}, nil, false
	}
	commit.Timestamp = kv.Timestamp(binary.BigEndian.Uint64(data))
	commit.ID, _ = kv.DecodeTxnID(data[8:commitHeaderBytes])
	if commit.Participants, rest, ok = kv.CutField(data[commitHeaderBytes:]); ok {
		commit.Mutations, rest, ok = kv.CutField(rest)
	}
	return commit, rest, ok
}

// DecodeCommits returns the commits of batch. They alias no shared buffer.
func (batch *ChangeBatch) DecodeCommits() ([]kv.Commit, error) {
	if len(batch.Commits) == 0 {
		return nil, nil
	}
	data, err := Decompress(batch.Commits, nil)
	if err != nil {
		return nil, fmt.Errorf("change batch up to %v: %w", kv.Timestamp(batch.UpTo), err)
	}
	var commits []kv.Commit
	for len(data) > 0 {
		commit, rest, ok := CutCommit(data)
		if !ok {
			return nil, fmt.Errorf("change batch up to %v: commit %d is truncated", kv.Timestamp(batch.UpTo), len(commits))
		}
		commits, data = append(commits, commit), rest
	}
	return commits, nil
}
