package gateway

import (
	"cmp"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/actor"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// staleReadRemedy names each interface's way to accept an older state.
const staleReadRemedy = "read from the primary, or accept an older state with --max-age 0, max_age=0 in a URL, " +
	"read_point.any_age, or a client's AnyAge or ANY_AGE"

// cutClock measures the age of a standby's visible cut.
//
// Invariant: no read point is chosen at a cut whose age is unknown or above what its caller accepts (P5).
type cutClock struct {
	env actor.Env
	// lagLimit is that of this node's configuration file.
	lagLimit time.Duration
	// riseTime is the monotonic time at which this node learned of visibleCut.
	visibleCut uint64
	riseTime   time.Duration
}

func (c *cutClock) recordCut(visibleCut uint64) {
	if visibleCut != c.visibleCut {
		c.visibleCut, c.riseTime = visibleCut, c.env.Now()
	}
}

// getCutWallTime dates the visible cut on the local wall clock, or returns zero. The time
// for which the cut has stood still bounds its age even if the primary's clocks are ahead.
func (c *cutClock) getCutWallTime(progress *wire.SiteProgress) int64 {
	return min(progress.GetVisibleWallTime(), c.env.WallTime().Add(c.riseTime-c.env.Now()).UnixNano())
}

// getAge returns the age of a cut with cutWallTime, which is at least a millisecond.
func (c *cutClock) getAge(cutWallTime int64) time.Duration {
	return max(time.Millisecond, c.env.WallTime().Sub(time.Unix(0, cutWallTime)))
}

// checkAge returns an error unless point accepts a cut with cutWallTime. A lifted lag limit still applies.
func (c *cutClock) checkAge(point *pb.ReadPoint, cutWallTime int64, site *wire.SiteState) *pb.Error {
	maxAgeMs := cmp.Or(point.MaxAgeMs, uint64(site.GetEnforcedLagLimit(c.lagLimit).Milliseconds()))
	switch age := c.getAge(cutWallTime); {
	case point.AnyAge:
		return nil
	case cutWallTime == 0:
		return newError(pb.Error_STANDBY_BEHIND, "the age of the standby's state is unknown; %s", staleReadRemedy)
	case uint64(age.Milliseconds()) > maxAgeMs:
		return newError(pb.Error_STANDBY_BEHIND, "the standby's state is %v old, and the maximum age is %v; %s",
			age.Round(time.Millisecond), time.Duration(maxAgeMs)*time.Millisecond, staleReadRemedy)
	}
	return nil
}
