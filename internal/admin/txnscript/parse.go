// Package txnscript parses and runs the statements of the txn command. A script
// is parsed completely before anything runs, and runs as one transaction.
package txnscript

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

// Syntax lists the statements, for help texts.
const Syntax = `  get KEY
  put KEY VALUE
  delete KEY
  delete-prefix PREFIX
  delete-range START END
  add KEY AMOUNT [min MINIMUM] [max MAXIMUM]
  if-absent KEY
  if-present KEY
  if-value KEY VALUE
  if-version KEY VERSION`

// separators is the white space between tokens.
const separators = " \t\n\v\f\r"

type verb string

const (
	verbGet          verb = "get"
	verbPut          verb = "put"
	verbDelete       verb = "delete"
	verbDeletePrefix verb = "delete-prefix"
	verbDeleteRange  verb = "delete-range"
	verbAdd          verb = "add"
	verbIfAbsent     verb = "if-absent"
	verbIfPresent    verb = "if-present"
	verbIfValue      verb = "if-value"
	verbIfVersion    verb = "if-version"
)

// operandCounts excludes the bounds of add.
var operandCounts = map[verb]int{
	verbGet: 1, verbPut: 2, verbDelete: 1, verbAdd: 2, verbIfAbsent: 1, verbIfPresent: 1, verbIfValue: 2, verbIfVersion: 2,
	verbDeletePrefix: 1, verbDeleteRange: 2,
}

type statement struct {
	verb                     verb
	key, value               []byte
	amount, minimum, maximum int64
	version                  uint64
	// deleted is nil unless the statement deletes a range.
	deleted *kv.Range
	// mayFollowWrite is set for a read of a key that an earlier statement may have written.
	mayFollowWrite bool
}

func (s statement) isRead() bool {
	return s.verb == verbGet || s.verb == verbIfAbsent || s.verb == verbIfPresent || s.verb == verbIfValue || s.verb == verbIfVersion
}

// Script is a list of statements.
type Script []statement

// Parse parses one statement per line, and skips blank lines and lines that start with #.
func Parse(lines []string) (Script, error) {
	var script Script
	var deleted kv.RangeSet
	isWritten := map[string]bool{}
	for index, line := range lines {
		if !slices.ContainsFunc(strings.FieldsFunc(line, isLineBreak), isStatement) {
			continue
		}
		line = strings.TrimRight(strings.TrimLeftFunc(line, unicode.IsSpace), separators)
		parsed, err := parseStatement(line)
		followsWrite := isWritten[string(parsed.key)] || deleted.Contains(parsed.key)
		parsed.mayFollowWrite = parsed.isRead() && (followsWrite || len(deleted) >= kv.MaxTransactionRangeDeletes)
		if err == nil && parsed.verb == verbIfVersion && followsWrite {
			err = errors.New("an uncommitted write has no version: put if-version before the statement that writes its key")
		}
		if err != nil {
			return nil, fmt.Errorf("statement %d (%.60q): %w", index+1, line, err)
		}
		if parsed.verb == verbPut || parsed.verb == verbAdd || parsed.verb == verbDelete {
			isWritten[string(parsed.key)] = true
		}
		// The server refuses a transaction with more ranges, and merging them all would take quadratic time.
		if parsed.deleted != nil && len(deleted) < kv.MaxTransactionRangeDeletes {
			deleted = kv.MergeRanges(append(deleted, *parsed.deleted))
		}
		script = append(script, parsed)
	}
	if len(script) == 0 {
		return nil, errors.New("the transaction has no statements")
	}
	return script, nil
}

func isLineBreak(character rune) bool { return character == '\n' || character == '\r' }

// isStatement reports whether line is neither blank nor a comment.
func isStatement(line string) bool {
	line = strings.TrimSpace(line)
	return line != "" && line[0] != '#'
}

func parseStatement(line string) (statement, error) {
	if !isStatement(line) {
		return statement{}, errors.New("there is a statement after a comment: write each statement as one argument, or as one line that ends with a line feed")
	}
	tokens, err := splitTokens(line)
	if err != nil {
		return statement{}, err
	}
	parsed, operands := statement{verb: verb(strings.ToLower(tokens[0]))}, tokens[1:]
	count, known := operandCounts[parsed.verb]
	if !known {
		return statement{}, fmt.Errorf("unknown statement %.40q, expected one of:\n%s", tokens[0], Syntax)
	}
	if len(operands) < count || (len(operands) > count && parsed.verb != verbAdd) {
		return statement{}, fmt.Errorf("%s takes %d operands, found %d: write each statement as one argument or line, "+
			"and put an operand with spaces in double quotes", parsed.verb, count, len(operands))
	}
	parsed.key = []byte(operands[0])
	switch parsed.verb {
	case verbPut, verbIfValue:
		parsed.value = []byte(operands[1])
	case verbIfVersion:
		if parsed.version, err = strconv.ParseUint(operands[1], 10, 64); err != nil {
			err = fmt.Errorf("the version %q is not an unsigned 64-bit integer", operands[1])
		}
	case verbDeletePrefix:
		parsed.deleted = new(kv.PrefixRange(parsed.key))
	case verbDeleteRange:
		parsed.deleted = &kv.Range{Start: parsed.key, End: []byte(operands[1])}
	case verbAdd:
		err = parsed.parseAddOperands(operands[1], operands[2:])
	default:
	}
	if parsed.deleted != nil && slices.Contains(operands, "") {
		// It is most likely a shell variable that is not set.
		err = fmt.Errorf("an operand of %s is empty", parsed.verb)
	}
	return parsed, err
}

func (s *statement) parseAddOperands(amount string, bounds []string) (err error) {
	s.minimum, s.maximum = math.MinInt64, math.MaxInt64
	s.amount, err = parseInteger(amount)
	for ; err == nil && len(bounds) > 0; bounds = bounds[2:] {
		switch {
		case slices.ContainsFunc(bounds[1:], func(token string) bool { return strings.EqualFold(token, bounds[0]) }):
			return fmt.Errorf("the bound %q occurs twice", bounds[0])
		case len(bounds) >= 2 && strings.EqualFold(bounds[0], "min"):
			s.minimum, err = parseInteger(bounds[1])
		case len(bounds) >= 2 && strings.EqualFold(bounds[0], "max"):
			s.maximum, err = parseInteger(bounds[1])
		default:
			return fmt.Errorf("unexpected %q, expected min MINIMUM or max MAXIMUM", bounds[0])
		}
	}
	return err
}

func parseInteger(text string) (int64, error) {
	integer, err := strconv.ParseInt(text, 10, 64)
	if err != nil {
		return 0, fmt.Errorf("%q is not a 64-bit integer in decimal", text)
	}
	return integer, nil
}

// splitTokens splits line at separators. A token that starts with a double
// quote is a Go string literal. It refuses a token whose bytes are ambiguous.
func splitTokens(line string) ([]string, error) {
	var tokens []string
	for ; line != ""; line = strings.TrimLeft(line, separators) {
		if line[0] != '"' {
			length := strings.IndexAny(line, separators)
			if length < 0 {
				length = len(line)
			}
			if index := strings.IndexFunc(line[:length], unicode.IsSpace); index >= 0 {
				space, _ := utf8.DecodeRuneInString(line[index:])
				return nil, fmt.Errorf("the white space %U is outside double quotes: quote the operand, or separate operands with a plain space", space)
			}
			tokens, line = append(tokens, line[:length]), line[length:]
			continue
		}
		quoted, err := strconv.QuotedPrefix(line)
		if err != nil {
			return nil, errors.New("unterminated string or invalid escape sequence")
		}
		// Unquote would replace such bytes. In some encodings, a byte of a character also equals a backslash.
		if !utf8.ValidString(quoted) {
			return nil, errors.New(`a quoted operand has bytes that are not UTF-8: write each as an escape sequence, such as \xfc`)
		}
		token, _ := strconv.Unquote(quoted) // QuotedPrefix has validated it.
		tokens, line = append(tokens, token), line[len(quoted):]
	}
	return tokens, nil
}
