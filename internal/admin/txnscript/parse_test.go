package txnscript

import (
	"math"
	"reflect"
	"strings"
	"testing"
)

func TestParseAcceptsQuotesCommentsAndBounds(t *testing.T) {
	script, err := Parse([]string{"# comment", "", "PUT  \"a b\"\t\"\\x00\\n\"\r", `put k {"a":1}`, "add n -5 max 9", "if-version v 7"})
	expected := Script{
		{verb: verbPut, key: []byte("a b"), value: []byte("\x00\n")},
		{verb: verbPut, key: []byte("k"), value: []byte(`{"a":1}`)},
		{verb: verbAdd, key: []byte("n"), amount: -5, minimum: math.MinInt64, maximum: 9},
		{verb: verbIfVersion, key: []byte("v"), version: 7},
	}
	if err != nil || !reflect.DeepEqual(script, expected) {
		t.Fatalf("got %v and error %v, expected %v", script, err, expected)
	}
}

func TestParseNamesStatementAndCause(t *testing.T) {
	for line, expectedMessage := range map[string]string{
		"set k v":         `unknown statement "set"`,
		"put k two words": "takes 2 operands, found 3",
		"get":             "takes 1 operands, found 0",
		`put k "open`:     "unterminated string",
		"add k 1.5":       `"1.5" is not a 64-bit integer`,
		"add k 1 min":     `unexpected "min"`,
		"if-version k -1": "not an unsigned",

		"put \"M\xfcller GmbH\" v": "not UTF-8",
		"# guard\nif-absent k":     "after a comment",
		"# guard\rif-absent k":     "after a comment",
		"put k v\u00a0":            "U+00A0",
		"put k \u3000v":            "U+3000",
	} {
		_, err := Parse([]string{"get k", line})
		if err == nil || !strings.HasPrefix(err.Error(), "statement 2 ") || !strings.Contains(err.Error(), expectedMessage) {
			t.Errorf("%q: got error %v, expected %q for statement 2", line, err, expectedMessage)
		}
	}
}

func TestParseKeepsExactBytes(t *testing.T) {
	script, err := Parse([]string{"# one\r\n\n # two\n", "put M\xfcller \"\\xfc\ufffd\u00a0\""})
	expected := Script{{verb: verbPut, key: []byte("M\xfcller"), value: []byte("\xfc\ufffd\u00a0")}}
	if err != nil || !reflect.DeepEqual(script, expected) {
		t.Fatalf("got %v and error %v, expected %v", script, err, expected)
	}
}

func TestParseRefusesRepeatedBound(t *testing.T) {
	for _, line := range []string{"add n -100 min 0 MIN -1000", "add n 1 max 1 min 1 max 9"} {
		if _, err := Parse([]string{line}); err == nil {
			t.Errorf("%q was accepted", line)
		}
	}
}
