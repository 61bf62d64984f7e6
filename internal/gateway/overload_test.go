package gateway

import (
	"testing"
	"time"
)

func TestRefusalsOfFullWindowDoNotRaiseCallLimit(t *testing.T) {
	limiter, call := newOverloadLimiter(Config{MaxInFlightCalls: defaultMaxInFlightCalls}), new(Call)
	for now := overloadInterval; now <= time.Second; now += overloadInterval {
		for range 10 * minCallLimit {
			limiter.addCall(call)
			limiter.removeCall(call, errShardBacklogged)
		}
		limiter.recordLatency(2 * slowLatency)
		limiter.adjustLimit(now)
	}
	requireEqual(t, "callLimit", limiter.callLimit, minCallLimit)
}

func TestSilenceBetweenBurstsDoesNotRaiseCallLimit(t *testing.T) {
	limiter := newOverloadLimiter(Config{MaxInFlightCalls: defaultMaxInFlightCalls})
	limiter.addCall(new(Call))
	for index := range 30 {
		if index%3 == 0 {
			limiter.recordLatency(2 * slowLatency)
		}
		limiter.adjustLimit(time.Duration(index+1) * overloadInterval)
	}
	requireEqual(t, "callLimit between bursts", limiter.callLimit, minCallLimit)
}

func TestStallBoundsCallLimitWithoutBlockingForever(t *testing.T) {
	limiter := newOverloadLimiter(Config{MaxInFlightCalls: defaultMaxInFlightCalls})
	limiter.addCall(new(Call))
	for now := overloadInterval; now <= maxSampleDuration; now += overloadInterval {
		limiter.adjustLimit(now)
	}
	requireEqual(t, "callLimit during a stall", limiter.callLimit, minStalledCallLimit)
	limiter.adjustLimit(2 * maxSampleDuration)
	requireEqual(t, "callLimit rises after maxSampleDuration", limiter.callLimit > minStalledCallLimit, true)
}
