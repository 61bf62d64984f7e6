package jsonl

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"iter"
	"math"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/iotest"
	"testing/synctest"

	"pgregory.net/rapid"

	"github.com/jinhai-freight/plimsoll/client"
	"github.com/jinhai-freight/plimsoll/internal/admin/bulk"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

func readPairs(input string) (pairs []string, err error) {
	err = Read(strings.NewReader(input), func(row kv.Mutation) error {
		pairs = append(pairs, string(row.Key)+"="+string(row.Payload))
		return nil
	})
	return pairs, err
}

func TestAnyRowSurvivesRoundTrip(t *testing.T) {
	fields := rapid.OneOf(rapid.SliceOf(rapid.Byte()), rapid.Map(rapid.String(), func(text string) []byte { return []byte(text) }))
	rapid.Check(t, func(t *rapid.T) {
		row := client.Row{Key: append([]byte("k"), fields.Draw(t, "key")...), Value: fields.Draw(t, "value")}
		var output bytes.Buffer
		if err := Write(&output, func(yield func(client.Row, error) bool) { yield(row, nil) }, new(bulk.Progress)); err != nil {
			t.Fatal(err)
		}
		pairs, err := readPairs(output.String())
		if expected := []string{string(row.Key) + "=" + string(row.Value)}; err != nil || !slices.Equal(pairs, expected) {
			t.Fatalf("%q was read as %q with error %v, expected %q", output.String(), pairs, err, expected)
		}
	})
}

// listNumberedRows yields rowCount rows, and then lastErr unless it is nil.
func listNumberedRows(rowCount int, lastErr error) iter.Seq2[client.Row, error] {
	return func(yield func(client.Row, error) bool) {
		for index := range rowCount {
			if !yield(client.Row{Key: fmt.Append(nil, index), Value: []byte("v")}, nil) {
				return
			}
		}
		if lastErr != nil {
			yield(client.Row{}, lastErr)
		}
	}
}

func TestWriteKeepsOrderAcrossChunks(t *testing.T) {
	const rowCount = 2 * maxRowChunkCount * rowChunkBytes / lineOverheadBytes
	var output, expected bytes.Buffer
	var progress bulk.Progress
	for index := range rowCount {
		fmt.Fprintf(&expected, `{"key":"%d","value":"v"}`+"\n", index)
	}
	err := Write(&output, listNumberedRows(rowCount, nil), &progress)
	if count := progress.GetCounts().RowCount; err != nil || count != rowCount || !bytes.Equal(output.Bytes(), expected.Bytes()) {
		t.Fatalf("wrote %d rows in %d bytes with error %v, expected %d ordered rows in %d bytes", count, output.Len(), err, rowCount, expected.Len())
	}
}

func TestWriteEndsWithErrorOfScanOrOutput(t *testing.T) {
	if err := Write(io.Discard, listNumberedRows(10_000, client.ErrSnapshotExpired), new(bulk.Progress)); !errors.Is(err, client.ErrSnapshotExpired) {
		t.Errorf("a failed scan returned %v", err)
	}
	for _, rowCount := range []int{1, math.MaxInt} {
		reader, writer := io.Pipe()
		reader.Close()
		if err := Write(writer, listNumberedRows(rowCount, nil), new(bulk.Progress)); !errors.Is(err, io.ErrClosedPipe) {
			t.Errorf("writing %d rows to a closed pipe returned %v", rowCount, err)
		}
	}
}

func TestEquivalentSpellingsAreAccepted(t *testing.T) {
	for name, input := range map[string]string{
		"plain":                `{"key":"a","value":"1"}` + "\n",
		"CRLF and blank lines": "\r\n  " + `{"key":"a","value":"1"}` + " \r\n\r\n",
		"UTF-8 BOM":            "\xef\xbb\xbf" + `{"key":"a","value":"1"}`,
		"UTF-16":               "\xff\xfe" + strings.Join(strings.Split(`{"key":"a","value":"1"}`, ""), "\x00") + "\x00",
		"case, order, version": `{"Value":"1", "KEY":"\u0061", "version":"7"}`,
		"number":               `{"key":"a","value":1}`,
		"base64":               `{"key_base64":"YQ==","value_base64":"MQ=="}`,
	} {
		if pairs, err := readPairs(input); err != nil || !slices.Equal(pairs, []string{"a=1"}) {
			t.Errorf("%s: got %q and error %v, expected a=1", name, pairs, err)
		}
	}
}

func TestInvalidLineIsReportedByNumber(t *testing.T) {
	for line, expectedMessage := range map[string]string{
		`key,value`:                                 "expected an object",
		`{"key":"a",`:                               "one whole object",
		`{"key":"a"}`:                               "value is missing",
		`{"key":"a","value":null}`:                  "value is missing or null",
		`{"key":"","value":"1"}`:                    "key is empty",
		`{"key":"a","value":"1","ttl":5}`:           `unknown field "ttl"`,
		`{"key":"a","value":"1"},`:                  "after the object",
		`{"key":"a","value":"1","value_base64":""}`: "both value and value_base64",
		`{"key":"a","value_base64":"!"}`:            "base64",
		`{"key":"a","value":"\ud800"}`:              "unpaired surrogate",
		`{"key":"a","value":"caf` + "\xe9" + `"}`:   "not valid UTF-8",
		`{"key_base64":"//8=","value":"1"}`:         "reserved",
		`{"key":"\u0000plimsoll/x","value":"1"}`:    "reserved",

		`{"key":"a","value_base64":"MQ==","value_base64":"Mg=="}`:                 "occurs twice",
		`{"key_base64":"YQ==","value":1,"key_base64":"Yg=="}`:                     "occurs twice",
		`{"value":1,"key":"` + strings.Repeat("k", client.MaxKeyBytes+1) + `"}`:   "limit is 4096",
		`{"key":1,"value":"` + strings.Repeat("v", client.MaxValueBytes+1) + `"}`: "limit is 4194304",
		strings.Repeat("x", maxLineBytes+1):                                       "longer than the limit",
	} {
		pairs, err := readPairs(`{"key":"first","value":""}` + "\n\n" + line + "\n" + `{"key":"last","value":""}`)
		lineErr, isLineError := errors.AsType[*LineError](err)
		if !isLineError || lineErr.LineNumber != 3 || !strings.Contains(err.Error(), expectedMessage) || len(pairs) != 1 {
			t.Errorf("%.60q: got %d rows and error %v, expected 1 row and %q for line 3", line, len(pairs), err, expectedMessage)
		}
	}
}

func TestEveryLineEndingCountsAsOneLine(t *testing.T) {
	for _, ending := range []string{"\n", "\r\n", "\r"} {
		rowCount, input := 0, strings.Join([]string{`{"key":"a","value":1}`, "", `{"key":"b","value":2}`, "invalid", ""}, ending)
		err := Read(iotest.OneByteReader(strings.NewReader(input)), func(kv.Mutation) error {
			rowCount++
			return nil
		})
		if rowCount != 2 || err == nil || !strings.HasPrefix(err.Error(), "line 4:") {
			t.Errorf("the ending %q gives %d rows and error %v, expected 2 rows and an error in line 4", ending, rowCount, err)
		}
	}
}

func TestOtherJSONLayoutsAreRefusedWithTheirCause(t *testing.T) {
	for input, expected := range map[string]string{
		`[{"key":"a","value":1}]`:         "JSON array",
		"{\n  \"key\": \"a\"\n}":          "indented",
		`{"key":"a","value":NaN}`:         `at byte 20, near ":NaN}"`,
		`{"key":"a","value":1,}`:          `near ",}"`,
		`{"key":"a","key":"b","value":1}`: "occurs twice",
	} {
		if err := Read(strings.NewReader(input), func(kv.Mutation) error { return nil }); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%q gives error %v, expected %q", input, err, expected)
		}
	}
}

func TestRowsAreConsumedWhileInputBlocks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const line = `{"key":"a","value":1}` + "\n"
		const chunkRowCount = chunkBytes/lineOverheadBytes + 1
		input, pipe := io.Pipe()
		var rowCount atomic.Int64
		result := make(chan error)
		go func() {
			result <- Read(input, func(kv.Mutation) error {
				rowCount.Add(1)
				return nil
			})
		}()
		_, writeErr := io.WriteString(pipe, strings.Repeat(line, chunkRowCount))
		synctest.Wait()
		if rowCount.Load() == 0 {
			t.Errorf("0 of %d rows were consumed while the pipe was open, expected one chunk", chunkRowCount)
		}
		if err := errors.Join(writeErr, pipe.Close(), <-result); err != nil || rowCount.Load() != chunkRowCount {
			t.Errorf("got %d rows and error %v, expected %d rows", rowCount.Load(), err, chunkRowCount)
		}
	})
}
