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
	mutation.Kind = MutationKind(list[0])
	if mutation.Key, rest, ok = CutField(list[1:]); ok {
		mutation.Payload, rest, ok = CutField(rest)
	}
	return mutation, rest, ok && mutation.Kind >= Put && mutation.Kind <= Add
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
	length, headerLength := binary.Uvarint(buffer)
	if headerLength <= 0 || length > uint64(len(buffer)-headerLength) {
		return nil, nil, false
	}
	end := headerLength + int(length)
	return buffer[headerLength:end:end], buffer[end:], true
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
