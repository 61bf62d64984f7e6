package rowinput

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/jinhai-freight/plimsoll/internal/admin/jsonl"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

const (
	csvDelimiters = ",;\t|"
	// maxTitleLineCount bounds the lines above the header.
	maxTitleLineCount = 20
	// arenaBytes is the size of the buffers that the rows of one parser share.
	arenaBytes = 64 << 10
)

var errNotUTF8 = errors.New("not valid UTF-8: save the file as UTF-8, or convert it with `iconv -t UTF-8`")

// table describes the records of one input.
type table struct {
	*Options
	delimiter byte
	columns   []column
	// keyIndexes has the column of each name of the key.
	keyIndexes []int
}

type column struct {
	// name is empty for a column that a spreadsheet has added, and prefix is its JSON text with a colon.
	name   string
	prefix []byte
	isJSON bool
}

// findColumn ignores the case unless that is ambiguous. It returns -1 without a match.
func findColumn(names []string, name string) int {
	matches := func(other string) bool { return strings.EqualFold(other, name) }
	if index := slices.Index(names, name); index >= 0 {
		return index
	} else if index = slices.IndexFunc(names, matches); !slices.ContainsFunc(names[index+1:], matches) {
		return index
	}
	return -1
}

func (o *Options) newTable(names []string, delimiter byte) (*table, error) {
	t := &table{Options: o, delimiter: delimiter}
	isNamed := map[string]bool{}
	for _, name := range names {
		prefix, err := jsontext.AppendQuote(nil, name)
		if err != nil {
			return nil, errNotUTF8
		}
		if isNamed[name] {
			return nil, fmt.Errorf("two columns have the name %q", name)
		}
		t.columns, isNamed[name] = append(t.columns, column{name: name, prefix: append(prefix, ':')}), name != ""
	}
	for position, name := range slices.Concat(o.Key.names, o.JSONColumns) {
		switch index := findColumn(names, name); {
		case index < 0:
			return nil, fmt.Errorf("no column has the name %q; the columns are %.40q", name, names[:min(len(names), 50)])
		case position < len(o.Key.names):
			t.keyIndexes = append(t.keyIndexes, index)
		default:
			t.columns[index].isJSON = true
		}
	}
	return t, nil
}

func (o *Options) listDelimiters() string {
	if o.Format == CopyText {
		return "\t"
	}
	return csvDelimiters
}

// parseHeader returns the table of the delimiter that gives record the most columns, among those that give it all of the key's. It returns nil if there is none.
func (o *Options) parseHeader(record []byte) (*table, error) {
	var bestNames []string
	var bestDelimiter byte
	for _, delimiter := range []byte(o.listDelimiters()) {
		fields, err := splitFields(nil, record, o.Format, delimiter)
		names := make([]string, len(fields))
		for index, name := range fields {
			names[index] = string(bytes.TrimSpace(name))
		}
		if err == nil && len(names) > len(bestNames) && !slices.ContainsFunc(o.Key.names, func(name string) bool { return findColumn(names, name) < 0 }) {
			bestNames, bestDelimiter = names, delimiter
		}
	}
	if bestNames == nil {
		return nil, nil
	}
	return o.newTable(bestNames, bestDelimiter)
}

// readHeader skips the lines before the first that names the columns of the key, such as a title. It returns nil for an empty input.
func (o *Options) readHeader(records *jsonl.RecordReader) (*table, error) {
	var missing error
	var previous []byte
	for range maxTitleLineCount {
		record, hasRecord := records.Next()
		if !hasRecord {
			break
		}
		if found, err := o.parseHeader(record); err != nil {
			return nil, records.NewError(err)
		} else if found != nil {
			if found.isRow(previous) {
				return nil, records.NewError(fmt.Errorf("it names the key's columns, but follows the row %.200q: if there is no header, pass --columns; otherwise remove the lines above it", previous))
			}
			return found, nil
		}
		previous = append(previous[:0], record...)
		if missing == nil && len(bytes.TrimSpace(record)) > 0 {
			missing = records.NewError(fmt.Errorf("expected a header with the columns %q, found %.200q; if there is none, pass --columns", o.Key.names, record))
		}
	}
	return nil, cmp.Or(records.Err(), missing)
}

// isRow tells a row from a title, which has another field count or is padded with empty fields.
func (t *table) isRow(record []byte) bool {
	fields, err := splitFields(nil, record, t.Format, t.delimiter)
	if err != nil || len(fields) != len(t.columns) {
		return false
	}
	filledCount := len(slices.DeleteFunc(fields, func(text field) bool { return len(text) == 0 }))
	return filledCount > max(len(t.columns)/2, 1)
}

// readTable requires the comma, or in CopyText the tab, if there is no header to show the delimiter.
func (o *Options) readTable(records *jsonl.RecordReader, consume func(kv.Mutation) error) (err error) {
	var t *table
	if len(o.Columns) > 0 {
		t, err = o.newTable(o.Columns, o.listDelimiters()[0])
	} else {
		if o.Format == CSV {
			// The name of a column can have several lines too.
			records.SetSplitter(func(line []byte, isFirst bool) bool {
				return !slices.ContainsFunc([]byte(csvDelimiters), func(delimiter byte) bool { return !endsOutsideQuotes(line, isFirst, delimiter) })
			})
		}
		t, err = o.readHeader(records)
	}
	if t == nil {
		return err
	}
	if o.Format == CSV {
		records.SetSplitter(func(line []byte, isFirst bool) bool { return endsOutsideQuotes(line, isFirst, t.delimiter) })
	}
	isAtStart := true
	return records.ReadAll(func() jsonl.Parser {
		parser := &tableParser{table: t, isAtStart: isAtStart}
		isAtStart = false
		return parser.parseRecord
	}, consume)
}

// tableParser converts records to JSON objects.
type tableParser struct {
	*table
	fields, keyFields []field
	// arena holds the keys and values that have been returned.
	arena []byte
	// isAtStart is set before the first record of the input.
	isAtStart bool
}

// isSkipped reports an empty row of a spreadsheet, the end marker of COPY, or the header of a concatenated file.
func (p *tableParser) isSkipped(record []byte) bool {
	// With Columns, only a file that has a header after all starts with the names. A later such record is a row.
	mayBeHeader := len(p.Columns) == 0 || p.isAtStart
	p.isAtStart = false
	if p.Format == CopyText && (len(record) == 0 || string(record) == `\.`) {
		return true
	}
	if p.Format == CSV && !slices.ContainsFunc(p.fields, func(text field) bool { return text != nil && (len(text) == 0 || len(bytes.TrimSpace(text)) > 0) }) {
		return true
	}
	// In a table of one column, a value may equal its name.
	isHeader := mayBeHeader && len(p.columns) > 1 &&
		slices.EqualFunc(p.fields, p.columns, func(text field, c column) bool { return string(bytes.TrimPrefix(text, []byte("\ufeff"))) == c.name })
	if isHeader && p.OnSkippedHeader != nil {
		p.OnSkippedHeader()
	}
	return isHeader
}

func (p *tableParser) parseRecord(record []byte) (row kv.Mutation, err error) {
	if p.fields, err = splitFields(p.fields[:0], record, p.Format, p.delimiter); err != nil || p.isSkipped(record) {
		return row, err
	}
	if len(p.fields) != len(p.columns) {
		return row, fmt.Errorf("it has %d fields with the delimiter %q, expected %d", len(p.fields), p.delimiter, len(p.columns))
	}
	if cap(p.arena)-len(p.arena) < 2*len(record) {
		p.arena = make([]byte, 0, max(arenaBytes, 2*len(record)))
	}
	p.keyFields = p.keyFields[:0]
	for _, index := range p.keyIndexes {
		p.keyFields = append(p.keyFields, p.fields[index])
	}
	text, err := p.Key.appendKey(p.arena[len(p.arena):], p.keyFields)
	keyBytes := len(text)
	if err == nil {
		text, err = p.appendObject(text)
	}
	if err != nil {
		return row, err
	}
	p.arena = text[len(text):]
	return kv.Mutation{Kind: kv.Put, Key: text[:keyBytes:keyBytes], Payload: slices.Clip(text[keyBytes:])}, nil
}

func (p *tableParser) appendObject(object []byte) (_ []byte, err error) {
	separator := byte('{')
	for index, text := range p.fields {
		c := &p.columns[index]
		if c.name == "" {
			if len(text) > 0 {
				return nil, fmt.Errorf("field %d is %.40q, and its column has no name", index+1, text)
			}
			continue
		}
		object, separator = append(append(object, separator), c.prefix...), ','
		if object, err = c.appendValue(object, text); err != nil {
			return nil, fmt.Errorf("%s: %w", c.name, err)
		}
	}
	return append(object, '}'), nil
}

// jsonSpellings has the booleans of PostgreSQL and of spreadsheets.
var jsonSpellings = map[string]string{"t": "true", "f": "false", "TRUE": "true", "FALSE": "false"}

func (c *column) appendValue(object []byte, text field) ([]byte, error) {
	switch {
	case text == nil:
		return append(object, "null"...), nil
	case !utf8.Valid(text):
		return nil, errNotUTF8
	case !c.isJSON:
		return jsontext.AppendQuote(object, text)
	}
	if spelling, isBoolean := jsonSpellings[string(text)]; isBoolean {
		return append(object, spelling...), nil
	}
	if !jsontext.Value(text).IsValid(jsontext.AllowDuplicateNames(true)) {
		return nil, fmt.Errorf("%.40q is not a JSON value, as --json-columns says", text)
	}
	return append(object, bytes.TrimSpace(text)...), nil
}
