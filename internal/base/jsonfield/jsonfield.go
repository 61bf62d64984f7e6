// Package jsonfield finds a field in a row's value, for expiry and indexes.
//
// Stored rows depend on its results, so they must never change. A value has fields only if all of it is one
// JSON object in UTF-8, without duplicate names. So no two parsers can disagree on what a field contains.
package jsonfield

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/go-json-experiment/json/jsontext"
)

// MaxPathBytes bounds the text of a Path.
const MaxPathBytes = 256

// Path has the member names that lead from the top-level object to a field.
type Path []string

// ParsePath splits text at its dots, as in "delivery.time".
func ParsePath(text string) (Path, error) {
	path := Path(strings.Split(text, "."))
	switch {
	case len(text) > MaxPathBytes:
		return nil, fmt.Errorf("the field path has %d bytes, and the limit is %d", len(text), MaxPathBytes)
	case !utf8.ValidString(text) || slices.Contains(path, "") || path[0] == "$" || strings.ContainsAny(text, "[]"):
		return nil, fmt.Errorf("the field path is %q, expected member names that are separated by dots, such as delivery.time", text)
	}
	return path, nil
}

// Finder reuses its memory between values. The zero value is ready. It is not safe for concurrent use.
type Finder struct {
	decoder jsontext.Decoder
	input   bytes.Buffer
	name    []byte
}

// Find returns the JSON text of the field at path, which aliases value, or nil if value has none.
func (f *Finder) Find(value []byte, path Path) jsontext.Value {
	// The decoder reads a bytes.Buffer in place.
	f.input = *bytes.NewBuffer(value[:len(value):len(value)])
	f.decoder.Reset(&f.input)
	field, err := f.searchValue(value, path)
	if err != nil || field == nil {
		return nil
	}
	if _, err := f.decoder.ReadToken(); !errors.Is(err, io.EOF) {
		return nil
	}
	return field
}

// searchValue consumes the decoder's next JSON value, and returns the part of document at path within it.
func (f *Finder) searchValue(document []byte, path Path) (field jsontext.Value, err error) {
	if len(path) == 0 || f.decoder.PeekKind() != '{' {
		text, err := f.decoder.ReadValue()
		if err != nil || len(path) > 0 {
			return nil, err
		}
		end := int(f.decoder.InputOffset())
		return document[end-len(text) : end], nil
	}
	if _, err := f.decoder.ReadToken(); err != nil {
		return nil, err
	}
	for f.decoder.PeekKind() != '}' {
		quotedName, err := f.decoder.ReadValue()
		if err != nil {
			return nil, err
		}
		if f.name, err = jsontext.AppendUnquote(f.name[:0], quotedName); err != nil {
			return nil, err
		}
		if string(f.name) == path[0] {
			field, err = f.searchValue(document, path[1:])
		} else {
			_, err = f.decoder.ReadValue()
		}
		if err != nil {
			return nil, err
		}
	}
	_, err = f.decoder.ReadToken()
	return field, err
}

// FindCandidate searches value for the text of a member's name, in a tenth of the time of Find. If it returns true,
// Find returns either nil, an array, an object or candidate for each path that ends with name. candidate may be invalid JSON.
func FindCandidate(value []byte, name string) (candidate jsontext.Value, isOnlyOne bool) {
	// An escape sequence can spell the name, or hide a quote.
	if bytes.IndexByte(value, '\\') >= 0 {
		return nil, false
	}
	quotedName := append(append(append(make([]byte, 0, 32), '"'), name...), '"')
	// Quotes are frequent, so the search starts at the name's first byte.
	for offset := 1; offset < len(value); offset++ {
		distance := bytes.Index(value[offset:], quotedName[1:])
		if distance < 0 {
			break
		}
		if offset += distance; value[offset-1] != '"' {
			continue
		}
		if rest, isName := bytes.CutPrefix(trimSpace(value[offset+len(name)+1:]), []byte(":")); isName {
			if candidate != nil {
				return nil, false
			}
			candidate = cutScalar(trimSpace(rest))
		}
	}
	return candidate, true
}

func trimSpace(text []byte) []byte {
	for len(text) > 0 && text[0] <= ' ' {
		text = text[1:]
	}
	return text
}

// cutScalar returns the string, number or literal at the start of text, which has no escape sequence. The result is not nil.
func cutScalar(text []byte) []byte {
	if len(text) > 0 && text[0] == '"' {
		return text[:bytes.IndexByte(text[1:], '"')+2]
	}
	if end := bytes.IndexAny(text, ",} \t\r\n"); end >= 0 {
		return text[:end]
	}
	return text
}
