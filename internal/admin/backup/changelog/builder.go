package changelog

import (
	"time"

	"github.com/jinhai-freight/plimsoll/client"
	"github.com/jinhai-freight/plimsoll/internal/admin/backup/recordfile"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

// Builder divides one stream of the change feed into segments.
type Builder struct {
	segment *Segment
	// unresolved holds the transactions of a timestamp that may continue in the next
	// batch, and unresolvedToken resumes after them.
	unresolved      []client.Transaction
	unresolvedToken client.ResumeToken
}

// NewBuilder returns a Builder for the feed after previous.Token. Without a token, it starts a new chain.
func NewBuilder(previous Header) *Builder {
	header := previous
	header.Sequence++
	header.TimeIndex, header.PreviousDigest = nil, previous.ComputeDigest()
	builder := &Builder{segment: &Segment{Header: header}}
	if header.Token == nil {
		builder.StartChain()
	}
	return builder
}

// StartChain makes the open segment, which must be empty, the first of a new chain.
func (b *Builder) StartChain() {
	b.segment.Chain, b.segment.End, b.segment.Token = b.segment.Sequence, Position{}, nil
}

// SetLostChains sets that field of the open segment and its successors.
func (b *Builder) SetLostChains(lostChains []LostChain) { b.segment.LostChains = lostChains }

// GetToken returns the token that resumes the feed after the open segment. It is nil before a chain's first batch.
func (b *Builder) GetToken() client.ResumeToken { return b.segment.Token }

// GetByteCount returns the size of the records of the open segment.
func (b *Builder) GetByteCount() int { return len(b.segment.records) }

// GetEnd returns the end of the open segment. It is zero before a chain's first batch.
func (b *Builder) GetEnd() Position { return b.segment.End }

// Add appends the next batch of the feed.
func (b *Builder) Add(batch *client.ChangeBatch) {
	resolved, resolvedCount := batch.Resolved, len(batch.Transactions)
	if resolvedCount > 0 {
		resolved = max(resolved, batch.Transactions[resolvedCount-1].Timestamp-1)
	}
	for resolvedCount > 0 && batch.Transactions[resolvedCount-1].Timestamp > resolved {
		resolvedCount--
	}
	if len(b.unresolved) > 0 && b.unresolved[0].Timestamp <= resolved {
		b.addTransactions(b.unresolved, b.unresolvedToken)
		b.unresolved = nil
	}
	if resolvedCount > 0 {
		b.addTransactions(batch.Transactions[:resolvedCount], batch.TokenAfter(resolvedCount-1))
	}
	b.unresolved, b.unresolvedToken = append(b.unresolved, batch.Transactions[resolvedCount:]...), batch.Token
	if end := &b.segment.End; resolved >= end.Timestamp {
		end.Timeline, end.Timestamp, b.segment.FromStandby = batch.Timeline, resolved, batch.FromStandby
	}
	if len(b.unresolved) == 0 {
		b.segment.Token = batch.Token
		b.advanceTime(batch.ResolvedTime)
	}
}

// advanceTime keeps the times of a chain from decreasing, also when the feed resumes on another node.
func (b *Builder) advanceTime(wallTime time.Time) {
	if wallTime.After(b.segment.End.Time) {
		b.segment.End.Time = wallTime.UTC()
	}
}

func (b *Builder) addTransactions(transactions []client.Transaction, token client.ResumeToken) {
	for _, transaction := range transactions {
		// The commits of one timestamp share a time, so that every time selects whole timestamps.
		if transaction.Timestamp > b.segment.End.Timestamp {
			b.startTimestamp(transaction.Timestamp, transaction.Time)
		}
		for _, mutation := range transaction.Mutations {
			if kv.HasTrait(mutation.Key, kv.InBackupLog) {
				b.addMutation(transaction.Timestamp, mutation)
			}
		}
	}
	b.segment.Token = token
}

func (b *Builder) startTimestamp(timestamp client.Timestamp, wallTime time.Time) {
	b.segment.End.Timestamp = timestamp
	b.advanceTime(wallTime)
	if index, unixNanos := b.segment.TimeIndex, b.segment.End.Time.UnixNano(); len(index) == 0 || index[len(index)-1].UnixNanos < unixNanos {
		b.segment.TimeIndex = append(index, timeIndexEntry{timestamp, unixNanos})
	}
}

func (b *Builder) addMutation(timestamp client.Timestamp, mutation client.Mutation) {
	record := recordfile.Record{Timestamp: kv.Timestamp(timestamp), Mutation: kv.Mutation{Kind: kv.Put, Key: mutation.Key, Payload: mutation.Value}}
	switch mutation.Kind {
	case client.MutationDelete:
		record.Kind = kv.Delete
	case client.MutationAdd:
		record.Kind, record.Payload = kv.Add, kv.UnboundedOperand(mutation.Amount).Append(make([]byte, 0, 16))
	}
	b.segment.records = record.Append(b.segment.records)
	b.segment.recordCount++
}

// Cut returns the open segment, and opens its successor.
func (b *Builder) Cut() *Segment {
	segment := b.segment
	b.segment = NewBuilder(segment.Header).segment
	b.segment.records = make([]byte, 0, len(segment.records)+len(segment.records)/8)
	return segment
}
