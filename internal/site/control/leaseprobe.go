package control

import (
	"slices"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/timing"
)

// leaseProbe finds out whether the site is still the primary after an operator has asked for its promotion.
// The stored role does not show that, and neither does a lease: the other site is promoted before that expires.
type leaseProbe struct {
	// epoch was not yet issued at startedAt. It is zero before the first probe.
	epoch     uint64
	startedAt time.Duration
	// A lease request that was sent after confirmedAt has been granted, if isConfirmed is set.
	confirmedAt time.Duration
	isConfirmed bool
	// arrivals has the latest requests, which their nodes repeat until they are answered.
	arrivals []requestArrival
}

type requestArrival struct {
	requestID uint64
	firstTime time.Duration
}

// update takes zero for nextEpoch while the site asks for no lease.
func (p *leaseProbe) update(grantedEpoch, nextEpoch uint64, now time.Duration) {
	switch {
	case nextEpoch == 0:
		p.isConfirmed = false
	case p.epoch == 0:
	case grantedEpoch >= p.epoch:
		p.confirmedAt, p.isConfirmed = p.startedAt, true
	default:
		return
	}
	p.epoch, p.startedAt = nextEpoch, now
}

// recordRequest returns the time at which the request first arrived.
func (p *leaseProbe) recordRequest(requestID uint64, now time.Duration) time.Duration {
	if index := slices.IndexFunc(p.arrivals, func(arrival requestArrival) bool { return arrival.requestID == requestID }); index >= 0 {
		return p.arrivals[index].firstTime
	}
	p.arrivals = append(p.arrivals[max(len(p.arrivals)+1-maxPendingCalls, 0):], requestArrival{requestID, now})
	return now
}

// isGrantedAfter reports whether the site has a lease that it has requested recently, and after instant.
func (p *leaseProbe) isGrantedAfter(instant, now time.Duration) bool {
	return p.isConfirmed && p.confirmedAt > instant && now-p.confirmedAt < timing.WitnessLeaseDuration
}

// getWaitTime returns failover.Arbiters.GrantWaitTime.
func (p *leaseProbe) getWaitTime(now time.Duration) time.Duration {
	if p.epoch == 0 {
		return 0
	}
	return now - p.startedAt
}
