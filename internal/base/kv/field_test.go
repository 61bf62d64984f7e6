package kv_test

import (
	"bytes"
	"encoding/binary"
	"testing"

	"pgregory.net/rapid"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

// cutReferenceField is kv.CutField without its path for short fields.
func cutReferenceField(buffer []byte) (field, rest []byte, ok bool) {
	length, headerLength := binary.Uvarint(buffer)
	if headerLength <= 0 || length > uint64(len(buffer)-headerLength) {
		return nil, nil, false
	}
	return buffer[headerLength:][:length], buffer[headerLength:][length:], true
}

// drawFields returns up to three fields with lengths around the limits of a varint's bytes, of which the end may be cut off or arbitrary.
func drawFields(t *rapid.T) (data []byte) {
	for _, length := range rapid.SliceOfN(rapid.SampledFrom([]int{0, 1, 2, 127, 128, 129, 255, 256, 16383, 16384, 16385}), 0, 3).Draw(t, "lengths") {
		data = kv.AppendField(data, bytes.Repeat([]byte{byte(length)}, length))
	}
	data = data[:len(data)-rapid.IntRange(0, min(len(data), 2)).Draw(t, "missingBytes")]
	return append(data, rapid.SliceOfN(rapid.SampledFrom([]byte{0, 1, 0x7f, 0x80, 0xff}), 0, 11).Draw(t, "suffix")...)
}

func TestFieldsOfEveryLengthDecodeAsVarintsDo(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		data := drawFields(t)
		first, afterFirst, hasFirst := cutReferenceField(data)
		second, afterSecond, hasSecond := cutReferenceField(afterFirst)
		if field, rest, ok := kv.CutField(data); ok != hasFirst || !bytes.Equal(field, first) || !bytes.Equal(rest, afterFirst) {
			t.Fatalf("CutField returned %d bytes and %t, expected %d and %t", len(field), ok, len(first), hasFirst)
		}
		checkPair := func(name string, left, right, rest []byte, ok bool) {
			if ok != hasSecond || ok && (!bytes.Equal(left, first) || !bytes.Equal(right, second) || !bytes.Equal(rest, afterSecond)) {
				t.Fatalf("%s returned fields of %d and %d bytes and %t, expected %d, %d and %t", name, len(left), len(right), ok, len(first), len(second), hasSecond)
			}
		}
		mutation, restOfList, ok := append(kv.Mutations{byte(kv.Put)}, data...).Cut()
		checkPair("Mutations.Cut", mutation.Key, mutation.Payload, restOfList, ok)

		emptyCommit := kv.AppendCommit(nil, kv.Commit{})
		commit, rest, ok := kv.CutCommit(append(emptyCommit[:len(emptyCommit)-2], data...))
		checkPair("CutCommit", commit.Participants, commit.Mutations, rest, ok)
	})
}
