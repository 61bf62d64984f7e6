package changelog

import (
	"cmp"
	"fmt"
	"time"

	"github.com/jinhai-freight/plimsoll/client"
)

// TimestampPrefix starts the text of a Point without a Time.
const TimestampPrefix = "timestamp:"

// CommitTimeSeparator precedes the CommitTime in that text.
const CommitTimeSeparator = "@"

// Position is a prefix of the commit order: the commits up to Timestamp. None of
// them has a wall time above Time, and no later commit has one below it.
type Position struct {
	Timeline  client.TimelineID `json:"timeline,string"`
	Timestamp client.Timestamp  `json:"timestamp,string"`
	Time      time.Time         `json:"time"`
}

// Point selects the commits up to a wall time or, if Time is zero, up to a commit timestamp.
type Point struct {
	Time      time.Time
	Timestamp client.Timestamp
	// CommitTime is when Timestamp was issued. It identifies the history, because restored disks issue timestamps again.
	CommitTime time.Time
}

// IsZero reports whether p is unset.
func (p Point) IsZero() bool { return p.Time.IsZero() && p.Timestamp == 0 }

// Compare returns a negative number if p is before position, and a positive one if it is after it.
func (p Point) Compare(position Position) int {
	if p.Time.IsZero() {
		return cmp.Compare(p.Timestamp, position.Timestamp)
	}
	return p.Time.Compare(position.Time)
}

// GetPredecessor returns the latest point before p.
func (p Point) GetPredecessor() Point {
	if p.Time.IsZero() {
		return Point{Timestamp: p.Timestamp - 1}
	}
	return Point{Time: p.Time.Add(-time.Nanosecond)}
}

// String omits the CommitTime.
func (p Point) String() string {
	switch {
	case p.IsZero():
		return ""
	case p.Time.IsZero():
		return fmt.Sprint(TimestampPrefix, p.Timestamp)
	}
	return p.Time.UTC().Format(time.RFC3339Nano)
}
