package kv

import (
	"bytes"
	"encoding/binary"
	"slices"
)

// rangeLockPrefix starts the name of the advisory lock on a range. To a leader
// of the first release, that is the lock on a key which nobody writes.
const rangeLockPrefix = SystemKeyPrefix + "range/"

// EncodeRangeLock returns the name under which keys is locked, in place of a key.
func EncodeRangeLock(keys Range) []byte {
	return slices.Concat(binary.BigEndian.AppendUint16([]byte(rangeLockPrefix), uint16(len(keys.Start))), keys.Start, keys.End)
}

// DecodeRangeLock returns false unless name is a result of EncodeRangeLock. The range aliases name.
func DecodeRangeLock(name []byte) (Range, bool) {
	rest, isRange := bytes.CutPrefix(name, []byte(rangeLockPrefix))
	if !isRange || len(rest) < 2 || int(binary.BigEndian.Uint16(rest)) > len(rest)-2 {
		return Range{}, false
	}
	startLength, bounds := binary.BigEndian.Uint16(rest), rest[2:]
	return Range{Start: bounds[:startLength], End: bounds[startLength:]}, true
}
