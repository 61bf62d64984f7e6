package kv

import (
	"encoding/binary"
	"fmt"
	"math"
)

// A resume token is a format byte followed by the fields of a FeedPosition, big-endian. Only format 2 has NextFingerprint.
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
}

// EncodeToken returns the resume token of position.
func (position FeedPosition) EncodeToken() []byte {
	token := append(make([]byte, 0, resumeTokenBytes), resumeTokenFormat)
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
	var nextFingerprint Fingerprint
	if len(token) == resumeTokenBytes+8 && token[0] == fingerprintTokenFormat {
		token, nextFingerprint = token[:resumeTokenBytes], Fingerprint(binary.BigEndian.Uint64(token[resumeTokenBytes:]))
	} else if len(token) != resumeTokenBytes || token[0] != resumeTokenFormat {
		return FeedPosition{}, fmt.Errorf("the resume token is malformed: it has %d bytes, expected %d that start with %d", len(token), resumeTokenBytes, resumeTokenFormat)
	}
	id, _ := DecodeTxnID(token[resumeTokenBytes-TxnIDBytes:])
	return FeedPosition{
		Timeline: binary.BigEndian.Uint64(token[1:]), Proof: binary.BigEndian.Uint64(token[9:]),
		Timestamp: Timestamp(binary.BigEndian.Uint64(token[17:])), ID: id, NextFingerprint: nextFingerprint,
	}, nil
}
