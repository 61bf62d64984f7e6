package jsonl

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"unicode/utf8"

	"github.com/go-json-experiment/json/jsontext"
)

// ObjectDecoder splits lines into their top-level fields. The zero value is usable, by one goroutine.
type ObjectDecoder struct {
	decoder jsontext.Decoder
	input   bytes.Buffer
	name    []byte
}

// decodingOptions leave repeated names and unpaired surrogates to the fields that are decoded.
var decodingOptions = []jsontext.Options{jsontext.AllowDuplicateNames(true), jsontext.AllowInvalidUTF8(true)}

// VisitFields checks that line is one JSON object, and returns that without the surrounding space, or nil for a blank line.
// It passes visit each field's name, which is valid during the call, and its JSON text, which is a slice of line.
func (d *ObjectDecoder) VisitFields(line []byte, visit func(name, text []byte) error) (object []byte, _ error) {
	// Concatenated files may each have a byte order mark.
	line = bytes.TrimSpace(bytes.TrimPrefix(line, []byte("\ufeff")))
	switch {
	case len(line) == 0:
		return nil, nil
	case !utf8.Valid(line):
		return nil, errors.New("not valid UTF-8, or UTF-16 with an unpaired surrogate: save the file as UTF-8, or use key_base64 and value_base64 for binary data")
	case line[0] == '[':
		return nil, errors.New("expected an object on each line, found a JSON array: `jq -c '.[]' FILE` converts it")
	case line[0] != '{':
		return nil, fmt.Errorf(`expected an object such as {"key":"k","value":"v"}, found %.40q; for a table, pass --format`, line)
	}
	d.input = *bytes.NewBuffer(line)
	d.decoder.Reset(&d.input, decodingOptions...)
	_, err := d.decoder.ReadToken()
	for err == nil && d.decoder.PeekKind() != '}' {
		var text jsontext.Value
		if text, err = d.decoder.ReadValue(); err != nil {
			break
		}
		d.name, _ = jsontext.AppendUnquote(d.name[:0], text) // An unpaired surrogate becomes U+FFFD, and so matches no field.
		if text, err = d.decoder.ReadValue(); err == nil {
			end := int(d.decoder.InputOffset())
			if err := visit(d.name, line[end-len(text):end:end]); err != nil {
				return nil, err
			}
		}
	}
	if err == nil {
		_, err = d.decoder.ReadToken()
	}
	if err != nil {
		return nil, explainDecodingError(line, err)
	}
	if rest := line[d.decoder.InputOffset():]; len(rest) > 0 {
		return nil, fmt.Errorf("unexpected %.40q after the object", rest)
	}
	return line, nil
}

// explainDecodingError adds the position or the remedy to err, which the decoding of line returned.
func explainDecodingError(line []byte, err error) error {
	syntaxErr, isSyntaxError := errors.AsType[*jsontext.SyntacticError](err)
	if !isSyntaxError || errors.Is(err, io.ErrUnexpectedEOF) {
		return fmt.Errorf("%w: the input is truncated or indented; `jq -c . FILE` writes one whole object per line", io.ErrUnexpectedEOF)
	}
	// The excerpt starts one byte before the invalid one. For a trailing comma, that is the offset itself.
	start := min(int(syntaxErr.ByteOffset), len(line)-1)
	if line[start] != ',' {
		start = max(start-1, 0)
	}
	return fmt.Errorf("%w at byte %d, near %.20q: JSON has no NaN, Infinity, comments, single quotes or trailing commas",
		syntaxErr.Err, syntaxErr.ByteOffset+1, line[start:])
}

// SetField stores text in field. It refuses a second occurrence, which would silently replace the first.
func SetField(field *[]byte, text []byte) error {
	if *field != nil {
		return fmt.Errorf("a field occurs twice, with %.40s and %.40s", *field, text)
	}
	*field = text
	return nil
}

// DecodeValue returns the contents of a JSON string, or the text of any other value but null. text is nil if the field name is missing.
func DecodeValue(name string, text []byte) ([]byte, error) {
	switch {
	case text == nil || string(text) == "null":
		return nil, fmt.Errorf("%s is missing or null", name)
	case text[0] != '"':
		return text, nil
	case bytes.IndexByte(text, '\\') < 0:
		return text[1 : len(text)-1], nil
	}
	decoded, err := jsontext.AppendUnquote(make([]byte, 0, len(text)), text)
	if err != nil {
		return nil, fmt.Errorf("%s has an unpaired surrogate escape: use %s_base64 for binary data", name, name)
	}
	return decoded, nil
}
