package kv

import "encoding/binary"

// An encoded commit starts with its timestamp, ID and fingerprint.
const (
	commitFingerprintOffset = 8 + TxnIDBytes
	commitHeaderBytes       = commitFingerprintOffset + 8
)

// MaxEncodedBytes bounds what AppendCommit appends for commit.
func (commit Commit) MaxEncodedBytes() int {
	return commitHeaderBytes + 2*binary.MaxVarintLen32 + len(commit.Participants) + len(commit.Mutations)
}

// AppendCommit appends the encoding of commit to buffer. Log records, change batches and the delta use it.
func AppendCommit(buffer []byte, commit Commit) []byte {
	buffer = commit.ID.Append(binary.BigEndian.AppendUint64(buffer, uint64(commit.Timestamp)))
	buffer = binary.BigEndian.AppendUint64(buffer, uint64(commit.Fingerprint))
	return AppendField(AppendField(buffer, commit.Participants), commit.Mutations)
}

// CutCommit reverses AppendCommit. The result aliases data.
func CutCommit(data []byte) (commit Commit, rest []byte, ok bool) {
	if len(data) < commitHeaderBytes {
		return Commit{}, nil, false
	}
	commit.Timestamp = Timestamp(binary.BigEndian.Uint64(data))
	commit.ID, _ = DecodeTxnID(data[8:commitFingerprintOffset])
	commit.Fingerprint = Fingerprint(binary.BigEndian.Uint64(data[commitFingerprintOffset:]))
	if commit.Participants, rest, ok = CutField(data[commitHeaderBytes:]); ok {
		commit.Mutations, rest, ok = CutField(rest)
	}
	return commit, rest, ok
}
