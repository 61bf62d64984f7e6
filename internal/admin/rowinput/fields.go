package rowinput

import (
	"bytes"
	"errors"
	"fmt"
	"strconv"
)

// field is one cell of a record. Its text is nil for NULL.
type field = []byte

// splitFields appends the fields of record. They may be slices of it.
func splitFields(fields []field, record []byte, format Format, delimiter byte) (_ []field, err error) {
	for hasMore := true; hasMore && err == nil; {
		var next field
		if format == CopyText {
			next, record, hasMore = cutCopyField(record)
		} else {
			next, record, hasMore, err = cutCSVField(record, delimiter)
		}
		fields = append(fields, next)
	}
	return fields, err
}

// cutCSVField takes an empty field without quotes for NULL, as PostgreSQL does. The standard
// library's reader cannot tell that from an empty string, and changes a CRLF between quotes.
func cutCSVField(record []byte, delimiter byte) (text field, rest []byte, hasMore bool, _ error) {
	if len(record) == 0 || record[0] != '"' {
		text, rest, hasMore = bytes.Cut(record, []byte{delimiter})
		if delimiter == '\t' && string(text) == `\N` {
			return nil, nil, false, errors.New(`the field \N is a NULL of PostgreSQL's text format: pass --format copy`)
		}
		if len(text) == 0 {
			text = nil
		}
		return text, rest, hasMore, nil
	}
	end, hasEscapes := findClosingQuote(record[1:])
	if end < 0 {
		return nil, nil, false, fmt.Errorf("the quoted field %.40q has no closing quote", record)
	}
	if text, rest = record[1:end+1], record[end+2:]; hasEscapes {
		text = bytes.ReplaceAll(text, []byte(`""`), []byte(`"`))
	}
	if len(rest) > 0 && rest[0] != delimiter {
		return nil, nil, false, fmt.Errorf("unexpected %.20q after the quoted field %.40q: a quote within a field is written twice", rest, text)
	}
	return text, rest[min(1, len(rest)):], len(rest) > 0, nil
}

// findClosingQuote returns the index of the first quote that is not doubled, or -1.
func findClosingQuote(text []byte) (index int, hasEscapes bool) {
	for ; ; index, hasEscapes = index+2, true {
		offset := bytes.IndexByte(text[index:], '"')
		if offset < 0 {
			return -1, hasEscapes
		}
		if index += offset; index+1 == len(text) || text[index+1] != '"' {
			return index, hasEscapes
		}
	}
}

// endsOutsideQuotes reports whether a line of CSV ends its record. Unless it is the record's first, it starts within quotes.
func endsOutsideQuotes(line []byte, isFirst bool, delimiter byte) bool {
	for isQuoted := !isFirst; ; isQuoted = false {
		if !isQuoted {
			// Only a quote that starts a field opens one.
			index := bytes.IndexByte(line, '"')
			for ; index > 0 && line[index-1] != delimiter; index++ {
				offset := bytes.IndexByte(line[index+1:], '"')
				if offset < 0 {
					return true
				}
				index += offset
			}
			if index < 0 {
				return true
			}
			line = line[index+1:]
		}
		end, _ := findClosingQuote(line)
		if end < 0 {
			return false
		}
		line = line[end+1:]
	}
}

// copyEscapes maps the letter after a backslash to its character.
var copyEscapes = map[byte]byte{'b': '\b', 'f': '\f', 'n': '\n', 'r': '\r', 't': '\t', 'v': '\v'}

func cutCopyField(record []byte) (text field, rest []byte, hasMore bool) {
	text, rest, hasMore = bytes.Cut(record, []byte{'\t'})
	if string(text) == `\N` {
		return nil, rest, hasMore
	}
	if bytes.IndexByte(text, '\\') < 0 {
		return text, rest, hasMore
	}
	decoded := make([]byte, 0, len(text))
	for len(text) > 0 {
		character, length := text[0], 1
		if character == '\\' && len(text) > 1 {
			character, length = decodeCopyEscape(text[1:])
			length++
		}
		decoded, text = append(decoded, character), text[length:]
	}
	return decoded, rest, hasMore
}

// decodeCopyEscape takes the text after a backslash, and returns how much of it the escape has.
func decodeCopyEscape(text []byte) (character byte, length int) {
	if character, isLetter := copyEscapes[text[0]]; isLetter {
		return character, 1
	}
	start, base := 0, 8
	if text[0] == 'x' {
		start, base = 1, 16
	}
	for end := min(3, len(text)); end > start; end-- {
		if code, err := strconv.ParseUint(string(text[start:end]), base, 16); err == nil {
			return byte(code), end
		}
	}
	return text[0], 1
}
