package jsonl

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
	"iter"
	"slices"
	"sync"
	"time"

	"github.com/jinhai-freight/plimsoll/client"
	"github.com/jinhai-freight/plimsoll/internal/admin/bulk"
)

// minPartLength is the number of transactions that is worth a goroutine.
const minPartLength = 128

// resolvedLine reports a resolved timestamp.
type resolvedLine struct {
	Type              string           `json:"type"`
	Timeline          string           `json:"timeline"`
	ResolvedTimestamp client.Timestamp `json:"resolved_timestamp,omitempty,string"`
	ResolvedTime      string           `json:"resolved_time"`
	Token             string           `json:"token"`
}

type rowLine struct {
	Type string `json:"type"`
	Record
}

// FeedWriter writes a change feed as JSON Lines.
type FeedWriter struct {
	buffered *bufio.Writer
	encoder  *json.Encoder
	// parts encode the transactions of a batch in parallel.
	parts [4]transactionEncoder
}

// NewFeedWriter returns a FeedWriter whose methods write to output before they return.
func NewFeedWriter(output io.Writer) *FeedWriter {
	buffered := bufio.NewWriterSize(output, bufferBytes)
	return &FeedWriter{buffered: buffered, encoder: newEncoder(buffered)}
}

// WriteRows writes one line per row of a snapshot.
func (w *FeedWriter) WriteRows(rows iter.Seq2[client.Row, error]) error {
	if err := writeRows(w.buffered, rows, new(bulk.Progress), func(row client.Row) any { return rowLine{"row", NewRecord(row)} }); err != nil {
		return err
	}
	return w.buffered.Flush()
}

// WriteBatch writes one line per transaction and, with includesResolved, one for the end of batch.
func (w *FeedWriter) WriteBatch(batch *client.ChangeBatch, includesResolved bool) error {
	var running sync.WaitGroup
	partCount := 0
	for transactions := range slices.Chunk(batch.Transactions, max(len(batch.Transactions)/len(w.parts)+1, minPartLength)) {
		encoder, part := &w.parts[partCount], *batch
		part.Transactions, partCount = transactions, partCount+1
		running.Go(func() { encoder.encodeTransactions(part) })
	}
	running.Wait()
	for index := range partCount {
		if _, err := w.buffered.Write(w.parts[index].lines); err != nil {
			return err
		}
	}
	if includesResolved {
		if err := w.encoder.Encode(&resolvedLine{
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
