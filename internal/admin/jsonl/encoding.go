package jsonl

import (
	"bytes"
	"encoding/binary"
	"io"
	"unicode/utf16"
	"unicode/utf8"

	"golang.org/x/text/transform"
)

// invalidUTF8Byte occurs in no UTF-8 text, so parseLine refuses its line.
const invalidUTF8Byte = 0xff

// decodeText returns input as UTF-8, without its byte order mark.
func decodeText(input io.Reader) io.Reader { return transform.NewReader(input, new(textDecoder)) }

// DecodeText returns the contents of a UTF-8 or UTF-16 file as UTF-8, without the byte order mark.
func DecodeText(contents []byte) string {
	decoded, _, _ := transform.Bytes(new(textDecoder), contents) // A textDecoder refuses no input.
	return string(decoded)
}

// textDecoder is unicode.BOMOverride, except that invalid UTF-16 stays invalid. That
// decoder writes U+FFFD, which is also a valid character of the input.
type textDecoder struct {
	hasStarted bool
	// byteOrder is nil for UTF-8.
	byteOrder binary.ByteOrder
}

func (d *textDecoder) Reset() { *d = textDecoder{} }

func (d *textDecoder) Transform(destination, source []byte, isAtEOF bool) (writtenCount, readCount int, err error) {
	if !d.hasStarted {
		if len(source) < utf8.RuneLen('\uFEFF') && !isAtEOF {
			return 0, 0, transform.ErrShortSrc
		}
		d.hasStarted, readCount = true, d.readByteOrderMark(source)
	}
	if d.byteOrder == nil {
		writtenCount, _, err = transform.Nop.Transform(destination, source[readCount:], isAtEOF)
		return writtenCount, readCount + writtenCount, err
	}
	for readCount < len(source) {
		if len(source)-readCount < 4 && !isAtEOF {
			return writtenCount, readCount, transform.ErrShortSrc
		} else if len(destination)-writtenCount < utf8.UTFMax {
			return writtenCount, readCount, transform.ErrShortDst
		}
		decoded, byteCount := d.appendCharacter(destination[:writtenCount], source[readCount:])
		writtenCount, readCount = len(decoded), readCount+byteCount
	}
	return writtenCount, readCount, nil
}

func (d *textDecoder) readByteOrderMark(source []byte) (byteCount int) {
	for mark, byteOrder := range map[string]binary.ByteOrder{"\uFEFF": nil, "\xff\xfe": binary.LittleEndian, "\xfe\xff": binary.BigEndian} {
		if bytes.HasPrefix(source, []byte(mark)) {
			d.byteOrder = byteOrder
			return len(mark)
		}
	}
	return 0
}

// appendCharacter converts the first UTF-16 character of source, and returns its length there.
func (d *textDecoder) appendCharacter(text, source []byte) (_ []byte, byteCount int) {
	if len(source) < 2 {
		return append(text, invalidUTF8Byte), len(source)
	}
	first := rune(d.byteOrder.Uint16(source))
	if !utf16.IsSurrogate(first) {
		return utf8.AppendRune(text, first), 2
	}
	if len(source) >= 4 {
		if character := utf16.DecodeRune(first, rune(d.byteOrder.Uint16(source[2:]))); character != utf8.RuneError {
			return utf8.AppendRune(text, character), 4
		}
	}
	return append(text, invalidUTF8Byte), 2
}
