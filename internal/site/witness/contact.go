package witness

import (
	"slices"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/site/arbiter"
)

// maxContactCount covers the two sites, and those that they have replaced and that still run.
const maxContactCount = 16

// contactTable has the sites that the witness has heard last. An automatic failover depends on it.
type contactTable struct {
	// contacts is in the order of lastTime.
	contacts []siteContact
	// evictedTime is the lastTime of the latest contact that contacts no longer has.
	evictedTime time.Duration
}

// siteContact is a run of messages from one instance of a site, without a gap of timing.WitnessContactGapTimeout.
type siteContact struct {
	site string
	// instanceID is zero if the messages name none.
	instanceID          uint64
	firstTime, lastTime time.Duration
}

// recordContact returns the start of the sender's run of messages.
func (c *contactTable) recordContact(site string, instanceID uint64, now time.Duration) (firstTime time.Duration) {
	firstTime = now
	if index := slices.IndexFunc(c.contacts, func(known siteContact) bool { return known.site == site && known.instanceID == instanceID }); index >= 0 {
		if now-c.contacts[index].lastTime < timing.WitnessContactGapTimeout {
			firstTime = c.contacts[index].firstTime
		}
		c.contacts = slices.Delete(c.contacts, index, index+1)
	} else if len(c.contacts) == maxContactCount {
		c.evictedTime = c.contacts[0].lastTime
		c.contacts = slices.Delete(c.contacts, 0, 1)
	}
	c.contacts = append(c.contacts, siteContact{site, instanceID, firstTime, now})
	return firstTime
}

// recordRequest returns for how long the witness has heard the sender of request, and not its other site. record may be nil.
//
// Silence counts only while the sender is heard. After a pause or a network failure of the witness itself, the
// standby's request could otherwise be the first to arrive, and report a primary as lost that has never stopped.
func (c *contactTable) recordRequest(request *wire.ArbiterRequest, record *wire.ArbiterRecord, now time.Duration) (otherSiteSilence time.Duration) {
	silenceStart := max(c.recordContact(request.Site, request.InstanceId, now), c.evictedTime)
	namesBothSites := record.GetPrimaryInstanceId() != 0 && record.GetStandbyInstanceId() != 0
	for _, contact := range c.contacts {
		isOtherSite := contact.site != request.Site && (request.OtherSite == "" || contact.site == request.OtherSite)
		isReplaced := contact.instanceID != 0 && namesBothSites && !arbiter.NamesInstance(record, contact.instanceID)
		if isOtherSite && !isReplaced {
			silenceStart = max(silenceStart, contact.lastTime)
		}
	}
	return now - silenceStart
}
