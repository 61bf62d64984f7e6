package jsonl

import (
	"bytes"
	"encoding/binary"
	"slices"
	"testing"
	"testing/iotest"
	"unicode/utf16"

	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

func TestUTF16IsStoredExactlyOrRefused(t *testing.T) {
	const validText = "é\uFFFD😀"
	for _, byteOrder := range []binary.ByteOrder{binary.LittleEndian, binary.BigEndian} {
		for _, surrogate := range []uint16{0xd83d, 0xde00} {
			start := utf16.Encode([]rune("\uFEFF" + `{"key":1,"value":"` + validText + `"}` + "\n" + `{"key":2,"value":"`))
			input, err := binary.Append(nil, byteOrder, slices.Concat(start, []uint16{surrogate, '"', '}'}))
			require.NoError(t, err)
			var values []string
			err = Read(iotest.OneByteReader(bytes.NewReader(input)), func(row kv.Mutation) error {
				values = append(values, string(row.Payload))
				return nil
			})
			require.ErrorContains(t, err, "line 2: not valid UTF-8, or UTF-16 with an unpaired surrogate")
			require.Equal(t, []string{validText}, values)
		}
	}
}
