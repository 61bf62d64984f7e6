package cli

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"
	"unicode"

	textunicode "golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

const (
	// maxIDLineBytes fits the line that `reconcile export` writes for the largest transaction.
	maxIDLineBytes = 8 * kv.MaxTransactionBytes
	// minIDLength is the length from which a field of hexadecimal digits and hyphens is meant as an ID. Timestamps are shorter.
	minIDLength = 24
)

// readIDs passes each ID in input to addID. The input is a list of IDs, a table with one entry
// per row, the output of `reconcile export`, or the refusals that `reconcile apply` has listed.
func readIDs(input io.Reader, addID func(string) error) error {
	scanner := bufio.NewScanner(transform.NewReader(input, textunicode.BOMOverride(transform.Nop)))
	scanner.Buffer(nil, maxIDLineBytes)
	scanner.Split(newLineSplitter())
	lineNumber, hasID := 1, false
	for lineCount := 0; scanner.Scan(); lineNumber += lineCount {
		var row string
		var err error
		if row, lineCount, err = completeRow(scanner); err != nil {
			return fmt.Errorf("line %d: %w", lineNumber, err)
		}
		ids, err := parseIDLine(row)
		if isHeading := errors.Is(err, errNoID) && !hasID; isHeading {
			continue
		}
		for _, id := range ids {
			if hasID, err = true, addID(id); err != nil {
				break
			}
		}
		if err != nil {
			return fmt.Errorf("line %d: %w", lineNumber, err)
		}
	}
	switch err := scanner.Err(); {
	case errors.Is(err, bufio.ErrTooLong):
		return fmt.Errorf("line %d is longer than %d bytes", lineNumber, maxIDLineBytes)
	case err == nil && !hasID:
		return errNoID
	default:
		return err
	}
}

// completeRow returns the scanner's current line, joined with those that continue a quoted cell of it, as in CSV.
func completeRow(scanner *bufio.Scanner) (row string, lineCount int, err error) {
	row = strings.TrimSpace(scanner.Text())
	if _, isRefusal := cutRefusedID(row); isRefusal || strings.HasPrefix(row, "{") || strings.HasPrefix(row, "#") || !endsInQuotedCell(row, false) {
		return row, 1, nil
	}
	joined := []byte(row)
	for lineCount = 2; len(joined) <= maxIDLineBytes && scanner.Scan(); lineCount++ {
		if joined = append(append(joined, ' '), scanner.Bytes()...); !endsInQuotedCell(scanner.Text(), true) {
			return string(joined), lineCount, nil
		}
	}
	return "", 0, cmp.Or(scanner.Err(), errors.New("a cell starts with a double quote, and has no closing one"))
}

// endsInQuotedCell reports whether line ends inside double quotes. Only a quote at the start of a cell opens them.
func endsInQuotedCell(line string, isQuoted bool) bool {
	mayOpen := !isQuoted
	for _, character := range []byte(line) {
		if character == '"' && (isQuoted || mayOpen) {
			// A doubled quote closes the cell and opens it again.
			isQuoted, mayOpen = !isQuoted, isQuoted
		} else {
			mayOpen = !isQuoted && strings.IndexByte(",;\t", character) >= 0
		}
	}
	return isQuoted
}

// cutRefusedID returns the ID at the start of a line in which `reconcile apply` has listed a refusal.
func cutRefusedID(line string) (id string, isRefusal bool) {
	id, _, hasReason := strings.Cut(line, ": ")
	return id, hasReason && resemblesID(id)
}

// summaryLine matches the last line that `reconcile list` and `reconcile apply` write.
var summaryLine = regexp.MustCompile(`^(The reconciliation log has \d+ pending|\d+) entries`)

var errNoID = errors.New("found no entry ID and no transaction ID")

// newLineSplitter is bufio.ScanLines for LF, CRLF and CR. It searches each byte once, however long the line is.
func newLineSplitter() bufio.SplitFunc {
	searchedCount := 0
	return func(data []byte, isAtEOF bool) (int, []byte, error) {
		end := len(data)
		if index := bytes.IndexAny(data[searchedCount:], "\r\n"); index >= 0 {
			end = searchedCount + index
		}
		if searchedCount = end; len(data) == 0 || end+1 >= len(data) && !isAtEOF {
			return 0, nil, nil
		}
		searchedCount = 0
		if bytes.HasPrefix(data[end:], []byte("\r\n")) {
			return end + 2, data[:end], nil
		}
		return min(end+1, len(data)), data[:end], nil
	}
}

// parseIDLine returns the fields of line that are meant as IDs, which may be malformed.
func parseIDLine(line string) ([]string, error) {
	if strings.HasPrefix(line, "{") {
		var record struct {
			ID            string `json:"id"`
			TransactionID string `json:"transaction_id"`
		}
		if err := json.Unmarshal([]byte(line), &record); err != nil {
			return nil, fmt.Errorf("expected one JSON object per line: %w", err)
		}
		return []string{cmp.Or(record.ID, record.TransactionID)}, nil
	}
	if strings.HasPrefix(line, "#") || strings.HasSuffix(line, ".") && summaryLine.MatchString(line) {
		return nil, nil
	}
	// The reason of a refusal names other entries.
	if id, isRefusal := cutRefusedID(line); isRefusal {
		return []string{id}, nil
	}
	fields := strings.FieldsFunc(line, func(r rune) bool { return unicode.IsSpace(r) || strings.ContainsRune(`,;|"'[]`, r) })
	if !slices.ContainsFunc(fields, isOtherField) {
		return dropRedundantTransactionID(fields), nil
	}
	switch ids := dropRedundantTransactionID(slices.DeleteFunc(fields, isOtherField)); len(ids) {
	case 0:
		return nil, errNoID
	case 1:
		return ids, nil
	default:
		return nil, fmt.Errorf("the row has both %.80q and %.80q, expected one ID beside other fields", ids[0], ids[1])
	}
}

// dropRedundantTransactionID reduces an entry's ID and its transaction ID, in either order, to the first.
func dropRedundantTransactionID(ids []string) []string {
	for index := 0; len(ids) == 2 && index < 2; index++ {
		if strings.Contains(strings.ToLower(ids[index]), strings.ToLower(ids[1-index])) {
			return ids[index : index+1]
		}
	}
	return ids
}

func resemblesID(field string) bool {
	return len(field) >= minIDLength && strings.Trim(field, "0123456789abcdefABCDEF-") == "" && field[0] != '-'
}

func isOtherField(field string) bool { return !resemblesID(field) }
