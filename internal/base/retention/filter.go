package retention

import (
	"bytes"
	"math"
	"strconv"
	"time"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/jinhai-freight/plimsoll/internal/base/jsonfield"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// Filter applies a wire.ExpiryFilter. It is not safe for concurrent use.
type Filter struct {
	bounds []*wire.ExpiryFilter_VersionBound
	// path is nil if only versions matter.
	path    jsonfield.Path
	maxTime time.Time
	finder  jsonfield.Finder
}

// NewFilter fails if the field of source is no path.
func NewFilter(source *wire.ExpiryFilter) (filter *Filter, err error) {
	filter = &Filter{bounds: source.Bounds, maxTime: time.Unix(0, source.MaxTime)}
	if source.Field != "" {
		filter.path, err = jsonfield.ParsePath(source.Field)
	}
	return filter, err
}

// IsDue reports whether row may be deleted.
func (f *Filter) IsDue(row kv.Row) bool {
	for _, bound := range f.bounds {
		if uint64(row.Version) > bound.MaxVersion && bytes.HasPrefix(row.Key, bound.Prefix) {
			return false
		}
	}
	if f.path == nil {
		return true
	}
	// Most rows of a pass are not due, and need no validation.
	if candidate, isOnlyOne := jsonfield.FindCandidate(row.Value, f.path[len(f.path)-1]); isOnlyOne && !f.hasPassed(candidate) {
		return false
	}
	return f.hasPassed(f.finder.Find(row.Value, f.path))
}

func (f *Filter) hasPassed(field jsontext.Value) bool {
	start, isTime := ParseTime(field)
	return isTime && !start.After(f.maxTime)
}

// westernmostOffset is the largest delay of a time zone behind UTC.
const westernmostOffset = 12 * time.Hour

// timeLayouts has the accepted strings. delay leads to the latest instant that one can mean.
var timeLayouts = [...]struct {
	layout string
	delay  time.Duration
}{
	{time.RFC3339, 0},
	{"2006-01-02T15:04:05Z0700", 0},
	{"2006-01-02T15:04:05Z07", 0},
	{"2006-01-02T15:04:05", westernmostOffset},
	{time.DateOnly, westernmostOffset + 24*time.Hour},
}

// ParseTime returns the latest instant that a JSON string or number can mean. A number counts Unix seconds.
// It returns false for anything else, and before 1971, because programs write zeros for an unset time.
func ParseTime(field jsontext.Value) (instant time.Time, isTime bool) {
	const firstYear, maxSeconds = 1971, 1 << 40
	switch field.Kind() {
	case '0':
		seconds, err := strconv.ParseFloat(string(field), 64)
		if isTime = err == nil && seconds > 0 && seconds < maxSeconds; isTime {
			instant = time.Unix(int64(math.Ceil(seconds)), 0)
		}
	case '"':
		instant, isTime = parseTimeString(field)
	}
	return instant, isTime && instant.UTC().Year() >= firstYear
}

func parseTimeString(field jsontext.Value) (time.Time, bool) {
	var common time.Time
	if common.UnmarshalJSON(field) == nil {
		return common, true
	}
	text, err := jsontext.AppendUnquote(make([]byte, 0, 64), field)
	if err != nil {
		return time.Time{}, false
	}
	// RFC 3339 permits lowercase letters, and a space after the date.
	normalized := bytes.ToUpper(text)
	if separator := len(time.DateOnly); len(normalized) > separator && normalized[separator] == ' ' {
		normalized[separator] = 'T'
	}
	for _, candidate := range timeLayouts {
		if instant, err := time.Parse(candidate.layout, string(normalized)); err == nil {
			return instant.Add(candidate.delay), true
		}
	}
	return time.Time{}, false
}
