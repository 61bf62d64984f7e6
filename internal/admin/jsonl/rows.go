package jsonl

import (
	"bytes"
	"cmp"
	"encoding/json"
	"io"
	"iter"

	"golang.org/x/sync/errgroup"

	"github.com/jinhai-freight/plimsoll/client"
	"github.com/jinhai-freight/plimsoll/internal/admin/bulk"
)

// The chunks in flight hold more than one page of a scan, so the next page is requested while the previous one is encoded.
const (
	rowChunkBytes    = 512 << 10
	maxRowChunkCount = 16
)

func newEncoder(output io.Writer) *json.Encoder {
	encoder := json.NewEncoder(output)
	encoder.SetEscapeHTML(false)
	return encoder
}

// Write writes one line per row, without versions, and adds the rows to progress. It retains a row beyond its iteration step.
func Write(output io.Writer, rows iter.Seq2[client.Row, error], progress *bulk.Progress) error {
	return writeRows(output, rows, progress, func(row client.Row) any { return NewRecord(client.Row{Key: row.Key, Value: row.Value}) })
}

// rowChunk is a run of rows that one goroutine encodes. lines is complete once isEncoded is closed.
type rowChunk struct {
	rows      []client.Row
	counts    bulk.Counts
	lines     bytes.Buffer
	err       error
	isEncoded chan struct{}
}

func (c *rowChunk) isFull() bool {
	return c.counts.ByteCount+c.counts.RowCount*lineOverheadBytes >= rowChunkBytes
}

func (c *rowChunk) encode(newLine func(client.Row) any) {
	defer close(c.isEncoded)
	c.lines.Grow(int(c.counts.ByteCount + c.counts.RowCount*lineOverheadBytes))
	encoder := newEncoder(&c.lines)
	for index := 0; index < len(c.rows) && c.err == nil; index++ {
		c.err = encoder.Encode(newLine(c.rows[index]))
	}
}

// writeRows writes newLine of each row in order, and encodes in parallel.
func writeRows(output io.Writer, rows iter.Seq2[client.Row, error], progress *bulk.Progress, newLine func(client.Row) any) error {
	chunks, hasStopped := make(chan *rowChunk, maxRowChunkCount), make(chan struct{})
	var writer errgroup.Group
	writer.Go(func() error {
		defer close(hasStopped)
		for chunk := range chunks {
			if <-chunk.isEncoded; chunk.err != nil {
				return chunk.err
			}
			if _, err := chunk.lines.WriteTo(output); err != nil {
				return err
			}
			progress.Add(chunk.counts)
		}
		return nil
	})
	scanErr := splitRows(rows, func(chunk *rowChunk) bool {
		select {
		case chunks <- chunk:
			go chunk.encode(newLine)
			return true
		case <-hasStopped:
			return false
		}
	})
	close(chunks)
	return cmp.Or(writer.Wait(), scanErr)
}

// splitRows passes rows to consume in chunks, until that returns false.
func splitRows(rows iter.Seq2[client.Row, error], consume func(*rowChunk) bool) error {
	chunk := &rowChunk{isEncoded: make(chan struct{})}
	for row, err := range rows {
		if err != nil {
			return err
		}
		chunk.rows, chunk.counts = append(chunk.rows, row), chunk.counts.Add(bulk.CountRow(row.Key, row.Value))
		if chunk.isFull() {
			if !consume(chunk) {
				return nil
			}
			chunk = &rowChunk{rows: make([]client.Row, 0, len(chunk.rows)), isEncoded: make(chan struct{})}
		}
	}
	consume(chunk)
	return nil
}
