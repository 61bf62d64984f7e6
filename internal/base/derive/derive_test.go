package derive_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math/big"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/jinhai-freight/plimsoll/internal/base/derive"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

func newIndex(t require.TestingT, state wire.Index_State, fields ...string) *derive.Index {
	index, err := derive.NewIndex(&wire.Index{Id: 0x1f, Fields: fields, State: state})
	require.NoError(t, err)
	return index
}

func deriveEntry(t require.TestingT, index *derive.Index, key, value string) []byte {
	entry, err := new(derive.Deriver).AppendEntry(nil, index, []byte(key), []byte(value))
	require.NoError(t, err)
	return entry
}

// These vectors are the disk format.
func TestEntriesMatchTheirVectors(t *testing.T) {
	index := newIndex(t, wire.Index_READY, "a", "b.c")
	for value, expected := range map[string]string{
		`{"a":"CNSHA","b":{"c":true}}`:        "sCNSHA\x00c\x00",
		`{"b":{"c":false},"a":""}`:            "s\x00b\x00",
		`{"a":"\u0000\u0001{|}~运"}`:           "s\x01a\x01b|a|b|c~运\x00a\x00",
		`{"a":0,"b":{"c":-0.0e7}}`:            "e\x00e\x00",
		`{"a":120,"b":{"c":1.20E+2}}`:         "f500312\x00f500312\x00",
		`{"a":0.05,"b":{"c":-0.05}}`:          "f49995\x00d50004~\x00",
		`{"a":9007199254740993,"b":{"c":[]}}`: "f50169007199254740993\x00a\x00",
		`{"a":-120,"b":{"c":null}}`:           "d499687~\x00a\x00",
		`{"a":null,"b":{"c":1}}`:              "",
		`{"a":{},"b":{"c":1}}`:                "",
		`{"b":{"c":1}}`:                       "",
		`17`:                                  "",
	} {
		if expected != "" {
			expected = "\xff\xffx/0000001f" + expected + "}row/{1}"
		}
		require.Equal(t, expected, string(deriveEntry(t, index, "row/{1}", value)), value)
	}
}

func TestEntriesKeepTheOrderOfNumbers(t *testing.T) {
	index, number := newIndex(t, wire.Index_READY, "a"), rapid.StringMatching(`-?(0|[19][019]{0,3})(\.[019]{1,3})?([eE][+-]?[0-3]{1,2})?`)
	rapid.Check(t, func(t *rapid.T) {
		left, right := number.Draw(t, "left"), number.Draw(t, "right")
		leftValue, _ := new(big.Rat).SetString(left)
		rightValue, _ := new(big.Rat).SetString(right)
		require.Equal(t, leftValue.Cmp(rightValue), bytes.Compare(deriveEntry(t, index, "k", `{"a":`+left+`}`), deriveEntry(t, index, "k", `{"a":`+right+`}`)))
	})
}

func TestEntriesKeepTheOrderOfStringsAndTheShardOfTheirRow(t *testing.T) {
	index, text := newIndex(t, wire.Index_READY, "a"), rapid.StringOfN(rapid.SampledFrom([]rune("\x00\x01\x02az{|}~运")), 0, 4, -1)
	rapid.Check(t, func(t *rapid.T) {
		left, right, key := text.Draw(t, "left"), text.Draw(t, "right"), "k"+text.Draw(t, "key")
		leftJSON, _ := json.Marshal(left)
		rightJSON, _ := json.Marshal(right)
		entry := deriveEntry(t, index, key, fmt.Sprintf(`{"a":%s}`, leftJSON))
		require.Equal(t, strings.Compare(left, right), bytes.Compare(entry, deriveEntry(t, index, key, fmt.Sprintf(`{"a":%s}`, rightJSON))))
		require.Equal(t, key, string(kv.GetIndexedRowKey(entry)))
		require.Equal(t, kv.ShardOfKey([]byte(key), kv.MaxShardCount), kv.ShardOfKey(entry, kv.MaxShardCount))

		selected, err := index.GetSelectedRange(derive.Selection{Values: [][]byte{rightJSON}})
		require.NoError(t, err)
		require.Equal(t, left == right, selected.Contains(entry))
		_, isOnOneShard := kv.ShardOfRange(selected, kv.MaxShardCount)
		require.False(t, isOnOneShard, "a brace in a value has confined the query to one shard")
	})
}

func TestBoundsSelectOnlyTheirType(t *testing.T) {
	index, values := newIndex(t, wire.Index_READY, "a", "b"), []string{`null`, `false`, `-1`, `0`, `2`, `"1"`, `"2"`}
	for _, test := range []struct{ start, end, expected string }{
		{``, ``, `null false -1 0 2 "1" "2"`}, {`0`, ``, `0 2`}, {``, `2`, `-1 0`}, {`-1.0`, `0.5`, `-1 0`}, {``, `"2"`, `"1"`},
	} {
		keys, err := index.GetSelectedRange(derive.Selection{Values: [][]byte{[]byte(`"x"`)}, Start: []byte(test.start), End: []byte(test.end)})
		require.NoError(t, err)
		var selected []string
		for _, value := range values {
			require.False(t, keys.Contains(deriveEntry(t, index, "k", `{"a":"xx","b":`+value+`}`)))
			if keys.Contains(deriveEntry(t, index, "k", `{"a":"x","b":`+value+`}`)) {
				selected = append(selected, value)
			}
		}
		require.Equal(t, test.expected, strings.Join(selected, " "))
	}
	one := []byte("1")
	for _, selection := range []derive.Selection{
		{Values: [][]byte{one, one, one}}, {Values: [][]byte{one, one}, End: one}, {Start: one, End: []byte(`"2"`)},
		{Values: [][]byte{[]byte("null")}}, {Values: [][]byte{[]byte("text")}}, {Values: [][]byte{[]byte("[1]")}},
	} {
		_, err := index.GetSelectedRange(selection)
		require.Error(t, err, "%q", selection)
	}
}

func TestChangesTouchOnlyDifferentEntries(t *testing.T) {
	listKinds := func(state wire.Index_State, oldValue, newValue string) (kinds []kv.MutationKind) {
		list, err := new(derive.Deriver).AppendChanges(nil, []*derive.Index{newIndex(t, state, "a")}, []byte("k"), []byte(oldValue), []byte(newValue))
		require.NoError(t, err)
		for mutation := range list.All() {
			kinds = append(kinds, mutation.Kind)
		}
		return kinds
	}
	require.Equal(t, []kv.MutationKind{kv.Put}, listKinds(wire.Index_READY, ``, `{"a":1}`))
	require.Equal(t, []kv.MutationKind{kv.Delete, kv.Put}, listKinds(wire.Index_READY, `{"a":1}`, `{"a":2}`))
	require.Equal(t, []kv.MutationKind{kv.Delete}, listKinds(wire.Index_READY, `{"a":1}`, ``))
	require.Empty(t, listKinds(wire.Index_READY, `{"a":1}`, `{"a":1.0,"b":2}`))
	require.Equal(t, []kv.MutationKind{kv.Put}, listKinds(wire.Index_BUILDING, `{"a":1}`, `{"a":1}`))
	require.Empty(t, listKinds(wire.Index_BUILDING, `{"a":1e9999}`, ``))
}

func TestRowsBeyondALimitAreRefused(t *testing.T) {
	index := newIndex(t, wire.Index_READY, "a")
	longest := deriveEntry(t, index, strings.Repeat("k", derive.MaxIndexedKeyBytes), `{"a":"`+strings.Repeat("v", derive.MaxEncodedValueBytes-2)+`"}`)
	require.LessOrEqual(t, len(longest), kv.MaxKeyBytes)
	for _, row := range [][2]string{
		{strings.Repeat("k", derive.MaxIndexedKeyBytes+1), `{"a":1}`}, {"k", `{"a":"` + strings.Repeat("v", derive.MaxEncodedValueBytes-1) + `"}`},
		{"k", `{"a":1}` + strings.Repeat(" ", derive.MaxIndexedValueBytes)}, {"k", `{"a":1e4999}`}, {"k", `{"a":1e-99999999999}`},
	} {
		entry, err := new(derive.Deriver).AppendEntry(nil, index, []byte(row[0]), []byte(row[1]))
		require.Error(t, err, "%.40q", row)
		require.Empty(t, entry)
	}
}
