package jsonl

import (
	"bytes"
	"io"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/jinhai-freight/plimsoll/client"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

type referenceMutation struct {
	Operation string `json:"operation"`
	Record
	Amount *int64 `json:"amount,omitempty,string"`
}

type referenceLine struct {
	Type            string              `json:"type"`
	TransactionID   string              `json:"transaction_id"`
	Timeline        string              `json:"timeline"`
	CommitTimestamp client.Timestamp    `json:"commit_timestamp,string"`
	CommitTime      string              `json:"commit_time"`
	Mutations       []referenceMutation `json:"mutations"`
	Token           string              `json:"token"`
}

// newChangeBatch returns transactions that each put, delete and add to key.
func newChangeBatch(transactionCount int, key, value []byte, amount int64) *client.ChangeBatch {
	batch := &client.ChangeBatch{Timeline: 0xab, Token: kv.FeedPosition{Timeline: 0xab, Proof: 7}.EncodeToken()}
	for index := range transactionCount {
		batch.Transactions = append(batch.Transactions, client.Transaction{
			Timestamp: client.Timestamp(1<<60 + index), ID: client.TransactionID{byte(index)}, Time: time.Unix(int64(index/2), 0),
			Mutations: []client.Mutation{
				{Kind: client.MutationPut, Key: key, Value: value}, {Kind: client.MutationDelete, Key: key}, {Kind: client.MutationAdd, Key: key, Amount: amount},
			},
		})
	}
	return batch
}

func TestTransactionLinesEqualThoseOfTheJSONLibrary(t *testing.T) {
	fields := rapid.OneOf(rapid.SliceOf(rapid.Byte()), rapid.SliceOf(rapid.ByteRange(' ', 0x7f)), rapid.Map(rapid.String(), func(text string) []byte { return []byte(text) }))
	var actual strings.Builder
	writer := NewFeedWriter(&actual)
	rapid.Check(t, func(t *rapid.T) {
		row, amount := client.Row{Key: fields.Draw(t, "key"), Value: fields.Draw(t, "value")}, rapid.Int64().Draw(t, "amount")
		batch, put := newChangeBatch(rapid.IntRange(0, 5*minPartLength).Draw(t, "transactionCount"), row.Key, row.Value, amount), NewRecord(row)
		keyOnly := Record{Key: put.Key, KeyBase64: put.KeyBase64}
		var expected strings.Builder
		for index, transaction := range batch.Transactions {
			if err := newEncoder(&expected).Encode(referenceLine{
				"transaction", transaction.ID.String(), "00000000000000ab", transaction.Timestamp, formatTime(transaction.Time),
				[]referenceMutation{{"put", put, nil}, {"delete", keyOnly, nil}, {"add", keyOnly, &amount}}, batch.TokenAfter(index).String(),
			}); err != nil {
				t.Fatal(err)
			}
		}
		actual.Reset()
		if err := writer.WriteBatch(batch, false); err != nil || actual.String() != expected.String() {
			t.Fatalf("WriteBatch wrote %.600q and returned %v, expected %.600q", actual.String(), err, expected.String())
		}
	})
}

func BenchmarkWriteBatch(b *testing.B) {
	const transactionCount = 1000
	for name, pattern := range map[string]string{"text": "abcdefgh", "json": `{"a":12}`, "binary": "\xff\x00abcdef"} {
		b.Run(name, func(b *testing.B) {
			writer, batch := NewFeedWriter(io.Discard), newChangeBatch(transactionCount, []byte("invoice/0000001234"), bytes.Repeat([]byte(pattern), 60), 1)
			for b.Loop() {
				if err := writer.WriteBatch(batch, false); err != nil {
					b.Fatal(err)
				}
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*transactionCount), "ns/transaction")
		})
	}
}
