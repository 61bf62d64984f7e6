package rowinput

import (
	"bytes"
	"compress/gzip"
	"encoding/csv"
	"encoding/json"
	"io"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

func newOptions(t require.TestingT, format Format, template string) *Options {
	options := &Options{Format: format}
	require.NoError(t, options.Key.Set(template))
	return options
}

func readRows(input io.Reader, options *Options) (rows []string, err error) {
	err = Read(input, options, func(row kv.Mutation) error {
		if row.Kind == kv.Delete {
			row.Payload = []byte("deleted")
		}
		rows = append(rows, string(row.Key)+"="+string(row.Payload))
		return nil
	})
	return rows, err
}

func compressGzip(text string) string {
	var compressed bytes.Buffer
	writer := gzip.NewWriter(&compressed)
	_, _ = io.WriteString(writer, text) // A bytes.Buffer cannot fail.
	_ = writer.Close()
	return compressed.String()
}

func TestSpellingsOfATableAreEquivalent(t *testing.T) {
	const plain = "id,city\n007,Köln\n"
	encoder, err := zstd.NewWriter(nil)
	require.NoError(t, err)
	for name, input := range map[string]string{
		"plain":                 plain,
		"no last line ending":   "id,city\n007,Köln",
		"CRLF, BOM and quotes":  "\ufeff\"id\",\"city\"\r\n\"007\",\"Köln\"\r\n",
		"CR":                    "id,city\r007,Köln\r",
		"semicolons":            "sep=;\nid;city\n007;Köln\n",
		"tabs":                  "id\tcity\n007\tKöln\n",
		"title and empty rows":  "Shipments, 2027\n,\n\nid, city \n,\n007,Köln\n  \n",
		"empty columns":         "id,city,,\n007,Köln,,\n",
		"concatenated files":    "id,city\n\ufeff" + plain,
		"UTF-16":                "\xff\xfe" + strings.NewReplacer("ö", "\xf6").Replace(strings.Join(strings.Split(plain, ""), "\x00")) + "\x00",
		"gzip with two members": compressGzip("id,city\n") + compressGzip("007,Köln\n"),
		"zstd":                  string(encoder.EncodeAll([]byte(plain), nil)),
	} {
		rows, err := readRows(iotest.OneByteReader(strings.NewReader(input)), newOptions(t, CSV, "s/{$ID}"))
		require.NoError(t, err, name)
		require.Equal(t, []string{`s/{007}={"id":"007","city":"Köln"}`}, rows, name)
	}
}

func TestAnyFieldSurvivesCSV(t *testing.T) {
	cells := rapid.OneOf(rapid.StringN(1, -1, -1), rapid.StringOfN(rapid.RuneFrom([]rune("\",;\r\n a\\")), 1, 8, -1))
	rapid.Check(t, func(t *rapid.T) {
		var input bytes.Buffer
		writer := csv.NewWriter(&input)
		writer.Comma = rapid.SampledFrom([]rune(",;|")).Draw(t, "delimiter")
		records := [][]string{{"id", "a", "b"}}
		for range rapid.IntRange(1, 4).Draw(t, "count") {
			records = append(records, []string{"1", cells.Draw(t, "a"), cells.Draw(t, "b")})
		}
		require.NoError(t, writer.WriteAll(records))
		rows, err := readRows(iotest.HalfReader(&input), newOptions(t, CSV, "$id"))
		require.NoError(t, err)
		require.Len(t, rows, len(records)-1)
		for index, row := range rows {
			var object map[string]string
			require.NoError(t, json.Unmarshal([]byte(row[len("1="):]), &object))
			require.Equal(t, records[index+1], []string{object["id"], object["a"], object["b"]})
		}
	})
}

// The inputs are what PostgreSQL writes for the same two rows.
func TestFormatsOfPostgreSQLAreEquivalent(t *testing.T) {
	expected := []string{
		`1={"id":1,"note":"a\tb\r\n\"c\" \\N","paid":true,"tags":{"x": [1, "y"]}}`,
		`2={"id":2,"note":"","paid":null,"tags":null}`,
	}
	for format, input := range map[Format]string{
		CSV:      "1,\"a\tb\r\n\"\"c\"\" \\N\",t,\"{\"\"x\"\": [1, \"\"y\"\"]}\"\n2,\"\",,\n",
		CopyText: "1\ta\\tb\\r\\n\"c\" \\\\N\tt\t{\"x\": [1, \"y\"]}\n2\t\t\\N\t\\N\n\\.\n",
	} {
		options := newOptions(t, format, "$id")
		options.Columns, options.JSONColumns = []string{"id", "note", "paid", "tags"}, []string{"id", "paid", "tags"}
		rows, err := readRows(strings.NewReader(input), options)
		require.NoError(t, err)
		require.Equal(t, expected, rows, format)
	}
	text, _, _ := cutCopyField([]byte(`\101\x4a\xz\7`))
	require.Equal(t, "AJxz\a", string(text))
}

func TestRecordWithColumnNamesIsImportedOrReported(t *testing.T) {
	const input = "name,label\nid,ID\nname,label\n"
	skippedCount, options := 0, newOptions(t, CSV, "$name")
	options.OnSkippedHeader = func() { skippedCount++ }
	rows, err := readRows(strings.NewReader(input), options)
	require.NoError(t, err)
	require.Equal(t, []string{`id={"name":"id","label":"ID"}`}, rows)
	require.Equal(t, 1, skippedCount)

	skippedCount, options.Columns = 0, []string{"name", "label"}
	rows, err = readRows(strings.NewReader(input), options)
	require.NoError(t, err)
	require.Equal(t, []string{`id={"name":"id","label":"ID"}`, `name={"name":"name","label":"label"}`}, rows)
	require.Equal(t, 1, skippedCount)
}

func TestPlainObjectsAndDeletions(t *testing.T) {
	const object = `{"line no": 7, "nested":{"id":"x"},"id":"\u0041"}`
	options := newOptions(t, JSONLines, "$$/{$id}/${line no}")
	rows, err := readRows(strings.NewReader("\n "+object+"\n"), options)
	require.NoError(t, err)
	require.Equal(t, []string{"$/{A}/7=" + object}, rows)
	options.DeletesRows = true
	rows, err = readRows(strings.NewReader(object), options)
	require.NoError(t, err)
	require.Equal(t, []string{"$/{A}/7=deleted"}, rows)
	rows, err = readRows(strings.NewReader(`{"key":"a","delete":true}`), &Options{Format: JSONLines})
	require.NoError(t, err)
	require.Equal(t, []string{"a=deleted"}, rows)
}

func TestInvalidInputNamesItsLineAndCause(t *testing.T) {
	for _, test := range []struct {
		format          Format
		input, expected string
	}{
		{CSV, "id,a\n1,\"two\nlines\"\n2,x,y\n", "line 4: it has 3 fields"},
		{CSV, "id,a\n1,5\" pipe\n,x\n", "line 3: id is empty or null"},
		{CSV, "id,a\n1,\"open\n2,x\n", "line 2: the quoted field"},
		{CSV, "id,a\n1,\"a\\\"b\"\n", "a quote within a field is written twice"},
		{CSV, "id,a\n1,K\xf6ln\n", "line 2: a: not valid UTF-8"},
		{CSV, "id,a,a\n", `line 1: two columns have the name "a"`},
		{CSV, "id,\n1,x\n", "its column has no name"},
		{CSV, "\n1,x\n2,y\n", "line 2: expected a header"},
		{CSV, "name,Name\nid,ID\nz,Z\n", `line 2: it names the key's columns, but follows the row "name,Name"`},
		{CSV, "id\ta\n1\t\\N\n", "--format copy"},
		{CSV, "PK\x03\x04", "workbook"},
		{JSONLines, "{\"id\":1}\n{\"a\":1}", "line 2: id is missing"},
		{JSONLines, `{"id":[1]}`, "a key needs a string"},
		{JSONLines, `{"id":1,"id":2}`, "occurs twice"},
	} {
		_, err := readRows(strings.NewReader(test.input), newOptions(t, test.format, "$id"))
		require.ErrorContains(t, err, test.expected)
	}
	for _, template := range []string{"shipment/{}", "$", "a/${}", "$$"} {
		require.Error(t, new(Template).Set(template), template)
	}
}

func TestTruncatedArchiveYieldsNoPartialRow(t *testing.T) {
	compressed := compressGzip("id,a\n1,complete\n2,truncated")
	rows, err := readRows(strings.NewReader(compressed[:len(compressed)-6]), newOptions(t, CSV, "$id"))
	require.ErrorIs(t, err, io.ErrUnexpectedEOF)
	require.NotContains(t, strings.Join(rows, " "), "2=")
}
