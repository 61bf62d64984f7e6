package gateway

import (
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
)

// callPriority orders calls by how late overload control refuses them.
type callPriority uint8

const (
	newWork callPriority = iota
	// continuingWork belongs to a transaction that has already read. Refusing it wastes those reads.
	continuingWork
	// recoveryWork releases locks or settles an outcome.
	recoveryWork
)

const (
	// overloadInterval is the period of the limit's adjustment. Under overload the
	// limit is the number of calls completed per period, so it is also the latency.
	overloadInterval = 100 * time.Millisecond
	// An interval is slow if most of its calls took longer than slowLatency.
	slowLatency = 50 * time.Millisecond
	// slowIntervalLimit exceeds the burst of late completions after a leader change.
	slowIntervalLimit = 3
	// The completions per period are averaged over about averagedIntervalCount periods,
	// and the peak of that average loses peakDecay per period, or half in 7 s.
	averagedIntervalCount = 8
	peakDecay             = 0.01
	// minCallLimit keeps a site with slow disks, and no queue, from being throttled.
	minCallLimit = 512
	// A gateway that completes nothing admits stalledIntervalCount periods of work, or minStalledCallLimit
	// calls. More would exceed the timeouts of prepares afterwards, whose queries prolong the backlog.
	stalledIntervalCount = 3
	minStalledCallLimit  = 4 * minCallLimit
	// Calls of up to maxSmallCallBytes have twice the byte limit, so that larger ones are refused first.
	maxSmallCallBytes = 16 << 10
	// planningTimePerByte extends timing.MaxQueueDelay, which includes the request's own planning.
	// A slow machine would otherwise refuse the largest transactions on every attempt.
	planningTimePerByte = 200 * time.Nanosecond
)

// overloadLimiter bounds the calls in flight. Beyond the fixed bounds on memory,
// it lowers the limit while the median latency shows a standing queue anywhere
// in the site. The median ignores a minority of stalled shards.
type overloadLimiter struct {
	maxCallCount, maxByteCount int
	callCount, byteCount       int
	callLimit                  int
	hotKeys                    hotKeyTable
	// activeCallerCount counts the callers with a call in flight.
	activeCallerCount int

	intervalStart                          time.Duration
	completedCount, sampleCount, slowCount int
	slowIntervalCount                      int
	// hadCalls means that the interval began with calls in flight, and isStalled that the previous one completed none of those.
	hadCalls, isStalled bool
	// averageCompletions and peakCompletions are per overloadInterval.
	averageCompletions, peakCompletions float64
}

func newOverloadLimiter(config Config) overloadLimiter {
	return overloadLimiter{maxCallCount: config.MaxInFlightCalls, maxByteCount: config.MaxInFlightBytes, callLimit: config.MaxInFlightCalls, hotKeys: newHotKeyTable()}
}

func (l *overloadLimiter) addCall(call *Call) {
	l.callCount++
	l.hotKeys.addCall(call)
	l.byteCount += call.byteCount
	l.addCallerUsage(call.caller, 1, call.byteCount)
}

// removeCall does not count a refusal as a completion, or more load would raise the limit.
func (l *overloadLimiter) removeCall(call *Call, err *pb.Error) {
	l.callCount--
	l.hotKeys.removeCall(call)
	l.byteCount -= call.byteCount
	l.addCallerUsage(call.caller, -1, -call.byteCount)
	if err.GetCode() != pb.Error_THROTTLED {
		l.completedCount++
	}
}

func (l *overloadLimiter) recordLatency(latency time.Duration) {
	l.sampleCount++
	if latency > slowLatency {
		l.slowCount++
	}
}

func (l *overloadLimiter) adjustLimit(now time.Duration) {
	elapsed := now - l.intervalStart
	// A long queue is answered in bursts, and the silence between them is no sign of recovery.
	isSilent := l.sampleCount == 0 && l.slowIntervalCount > 0 || l.completedCount == 0 && l.isStalled
	if elapsed < overloadInterval || isSilent && l.callCount > 0 && elapsed < maxSampleDuration {
		return
	}
	if 2*l.slowCount > l.sampleCount {
		l.slowIntervalCount++
	} else {
		l.slowIntervalCount = 0
	}
	completions := float64(l.completedCount) * float64(overloadInterval) / float64(elapsed)
	l.averageCompletions += (completions - l.averageCompletions) / averagedIntervalCount
	l.peakCompletions = max(l.averageCompletions, l.peakCompletions*(1-peakDecay))
	wasStalled := l.isStalled
	l.isStalled, l.hadCalls = l.hadCalls && l.completedCount == 0, l.callCount > 0
	switch {
	case l.isStalled && !wasStalled:
		l.callLimit = min(l.callLimit, max(int(stalledIntervalCount*l.peakCompletions), l.callCount+minCallLimit, minStalledCallLimit))
	case l.slowIntervalCount >= slowIntervalLimit:
		// Halving at most keeps one interval with few completions from refusing almost everything.
		// If slow disks cause the latency, a lower limit lowers the completions, which without
		// peakCompletions would lower the limit again.
		l.callLimit = max(int(max(completions, l.peakCompletions)), min(l.callLimit, l.callCount)/2, minCallLimit)
	case l.slowIntervalCount == 0:
		l.callLimit += l.callLimit/4 + 1
	}
	l.callLimit = min(l.callLimit, l.maxCallCount)
	l.intervalStart, l.completedCount, l.sampleCount, l.slowCount = now, 0, 0, 0
}

// getLimits returns the call and byte counts at which a call of the given priority is refused.
func (l *overloadLimiter) getLimits(priority callPriority) (callLimit, byteLimit int) {
	switch priority {
	case newWork:
		return l.callLimit, l.maxByteCount
	case continuingWork:
		return min(2*l.callLimit, l.maxCallCount), l.maxByteCount
	default:
		return 2 * l.maxCallCount, 2 * l.maxByteCount
	}
}

// hasReservedSlot reports whether call may start beyond callLimit. The calls with a hot key and those
// without one are each guaranteed half of it, so that the waiters of a lock cannot exclude other keys.
func (l *overloadLimiter) hasReservedSlot(call *Call, callLimit int) bool {
	classCallCount := l.hotKeys.hotCallCount
	if !l.hotKeys.hasHotKey(call) {
		classCallCount = l.callCount - classCallCount
	}
	return classCallCount < callLimit/2 && l.callCount < l.maxCallCount
}

// checkCall returns a THROTTLED error if call must not start.
func (l *overloadLimiter) checkCall(call *Call, now time.Duration) *pb.Error {
	callLimit, byteLimit := l.getLimits(call.priority)
	if call.byteCount <= maxSmallCallBytes {
		byteLimit *= 2
	}
	switch {
	case l.callCount >= callLimit && !l.hasReservedSlot(call, callLimit) && !l.isBelowFairShare(call.caller, callLimit, byteLimit):
		return errTooManyCalls
	case l.byteCount >= byteLimit && !l.isBelowFairShare(call.caller, callLimit, byteLimit):
		return errTooManyBytes
	case call.priority == newWork && now-call.arrivalTime > timing.MaxQueueDelay+time.Duration(call.byteCount)*planningTimePerByte:
		return errQueueDelay
	}
	return nil
}

// The refusals are shared, because they must be cheaper than the work they refuse.
var (
	errTooManyCalls = newOverloadError("too many requests are in flight")
	errTooManyBytes = newError(pb.Error_THROTTLED, "the node is overloaded: too many request bytes are in flight")
	errQueueDelay   = newOverloadError("the request was queued for more than " + timing.MaxQueueDelay.String())
)

// newOverloadError returns a refusal that makes clients send fewer concurrent requests.
func newOverloadError(cause string) *pb.Error {
	return &pb.Error{Code: pb.Error_THROTTLED, Message: "the node is overloaded: " + cause, NodeOverloaded: true}
}
