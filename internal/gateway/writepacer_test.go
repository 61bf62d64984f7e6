package gateway

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/actor/actortest"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

func TestLargeCommitsArePacedOnlyBesideAnotherCaller(t *testing.T) {
	const commitCount, commitBytes = 16, minQuotaBytes / 8
	for smallCaller, expectedCount := range map[string]int{"customs": commitCount, "billing": minQuotaBytes / commitBytes} {
		h := newHarness(t)
		options := CallOptions{Caller: h.gateway.GetCallers().GetCaller("customs")}
		h.gateway.GetCallers().GetCaller(smallCaller).RequestCount.Add(minProtectedRequestCount)
		h.advance(pacingPeriod)
		for range commitCount {
			h.requirePending(h.submitWithOptions(h.newSizedCommit(commitBytes), options))
		}
		require.EqualValues(t, commitCount-expectedCount, options.Caller.PacedCount.Load(), "beside %s", smallCaller)

		h.submitWithOptions(h.newSizedCommit(1), options)
		require.EqualValues(t, commitCount-expectedCount, options.Caller.PacedCount.Load(), "a small commit waits")
		h.advance(pacingPeriod)
		require.Zero(t, options.Caller.pacing.waiters.Len())
	}
}

func TestPacedCommitIsRefusedAfterTimeout(t *testing.T) {
	h := newHarness(t)
	options, billing := CallOptions{Caller: h.gateway.GetCallers().GetCaller("customs")}, h.gateway.GetCallers().GetCaller("billing")
	runSmallCaller := func(duration time.Duration) {
		for ; duration > 0; duration -= timing.TickInterval {
			billing.RequestCount.Add(1)
			h.advance(timing.TickInterval)
		}
	}
	runSmallCaller(pacingPeriod)
	h.submitWithOptions(h.newSizedCommit(8*minQuotaBytes), options)
	result := h.submitWithOptions(h.newSizedCommit(minQuotaBytes), options)
	runSmallCaller(timing.PacedWriteWaitTimeout - timing.TickInterval)
	h.requirePending(result)
	runSmallCaller(2 * timing.TickInterval)
	require.Equal(t, errAboveFairShare, result.GetError())
}

// The large caller always has another commit, which stops the small caller for stallTime.
func TestPacingQuotaFollowsSlowdown(t *testing.T) {
	const commitBytes, duration, step = 64 << 10, time.Minute, 10 * time.Microsecond
	for _, stallTime := range []time.Duration{50 * time.Microsecond, time.Millisecond} {
		var pacer writePacer
		call, small := &Call{caller: pacer.callers.GetCaller("customs"), byteCount: commitBytes}, pacer.callers.GetCaller("billing")
		var totalStallTime time.Duration
		for now, stepCount := time.Duration(0), 0; now < duration; now += step {
			if pacer.advanceClock(time.Unix(0, int64(now)), now); pacer.isContended(&call.caller.pacing) && pacer.tryAcquire(call) {
				now, totalStallTime = now+stallTime-step, totalStallTime+stallTime
			} else if stepCount++; stepCount%100 == 0 {
				small.RequestCount.Add(1)
			}
		}
		require.InDelta(t, targetSlowdown, float64(totalStallTime)/float64(duration), 0.02, "stallTime is %v", stallTime)
	}
}

// newKeyPage returns rowCount keys of the maximum length.
func newKeyPage(rowCount int) *wire.ReadResult {
	page := &wire.ReadResult{}
	for index := range rowCount {
		page.Rows = append(page.Rows, &pb.Row{Key: fmt.Appendf(nil, "{a}%0*d", kv.MaxKeyBytes-3, index)})
	}
	return page
}

func TestRangeDeletesArePacedByTheirKeys(t *testing.T) {
	h := newHarness(t)
	options := CallOptions{Caller: h.gateway.GetCallers().GetCaller("customs")}
	h.gateway.GetCallers().GetCaller("billing").RequestCount.Add(minProtectedRequestCount)
	h.advance(pacingPeriod)
	// deleteRows returns the commit's prepare, or nil if it is paced.
	deleteRows := func(rowCount int) *wire.Prepare {
		h.requirePending(h.submitWithOptions(h.newRangeDeleteCommit("{a}0", "{a}9"), options))
		h.answerKeyPage(newKeyPage(rowCount))
		if prepares := actortest.Take[*wire.Prepare](h.env); len(prepares) > 0 {
			return prepares[0].Message
		}
		return nil
	}
	const largeRowCount = minQuotaBytes/kv.MaxKeyBytes + 1
	// Only the first conflict returns the quota.
	for range 2 {
		prepare := deleteRows(largeRowCount)
		require.NotNil(t, prepare, "a large delete within the quota")
		h.deliverRefusal(getTransactionKey(prepare), prepare.Shard, wire.Failure_FAILURE_CONFLICT, []byte("{a}1"))
	}
	require.Nil(t, deleteRows(largeRowCount), "a large delete beyond the quota")
	require.NotNil(t, deleteRows(1), "a small delete beyond the quota")
	require.EqualValues(t, 1, options.Caller.PacedCount.Load())
	h.advance(2 * pacingPeriod)
	require.True(t, slices.ContainsFunc(actortest.Take[*wire.Prepare](h.env), func(sent actortest.Envelope[*wire.Prepare]) bool {
		return sent.Message.SizeVT() > maxSmallCallBytes
	}), "the paced delete in a later period")
}
