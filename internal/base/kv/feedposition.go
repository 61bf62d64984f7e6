package kv

import (
	"encoding/binary"
	"fmt"
	"math"
)

// A resume token is a format byte followed by the fields of a FeedPosition, big-endian. Only format 2 has NextFingerprint.
// EarlierProofs precedes Timeline, so that the position stays at the token's end, where consumers replace it.
const (
	resumeTokenFormat      = 1
	fingerprintTokenFormat = 2
	resumeTokenBytes       = 1 + 8 + 8 + 8 + TxnIDBytes
)

// MaxTxnID is above the ID of every transaction.
var MaxTxnID = TxnID{High: math.MaxUint64, Low: math.MaxUint64}

// FeedPosition is a point in the commit order of one history: the content of a resume token.
type FeedPosition struct {
	// Timeline is the one on which Timestamp was issued.
	Timeline uint64
	// Proof is the sum of the random IDs of the incarnations that cover Timestamp on all shards.
	Proof     uint64
	Timestamp Timestamp
	// ID is the last transaction at Timestamp that precedes the position, or MaxTxnID for all of them.
	ID TxnID
	// NextFingerprint, unless it is zero, is that of the first request with Timestamp and ID that follows the position.
	NextFingerprint Fingerprint
	// EarlierProofs covers the timestamps below the interval of Proof at which a fork is still possible.
	EarlierProofs ProofList
}

// EncodeToken returns the resume token of position.
func (position FeedPosition) EncodeToken() []byte {
	token := append(make([]byte, 0, resumeTokenBytes+len(position.EarlierProofs)), resumeTokenFormat)
	token = append(token, position.EarlierProofs...)
	for _, field := range []uint64{position.Timeline, position.Proof, uint64(position.Timestamp)} {
		token = binary.BigEndian.AppendUint64(token, field)
	}
	if token = position.ID.Append(token); position.NextFingerprint != 0 {
		token[0] = fingerprintTokenFormat
		token = binary.BigEndian.AppendUint64(token, uint64(position.NextFingerprint))
	}
	return token
}

// DecodeResumeToken reverses FeedPosition.EncodeToken.
func DecodeResumeToken(token []byte) (FeedPosition, error) {
	if len(token) >= resumeTokenBytes && token[0] > fingerprintTokenFormat {
		return FeedPosition{}, fmt.Errorf("resume token format %d is unknown; it was written by a newer version", token[0])
	}
	var position FeedPosition
	fields := token
	if len(token) >= resumeTokenBytes+8 && token[0] == fingerprintTokenFormat {
		fields, position.NextFingerprint = token[:len(token)-8], Fingerprint(binary.BigEndian.Uint64(token[len(token)-8:]))
	}
	listBytes := len(fields) - resumeTokenBytes
	isKnownFormat := listBytes >= 0 && (token[0] == resumeTokenFormat || len(fields) < len(token))
	if !isKnownFormat || listBytes%proofEntryBytes != 0 || listBytes > maxProofListBytes {
		return FeedPosition{}, fmt.Errorf("the resume token is malformed: it has %d bytes, expected %d that start with %d", len(token), resumeTokenBytes, resumeTokenFormat)
	}
	position.EarlierProofs, fields = ProofList(fields[1:1+listBytes]), fields[1+listBytes:]
	position.Timeline, position.Proof = binary.BigEndian.Uint64(fields), binary.BigEndian.Uint64(fields[8:])
	position.Timestamp = Timestamp(binary.BigEndian.Uint64(fields[16:]))
	position.ID, _ = DecodeTxnID(fields[24:])
	return position, nil
}

// IsProvenBy reports whether a history whose incarnations at Timestamp have the sum proof has the position's commits up to there.
// Timestamp may have been lowered to a fork.
func (position FeedPosition) IsProvenBy(proof uint64) bool {
	for end, earlierProof := range position.EarlierProofs.All {
		if earlierProof == proof && end >= position.Timestamp {
			return true
		}
	}
	return proof == position.Proof
}
