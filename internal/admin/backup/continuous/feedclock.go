package continuous

import (
	"time"

	"github.com/jinhai-freight/plimsoll/internal/admin/backup"
)

// feedClock compares the times of the feed with two independent references: the local wall clock, and the latest time
// that the primary has reported, advanced by the monotonic clock. A difference from only one of them is a wrong clock.
type feedClock struct {
	getLocalTime func() time.Time
	// primaryTime is zero until the primary has reported its present. reportTime is the local time of that report.
	primaryTime, reportTime time.Time
}

func (c *feedClock) isSet() bool { return !c.primaryTime.IsZero() }

func (c *feedClock) reset() { c.primaryTime = time.Time{} }

// set takes the primary's present.
func (c *feedClock) set(primaryTime time.Time) {
	c.primaryTime, c.reportTime = primaryTime, c.getLocalTime()
}

// resumeFrom takes the end of a log that is continued. The primary's clocks may have jumped since then, so unless
// logEnd shows the local clock to be slow, that replaces a present that is missing or over maxOffset ahead of it.
func (c *feedClock) resumeFrom(logEnd time.Time, maxOffset time.Duration) {
	now := c.getLocalTime()
	if limit := now.Add(maxOffset); !logEnd.After(limit) && (!c.isSet() || c.primaryTime.After(limit)) {
		c.set(now)
	}
}

// measureAges returns how far feedTime is behind each reference. Both are from the local clock unless isSet.
func (c *feedClock) measureAges(feedTime time.Time) (localAge, primaryAge time.Duration) {
	now := c.getLocalTime()
	if !c.isSet() {
		return now.Sub(feedTime), now.Sub(feedTime)
	}
	return now.Sub(feedTime), c.primaryTime.Add(now.Sub(c.reportTime)).Sub(feedTime)
}

// isAhead reports whether feedTime is more than maxOffset after both references.
func (c *feedClock) isAhead(feedTime time.Time, maxOffset time.Duration) bool {
	localAge, primaryAge := c.measureAges(feedTime)
	return c.isSet() && max(localAge, primaryAge) < -maxOffset
}

// observe takes the time of a batch, and returns the lag of the feed.
func (c *feedClock) observe(feedTime time.Time) time.Duration {
	localAge, primaryAge := c.measureAges(feedTime)
	// If the primary has not reported its present, a time with which the local clock agrees stands for that.
	if c.isSet() && primaryAge < 0 || !c.isSet() && localAge.Abs() < backup.MaxClockOffset {
		c.set(feedTime)
	}
	return min(localAge, primaryAge)
}
