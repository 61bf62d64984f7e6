package feed

import (
	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

const (
	// maxResponseBytes is far below the 4 MiB that gRPC clients accept by default, also after the encoding has added its tags.
	maxResponseBytes         = 512 << 10
	transactionOverheadBytes = 48
)

var mutationKinds = [...]pb.Mutation_Kind{kv.Put: pb.Mutation_PUT, kv.Delete: pb.Mutation_DELETE, kv.Add: pb.Mutation_ADD}

// responseBuilder collects the transactions of one response, in messages that it reuses.
type responseBuilder struct {
	transactions messagePool[pb.Transaction]
	mutations    messagePool[pb.Mutation]
	byteCount    int
}

// messagePool hands out messages, of which the first usedCount are in use.
type messagePool[Message any] struct {
	messages  []*Message
	usedCount int
}

func (p *messagePool[Message]) allocate() *Message {
	if p.usedCount == len(p.messages) {
		p.messages = append(p.messages, new(Message))
	}
	p.usedCount++
	return p.messages[p.usedCount-1]
}

func measureTransaction(parts []part) int {
	byteCount := transactionOverheadBytes
	for _, part := range parts {
		byteCount += len(part.mutations)
	}
	return byteCount
}

func (b *responseBuilder) hasRoom(parts []part) bool {
	return b.byteCount == 0 || b.byteCount+measureTransaction(parts) <= maxResponseBytes
}

// addTransactions adds one transaction for each fingerprint among parts, which share a timestamp and an ID.
func (b *responseBuilder) addTransactions(parts []part, wallTime int64) {
	first := 0
	for index, part := range parts {
		if part.fingerprint != parts[first].fingerprint {
			b.addTransaction(parts[first:index], wallTime, part.fingerprint)
			first = index
		}
	}
	b.addTransaction(parts[first:], wallTime, 0)
}

func (b *responseBuilder) addTransaction(parts []part, wallTime int64, nextFingerprint kv.Fingerprint) {
	firstMutation := b.mutations.usedCount
	for _, part := range parts {
		for mutation := range part.mutations.All() {
			converted := b.mutations.allocate()
			converted.Kind, converted.Key, converted.Value, converted.Amount = mutationKinds[mutation.Kind], mutation.Key, mutation.Payload, 0
			if mutation.Kind == kv.Add {
				converted.Value, converted.Amount = nil, mutation.Operand().Amount
			}
		}
	}
	transaction := b.transactions.allocate()
	transaction.Timestamp, transaction.Id, transaction.WallTime = uint64(parts[0].timestamp), parts[0].id.Append(transaction.Id[:0]), wallTime
	transaction.Mutations, transaction.NextFingerprint = b.mutations.messages[firstMutation:b.mutations.usedCount], uint64(nextFingerprint)
	b.byteCount += measureTransaction(parts)
}

// finish returns the transactions. They are valid until reset.
func (b *responseBuilder) finish() []*pb.Transaction {
	return b.transactions.messages[:b.transactions.usedCount]
}

// reset also drops the references to the replies, whose memory counts as free once they are merged.
func (b *responseBuilder) reset() {
	for _, mutation := range b.mutations.messages[:b.mutations.usedCount] {
		mutation.Key, mutation.Value = nil, nil
	}
	b.transactions.usedCount, b.mutations.usedCount, b.byteCount = 0, 0, 0
}
