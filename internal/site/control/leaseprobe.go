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
	// requestIDs has the latest promotion requests, of which the last one first arrived at requestedAt.
	requestIDs  []uint64
	requestedAt time.Duration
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

// recordRequest takes each arrival of a promotion request, which its node repeats until it is answered.
func (p *leaseProbe) recordRequest(requestID uint64, now time.Duration) {
	if !slices.Contains(p.requestIDs, requestID) {
		p.requestIDs, p.requestedAt = append(p.requestIDs[max(len(p.requestIDs)+1-maxPendingCalls, 0):], requestID), now
	}
}

// isCurrent returns failover.Arbiters.HasCurrentGrant.
func (p *leaseProbe) isCurrent(now time.Duration) bool {
	return p.isConfirmed && p.confirmedAt > p.requestedAt && now-p.confirmedAt < timing.WitnessLeaseDuration
}

// getWaitTime returns failover.Arbiters.GrantWaitTime.
func (p *leaseProbe) getWaitTime(now time.Duration) time.Duration {
	if p.epoch == 0 {
		return 0
	}
	return now - p.startedAt
}
