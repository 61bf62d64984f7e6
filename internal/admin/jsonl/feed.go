package jsonl

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"iter"
	"slices"
	"sync"
	"time"

	"github.com/jinhai-freight/plimsoll/client"
)

// minPartLength is the number of transactions that is worth a goroutine.
const minPartLength = 32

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
	buffered *bufio.Writer
	encoder  *json.Encoder
	// parts work in parallel, because one goroutine encodes more slowly than a deployment commits.
	parts [4]transactionEncoder
}

// NewFeedWriter returns a FeedWriter whose methods write to output before they return.
func NewFeedWriter(output io.Writer) *FeedWriter {
	buffered := bufio.NewWriterSize(output, bufferBytes)
	return &FeedWriter{buffered: buffered, encoder: newEncoder(buffered)}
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

// transactionEncoder encodes a part of a batch.
type transactionEncoder struct {
	lines     bytes.Buffer
	mutations []mutationRecord
	err       error
}

func (e *transactionEncoder) encode(part client.ChangeBatch) {
	e.lines.Reset()
	encoder, line := newEncoder(&e.lines), &feedLine{Type: "transaction", Timeline: formatTimeline(part.Timeline)}
	for index, transaction := range part.Transactions {
		e.mutations = e.mutations[:0]
		for mutationIndex := range transaction.Mutations {
			e.mutations = append(e.mutations, newMutationRecord(&transaction.Mutations[mutationIndex]))
		}
		if index == 0 || !transaction.Time.Equal(part.Transactions[index-1].Time) {
			line.CommitTime = formatTime(transaction.Time)
		}
		line.TransactionID, line.CommitTimestamp = transaction.ID.String(), transaction.Timestamp
		line.Mutations, line.Token = e.mutations, part.TokenAfter(index).String()
		e.err = cmp.Or(e.err, encoder.Encode(line))
	}
}

// WriteBatch writes one line per transaction and, with includesResolved, one for the end of batch.
func (w *FeedWriter) WriteBatch(batch *client.ChangeBatch, includesResolved bool) error {
	var running sync.WaitGroup
	partCount := 0
	for transactions := range slices.Chunk(batch.Transactions, max(len(batch.Transactions)/len(w.parts)+1, minPartLength)) {
		encoder, part := &w.parts[partCount], *batch
		part.Transactions, partCount = transactions, partCount+1
		running.Go(func() { encoder.encode(part) })
	}
	running.Wait()
	for index := range partCount {
		if _, err := w.parts[index].lines.WriteTo(w.buffered); err != nil || w.parts[index].err != nil {
			return cmp.Or(err, w.parts[index].err)
		}
	}
	if includesResolved {
		if err := w.encoder.Encode(&feedLine{
			Type: "resolved", Timeline: formatTimeline(batch.Timeline), ResolvedTimestamp: batch.Resolved, ResolvedTime: formatTime(batch.ResolvedTime), Token: batch.Token.String(),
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

func formatTimeline(id client.TimelineID) string { return fmt.Sprintf("%016x", uint64(id)) }
