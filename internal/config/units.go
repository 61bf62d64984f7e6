package config

import (
	"fmt"
	"math"
	"regexp"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
)

// Duration is a time.Duration that is written as a string such as "10s". It is
// a struct so that the decoder cannot take a bare number as nanoseconds.
type Duration struct{ time.Duration }

// UnmarshalText implements encoding.TextUnmarshaler.
func (d *Duration) UnmarshalText(text []byte) error {
	parsed, err := time.ParseDuration(strings.ToLower(strings.ReplaceAll(string(text), " ", "")))
	if err != nil {
		return fmt.Errorf(`%q is not a duration with a unit, such as "10s" or "1500ms"`, text)
	}
	d.Duration = parsed
	return nil
}

// ByteSize is a number of bytes that is written as a string such as "4GiB".
// It implements pflag.Value.
type ByteSize int64

// Binary multiples of a byte.
const (
	KiB ByteSize = 1 << 10
	MiB ByteSize = 1 << 20
	GiB ByteSize = 1 << 30
)

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *ByteSize) UnmarshalText(text []byte) error { return s.Set(string(text)) }

// ambiguousUnitPattern matches "30m", "800Mb", "800mb" and "4Gib", but not "4G" or "4gib".
var ambiguousUnitPattern = regexp.MustCompile(`[\d.]\s*([mM]|[kKmMgGtT]b|[KMGT]ib)\s*$`)

// Set parses text into s.
func (s *ByteSize) Set(text string) error {
	// The library drops commas, which would read the decimal comma in "1,5GiB" as 15 GiB.
	parsed, err := humanize.ParseBytes(strings.TrimSpace(text))
	if err != nil || parsed > math.MaxInt64 || strings.Contains(text, ",") {
		return fmt.Errorf(`%q is not a size such as "512MiB" or "1.5GB"`, text)
	}
	if ambiguousUnitPattern.MatchString(text) {
		return fmt.Errorf(`%q could be minutes or bits, but must be a number of bytes, such as "30MB" or "4GiB"`, text)
	}
	*s = ByteSize(parsed)
	return nil
}

// Type names the value in command-line help.
func (*ByteSize) Type() string { return "size" }

// String returns the exact size, in the largest binary unit that divides it.
func (s ByteSize) String() string {
	switch {
	case s == 0:
		return "0"
	case s%GiB == 0:
		return fmt.Sprintf("%dGiB", s/GiB)
	case s%MiB == 0:
		return fmt.Sprintf("%dMiB", s/MiB)
	case s%KiB == 0:
		return fmt.Sprintf("%dKiB", s/KiB)
	}
	return fmt.Sprintf("%dB", int64(s))
}
