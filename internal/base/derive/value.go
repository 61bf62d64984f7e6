package derive

import (
	"bytes"
	"fmt"
	"strconv"

	"github.com/go-json-experiment/json/jsontext"
)

// The first byte of an encoded value. Types are in this order.
const (
	nullTag     = 'a'
	falseTag    = 'b'
	trueTag     = 'c'
	negativeTag = 'd'
	zeroTag     = 'e'
	positiveTag = 'f'
	stringTag   = 's'
)

const (
	// valueTerminator is below every byte of an encoded value.
	valueTerminator = 0
	// exponentBias gives every permitted decimal exponent four digits.
	exponentBias = 5000
)

// appendValue appends the order-preserving encoding of field, which is valid JSON or empty, and its terminator.
// The encoding has no brace. Only a number with an exponent of about 5,000 or more gives an error.
func appendValue(buffer []byte, field jsontext.Value) (_ []byte, err error) {
	switch field.Kind() {
	case 'f':
		buffer = append(buffer, falseTag)
	case 't':
		buffer = append(buffer, trueTag)
	case '0':
		buffer, err = appendNumber(buffer, field)
	case '"':
		var text []byte
		text, err = jsontext.AppendUnquote(make([]byte, 0, 64), field)
		buffer = appendEscaped(append(buffer, stringTag), text)
	default:
		buffer = append(buffer, nullTag)
	}
	return append(buffer, valueTerminator), err
}

// appendEscaped replaces each byte of two adjacent groups by one of that group and a letter.
func appendEscaped(buffer, text []byte) []byte {
	for _, character := range text {
		switch character {
		case 0, 1:
			buffer = append(buffer, 1, 'a'+character)
		case '{', '|', '}':
			buffer = append(buffer, '|', 'a'+character-'{')
		default:
			buffer = append(buffer, character)
		}
	}
	return buffer
}

// appendNumber encodes a JSON number as 0.digits × 10^exponent, so that equal numbers have one encoding.
func appendNumber(buffer, text []byte) ([]byte, error) {
	mantissa, isNegative := bytes.CutPrefix(text, []byte("-"))
	exponentText := []byte("0")
	if index := bytes.IndexAny(mantissa, "eE"); index >= 0 {
		mantissa, exponentText = mantissa[:index], mantissa[index+1:]
	}
	integer, fraction, _ := bytes.Cut(mantissa, []byte("."))
	digits := bytes.TrimLeft(append(append(make([]byte, 0, 32), integer...), fraction...), "0")
	if len(digits) == 0 {
		return append(buffer, zeroTag), nil
	}
	exponent, err := strconv.ParseInt(string(exponentText), 10, 32)
	if exponent += int64(len(digits)-len(fraction)) + exponentBias; err != nil || exponent < 0 || exponent >= 2*exponentBias {
		return buffer, fmt.Errorf("the exponent of the number %.40s is beyond ±%d", text, exponentBias)
	}
	start := len(buffer)
	buffer = append(buffer, positiveTag, '0'+byte(exponent/1000), '0'+byte(exponent/100%10), '0'+byte(exponent/10%10), '0'+byte(exponent%10))
	if buffer = append(buffer, bytes.TrimRight(digits, "0")...); !isNegative {
		return buffer, nil
	}
	buffer[start] = negativeTag
	for index := start + 1; index < len(buffer); index++ {
		buffer[index] = '0' + '9' - buffer[index]
	}
	// Further digits make a negative number lower.
	return append(buffer, '~'), nil
}

// getTypeRange returns the lowest tag of the type that tag belongs to, and the first tag above that type.
func getTypeRange(tag byte) (first, end byte) {
	switch tag {
	case falseTag, trueTag:
		return falseTag, trueTag + 1
	case negativeTag, zeroTag, positiveTag:
		return negativeTag, positiveTag + 1
	default:
		return tag, tag + 1
	}
}
