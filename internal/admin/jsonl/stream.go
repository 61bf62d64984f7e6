package jsonl

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"runtime"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

const (
	// maxLineBytes fits the largest row with every byte escaped as \u00XX.
	maxLineBytes = 32 << 20
	bufferBytes  = 256 << 10

	chunkBytes        = 512 << 10
	lineOverheadBytes = 100
	// Up to maxParsedBytes are being parsed, in two chunks per core.
	maxParsedBytes = 16 << 20
)

// LineError reports a line that is not a valid row.
type LineError struct {
	// LineNumber starts at 1.
	LineNumber int
	Err        error
}

func (e *LineError) Error() string { return fmt.Sprintf("line %d: %v", e.LineNumber, e.Err) }

func (e *LineError) Unwrap() error { return e.Err }

// Read calls consume for each line of input, and stops at the first error. It
// skips blank lines and honors a byte order mark. An invalid line is a *LineError.
func Read(input io.Reader, consume func(kv.Mutation) error) error {
	return NewRecordReader(input).ReadAll(func() Parser { return new(lineParser).parseLine }, consume)
}

// Parser converts one record, and may return slices of it. A zero Kind skips the record.
type Parser func(record []byte) (kv.Mutation, error)

// RecordReader divides UTF-8 or UTF-16 text into records, which are lines unless SetSplitter says otherwise.
type RecordReader struct {
	scanner *bufio.Scanner
	split   bufio.SplitFunc
	// lineNumber is where the current record starts, and nextLineNumber where the following one does.
	lineNumber, nextLineNumber int
}

// NewRecordReader returns a reader before the first record.
func NewRecordReader(input io.Reader) *RecordReader {
	r := &RecordReader{scanner: bufio.NewScanner(decodeText(input)), nextLineNumber: 1}
	r.SetSplitter(nil)
	r.scanner.Buffer(make([]byte, bufferBytes), maxLineBytes)
	r.scanner.Split(func(data []byte, isAtEOF bool) (int, []byte, error) { return r.split(data, isAtEOF) })
	return r
}

// SetSplitter makes a line ending end a record only if isComplete accepts the text before it. It gets each record's
// lines in order, with isFirst for the first, and without their endings. A nil isComplete accepts every line.
func (r *RecordReader) SetSplitter(isComplete func(line []byte, isFirst bool) bool) {
	r.split = (&recordSplitter{reader: r, isComplete: isComplete}).splitRecord
}

// Next returns the next record without its line ending. It is valid until the following call.
func (r *RecordReader) Next() ([]byte, bool) {
	r.lineNumber = r.nextLineNumber
	hasRecord := r.scanner.Scan()
	return r.scanner.Bytes(), hasRecord
}

// NewError returns the error of the current record.
func (r *RecordReader) NewError(err error) error {
	return &LineError{LineNumber: r.lineNumber, Err: err}
}

// Err returns why Next has returned false, or nil at the end of the input.
func (r *RecordReader) Err() error {
	if errors.Is(r.scanner.Err(), bufio.ErrTooLong) {
		return r.NewError(fmt.Errorf("longer than the limit of %d bytes", maxLineBytes))
	}
	return r.scanner.Err()
}

// ReadAll passes the remaining records to consume in order, and stops at the first error. It parses
// them in parallel, with one result of newParser per goroutine, because one core is slower than a deployment.
// consume runs on another goroutine, so that an input that blocks withholds only its incomplete chunk.
func (r *RecordReader) ReadAll(newParser func() Parser, consume func(kv.Mutation) error) error {
	limitBytes := min(2*chunkBytes*runtime.GOMAXPROCS(0), maxParsedBytes)
	pending, pendingBytes := make(chan *chunk, limitBytes/chunkBytes), semaphore.NewWeighted(int64(limitBytes))
	measureWeight := func(c *chunk) int64 { return int64(min(c.measureBytes(), limitBytes)) }
	consumer, ctx := errgroup.WithContext(context.Background())
	consumer.Go(func() error {
		for next := range pending {
			if err := next.consume(consume); err != nil {
				return err
			}
			pendingBytes.Release(measureWeight(next))
		}
		return nil
	})
	for hasMore := true; hasMore; {
		next := &chunk{text: make([]byte, 0, chunkBytes), isParsed: make(chan struct{})}
		if hasMore = r.fillChunk(next); pendingBytes.Acquire(ctx, measureWeight(next)) != nil {
			break
		}
		go next.parse(newParser())
		select {
		case pending <- next:
		case <-ctx.Done():
		}
	}
	close(pending)
	return cmp.Or(consumer.Wait(), r.Err())
}

// fillChunk returns false at the end of the input.
func (r *RecordReader) fillChunk(c *chunk) bool {
	for c.measureBytes() < chunkBytes {
		record, hasRecord := r.Next()
		// The last record before a failed read may be incomplete.
		if !hasRecord || r.scanner.Err() != nil {
			return false
		}
		c.text = append(c.text, record...)
		c.records = append(c.records, parsedRecord{lineNumber: r.lineNumber, end: len(c.text)})
	}
	return true
}

// recordSplitter is bufio.ScanLines for lines that end with LF, CRLF or CR, and records of several lines.
type recordSplitter struct {
	reader     *RecordReader
	isComplete func(line []byte, isFirst bool) bool
	// The current line starts at lineStart, and has no ending before lineEnd. That keeps the time for a long record linear.
	lineStart, lineEnd int
}

func (s *recordSplitter) splitRecord(data []byte, isAtEOF bool) (advance int, record []byte, err error) {
	for {
		s.lineEnd += findLineEnding(data[s.lineEnd:])
		record, rest := data[:s.lineEnd], data[s.lineEnd:]
		// A CR at the end of data may be the start of a CRLF.
		if len(data) == 0 || !isAtEOF && (len(rest) == 0 || string(rest) == "\r") {
			return 0, nil, nil
		}
		if advance = min(len(record)+1, len(data)); bytes.HasPrefix(rest, []byte("\r\n")) {
			advance++
		}
		s.reader.nextLineNumber++
		if len(rest) == 0 || s.isComplete == nil || s.isComplete(record[s.lineStart:], s.lineStart == 0) {
			s.lineStart, s.lineEnd = 0, 0
			return advance, record, nil
		}
		s.lineStart, s.lineEnd = advance, advance
	}
}

// findLineEnding returns the index of the first CR or LF, or the length of text.
func findLineEnding(text []byte) int {
	// A search for LF to the end of the buffer would be quadratic in a file that has only CRs.
	const windowBytes = 512
	for start := 0; start < len(text); start += windowBytes {
		window := text[start:min(start+windowBytes, len(text))]
		line, _, hasLF := bytes.Cut(window, []byte{'\n'})
		if line, _, hasCR := bytes.Cut(line, []byte{'\r'}); hasLF || hasCR {
			return start + len(line)
		}
	}
	return len(text)
}

// chunk is a run of records that one goroutine parses.
type chunk struct {
	text     []byte
	records  []parsedRecord
	isParsed chan struct{}
}

type parsedRecord struct {
	// The record ends at end of the chunk's text.
	lineNumber, end int
	mutation        kv.Mutation
	err             error
}

func (c *chunk) measureBytes() int { return len(c.text) + len(c.records)*lineOverheadBytes }

func (c *chunk) parse(parse Parser) {
	defer close(c.isParsed)
	start := 0
	for index := range c.records {
		record := &c.records[index]
		if record.mutation, record.err = parse(c.text[start:record.end:record.end]); record.err == nil && record.mutation.Kind != 0 {
			record.err = validateRow(record.mutation.Key, record.mutation.Payload)
		}
		start = record.end
	}
}

func (c *chunk) consume(consume func(kv.Mutation) error) error {
	<-c.isParsed
	for index := range c.records {
		switch record := &c.records[index]; {
		case record.err != nil:
			return &LineError{LineNumber: record.lineNumber, Err: record.err}
		case record.mutation.Kind != 0:
			if err := consume(record.mutation); err != nil {
				return err
			}
		}
	}
	return nil
}
