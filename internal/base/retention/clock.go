// Package retention decides how old rows are, for TTLs and immutable periods. It is pure.
//
// A row has only a version. A chain of wire.ClockSample rows dates versions, with these invariants:
//   - Between two samples, uptime grows by at most the real time, whatever any wall clock shows.
//   - So does age, unless most of a site's clocks are wrong by less than MaxDowntime across a change to a sampler that has just started.
//   - The trusted time grows by at most the age and maxFollowedStep, unless an operator has confirmed the site's time.
//
// See journal/expiry-and-retention.md.
package retention

import (
	"encoding/binary"
	"math"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

const (
	// MaxAge is above the age of every sample.
	MaxAge time.Duration = math.MaxInt64
	// MaxDowntime bounds the gap between two samples that is taken for an outage. A longer one may be a wrong date.
	MaxDowntime = 24 * time.Hour
	// maxFollowedStep covers the differences between synchronized clocks.
	maxFollowedStep = time.Second
	// maxConfirmationDelay covers the time from a confirmation to the next sample.
	maxConfirmationDelay = 3 * timing.ClockSampleInterval
	// maxObservationDelay covers the time until a node reads a sample, or a standby's cut passes it.
	maxObservationDelay = 3 * timing.ClockSampleInterval
)

// SiteTime bounds the median of a site's wall clocks, in Unix nanoseconds. Of two clocks, it covers both.
type SiteTime struct {
	Min, Max   int64
	ClockCount int
}

// ObservedClock continues the wall times of other nodes' samples or commits with a monotonic clock. The zero value has observed none.
type ObservedClock struct {
	lastWallTime int64
	// origin is the highest difference of a wall time and the monotonic time of its observation, or zero.
	origin int64
}

// Observe takes the newest wall time at the monotonic time now, or zero. The first one can have any age, so only changes count.
func (c *ObservedClock) Observe(wallTime int64, now time.Duration) {
	if c.lastWallTime != 0 && wallTime != c.lastWallTime {
		c.origin = max(c.origin, wallTime-int64(now))
	}
	c.lastWallTime = wallTime
}

// Extrapolate returns what the observed clocks would show at now if they have not stepped, or zero if that is unknown.
func (c *ObservedClock) Extrapolate(now time.Duration) int64 {
	if c.origin == 0 {
		return 0
	}
	return c.origin + int64(now)
}

// Reading is what a node knows of the time at one instant.
type Reading struct {
	// Last is the newest sample, or nil.
	Last *wire.ClockSample
	// Elapsed is at most the real time since Last was taken, from a monotonic clock.
	Elapsed time.Duration
	// IsContinuous means that this process has taken Last, so Elapsed is exact.
	IsContinuous bool
	SiteTime     SiteTime
	// ExtrapolatedTime is from ObservedClock.Extrapolate.
	ExtrapolatedTime int64
}

// GetUptime returns the present wire.ClockSample.Uptime.
func (r Reading) GetUptime() time.Duration { return time.Duration(r.Last.GetUptime()) + r.Elapsed }

// GetAge returns the present wire.ClockSample.Age.
func (r Reading) GetAge() time.Duration { return time.Duration(r.Last.GetAge()) + r.Elapsed }

// GetMaxHorizonAge returns the highest wire.ClockSample.Age of a sample that is at least period old.
// That excludes the successors of r.Last, whose sampler may have measured less time since then than r.Elapsed.
func (r Reading) GetMaxHorizonAge(period time.Duration) time.Duration {
	return min(r.GetAge()-period, time.Duration(r.Last.GetAge()))
}

// GetTrustedTime returns a Unix time in nanoseconds that has passed. It requires r.Last.
func (r Reading) GetTrustedTime() int64 {
	return min(r.Last.TrustedTime+int64(r.Elapsed), r.SiteTime.Min)
}

// GetUnconfirmedTime returns how far the site's clocks are ahead of the trusted time. It requires r.Last.
func (r Reading) GetUnconfirmedTime() time.Duration {
	return time.Duration(r.SiteTime.Min - r.GetTrustedTime())
}

// NewSample returns the successor of r.Last. r must have been taken after timestamp was issued. confirmedTime is as in wire.Catalog.
func (r Reading) NewSample(timestamp kv.Timestamp, confirmedTime int64) *wire.ClockSample {
	downtime := r.measureDowntime()
	sample := &wire.ClockSample{
		Timestamp: uint64(timestamp), Uptime: int64(r.GetUptime()), Age: int64(r.GetAge() + downtime),
		TrustedTime: r.SiteTime.Max, ThinnedAge: r.Last.GetThinnedAge(),
	}
	if r.SiteTime.ClockCount > 1 {
		sample.MaxSiteTime = r.SiteTime.Max
	}
	expected := r.Last.GetTrustedTime() + int64(r.Elapsed+downtime)
	if r.Last != nil && r.SiteTime.Max > max(expected+int64(maxFollowedStep), confirmedTime+int64(maxConfirmationDelay)) {
		sample.TrustedTime = max(expected, confirmedTime)
	}
	return sample
}

// measureDowntime returns the time since r.Last that no monotonic clock has measured, as far as the wall clocks prove it.
func (r Reading) measureDowntime() time.Duration {
	if r.IsContinuous || r.Last.GetMaxSiteTime() == 0 || r.SiteTime.ClockCount < 2 {
		return 0
	}
	end := r.SiteTime.Min
	if r.ExtrapolatedTime != 0 && end > r.ExtrapolatedTime+int64(maxObservationDelay) {
		// The clocks have stepped, or are ahead of the former primary's.
		end = r.ExtrapolatedTime
	}
	gap := time.Duration(end - r.Last.MaxSiteTime)
	if gap >= MaxDowntime {
		return 0
	}
	return max(gap-r.Elapsed, 0)
}

// GetSampleKey returns the key of the sample with age, which must not be negative.
func GetSampleKey(age time.Duration) []byte {
	return binary.BigEndian.AppendUint64([]byte(kv.ClockKeyPrefix), uint64(age))
}

// NewSampleRequest returns the internal scan for the last sample whose age is at most maxAge.
func NewSampleRequest(maxAge time.Duration, readPoint *pb.ReadPoint) *pb.ScanRequest {
	keys := &pb.KeyRange{Start: []byte(kv.ClockKeyPrefix), End: kv.GetSuccessor(GetSampleKey(maxAge))}
	return &pb.ScanRequest{Range: keys, Limit: 1, Reverse: true, ReadPoint: readPoint}
}
