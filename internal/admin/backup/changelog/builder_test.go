package changelog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/client"
)

func TestSegmentEndsBeforeTimestampThatSpansBatches(t *testing.T) {
	builder := NewBuilder(Header{})
	addBatch := func(resolved client.Timestamp, timestamps ...client.Timestamp) {
		batch := &client.ChangeBatch{Resolved: resolved, Token: make(client.ResumeToken, 64)}
		for _, timestamp := range timestamps {
			batch.Transactions = append(batch.Transactions, client.Transaction{Timestamp: timestamp, Mutations: []client.Mutation{{Kind: client.MutationDelete, Key: []byte("key")}}})
		}
		builder.Add(batch)
	}

	addBatch(9, 10, 12)
	first := builder.Cut()
	require.EqualValues(t, 11, first.End.Timestamp, "timestamp 12 may continue in the next batch")
	require.EqualValues(t, 1, first.recordCount)

	addBatch(12, 12)
	second := builder.Cut()
	require.EqualValues(t, 12, second.End.Timestamp)
	require.EqualValues(t, 2, second.recordCount, "one segment must hold both commits of timestamp 12")
}
