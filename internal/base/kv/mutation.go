package kv

import (
	"encoding/binary"
	"errors"
	"iter"
	"math"
	"strconv"
)

// MutationKind is the operation of a Mutation. The values are part of the disk
// and wire formats.
type MutationKind byte

// The mutation kinds.
const (
	Put    MutationKind = 1
	Delete MutationKind = 2
	Add    MutationKind = 3
)

// Mutation is one write. Its slices alias the Mutations it was decoded from.
type Mutation struct {
	Kind MutationKind
	Key  []byte
	// Payload is the value of a Put, or the encoded Operand of an Add.
	Payload []byte
}

// Mutations is the packed form in which writes travel from the coordinator to
// the log, the delta and the standby. Each element is a kind byte followed by
// the key and the payload, both prefixed with a uvarint length. Within one
// Mutations, a key occurs at most once.
type Mutations []byte

// ErrMalformedMutations reports a Mutations value that does not decode.
var ErrMalformedMutations = errors.New("malformed mutation list")

// Append returns list with mutation added at the end.
func (list Mutations) Append(mutation Mutation) Mutations {
	return AppendField(AppendField(append(list, byte(mutation.Kind)), mutation.Key), mutation.Payload)
}

// Cut decodes the first mutation. It returns false if list is empty or malformed.
func (list Mutations) Cut() (mutation Mutation, rest Mutations, ok bool) {
	if len(list) == 0 {
		return Mutation{}, nil, false
	}
	kind := MutationKind(list[0])
	keyStart, keyEnd, payloadStart, end := locateFieldPair(list, 1)
	if end > len(list) {
		return Mutation{}, nil, false
	}
	return Mutation{kind, list[keyStart:keyEnd:keyEnd], list[payloadStart:end:end]}, list[end:], kind >= Put && kind <= Add
}

// All iterates over list, which must be well-formed.
func (list Mutations) All() iter.Seq[Mutation] {
	return func(yield func(Mutation) bool) {
		for mutation, rest, ok := list.Cut(); ok && yield(mutation); {
			mutation, rest, ok = rest.Cut()
		}
	}
}

// IsDeletion reports whether list, which must be well-formed, has no Put and no Add
// apart from one row of a job's progress, without which no range could be deleted.
func (list Mutations) IsDeletion() bool {
	hasJobRow := false
	for mutation := range list.All() {
		if mutation.Kind == Delete {
			continue
		}
		if hasJobRow || !HasTrait(mutation.Key, RecordsProgress) || len(mutation.Payload) > maxJobValueBytes {
			return false
		}
		hasJobRow = true
	}
	return true
}

// Validate returns ErrMalformedMutations unless all of list decodes.
func (list Mutations) Validate() error {
	for len(list) > 0 {
		_, rest, ok := list.Cut()
		if !ok {
			return ErrMalformedMutations
		}
		list = rest
	}
	return nil
}

// AppendField appends field to buffer, prefixed with its uvarint length.
func AppendField(buffer, field []byte) []byte {
	return append(binary.AppendUvarint(buffer, uint64(len(field))), field...)
}

// CutField reverses AppendField. It returns false if buffer is truncated.
func CutField(buffer []byte) (field, rest []byte, ok bool) {
	start, end := locateShortField(buffer, 0)
	if end > len(buffer) {
		if start, end = locateField(buffer, 0); end > len(buffer) {
			return nil, nil, false
		}
	}
	return buffer[start:end:end], buffer[end:], true
}

// invalidEnd is beyond every buffer, and may be passed on as the offset of a following field.
const invalidEnd = math.MaxInt / 2

// locateField returns the bounds of the content of the field at offset. end exceeds len(buffer) if the field is truncated.
func locateField(buffer []byte, offset int) (start, end int) {
	length, headerLength := binary.Uvarint(buffer[min(offset, len(buffer)):])
	if headerLength <= 0 || length > uint64(len(buffer)) {
		return 0, invalidEnd
	}
	return offset + headerLength, offset + headerLength + int(length)
}

// locateShortField is locateField in a form that the compiler inlines. It also fails for a field of 16 KiB or more, or of only one byte at the end of buffer.
func locateShortField(buffer []byte, offset int) (start, end int) {
	if start = offset + 1; start >= len(buffer) {
		return 0, invalidEnd
	}
	length := int(buffer[offset])
	if length >= 0x80 {
		if buffer[start] >= 0x80 {
			return 0, invalidEnd
		}
		length += int(buffer[start])<<7 - 0x80
		start++
	}
	return start, start + length
}

// locateFieldPair is locateField for two adjacent fields. secondEnd exceeds len(buffer) if either is truncated.
func locateFieldPair(buffer []byte, offset int) (firstStart, firstEnd, secondStart, secondEnd int) {
	firstStart, firstEnd = locateShortField(buffer, offset)
	if secondStart, secondEnd = locateShortField(buffer, firstEnd); secondEnd > len(buffer) {
		firstStart, firstEnd = locateField(buffer, offset)
		secondStart, secondEnd = locateField(buffer, firstEnd)
	}
	return firstStart, firstEnd, secondStart, secondEnd
}

// Operand is the argument of an Add: the amount and inclusive bounds on the result.
type Operand struct{ Amount, Minimum, Maximum int64 }

// UnboundedOperand returns an Operand whose result may be any int64.
func UnboundedOperand(amount int64) Operand {
	return Operand{Amount: amount, Minimum: math.MinInt64, Maximum: math.MaxInt64}
}

// Append appends the amount and, if there are any, the bounds as varints.
func (operand Operand) Append(buffer []byte) []byte {
	buffer = binary.AppendVarint(buffer, operand.Amount)
	if operand == UnboundedOperand(operand.Amount) {
		return buffer
	}
	return binary.AppendVarint(binary.AppendVarint(buffer, operand.Minimum), operand.Maximum)
}

// Operand decodes the payload of an Add.
func (mutation Mutation) Operand() Operand {
	amount, length := binary.Varint(mutation.Payload)
	operand := UnboundedOperand(amount)
	if length <= 0 || length == len(mutation.Payload) {
		return operand
	}
	bounds := mutation.Payload[length:]
	if operand.Minimum, length = binary.Varint(bounds); length > 0 {
		operand.Maximum, _ = binary.Varint(bounds[length:])
	}
	return operand
}

// ParseInteger decodes a value that Add can operate on: an int64 in decimal.
func ParseInteger(value []byte) (int64, bool) {
	const maxLength = len("-9223372036854775808")
	if len(value) > maxLength {
		return 0, false
	}
	integer, err := strconv.ParseInt(string(value), 10, 64)
	return integer, err == nil
}

// FormatInteger encodes the result of an Add.
func FormatInteger(integer int64) []byte { return strconv.AppendInt(nil, integer, 10) }

// AddIntegers returns left+right, and false if the sum overflows.
func AddIntegers(left, right int64) (int64, bool) {
	sum := left + right
	return sum, (sum > left) == (right > 0)
}
