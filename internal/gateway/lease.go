package gateway

import (
	"math"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// leaseWaitTickCount is for how many ticks without a lease calls wait for one. Later calls are refused at once.
const leaseWaitTickCount = int(timing.LeaseWaitTimeout / timing.TickInterval)

// readLease decides whether a call has arrived before any commit of a site that replaces this one (P4).
//
// The lease lasts one lag limit, or less with a witness, from the sending of a fetch whose epoch an arbiter has since seen in a request that it
// granted. It is compared with a call's arrival and not with its response, so no pause after the check can make it wrong.
//
// A promotion waits only timing.LeaseMargin for a site that has fenced itself, although some of its nodes may have missed the fence.
// So a call also needs a recent fetch that the sequencer has answered without a fence.
type readLease struct {
	isRequired bool
	// grants measures the age of grantedEpoch, and has the lease's duration as its limit.
	grants       lagMeter
	grantedEpoch uint64
	// fetchExpiry is timing.MaxFetchAge after the sending of the last fetch that showed no fence.
	fetchExpiry time.Duration
	// missingTickCount counts the consecutive ticks without a lease at which the sequencer was reachable.
	missingTickCount int
	// These calls wait for a grant, or for a later fetchExpiry.
	waiters, fetchWaiters list[Call]
}

// reset forgets the grants of a timeline.
func (l *readLease) reset() {
	l.grants, l.grantedEpoch, l.missingTickCount = lagMeter{limit: l.grants.limit}, 0, 0
}

// setProgress takes nil, or the progress of the site's timeline. It applies an epoch
// only to the fetches that were served before it arrived, because a rolled-back sequencer repeats epochs.
func (l *readLease) setProgress(progress *wire.SiteProgress) {
	if epoch := progress.GetLeaseEpoch(); epoch != 0 && epoch != l.grantedEpoch {
		l.grantedEpoch = epoch
		l.grants.advanceCut(kv.Epoch(epoch).Timestamp())
	}
}

// getExpiry returns the first arrival time that the lease does not cover.
func (l *readLease) getExpiry() time.Duration {
	switch {
	case !l.isRequired:
		return math.MaxInt64
	case !l.grants.isMeasured:
		return 0
	default:
		return l.grants.samples[0].time + l.grants.limit
	}
}

func (l *readLease) permits(call *Call) bool {
	return call.arrivalTime < l.getExpiry() || !call.needsLease()
}

// getFetchExpiry returns the first arrival time at which the site may have been fenced for timing.MaxFetchAge.
func (l *readLease) getFetchExpiry() time.Duration {
	if !l.isRequired {
		return math.MaxInt64
	}
	return l.fetchExpiry
}

// isRequestedAfter reports whether the lease, if one is required, is from a request that was sent after instant.
func (l *readLease) isRequestedAfter(instant time.Duration) bool {
	return !l.isRequired || l.grants.isMeasured && l.grants.samples[0].time > instant
}

// isLost reports whether a grant is no longer expected soon.
func (l *readLease) isLost() bool { return l.missingTickCount >= leaseWaitTickCount }

// needsLease reports whether call's response may claim to describe the present state.
func (call *Call) needsLease() bool {
	if call.readPoint.GetStandby() || call.ignoresLag {
		return false
	}
	switch operation := call.operation.(type) {
	case *resolveOperation, *digestOperation:
		return false
	case *commitOperation:
		return true
	case *getOperation:
		// A lock grant may raise the timestamp.
		return !operation.isUnlock && (operation.lock.owner != 0 || !call.readPoint.GetPinned())
	case *pinOperation:
		return operation.ttlMilliseconds != 0 && !call.readPoint.GetPinned()
	default:
		return !call.readPoint.GetPinned()
	}
}

// startUnderLease starts call, queues it for the next grant or fetch, or refuses it.
func (g *Gateway) startUnderLease(call *Call) {
	_, isCommit := call.operation.(*commitOperation)
	switch {
	case call.finalError != nil:
		g.finishWithFinalError(call, call.finalError)
	case g.lease.permits(call):
		g.startAfterRecentFetch(call)
	case isCommit && !g.admission.isLagAdmissible() && (g.admission.lag.isMeasured || g.lease.isLost()):
		g.stats.LagRefusalCount.Add(1)
		g.calls.finishCall(call, g.admission.newLagError())
	case g.lease.isLost():
		g.calls.finishCall(call, g.newLeaseError())
	default:
		g.lease.waiters.pushBack(&call.waitLink, call)
	}
}

func (g *Gateway) startAfterRecentFetch(call *Call) {
	if call.arrivalTime < g.lease.getFetchExpiry() || !call.needsLease() {
		g.startOperation(call)
		return
	}
	g.epochs.requestFetch()
	g.lease.fetchWaiters.pushBack(&call.waitLink, call)
}

// resumeUnderLease checks the site again, because its role may have changed during the wait.
func (g *Gateway) resumeUnderLease(call *Call) {
	if err := g.checkSite(call); err != nil {
		g.calls.finishCall(call, err)
	} else {
		g.startUnderLease(call)
	}
}

func (g *Gateway) resumeLeaseWaiters() {
	g.lease.waiters.drain(g.resumeUnderLease)
	g.resumeProofWaiters()
}

// resumeFetchWaiters follows each served fetch, which was sent at sendTime.
func (g *Gateway) resumeFetchWaiters(sendTime time.Duration) {
	if !g.epochs.isSequencerFenced {
		g.lease.fetchExpiry = sendTime + timing.MaxFetchAge
	}
	g.lease.fetchWaiters.drain(g.resumeUnderLease)
}

// updateLeaseRequirement follows a new wire.SiteState.
//
// While the state was outdated, as after a pause of this process, calls may have started without a lease. They cannot
// have finished, because no fetch is served whose sequencer requires a lease before this gateway does.
func (g *Gateway) updateLeaseRequirement() {
	if !g.site.UsesReadLease() {
		// A standby that has learned this waits for no earlier grant.
		g.lease.reset()
	}
	wasRequired, previousDuration := g.lease.isRequired, g.lease.grants.limit
	g.lease.isRequired, g.lease.grants.limit = g.site.RequiresReadLease() || g.site.GetArbiterRecord() != nil, g.admission.lag.limit
	g.admission.lease = nil
	if g.site.HasShortLease() {
		g.lease.grants.limit, g.admission.lease = min(g.lease.grants.limit, timing.WitnessLeaseDuration), &g.lease
	}
	if !g.lease.isRequired || wasRequired && g.lease.grants.limit >= previousDuration {
		return
	}
	g.abandonMatchingCalls(g.newLeaseError(), func(call *Call) bool {
		return call.arrivalTime >= g.lastFetch.time+timing.LeaseExemptionLifetime && !g.lease.permits(call)
	})
}

// getBypassExpiry returns the first arrival time at which a read needs an epoch fetch for its lease. Only
// a fetch shows that this gateway has missed a fence, the return of the lag limit, or the enrollment of a witness.
func (g *Gateway) getBypassExpiry() time.Duration {
	return min(g.lease.getExpiry(), g.lease.getFetchExpiry(), g.admission.getExemptionEnd())
}

// refuseCallsAfterFence follows an epoch of a fenced sequencer, and refuses the calls that need a fetch above previouslyServed.
func (g *Gateway) refuseCallsAfterFence(previouslyServed fetchNumber) {
	err := newError(pb.Error_WRONG_SITE, "site %q has been fenced", g.site.Site)
	g.abandonMatchingCalls(err, func(call *Call) bool {
		return call.waitLink.getList() == &g.lease.fetchWaiters || call.fetch > previouslyServed && (call.needsLease() || call.finalError != nil)
	})
}

func (g *Gateway) abandonMatchingCalls(err *pb.Error, matches func(*Call) bool) {
	var matching []*Call
	for _, queue := range g.calls.listCallQueues() {
		for element := range queue.All {
			if call := element.Value.owner; matches(call) {
				matching = append(matching, call)
			}
		}
	}
	for _, call := range matching {
		g.calls.abandonCall(call, err)
	}
}

func (g *Gateway) tickLease() {
	if g.getRole() != wire.Role_ROLE_PRIMARY || g.env.Now() < g.lease.getExpiry() || g.isCutOff || g.epochs.newest == 0 {
		g.lease.missingTickCount = 0
	} else if g.lease.missingTickCount++; g.lease.missingTickCount == leaseWaitTickCount {
		g.env.Logger().Warn("refusing reads until an arbiter grants a read lease")
		g.resumeLeaseWaiters()
	}
	g.expireProofWaiters()
	g.stats.ReadsRefused.Store(g.lease.isLost())
}

func (g *Gateway) newLeaseError() *pb.Error {
	subject, repair := "the standby has not", "the link"
	if g.site.HasShortLease() {
		subject, repair = "neither the witness nor the standby has", "the link or the witness"
	}
	return newError(pb.Error_UNAVAILABLE, "node %d has no read lease, because %s granted one within %v, and the standby may have been promoted; "+
		"repair %s; if the standby has not been promoted, `plimsoll standby suspend` lets reads and writes go on without it", g.config.NodeID, subject, g.lease.grants.limit, repair)
}
