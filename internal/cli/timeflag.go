package cli

import (
	"errors"
	"fmt"
	"regexp"
	"strings"
	"time"

	"github.com/prometheus/common/model"

	"github.com/jinhai-freight/plimsoll/client"
	"github.com/jinhai-freight/plimsoll/internal/admin/backup/changelog"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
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
	if age, isValid := parseAge(text); isValid {
		*f.target = time.Now().Add(-age)
		return nil
	}
	instant, isValid := parseAbsoluteTime(text)
	if !isValid {
		return errors.New(expectedTimeMessage + ", or a duration before now, such as 10m")
	}
	*f.target = instant
	return nil
}

// parseAge accepts Go's durations, and days and weeks as in --retention. It refuses a plus sign, which suggests the future.
func parseAge(text string) (time.Duration, bool) {
	text = strings.TrimPrefix(strings.TrimSuffix(strings.ToLower(text), " ago"), "-")
	if age, err := time.ParseDuration(text); err == nil {
		return age, age >= 0 && !strings.HasPrefix(text, "+")
	}
	age, err := model.ParseDuration(text)
	return time.Duration(age), err == nil
}

const expectedTimeMessage = "expected a time with its zone, such as 2027-01-08T09:30:00Z or 2027-01-08T17:30:00+08:00"

// parseAbsoluteTime accepts RFC 3339, also in lower case, with spaces or without seconds.
func parseAbsoluteTime(text string) (time.Time, bool) {
	// The date is cut off first, or a day of one digit would take the first digit of the hour.
	text = strings.ToUpper(strings.TrimSpace(text))
	dateLength := strings.IndexAny(text, "T ")
	if dateLength < 0 {
		return time.Time{}, false
	}
	compact := text[:dateLength] + " " + strings.NewReplacer("UTC", "Z", "T", "", " ", "").Replace(text[dateLength:])
	for _, clock := range []string{"15:04:05", "15:04"} {
		for _, zone := range []string{"Z07:00", "Z0700", "Z07"} {
			if instant, err := time.Parse(time.DateOnly+" "+clock+zone, compact); err == nil {
				return instant, !instant.IsZero()
			}
		}
	}
	return time.Time{}, false
}

// pointFlag is a flag whose value is a point of a continuous backup. It refuses a duration
// before now, with which a repeated or resumed command would mean another point.
type pointFlag struct{ *changelog.Point }

func (pointFlag) Type() string { return "time" }

// unixTimePattern matches an integer, or ten digits of seconds with a fraction.
var unixTimePattern = regexp.MustCompile(`^(\d+|\d{10}\.\d+)$`)

// Set accepts a time with its zone, or a timestamp with an optional commit time. One that could be a Unix time needs changelog.TimestampPrefix.
func (f pointFlag) Set(text string) error {
	if instant, isValid := parseAbsoluteTime(text); isValid {
		*f.Point = changelog.Point{Time: instant}
		return nil
	}
	text, commitTimeText, hasCommitTime := strings.Cut(text, changelog.CommitTimeSeparator)
	commitTime, isValid := parseAbsoluteTime(commitTimeText)
	if hasCommitTime && !isValid {
		return fmt.Errorf("after %q, %s", changelog.CommitTimeSeparator, expectedTimeMessage)
	}
	number, hasPrefix := strings.CutPrefix(strings.ToLower(strings.TrimSpace(text)), changelog.TimestampPrefix)
	timestamp, isValid := kv.ParseTimestamp(number)
	switch {
	case !isValid || timestamp <= 1:
		return errors.New(expectedTimeMessage + ", or a commit, such as timestamp:19660800@2027-01-08T09:30:00Z")
	case !hasPrefix && !hasCommitTime && unixTimePattern.MatchString(number):
		return fmt.Errorf("%s could be a Unix time: write %s%[1]s if it is a timestamp, or else a time with its zone", number, changelog.TimestampPrefix)
	}
	*f.Point = changelog.Point{Timestamp: client.Timestamp(timestamp), CommitTime: commitTime}
	return nil
}
