package witness

import (
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/timing"
)

// contactTable has the two sites that the witness has heard last, the latest first. An automatic failover depends on it.
type contactTable [2]siteContact

// siteContact is a run of messages from one site, without a gap of timing.WitnessContactGapTimeout.
type siteContact struct {
	site                string
	firstTime, lastTime time.Duration
}

// recordContact returns for how long the witness has heard site, and no other one.
//
// Silence counts only while site is heard. After a pause or a network failure of the witness itself, the
// standby's request could otherwise be the first to arrive, and report a primary as lost that has never stopped.
func (c *contactTable) recordContact(site string, now time.Duration) (otherSiteSilence time.Duration) {
	if c[0].site != site {
		c[0], c[1] = c[1], c[0]
	}
	if c[0].site != site || now-c[0].lastTime >= timing.WitnessContactGapTimeout {
		c[0] = siteContact{site: site, firstTime: now}
	}
	c[0].lastTime = now
	return now - max(c[0].firstTime, c[1].lastTime)
}
