package client

import (
	"encoding/base64"
	"slices"
	"strings"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

// MutationKind is the operation of a Mutation.
type MutationKind uint8

// The mutation kinds.
const (
	MutationPut    = MutationKind(pb.Mutation_PUT)
	MutationDelete = MutationKind(pb.Mutation_DELETE)
	MutationAdd    = MutationKind(pb.Mutation_ADD)
)

// Mutation is a committed transaction's write to one key.
type Mutation struct {
	Kind MutationKind
	Key  []byte
	// Value is set for MutationPut, and Amount for MutationAdd.
	Value  []byte
	Amount int64
}

// Transaction is a committed transaction. The commit order is (Timestamp, ID). Two requests that reuse an ID can share both.
type Transaction struct {
	Timestamp Timestamp
	ID        TransactionID
	// Time is the primary's wall time shortly after Timestamp was issued. It is advisory, and never decreases within a Watch.
	Time      time.Time
	Mutations []Mutation

	// nextFingerprint is kv.FeedPosition.NextFingerprint. It is not in ChangeBatch, whose Transactions a consumer may reslice.
	nextFingerprint kv.Fingerprint
}

// ChangeBatch is a part of a change feed. The consumer may retain it. Retaining a key or a value retains all of them.
type ChangeBatch struct {
	// Transactions are in commit order. There may be none.
	Transactions []Transaction
	// Resolved is a timestamp up to which every transaction is in this batch or precedes it.
	Resolved Timestamp
	// ResolvedTime is a lower bound on the Time of all later transactions.
	ResolvedTime time.Time
	// Timeline is the one on which the timestamps of this batch were issued. After restored disks, the new one
	// also has the kept commits of the last moments before the restore, so match a Result by its transaction ID.
	Timeline TimelineID
	// Token resumes the feed after this batch.
	Token ResumeToken
	// FromStandby means that the standby site has served this batch.
	FromStandby bool
}

// TokenAfter returns the token that resumes the feed after Transactions[index].
func (batch *ChangeBatch) TokenAfter(index int) ResumeToken {
	position, _ := kv.DecodeResumeToken(batch.Token) // A node has written it.
	position.Timestamp = kv.Timestamp(batch.Transactions[index].Timestamp)
	position.ID, _ = kv.DecodeTxnID(batch.Transactions[index].ID[:])
	position.NextFingerprint = batch.Transactions[index].nextFingerprint
	return position.EncodeToken()
}

// ResumeToken is a position in the commit order. It is valid on every node of both sites, and with any prefix or partition.
type ResumeToken []byte

// ParseResumeToken reverses ResumeToken.String.
func ParseResumeToken(text string) (ResumeToken, error) {
	token, err := base64.RawURLEncoding.DecodeString(strings.TrimSpace(text))
	if err == nil {
		_, err = kv.DecodeResumeToken(token)
	}
	if err != nil {
		return nil, newError(ErrInvalidArgument, "%.80q is not a resume token: %v", text, err)
	}
	return token, nil
}

// String returns token in unpadded URL-safe Base64.
func (token ResumeToken) String() string { return base64.RawURLEncoding.EncodeToString(token) }

// MarshalText implements encoding.TextMarshaler.
func (token ResumeToken) MarshalText() ([]byte, error) { return []byte(token.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler. Empty text is the empty token.
func (token *ResumeToken) UnmarshalText(text []byte) (err error) {
	if *token = nil; len(text) > 0 {
		*token, err = ParseResumeToken(string(text))
	}
	return err
}

// convertWatchResponse raises the wall times of response to minWallTime.
func convertWatchResponse(response *pb.WatchResponse, minWallTime int64) *ChangeBatch {
	mutationCount := 0
	for _, transaction := range response.Transactions {
		mutationCount += len(transaction.Mutations)
	}
	batch := &ChangeBatch{
		Transactions: make([]Transaction, len(response.Transactions)), Resolved: Timestamp(response.ResolvedTimestamp),
		ResolvedTime: time.Unix(0, max(response.ResolvedWallTime, minWallTime)), Timeline: TimelineID(response.Timeline),
		Token: append(ResumeToken(nil), response.ResumeToken...),
	}
	mutations := make([]Mutation, 0, mutationCount)
	for index, transaction := range response.Transactions {
		first := len(mutations)
		for _, mutation := range transaction.Mutations {
			// The slices share one buffer. Clipping keeps an append from overwriting what follows.
			mutations = append(mutations, Mutation{
				Kind: MutationKind(mutation.Kind), Key: slices.Clip(mutation.Key), Value: slices.Clip(mutation.Value), Amount: mutation.Amount,
			})
		}
		converted := &batch.Transactions[index]
		converted.Timestamp, converted.Time = Timestamp(transaction.Timestamp), time.Unix(0, max(transaction.WallTime, minWallTime))
		converted.Mutations = mutations[first:len(mutations):len(mutations)]
		copy(converted.ID[:], transaction.Id)
		converted.nextFingerprint = kv.Fingerprint(transaction.NextFingerprint)
	}
	return batch
}
