package cli

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"
	"text/tabwriter"
	"unicode"
	"unicode/utf8"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
)

// outputFormat is the value of --output.
type outputFormat string

const (
	outputText outputFormat = "text"
	outputJSON outputFormat = "json"
)

func (f *outputFormat) Set(text string) error {
	format := outputFormat(strings.ToLower(text))
	if format != outputText && format != outputJSON {
		return errors.New("expected text or json")
	}
	*f = format
	return nil
}

func (f *outputFormat) String() string { return string(*f) }
func (*outputFormat) Type() string     { return "format" }

func (a *app) isJSON() bool { return a.output == outputJSON }

// print writes a command's result: with --output json as one line of JSON (a
// proto.Message with its .proto field names), and otherwise through writeText.
func (a *app) print(result any, writeText func(io.Writer)) error {
	if !a.isJSON() {
		var text strings.Builder
		writeText(&text)
		_, err := io.WriteString(a.stdout, text.String())
		return err
	}
	if message, isMessage := result.(proto.Message); isMessage {
		result = jsonMessage{message}
	}
	return writeJSON(a.stdout, result)
}

// printLine is print for a result whose text form is one line.
func (a *app) printLine(result any, format string, arguments ...any) error {
	return a.print(result, func(w io.Writer) { fmt.Fprintf(w, format+"\n", arguments...) })
}

// reportProgress writes one line to stderr.
func (a *app) reportProgress(format string, arguments ...any) {
	fmt.Fprintf(a.stderr, format+"\n", arguments...)
}

func (a *app) printError(err error) {
	if a.isJSON() {
		_ = writeJSON(a.stderr, map[string]string{"error": err.Error()}) // There is nowhere to report a failure.
		return
	}
	fmt.Fprintln(a.stderr, "Error:", err)
}

func writeJSON(w io.Writer, value any) error {
	encoder := json.NewEncoder(w)
	encoder.SetEscapeHTML(false)
	return encoder.Encode(value)
}

// jsonMessage embeds a protobuf message in a value for encoding/json.
type jsonMessage struct{ proto.Message }

func (m jsonMessage) MarshalJSON() ([]byte, error) {
	return protojson.MarshalOptions{UseProtoNames: true, EmitDefaultValues: true}.Marshal(m.Message)
}

// writeTable writes header and rows in aligned columns.
func writeTable(w io.Writer, header []string, rows [][]string) {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, strings.Join(header, "\t"))
	for _, row := range rows {
		fmt.Fprintln(table, strings.Join(row, "\t"))
	}
	table.Flush()
}

// formatField returns printable text as it is, and anything else as a quoted
// string, so that stored data cannot send control sequences to the terminal.
func formatField(data []byte) string {
	text := string(data)
	if text == "" || text[0] == '"' || !utf8.ValidString(text) || strings.ContainsFunc(text, func(r rune) bool { return !unicode.IsGraphic(r) }) {
		return strconv.Quote(text)
	}
	return text
}

// formatOptional returns "-" for zero, which stands for none.
func formatOptional[T int | uint32](value T) string {
	if value == 0 {
		return "-"
	}
	return fmt.Sprint(value)
}
