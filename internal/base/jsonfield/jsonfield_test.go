package jsonfield_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/jinhai-freight/plimsoll/internal/base/jsonfield"
)

// These results are part of the disk format.
func TestFindReturnsOnlyFieldsOfValidObjects(t *testing.T) {
	var finder jsonfield.Finder
	for _, test := range []struct{ value, path, expected string }{
		{`{"a":1}`, "a", `1`},
		{" {\"b\" : [1,{\"a\":2}] ,\r\n \"a\" : \"x\\n\" }\n", "a", `"x\n"`},
		{`{"a":{"b":{"c":true}},"b":2}`, "a.b", `{"c":true}`},
		{`{"\u0061":null}`, "a", `null`},
		{`{"运单":-1.5e3}`, "运单", `-1.5e3`},
		{`{"A":1}`, "a", ``},
		{`{"a.b":1}`, "a.b", ``},
		{`{"a":[{"b":1}]}`, "a.b", ``},
		{`{"b":{"a":1}}`, "a", ``},
		{`{"a":1,"a":2}`, "a", ``},
		{`{"a":1,"b":{"c":1,"c":2}}`, "a", ``},
		{`{"a":1,"b":"` + "\xff" + `"}`, "a", ``},
		{`{"a":1,}`, "a", ``},
		{`{"a":1`, "a", ``},
		{`{"a":1}{}`, "a", ``},
		{`{"a":1} x`, "a", ``},
		{`[{"a":1}]`, "a", ``},
		{`17`, "a", ``},
		{``, "a", ``},
		{`{"a":1,"b":` + strings.Repeat("[", 1<<20), "a", ``},
	} {
		path, err := jsonfield.ParsePath(test.path)
		require.NoError(t, err)
		value := []byte(test.value)
		require.Equal(t, test.expected, string(finder.Find(value, path)), "%.80s", test.value)
		require.Equal(t, test.value, string(value), "Find has modified its argument")
	}
}

func TestParsePathRefusesOtherSyntaxes(t *testing.T) {
	for _, text := range []string{"", ".a", "a.", "a..b", "$.a", "a[0]", "\xff", strings.Repeat("a", jsonfield.MaxPathBytes+1)} {
		_, err := jsonfield.ParsePath(text)
		require.Error(t, err, "%q", text)
	}
}

func TestCandidateIsTheOnlyPossibleScalar(t *testing.T) {
	name := rapid.SampledFrom([]string{`"a"`, `"a"`, `"b"`, `"ba"`, `"\u0061"`, `":"`, `","`})
	space := rapid.SampledFrom([]string{"", "", " ", "\r\n\t"})
	var drawObject func(t *rapid.T, depth int) string
	drawObject = func(t *rapid.T, depth int) string {
		var members []string
		for range rapid.IntRange(0, 3).Draw(t, "memberCount") {
			value := rapid.SampledFrom([]string{`1`, `-2.5e3`, `null`, `"a"`, `""`, `"x, }"`, `":1"`, `"\"a\":1"`, `["a",1]`, `"`, "{", "{"}).Draw(t, "value")
			if value == "{" && depth < 2 {
				value = drawObject(t, depth+1)
			}
			members = append(members, name.Draw(t, "name")+space.Draw(t, "space")+":"+space.Draw(t, "space")+value+space.Draw(t, "space"))
		}
		return "{" + strings.Join(members, ",") + "}"
	}
	var finder jsonfield.Finder
	rapid.Check(t, func(t *rapid.T) {
		for range 20 {
			value := []byte(drawObject(t, 0))
			for _, path := range []jsonfield.Path{{"a"}, {"b", "a"}, {"a", "a"}, {":"}, {","}} {
				field := finder.Find(value, path)
				if candidate, isOnlyOne := jsonfield.FindCandidate(value, path[len(path)-1]); isOnlyOne && field != nil && field.Kind() != '{' && field.Kind() != '[' {
					require.Equal(t, string(field), string(candidate), "%s in %s", path, value)
				}
			}
		}
	})
}
