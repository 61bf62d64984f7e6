package jsonl

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
)

const (
	// maxLineBytes fits the largest row with every byte escaped as \u00XX.
	maxLineBytes = 32 << 20
	bufferBytes  = 256 << 10

	chunkBytes        = 8 << 20
	lineOverheadBytes = 100
	parserCount       = 8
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
	lines := bufio.NewScanner(decodeText(input))
	lines.Buffer(make([]byte, bufferBytes), maxLineBytes)
	lines.Split(new(lineSplitter).splitLine)
	var pending chunk
	lineNumber := 1
	for ; lines.Scan(); lineNumber++ {
		if text := bytes.TrimSpace(lines.Bytes()); len(text) > 0 {
			pending.add(lineNumber, text)
		}
		if pending.byteCount >= chunkBytes {
			if err := pending.flush(consume); err != nil {
				return err
			}
		}
	}
	if err := pending.flush(consume); err != nil {
		return err
	}
	if errors.Is(lines.Err(), bufio.ErrTooLong) {
		return &LineError{LineNumber: lineNumber, Err: fmt.Errorf("longer than the limit of %d bytes", maxLineBytes)}
	}
	return lines.Err()
}

// lineSplitter is bufio.ScanLines for lines that end with LF, CRLF or CR.
type lineSplitter struct {
	// lineBytes is the known length of the current line. It keeps the time for a long line linear.
	lineBytes int
}

func (s *lineSplitter) splitLine(data []byte, isAtEOF bool) (advance int, line []byte, err error) {
	if index := bytes.IndexAny(data[s.lineBytes:], "\r\n"); index >= 0 {
		s.lineBytes += index
	} else {
		s.lineBytes = len(data)
	}
	line, rest := data[:s.lineBytes], data[s.lineBytes:]
	// A CR at the end of data may be the start of a CRLF.
	if len(data) == 0 || !isAtEOF && (len(rest) == 0 || string(rest) == "\r") {
		return 0, nil, nil
	}
	if s.lineBytes = 0; bytes.HasPrefix(rest, []byte("\r\n")) {
		return len(line) + 2, line, nil
	}
	return min(len(line)+1, len(data)), line, nil
}

// chunk is a run of lines that are parsed in parallel, because one goroutine
// parses more slowly than a deployment commits.
type chunk struct {
	lines     []parsedLine
	byteCount int
}

type parsedLine struct {
	number           int
	text, key, value []byte
	err              error
}

func (c *chunk) add(number int, text []byte) {
	c.lines = append(c.lines, parsedLine{number: number, text: bytes.Clone(text)})
	c.byteCount += len(text) + lineOverheadBytes
}

// flush parses the lines, passes them to consume in order, and empties the chunk.
func (c *chunk) flush(consume func(key, value []byte) error) error {
	var parsers sync.WaitGroup
	for part := range slices.Chunk(c.lines, len(c.lines)/parserCount+1) {
		parsers.Go(func() {
			for index := range part {
				line := &part[index]
				line.key, line.value, line.err = parseLine(line.text)
			}
		})
	}
	parsers.Wait()
	for _, line := range c.lines {
		if line.err != nil {
			return &LineError{LineNumber: line.number, Err: line.err}
		}
		if err := consume(line.key, line.value); err != nil {
			return err
		}
	}
	clear(c.lines)
	*c = chunk{lines: c.lines[:0]}
	return nil
}
