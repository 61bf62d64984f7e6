package jsonl

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"iter"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/jinhai-freight/plimsoll/client"
	"github.com/jinhai-freight/plimsoll/internal/bulk"
)

const (
	// maxLineBytes fits the largest row with every byte escaped as \u00XX.
	maxLineBytes = 32 << 20
	bufferBytes  = 256 << 10
)

// LineError reports a line that is not a valid row.
type LineError struct {
	// LineNumber starts at 1.
	LineNumber int
	Err        error
}

func (e *LineError) Error() string { return fmt.Sprintf("line %d: %v", e.LineNumber, e.Err) }

func (e *LineError) Unwrap() error { return e.Err }

// Read calls consume for each row of input, and stops at the first error. It
// skips blank lines and honors a byte order mark. An invalid line is a *LineError.
func Read(input io.Reader, consume func(key, value []byte) error) error {
	lines := bufio.NewScanner(transform.NewReader(input, unicode.BOMOverride(transform.Nop)))
	lines.Buffer(make([]byte, bufferBytes), maxLineBytes)
	lineNumber := 1
	for ; lines.Scan(); lineNumber++ {
		line := bytes.TrimSpace(lines.Bytes())
		if len(line) == 0 {
			continue
		}
		key, value, err := parseLine(line)
		if err != nil {
			return &LineError{LineNumber: lineNumber, Err: err}
		}
		if err := consume(key, value); err != nil {
			return err
		}
	}
	if errors.Is(lines.Err(), bufio.ErrTooLong) {
		return &LineError{LineNumber: lineNumber, Err: fmt.Errorf("longer than the limit of %d bytes", maxLineBytes)}
	}
	return lines.Err()
}

// Write writes one line per row, without versions, and adds the rows to progress.
func Write(output io.Writer, rows iter.Seq2[client.Row, error], progress *bulk.Progress) error {
	buffered := bufio.NewWriterSize(output, bufferBytes)
	encoder := json.NewEncoder(buffered)
	encoder.SetEscapeHTML(false)
	for row, err := range rows {
		if err != nil {
			return err
		}
		if err := encoder.Encode(NewRecord(client.Row{Key: row.Key, Value: row.Value})); err != nil {
			return err
		}
		progress.Add(bulk.CountRow(row.Key, row.Value))
	}
	return buffered.Flush()
}
