package gateway

import (
	"math"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
)

const (
	// Periods start at multiples of pacingPeriod on the wall clock, so that all gateways have the same quiet phase.
	// A wrong clock costs only fairness.
	pacingPeriod = 500 * time.Millisecond
	// A caller beyond its base quota starts commits only before burstPhaseEnd, so that they have ended at quietPhaseStart.
	burstPhaseEnd   = pacingPeriod / 2
	quietPhaseStart = pacingPeriod * 7 / 10
	// The base quota of a period is minQuotaBytes, or quotaBytesPerRequest for each protected request if that is more.
	minQuotaBytes        = 512 << 10
	quotaBytesPerRequest = 512
	// With fewer than minProtectedRequestCount requests of others in a period, a caller is not paced.
	minProtectedRequestCount = 5
	// targetSlowdown is how much higher the protected requests' rate may be in the quiet phase than in the whole period.
	// It leaves a margin for checkpoints and compactions, which slow both.
	targetSlowdown = 0.05
	// quotaGain is the change of the quota's logarithm per period and unit of slowdown.
	quotaGain = 2
)

var errAboveFairShare = newError(pb.Error_THROTTLED, "the caller's large transactions exceed its share of the site, and slow other callers")

// writePacer delays the commits above maxSmallCallBytes of a caller that sends more than a base quota of them, so that the other
// callers' requests, which are called protected, keep their rate. The quota grows while that rate is no higher in a phase without
// paced commits. See journal/fairness-between-callers.md.
type writePacer struct {
	callers CallerTable
	// waitingCallers have had waiters.
	waitingCallers []*Caller

	// period numbers the current period, and phase is the time since its start.
	period int64
	phase  time.Duration
	// quietStart is zero before the quiet phase.
	periodStart, quietStart time.Duration
	// protectedCount is the number of protected requests in the previous period.
	protectedCount int
	quotaBytes     int
}

// callerPacing is the writePacer's state for one caller.
type callerPacing struct {
	waiters  timeoutQueue[Call]
	isListed bool
	// usedBytes were started in this period, or exceeded the quotas of earlier ones.
	usedBytes int
	// hasRefund means that settleRangeDelete has lowered usedBytes since the last success.
	hasRefund bool
	// These are Caller.RequestCount at the start of the period and of its quiet phase.
	periodStartCount, quietStartCount uint64
	// protectedCount is the caller's part of writePacer.protectedCount.
	protectedCount int
}

func newCallerPacing() callerPacing {
	return callerPacing{waiters: timeoutQueue[Call]{timeout: timing.PacedWriteWaitTimeout}}
}

func (p *writePacer) getBaseQuota() int {
	return max(minQuotaBytes, p.protectedCount*quotaBytesPerRequest)
}

func (p *writePacer) isContended(pacing *callerPacing) bool {
	return p.protectedCount-pacing.protectedCount >= minProtectedRequestCount
}

// tryAcquire admits a commit of any size while the caller has quota left.
func (p *writePacer) tryAcquire(call *Call) bool {
	pacing := &call.caller.pacing
	hasQuota := pacing.usedBytes < p.getBaseQuota() || pacing.usedBytes < p.quotaBytes && p.phase < burstPhaseEnd
	if !hasQuota && p.isContended(pacing) {
		return false
	}
	pacing.usedBytes += call.byteCount
	return true
}

// delayCall queues call and returns true, unless it may start now.
func (p *writePacer) delayCall(call *Call, now time.Duration) bool {
	pacing := &call.caller.pacing
	if pacing.waiters.Len() == 0 && p.tryAcquire(call) {
		return false
	}
	call.caller.PacedCount.Add(1)
	pacing.waiters.schedule(&call.waitLink, call, now)
	if !pacing.isListed {
		pacing.isListed, p.waitingCallers = true, append(p.waitingCallers, call.caller)
	}
	return true
}

func (p *writePacer) advanceClock(wallTime time.Time, now time.Duration) {
	period := wallTime.UnixNano() / int64(pacingPeriod)
	p.phase = time.Duration(wallTime.UnixNano()) % pacingPeriod
	if period != p.period {
		p.finishPeriod(now)
		p.period, p.periodStart, p.quietStart = period, now, 0
	} else if p.phase >= quietPhaseStart && p.quietStart == 0 {
		p.quietStart = now
		for _, caller := range p.callers.ListCallers() {
			caller.pacing.quietStartCount = caller.RequestCount.Load()
		}
	}
}

// finishPeriod counts the protected requests, and sets the next period's quota.
func (p *writePacer) finishPeriod(now time.Duration) {
	protectedCount, quietCount, maxUsedBytes := 0, 0, 0
	for _, caller := range p.callers.ListCallers() {
		pacing, requestCount := &caller.pacing, caller.RequestCount.Load()
		isProtected, excessBytes := pacing.usedBytes < p.getBaseQuota(), 0
		if p.isContended(pacing) {
			maxUsedBytes, excessBytes = max(maxUsedBytes, pacing.usedBytes), max(pacing.usedBytes-p.quotaBytes, 0)
		}
		if pacing.protectedCount = 0; isProtected {
			pacing.protectedCount = int(requestCount - pacing.periodStartCount)
			protectedCount, quietCount = protectedCount+pacing.protectedCount, quietCount+int(requestCount-pacing.quietStartCount)
		}
		pacing.usedBytes, pacing.periodStartCount = excessBytes, requestCount
	}
	if isMeasured := protectedCount > 0 && p.quietStart != 0 && now > p.quietStart; isMeasured {
		slowdown := float64(quietCount)/float64(protectedCount)*float64(now-p.periodStart)/float64(now-p.quietStart) - 1
		p.quotaBytes = int(float64(p.quotaBytes) * math.Exp(quotaGain*(targetSlowdown-slowdown)))
	}
	// A quota that nobody has used says nothing about the site's capacity.
	p.protectedCount = protectedCount
	p.quotaBytes = max(min(p.quotaBytes, 2*maxUsedBytes), p.getBaseQuota())
}

// isPaced can become true once a range delete has listed its keys.
func (call *Call) isPaced() bool {
	_, isCommit := call.operation.(*commitOperation)
	return isCommit && call.caller != nil && call.byteCount > maxSmallCallBytes
}

// settleRangeDelete follows the response to a paced range delete. After a conflict it returns the quota, so that the retry does not
// wait while it holds its range lock. It does so once per success, or conflicts would escape the pacer.
func (call *Call) settleRangeDelete(err *pb.Error) {
	commit, isCommit := call.operation.(*commitOperation)
	if !isCommit || commit.expansion == nil || !call.isPaced() {
		return
	}
	switch pacing := &call.caller.pacing; {
	case err == nil:
		pacing.hasRefund = false
	case err.Code == pb.Error_CONFLICT && !pacing.hasRefund:
		pacing.usedBytes, pacing.hasRefund = max(pacing.usedBytes-call.byteCount, 0), true
	}
}

// startPacedWrites starts the waiting commits whose callers have quota, and refuses those that have waited too long.
func (g *Gateway) startPacedWrites() {
	p, now := &g.calls.pacer, g.env.Now()
	p.advanceClock(g.env.WallTime(), now)
	for _, caller := range p.waitingCallers {
		waiters := &caller.pacing.waiters
		for waiters.Len() > 0 && p.tryAcquire(waiters.peekFront()) {
			g.startAdmittedCall(waiters.popFront())
		}
		for call := waiters.popExpired(now); call != nil; call = waiters.popExpired(now) {
			g.calls.finishCall(call, errAboveFairShare)
		}
	}
}
