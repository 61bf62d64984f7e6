// Package jsonl converts rows to and from JSON Lines.
//
// Each line is an object with a key and a value. A field that is not valid UTF-8
// is written as key_base64 or value_base64, so every row survives a round trip.
// Input that JSON decoding would silently alter is refused.
package jsonl

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"regexp"
	"strings"
	"unicode/utf8"

	"github.com/jinhai-freight/plimsoll/client"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

// Record is the JSON form of a row.
type Record struct {
	Key         *string `json:"key,omitempty"`
	KeyBase64   []byte  `json:"key_base64,omitempty"`
	Value       *string `json:"value,omitempty"`
	ValueBase64 []byte  `json:"value_base64,omitempty"`
	// Version is a string because JavaScript numbers have only 53 bits.
	Version client.Timestamp `json:"version,omitempty,string"`
}

// NewRecord returns the JSON form of row.
func NewRecord(row client.Row) Record {
	record := Record{Version: row.Version}
	record.Key, record.KeyBase64 = SplitField(row.Key)
	record.Value, record.ValueBase64 = SplitField(row.Value)
	return record
}

// SplitField returns data as text if it is valid UTF-8, and otherwise as binary.
func SplitField(data []byte) (text *string, binary []byte) {
	if utf8.Valid(data) {
		return new(string(data)), nil
	}
	return nil, data
}

// inputRecord accepts any JSON value as a field, and ignores the version that `get` prints.
type inputRecord struct {
	Key         rawField `json:"key"`
	KeyBase64   rawField `json:"key_base64"`
	Value       rawField `json:"value"`
	ValueBase64 rawField `json:"value_base64"`
	Version     rawField `json:"version"`
}

// rawField is a json.RawMessage that refuses a second occurrence, which would silently replace the first.
type rawField []byte

func (field *rawField) UnmarshalJSON(text []byte) error {
	if *field != nil {
		return fmt.Errorf("a field occurs twice, with %.40s and %.40s", *field, text)
	}
	*field = bytes.Clone(text)
	return nil
}

// explainDecodingError adds the position or the remedy to err, which the decoding of line returned.
func explainDecodingError(line []byte, err error) error {
	if errors.Is(err, io.ErrUnexpectedEOF) {
		return fmt.Errorf("%w: the input is truncated or indented; `jq -c . FILE` writes one whole object per line", err)
	}
	if syntaxErr, isSyntaxError := errors.AsType[*json.SyntaxError](err); isSyntaxError {
		return fmt.Errorf("%w at byte %d, near %.20q: JSON has no NaN, Infinity, comments, single quotes or trailing commas",
			err, syntaxErr.Offset, line[max(0, syntaxErr.Offset-2):])
	}
	return fmt.Errorf("%w (the fields are key or key_base64, and value or value_base64)", err)
}

// parseLine decodes and validates one non-empty line.
func parseLine(line []byte) (key, value []byte, err error) {
	if !utf8.Valid(line) {
		return nil, nil, errors.New("not valid UTF-8, or UTF-16 with an unpaired surrogate: save the file as UTF-8, or use key_base64 and value_base64 for binary data")
	}
	if line[0] == '[' {
		return nil, nil, errors.New("expected an object on each line, found a JSON array: `jq -c '.[]' FILE` converts it")
	}
	if line[0] != '{' {
		return nil, nil, fmt.Errorf(`expected an object such as {"key":"k","value":"v"}, found %.40q`, line)
	}
	var record inputRecord
	decoder := json.NewDecoder(bytes.NewReader(line))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&record); err != nil {
		return nil, nil, explainDecodingError(line, err)
	}
	if rest := line[decoder.InputOffset():]; len(rest) > 0 {
		return nil, nil, fmt.Errorf("unexpected %.40q after the object", rest)
	}
	if string(record.Version) == "null" {
		return nil, nil, errors.New("version is null")
	}
	if key, err = decodeField("key", record.Key, record.KeyBase64); err != nil {
		return nil, nil, err
	}
	if value, err = decodeField("value", record.Value, record.ValueBase64); err != nil {
		return nil, nil, err
	}
	return key, value, validateRow(key, value)
}

// decodeField returns the contents of a string, or the text of any other JSON value.
func decodeField(name string, text, encoded rawField) ([]byte, error) {
	var binary []byte
	if encoded != nil {
		if err := json.Unmarshal(encoded, &binary); err != nil {
			return nil, fmt.Errorf("%s_base64: %w", name, err)
		}
	}
	switch {
	case text != nil && encoded != nil:
		return nil, fmt.Errorf("both %s and %s_base64 are present", name, name)
	case binary != nil:
		return binary, nil
	case text == nil || string(text) == "null":
		return nil, fmt.Errorf("%s is missing or null", name)
	case text[0] != '"':
		return text, nil
	case bytes.IndexByte(text, '\\') < 0:
		return text[1 : len(text)-1], nil
	}
	var decoded string
	if err := json.Unmarshal(text, &decoded); err != nil {
		return nil, err
	}
	if count := strings.Count(decoded, string(utf8.RuneError)); count > 0 && count > len(replacementCharacter.FindAllIndex(text, -1)) {
		return nil, fmt.Errorf("%s has an unpaired surrogate escape: use %s_base64 for binary data", name, name)
	}
	return []byte(decoded), nil
}

// replacementCharacter matches U+FFFD in JSON text. The decoder also produces it
// for an unpaired surrogate.
var replacementCharacter = regexp.MustCompile(`(?i)\\ufffd|\x{fffd}`)

// validateRow finds the rows that would fail their whole batch, while the line number is known.
func validateRow(key, value []byte) error {
	switch {
	case len(key) == 0:
		return errors.New("the key is empty")
	case len(key) > client.MaxKeyBytes:
		return fmt.Errorf("the key has %d bytes, the limit is %d", len(key), client.MaxKeyBytes)
	case len(value) > client.MaxValueBytes:
		return fmt.Errorf("the value has %d bytes, the limit is %d", len(value), client.MaxValueBytes)
	case kv.IsSystemKey(key):
		return fmt.Errorf("the key prefix %q is reserved", kv.SystemKeyPrefix)
	case kv.IsJobKeyOfAnyRelease(key):
		return fmt.Errorf("the key prefix %q is reserved", kv.FirstReleaseJobKeyPrefix)
	}
	return nil
}
