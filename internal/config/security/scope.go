package security

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

const (
	maxPrefixCount = 64
	maxPrefixBytes = 256
	// prefixTerminator follows each element of a prefixList. No prefix contains it.
	prefixTerminator = "\x00"
)

// prefixList holds key prefixes in one string, which keeps Identity comparable.
type prefixList string

// newPrefixList accepts only printable UTF-8, so no prefix covers a system key or a job's key.
func newPrefixList(prefixes []string) (prefixList, error) {
	if len(prefixes) > maxPrefixCount {
		return "", fmt.Errorf("there are %d prefixes, and the limit is %d", len(prefixes), maxPrefixCount)
	}
	var list strings.Builder
	for _, prefix := range slices.Compact(slices.Sorted(slices.Values(prefixes))) {
		if prefix == "" || len(prefix) > maxPrefixBytes || !utf8.ValidString(prefix) || strings.ContainsFunc(prefix, unicode.IsControl) {
			return "", fmt.Errorf("prefix %.80q is not 1 to %d bytes of UTF-8 without control characters", prefix, maxPrefixBytes)
		}
		list.WriteString(prefix + prefixTerminator)
	}
	return prefixList(list.String()), nil
}

// findPrefix returns the shortest prefix of key in the list, or an empty string.
func (l prefixList) findPrefix(key []byte) string {
	for prefix, rest := "", string(l); rest != ""; {
		if prefix, rest, _ = strings.Cut(rest, prefixTerminator); len(key) >= len(prefix) && string(key[:len(prefix)]) == prefix {
			return prefix
		}
	}
	return ""
}

func (l prefixList) coversRange(start, end []byte) bool {
	prefix := l.findPrefix(start)
	return prefix != "" && len(end) > 0 && bytes.Compare(end, kv.PrefixRange([]byte(prefix)).End) <= 0
}

func (l prefixList) listPrefixes() []string {
	if l == "" {
		return nil
	}
	return strings.Split(strings.TrimSuffix(string(l), prefixTerminator), prefixTerminator)
}

// Scope is the set of keys to which an identity's role applies. The zero Scope has all keys.
// A writable key is also readable, because the result of a condition or an Add reveals its value.
type Scope struct{ read, write prefixList }

// IsRestricted reports whether any key is outside the scope.
func (s Scope) IsRestricted() bool { return s != Scope{} }

// CanRead reports whether key is readable. If it is, so is every key that starts with it.
func (s Scope) CanRead(key []byte) bool { return s.CanWrite(key) || s.read.findPrefix(key) != "" }

// CanWrite reports whether key may be written.
func (s Scope) CanWrite(key []byte) bool { return !s.IsRestricted() || s.write.findPrefix(key) != "" }

// CanReadRange reports whether [start, end) lies within one readable prefix. An empty end means no upper bound.
func (s Scope) CanReadRange(start, end []byte) bool {
	return s.CanWriteRange(start, end) || s.read.coversRange(start, end)
}

// CanWriteRange is CanReadRange for the writable prefixes.
func (s Scope) CanWriteRange(start, end []byte) bool {
	return !s.IsRestricted() || s.write.coversRange(start, end)
}

// ListWritableRanges returns the part of [start, end) under each write prefix that it overlaps.
func (s Scope) ListWritableRanges(start, end []byte) (parts []kv.Range) {
	if s.CanWriteRange(start, end) {
		return []kv.Range{{Start: start, End: end}}
	}
	for _, prefix := range s.write.listPrefixes() {
		writable := kv.PrefixRange([]byte(prefix))
		if bytes.Compare(start, writable.Start) > 0 {
			writable.Start = start
		}
		if len(end) > 0 && bytes.Compare(end, writable.End) < 0 {
			writable.End = end
		}
		if bytes.Compare(writable.Start, writable.End) < 0 {
			parts = append(parts, writable)
		}
	}
	return parts
}
