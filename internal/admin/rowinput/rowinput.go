// Package rowinput turns the files of other systems into rows: CSV, PostgreSQL's COPY text, and JSON Lines of plain objects.
//
// A row's value is a JSON object, and its key comes from a Template. Nothing is guessed that could alter a value:
// a column is a string unless it is declared as JSON, and a record that does not fit its header is an error.
package rowinput

import (
	"bufio"
	"bytes"
	"compress/bzip2"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/zstd"

	"github.com/jinhai-freight/plimsoll/internal/admin/jsonl"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

// Format is the syntax of an input. It is a pflag.Value.
type Format string

// The formats.
const (
	JSONLines Format = "jsonl"
	CSV       Format = "csv"
	// CopyText is the default format of PostgreSQL's COPY.
	CopyText Format = "copy"
)

func (f Format) String() string { return string(f) }

// Set accepts the name of a format.
func (f *Format) Set(name string) error {
	if *f = Format(strings.ToLower(name)); !slices.Contains([]Format{JSONLines, CSV, CopyText}, *f) {
		return errors.New("expected jsonl, csv or copy")
	}
	return nil
}

// Type names the value in the help text.
func (*Format) Type() string { return "format" }

// Options describes an input.
type Options struct {
	Format Format
	// Key is the zero value for JSON Lines with the fields key and value.
	Key Template
	// Columns names those of a table without a header.
	Columns []string
	// JSONColumns are stored as the JSON values that they contain. "t" and "f" stand for true and false.
	JSONColumns []string
	// DeletesRows deletes the key of each record.
	DeletesRows bool
	// OnSkippedHeader may be nil. It is called from any goroutine for each record that repeats the names of the columns.
	OnSkippedHeader func()
}

// Validate returns an error that names the flags of `import`.
func (o *Options) Validate() error {
	switch isTable := o.Format != JSONLines; {
	case isTable && o.Key.isZero():
		return fmt.Errorf("--format %s needs --key, such as 'shipment/{$tracking}'", o.Format)
	case !isTable && len(o.Columns)+len(o.JSONColumns) > 0:
		return errors.New("--columns and --json-columns need --format csv or copy")
	case len(o.Columns) > 0:
		_, err := o.newTable(o.Columns, 0)
		return err
	}
	return nil
}

// Read passes the rows of input, which may be compressed, to consume. It stops at the first error. That of an invalid record is a *jsonl.LineError.
func Read(input io.Reader, options *Options, consume func(kv.Mutation) error) error {
	text, err := decompress(bufio.NewReader(input))
	if err != nil {
		return err
	}
	defer text.Close()
	if write := consume; options.DeletesRows {
		consume = func(row kv.Mutation) error { return write(kv.Mutation{Kind: kv.Delete, Key: row.Key}) }
	}
	switch {
	case options.Format != JSONLines:
		return options.readTable(jsonl.NewRecordReader(text), consume)
	case options.Key.isZero():
		return jsonl.Read(text, consume)
	}
	return jsonl.NewRecordReader(text).ReadAll(func() jsonl.Parser { return (&objectParser{key: &options.Key}).parseObject }, consume)
}

// decompress recognizes a compressed input by its first bytes, which no text has.
func decompress(input *bufio.Reader) (io.ReadCloser, error) {
	start, _ := input.Peek(10) // An error recurs in the next read.
	hasMagic := func(magic string) bool { return bytes.HasPrefix(start, []byte(magic)) }
	switch {
	case hasMagic("\x1f\x8b"):
		return gzip.NewReader(input)
	case hasMagic("\x28\xb5\x2f\xfd"):
		decoder, err := zstd.NewReader(input)
		if err != nil {
			return nil, err
		}
		return decoder.IOReadCloser(), nil
	case hasMagic("BZh") && bytes.HasSuffix(start, []byte("1AY&SY")):
		return io.NopCloser(bzip2.NewReader(input)), nil
	case hasMagic("PK\x03\x04"), hasMagic("\xd0\xcf\x11\xe0"):
		return nil, &jsonl.LineError{LineNumber: 1, Err: errors.New("it is a ZIP archive or a workbook: unpack it, or save the sheet as CSV")}
	case hasMagic("\xfd7zXZ"), hasMagic("\x04\x22\x4d\x18"):
		return nil, &jsonl.LineError{LineNumber: 1, Err: errors.New("it is compressed with xz or LZ4: decompress it into a pipe, or use gzip, zstd or bzip2")}
	case hasMagic("PGCOPY\n\xff"), hasMagic("PGDMP"):
		return nil, &jsonl.LineError{LineNumber: 1, Err: errors.New("it has a binary format of PostgreSQL: export it with COPY ... (FORMAT csv, HEADER)")}
	}
	return io.NopCloser(input), nil
}

// objectParser stores each line as it is.
type objectParser struct {
	key    *Template
	object jsonl.ObjectDecoder
	// fields has the text of each of the template's names.
	fields [][]byte
}

func (p *objectParser) parseObject(line []byte) (row kv.Mutation, err error) {
	p.fields = append(p.fields[:0], make([][]byte, len(p.key.names))...)
	row.Payload, err = p.object.VisitFields(line, func(name, text []byte) error {
		for index, expected := range p.key.names {
			if expected == string(name) {
				if err := jsonl.SetField(&p.fields[index], text); err != nil {
					return err
				}
			}
		}
		return nil
	})
	if err != nil || row.Payload == nil {
		return row, err
	}
	for index, text := range p.fields {
		if len(text) > 0 && (text[0] == '{' || text[0] == '[') {
			return row, fmt.Errorf("%s is %.40s, and a key needs a string, number or boolean", p.key.names[index], text)
		}
		if p.fields[index], err = jsonl.DecodeValue(p.key.names[index], text); err != nil {
			return row, err
		}
	}
	row.Kind = kv.Put
	row.Key, err = p.key.appendKey(nil, p.fields)
	return row, err
}
