package gateway

import (
	"testing"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

func withLiftedRecord(witnessSession uint64) func(*Config, *wire.SiteState) {
	return func(_ *Config, site *wire.SiteState) {
		site.LimitState = wire.LimitState_LIMIT_SUSPENDED
		site.Arbitration = &wire.Arbitration{Record: &wire.ArbiterRecord{IsLimitLifted: true, WitnessSession: witnessSession}}
	}
}

func TestLeaseOfWitnessGatesCallsAndAcknowledgmentsUnderLiftedLimit(t *testing.T) {
	h := newLeaseHarness(t, withLiftedRecord(1))
	_, sink := h.newReply()
	for _, hasLease := range []bool{true, false} {
		h.advance(timing.WitnessLeaseDuration * 2 / 3)
		requireEqual(t, "the bypass is open", h.gateway.Bypass.PlanRead(newBypassRequest(), sink, &CallOptions{ArrivalTime: h.env.Now()}) != nil, hasLease)
		requireEqual(t, "Begin succeeds", h.submit(newBegin(nil)).GetBegin() != nil, hasLease)
		requireEqual(t, "a commit is acknowledged", h.gateway.admission.mayAcknowledge(kv.MaxTimestamp), hasLease)
	}
}

// A witness has been enrolled during a pause of the process, whose lease of one lag limit has not expired.
func TestGatewayThatMissedEnrollmentKeepsNoLongLease(t *testing.T) {
	h := newLeaseHarness(t, withLiftedRecord(0))
	h.env.Clock += timing.WitnessLeaseDuration + time.Second
	_, sink := h.newReply()
	requireEqual(t, "the bypass is open", h.gateway.Bypass.PlanRead(newBypassRequest(), sink, &CallOptions{ArrivalTime: h.env.Now()}) != nil, false)
	h.site = h.site.CloneSuccessor()
	withLiftedRecord(1)(nil, h.site)
	result := h.submit(newBegin(nil))
	h.requirePending(result)
	h.deliver(1, h.site)
	h.requireError(result, pb.Error_UNAVAILABLE, "has no read lease")
}

func TestExpiredLeaseOfWitnessStopsAcknowledgmentsWithinLagLimit(t *testing.T) {
	h := newLeaseHarness(t, func(_ *Config, site *wire.SiteState) {
		site.Arbitration = &wire.Arbitration{Record: &wire.ArbiterRecord{WitnessSession: 1}}
	})
	h.advance(timing.LeaseRequestInterval)
	h.grantLease()
	admission := h.gateway.admission
	for _, hasLease := range []bool{true, false} {
		h.advance(timing.WitnessLeaseDuration * 2 / 3)
		requireEqual(t, "the lag is within the limit", admission.lag.isEnforced && admission.lag.isWithin(admission.lag.limit, h.env.Now()), true)
		requireEqual(t, "a commit is acknowledged", admission.mayAcknowledge(kv.MaxTimestamp), hasLease)
	}
}
