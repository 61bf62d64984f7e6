// Package jsonl converts rows to and from JSON Lines.
//
// Each line is an object with a key and a value. A field that is not valid UTF-8
// is written as key_base64 or value_base64, so every row survives a round trip.
// Input that JSON decoding would silently alter is refused.
package jsonl

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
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

// inputFields are the fields of a line. The version is the one that `get` prints, and is ignored.
var inputFields = [...]string{"key", "key_base64", "value", "value_base64", "version", "delete"}

// lineParser decodes the lines that Write writes, and deletions.
type lineParser struct{ object ObjectDecoder }

func (p *lineParser) parseLine(line []byte) (mutation kv.Mutation, err error) {
	var fields [len(inputFields)][]byte
	object, err := p.object.VisitFields(line, func(name, text []byte) error {
		index := slices.IndexFunc(inputFields[:], func(known string) bool { return strings.EqualFold(known, string(name)) })
		if index < 0 {
			return fmt.Errorf("unknown field %.40q (the fields are key or key_base64, and value, value_base64 or delete; for other objects, pass --key)", name)
		}
		return SetField(&fields[index], text)
	})
	if err != nil || object == nil {
		return mutation, err
	}
	key, keyBase64, value, valueBase64, version, deletion := fields[0], fields[1], fields[2], fields[3], fields[4], fields[5]
	if string(version) == "null" {
		return mutation, errors.New("version is null")
	}
	if mutation.Key, err = decodeField("key", key, keyBase64); err != nil {
		return mutation, err
	}
	switch {
	case deletion == nil || string(deletion) == "false":
		mutation.Kind = kv.Put
		mutation.Payload, err = decodeField("value", value, valueBase64)
	case string(deletion) != "true":
		err = fmt.Errorf("delete is %.40s, expected true or false", deletion)
	case value != nil || valueBase64 != nil:
		err = errors.New("both delete and a value are present")
	default:
		mutation.Kind = kv.Delete
	}
	return mutation, err
}

// decodeField returns the contents of the field name, which is either text or encoded in base64.
func decodeField(name string, text, encoded []byte) ([]byte, error) {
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
	}
	return DecodeValue(name, text)
}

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
