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
	rest, ok = commit.CutFrom(data)
	return commit, rest, ok
}

// CutFrom is CutCommit for a caller that has the memory of the result. A failure leaves commit unchanged.
func (commit *Commit) CutFrom(data []byte) (rest []byte, ok bool) {
	listStart, listEnd, mutationsStart, end := locateFieldPair(data, commitHeaderBytes)
	if end > len(data) {
		return nil, false
	}
	header := (*[commitHeaderBytes]byte)(data)
	commit.Timestamp = Timestamp(binary.BigEndian.Uint64(header[:]))
	commit.ID, _ = DecodeTxnID(header[8:commitFingerprintOffset])
	commit.Fingerprint = Fingerprint(binary.BigEndian.Uint64(header[commitFingerprintOffset:]))
	commit.Participants, commit.Mutations = data[listStart:listEnd:listEnd], data[mutationsStart:end:end]
	return data[end:], true
}
