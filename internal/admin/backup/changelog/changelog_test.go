package changelog

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/jinhai-freight/plimsoll/client"
	"github.com/jinhai-freight/plimsoll/internal/admin/backup/recordfile"
	"github.com/jinhai-freight/plimsoll/internal/admin/objectstore"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

// memoryStore has the methods that appending and reading segments need.
type memoryStore struct {
	objectstore.Store
	objects map[string][]byte
}

func (s memoryStore) Create(_ context.Context, name string, data []byte) error {
	s.objects[name] = data
	return nil
}

func (s memoryStore) Read(_ context.Context, name string, offset, length int64) ([]byte, error) {
	rest := s.objects[name][offset:]
	return rest[:min(len(rest), int(length))], nil
}

// drawTransactions returns commits in commit order, some of which share a timestamp or a time.
func drawTransactions(t *rapid.T) []client.Transaction {
	transactions := make([]client.Transaction, rapid.IntRange(1, 30).Draw(t, "count"))
	next := client.Transaction{Timestamp: 10, Time: time.Unix(10, 0)}
	for index := range transactions {
		if step := rapid.IntRange(0, 2).Draw(t, "step"); step > 0 {
			next.Timestamp += client.Timestamp(step)
			next.Time = next.Time.Add(time.Duration(rapid.IntRange(0, 2).Draw(t, "seconds")) * time.Second)
		}
		amount := rapid.Int64Range(-9, 9).Draw(t, "amount")
		mutation := rapid.SampledFrom([]client.Mutation{
			{Kind: client.MutationPut, Value: kv.FormatInteger(amount)}, {Kind: client.MutationDelete}, {Kind: client.MutationAdd, Amount: amount},
		}).Draw(t, "mutation")
		mutation.Key = fmt.Append(nil, rapid.IntRange(0, 3).Draw(t, "key"))
		next.Mutations = []client.Mutation{mutation, {Kind: client.MutationPut, Key: []byte(kv.JobKeyPrefix + "omitted")}}
		transactions[index] = next
	}
	return transactions
}

// appendTransactions divides transactions into batches and segments at random, and returns the last segment's number.
func appendTransactions(t *rapid.T, log Log, transactions []client.Transaction) (sequence uint64) {
	builder, token := NewBuilder(Header{}), make(client.ResumeToken, 64)
	for isLast := false; !isLast; {
		count := rapid.IntRange(0, min(4, len(transactions))).Draw(t, "batch length")
		batch := &client.ChangeBatch{Transactions: transactions[:count], Resolved: 100, ResolvedTime: time.Unix(100, 0), Token: token}
		transactions = transactions[count:]
		if isLast = len(transactions) == 0; !isLast {
			batch.Resolved, batch.ResolvedTime = transactions[0].Timestamp-1, transactions[0].Time
		}
		builder.Add(batch)
		if isLast || rapid.IntRange(0, 3).Draw(t, "cut") == 0 {
			segment := builder.Cut()
			contents, err := segment.Encode()
			require.NoError(t, errors.Join(err, log.Store.Create(t.Context(), FormatName(segment.Sequence), contents)))
			sequence = segment.Sequence
		}
	}
	return sequence
}

func applyMutation(rows map[string]int64, key []byte, isPut, isDelete bool, value []byte, amount int64) {
	switch {
	case isPut:
		rows[string(key)], _ = strconv.ParseInt(string(value), 10, 64)
	case isDelete:
		delete(rows, string(key))
	default:
		rows[string(key)] += amount
	}
}

func TestReplayToAnyPointGivesThatPrefix(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		log, transactions := Log{memoryStore{objects: map[string][]byte{}}}, drawTransactions(t)
		last := appendTransactions(t, log, transactions)
		bound := rapid.Int64Range(9, 50).Draw(t, "bound")
		for _, point := range []Point{{Timestamp: client.Timestamp(bound)}, {Time: time.Unix(bound, 0)}} {
			expected, actual := map[string]int64{}, map[string]int64{}
			for _, transaction := range transactions {
				if m := transaction.Mutations[0]; transaction.Timestamp <= point.Timestamp || !transaction.Time.After(point.Time) {
					applyMutation(expected, m.Key, m.Kind == client.MutationPut, m.Kind == client.MutationDelete, m.Value, m.Amount)
				}
			}
			position, sequence, err := log.Resolve(t.Context(), 1, last, point)
			require.NoError(t, err)
			for shards, err := range log.ReadByShard(t.Context(), Span{First: 1, Last: sequence, UpTo: position.Timestamp}, recordfile.KeyRange{}, 2) {
				require.NoError(t, err)
				for m := range append(shards[0], shards[1]...).All() {
					applyMutation(actual, m.Key, m.Kind == kv.Put, m.Kind == kv.Delete, m.Payload, m.Operand().Amount)
				}
			}
			if !maps.Equal(actual, expected) {
				t.Fatalf("a replay to %s gave %v, expected %v", point, actual, expected)
			}
		}
	})
}

func TestMergeKeepsAddsWhoseSumOverflows(t *testing.T) {
	add := kv.Mutation{Kind: kv.Add, Payload: kv.UnboundedOperand(math.MaxInt64).Append(nil)}
	if merged, isMerged := Merge(add, add); isMerged || merged.Operand().Amount != math.MaxInt64 {
		t.Errorf("Merge returned the amount %d and %t, expected the second Add and false", merged.Operand().Amount, isMerged)
	}
}
