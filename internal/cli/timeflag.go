package cli

import (
	"errors"
	"strings"
	"time"
)

// timeFlag is a flag whose value is an instant. The zero Time means that it is not set.
type timeFlag struct{ target *time.Time }

func (timeFlag) Type() string { return "time" }

func (f timeFlag) String() string {
	if f.target.IsZero() {
		return ""
	}
	return f.target.Format(time.RFC3339Nano)
}

// Set accepts a time with its zone, or a duration before now. A time without a zone would be ambiguous.
func (f timeFlag) Set(text string) error {
	text = strings.TrimSpace(text)
	if age, err := time.ParseDuration(strings.TrimSuffix(strings.ToLower(text), " ago")); err == nil {
		*f.target = time.Now().Add(-age.Abs())
		return nil
	}
	for _, layout := range []string{time.RFC3339, "2006-01-02T15:04Z07:00", "2006-01-02T15:04:05Z0700", "2006-01-02T15:04:05 Z07:00", "2006-01-02T15:04:05 Z0700", "2006-01-02T15:04:05 UTC"} {
		if instant, err := time.Parse(layout, normalizeTime(text)); err == nil {
			*f.target = instant
			return nil
		}
	}
	return errors.New("expected a time with its zone, such as 2027-01-08T09:30:00Z or 2027-01-08T17:30:00+08:00, or a duration before now, such as 10m")
}

// normalizeTime returns text in upper case, with a T between its date and its time.
func normalizeTime(text string) string {
	if date, rest, isFound := strings.Cut(text, " "); isFound && len(date) == len(time.DateOnly) {
		text = date + "T" + rest
	}
	return strings.ToUpper(text)
}
