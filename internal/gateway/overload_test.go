package gateway

import (
	"fmt"
	"testing"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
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

func TestWritesOfHotKeyLeaveHalfOfCallLimitToOtherKeys(t *testing.T) {
	h := newHarness(t)
	h.gateway.calls.overload.callLimit = minCallLimit
	countAdmitted := func(getKey func(index int) []byte) (admittedCount int) {
		for index := range 2 * minCallLimit {
			mutations := []*pb.Mutation{{Kind: pb.Mutation_PUT, Key: fmt.Append(nil, "order/", index)}, {Kind: pb.Mutation_ADD, Key: getKey(index), Amount: 1}}
			if h.submit(&pb.Request{Commit: &pb.CommitRequest{Mutations: mutations}}).Response == nil {
				admittedCount++
			}
		}
		return admittedCount
	}
	requireEqual(t, "admitted writes of one key", countAdmitted(func(int) []byte { return []byte("counter") }), minCallLimit)
	requireEqual(t, "admitted writes of other keys", countAdmitted(func(index int) []byte { return fmt.Append(nil, "counter/", index) }), minCallLimit/2-minHotCallCount)
	h.gateway.calls.abandonCalls(errTooManyCalls)
	requireEqual(t, "hotCallCount without calls", h.gateway.calls.overload.hotKeys.hotCallCount, 0)
}
