package jsonl

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
	"iter"
	"time"

	"github.com/jinhai-freight/plimsoll/client"
)

// feedLine is a transaction or a resolved timestamp. Its fields have the names that they have in the reconciliation log.
type feedLine struct {
	Type              string           `json:"type"`
	TransactionID     string           `json:"transaction_id,omitempty"`
	Timeline          string           `json:"timeline"`
	CommitTimestamp   client.Timestamp `json:"commit_timestamp,omitempty,string"`
	CommitTime        string           `json:"commit_time,omitempty"`
	ResolvedTimestamp client.Timestamp `json:"resolved_timestamp,omitempty,string"`
	ResolvedTime      string           `json:"resolved_time,omitempty"`
	Mutations         []mutationRecord `json:"mutations,omitempty"`
	Token             string           `json:"token"`
}

type mutationRecord struct {
	Operation string `json:"operation"`
	Record
	Amount *int64 `json:"amount,omitempty,string"`
}

type rowLine struct {
	Type string `json:"type"`
	Record
}

func newMutationRecord(mutation *client.Mutation) (record mutationRecord) {
	record.Key, record.KeyBase64 = SplitField(mutation.Key)
	switch mutation.Kind {
	case client.MutationPut:
		record.Operation = "put"
		record.Value, record.ValueBase64 = SplitField(mutation.Value)
	case client.MutationDelete:
		record.Operation = "delete"
	case client.MutationAdd:
		record.Operation, record.Amount = "add", &mutation.Amount
	}
	return record
}

// FeedWriter writes a change feed as JSON Lines.
type FeedWriter struct {
	buffered  *bufio.Writer
	encoder   *json.Encoder
	mutations []mutationRecord
}

// NewFeedWriter returns a FeedWriter whose methods write to output before they return.
func NewFeedWriter(output io.Writer) *FeedWriter {
	w := &FeedWriter{}
	w.buffered, w.encoder = newLineEncoder(output)
	return w
}

// WriteRows writes one line per row of a snapshot.
func (w *FeedWriter) WriteRows(rows iter.Seq2[client.Row, error]) error {
	for row, err := range rows {
		if err == nil {
			err = w.encoder.Encode(rowLine{"row", NewRecord(row)})
		}
		if err != nil {
			return err
		}
	}
	return w.buffered.Flush()
}

// WriteBatch writes one line per transaction and, with includesResolved, one for the end of batch.
func (w *FeedWriter) WriteBatch(batch *client.ChangeBatch, includesResolved bool) error {
	timeline := fmt.Sprintf("%016x", uint64(batch.Timeline))
	for index, transaction := range batch.Transactions {
		w.mutations = w.mutations[:0]
		for mutationIndex := range transaction.Mutations {
			w.mutations = append(w.mutations, newMutationRecord(&transaction.Mutations[mutationIndex]))
		}
		if err := w.encoder.Encode(&feedLine{
			Type: "transaction", TransactionID: transaction.ID.String(), Timeline: timeline, CommitTimestamp: transaction.Timestamp,
			CommitTime: formatTime(transaction.Time), Mutations: w.mutations, Token: batch.TokenAfter(index).String(),
		}); err != nil {
			return err
		}
	}
	if includesResolved {
		if err := w.encoder.Encode(&feedLine{
			Type: "resolved", Timeline: timeline, ResolvedTimestamp: batch.Resolved, ResolvedTime: formatTime(batch.ResolvedTime), Token: batch.Token.String(),
		}); err != nil {
			return err
		}
	}
	return w.buffered.Flush()
}

// formatTime keeps all digits, so that the result selects the same transactions as a start or end time.
func formatTime(instant time.Time) string {
	return instant.UTC().Format("2006-01-02T15:04:05.000000000Z")
}
