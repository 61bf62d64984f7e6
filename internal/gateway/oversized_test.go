package gateway

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

func TestOldestOversizedCommitIsAdmittedUnlessMemoryIsFull(t *testing.T) {
	for _, writeFailure := range []wire.Failure{wire.Failure_FAILURE_NONE, wire.Failure_FAILURE_OVERLOADED} {
		h := newHarness(t)
		submit := func(priority uint64) *reply {
			h.deliver(2, &wire.Leaders{Shards: []uint32{0}, Terms: []uint64{1}, MaxWriteBytes: 128, WriteFailure: writeFailure})
			_, request := h.newCommit(0)
			request.Commit.Priority = priority
			return h.submit(request)
		}
		for _, priority := range []uint64{9, 5, 9} {
			h.requireError(submit(priority), pb.Error_THROTTLED, "overloaded")
		}
		h.advance(oversizedWait)
		h.requireError(submit(9), pb.Error_THROTTLED, "overloaded")
		requireEqual(t, "admitted", submit(5).Response == nil, writeFailure == wire.Failure_FAILURE_NONE)
	}
}

func TestOversizedCommitsAreAdmittedAtBoundedRate(t *testing.T) {
	const duration, step = time.Minute, 100 * time.Millisecond
	var reservation oversizedReservation
	// The oldest commit's client gives up.
	reservation.tryAdmit(1, kv.MaxTransactionBytes, 0)
	admittedCount := 0
	for now := step; now <= duration; now += step {
		if reservation.tryAdmit(uint64(2+admittedCount), kv.MaxTransactionBytes, now) {
			admittedCount++
		}
	}
	requireEqual(t, "admitted commits", admittedCount, int(duration/oversizedInterval)-1)
}

func TestOversizedCommitWaitsOnlyForOlderOnesOfItsSizeClass(t *testing.T) {
	const olderCount, olderBytes, step, stepsPerRetry = 24, 1 << 20, 100 * time.Millisecond, 10
	for byteCount, grantCount := range map[int]time.Duration{olderBytes: olderCount, olderBytes / 4: 1, kv.MaxTransactionBytes: 1} {
		var reservation oversizedReservation
		// The last client has the commit of byteCount bytes. The others go on with younger commits.
		var priorities []uint64
		for client := range olderCount + 1 {
			priorities = append(priorities, uint64(client+1))
		}
		deadline, isAdmitted := oversizedWait+grantCount*(computeGrantInterval(olderBytes)+step)+2*stepsPerRetry*step, false
		for now := time.Duration(0); now <= deadline && !isAdmitted; now += step {
			for client := int(now/step) % stepsPerRetry; client <= olderCount; client += stepsPerRetry {
				if client == olderCount {
					isAdmitted = reservation.tryAdmit(priorities[client], byteCount, now)
				} else if reservation.tryAdmit(priorities[client], olderBytes, now) {
					priorities[client] = uint64(now) + uint64(client)
				}
			}
		}
		if !isAdmitted {
			t.Errorf("a commit of %d bytes was refused for %v", byteCount, deadline)
		}
	}
}

func TestCallerThatWritesLittleIsNotRefusedForAnotherCallersMemory(t *testing.T) {
	const step = 50 * time.Millisecond
	for _, heavyBytes := range []int{20_000, 1 << 20} {
		h := newHarness(t)
		submit := func(name string, byteCount int) *reply {
			h.deliver(2, &wire.Leaders{Shards: []uint32{0}, Terms: []uint64{1}, MaxWriteBytes: maxSmallCallBytes})
			return h.submitWithOptions(h.newSizedCommit(byteCount), CallOptions{Caller: h.gateway.GetCallers().GetCaller(name)})
		}
		for range 10 {
			for attempt := 0; submit("heavy", heavyBytes).Response == nil; attempt++ {
				require.Less(t, attempt*heavyBytes, maxImmediateBytes, "the heavy caller is not refused")
			}
			h.requirePending(submit("light", 20_000))
			h.advance(step)
		}
	}
}

func TestImmediateCommitsShareRateWithGrants(t *testing.T) {
	const duration, step, floodBytes, lightBytes, grantBytes = time.Minute, 10 * time.Millisecond, 20_000, 2000, kv.MaxTransactionBytes
	const rateBytes = int(duration / oversizedInterval * kv.MaxTransactionBytes)
	var reservation oversizedReservation
	var callers CallerTable
	immediateBytes, grantedBytes := 0, 0
	for now := step; now <= duration; now += step {
		for index := range 4 {
			for reservation.tryAdmitImmediately(callers.GetCaller(fmt.Sprint("flood", index)), 0, floodBytes, now) {
				immediateBytes += floodBytes
			}
		}
		require.True(t, reservation.tryAdmitImmediately(callers.GetCaller("light"), 0, lightBytes, now), "at %v", now)
		immediateBytes += lightBytes
		if now%time.Second == 0 && reservation.tryAdmit(1, grantBytes, now) {
			grantedBytes += grantBytes
		}
	}
	require.LessOrEqual(t, immediateBytes, rateBytes/2+2*maxImmediateBytes)
	require.LessOrEqual(t, immediateBytes+grantedBytes, rateBytes+grantBytes+2*maxImmediateBytes)
	require.GreaterOrEqual(t, grantedBytes, rateBytes/4)
}
