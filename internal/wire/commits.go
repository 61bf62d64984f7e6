package wire

import (
	"encoding/binary"
	"fmt"

	"github.com/cespare/xxhash/v2"

	"github.com/jinhai-freight/plimsoll/internal/kv"
)

// An encoded commit starts with its timestamp, ID and fingerprint.
const (
	commitFingerprintOffset = 8 + kv.TxnIDBytes
	commitHeaderBytes       = commitFingerprintOffset + 8
)

// AppendCommit appends the encoding of commit to buffer.
func AppendCommit(buffer []byte, commit kv.Commit) []byte {
	buffer = commit.ID.Append(binary.BigEndian.AppendUint64(buffer, uint64(commit.Timestamp)))
	buffer = binary.BigEndian.AppendUint64(buffer, uint64(commit.Fingerprint))
	return kv.AppendField(kv.AppendField(buffer, commit.Participants), commit.Mutations)
}

// CutCommit reverses AppendCommit. The result aliases data.
func CutCommit(data []byte) (commit kv.Commit, rest []byte, ok bool) {
	if len(data) < commitHeaderBytes {
		return kv.Commit{}, nil, false
	}
	commit.Timestamp = kv.Timestamp(binary.BigEndian.Uint64(data))
	commit.ID, _ = kv.DecodeTxnID(data[8:commitFingerprintOffset])
	commit.Fingerprint = kv.Fingerprint(binary.BigEndian.Uint64(data[commitFingerprintOffset:]))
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
	data, err := new(Scratch).Decompress(batch.Commits)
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

// ComputeDigest identifies the content of lost, whichever sequence number a replica has given it.
func (lost *LostBatch) ComputeDigest() uint64 {
	return xxhash.Sum64(Marshal(&LostBatch{
		ForkTimestamp: lost.ForkTimestamp, OutcomeUnknown: lost.OutcomeUnknown,
		Batch: &ChangeBatch{Timeline: lost.Batch.Timeline, Commits: lost.Batch.Commits},
	}))
}
