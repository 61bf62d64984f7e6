package server

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/internal/gateway"
)

type fakeMeteredConnection struct {
	fakeConnection
	deliveredBytes uint64
}

func (c *fakeMeteredConnection) GetDeliveredBytes() (uint64, bool) { return c.deliveredBytes, true }

func TestOneCallerCannotUseUpAnotherCallersShareOfResponses(t *testing.T) {
	for _, resultBytes := range []int{32 << 10, 4 << 20, 47 << 20, 72 << 20} {
		budget := &responseBudget{limitBytes: maxUnsentBytes}
		customs, billing := budget.getAccount(&fakeMeteredConnection{}, &gateway.Caller{}), budget.getAccount(&fakeMeteredConnection{}, &gateway.Caller{})
		for customs.canKeepResult(resultBytes) {
			customs.addBytes(resultBytes)
		}
		require.GreaterOrEqual(t, budget.getPercent(customs.usage, 0), 100)
		require.Less(t, budget.getPercent(billing.usage, 0), 100)
		require.True(t, billing.canKeepResult(72<<20))
	}
}

func TestCallersWithLargeResponsesLeaveRoomForOthers(t *testing.T) {
	// valueBytes is what a unary response with the largest value counts for.
	const valueBytes = 2 * (4<<20 + 4<<10)
	for _, resultBytes := range []int{12 << 20, 31 << 20, 47 << 20, 66 << 20, 72 << 20} {
		budget := &responseBudget{limitBytes: maxUnsentBytes}
		fillShare := func(byteCount int) {
			for account := budget.getAccount(&fakeMeteredConnection{}, &gateway.Caller{}); account.canKeepResult(byteCount); {
				account.addBytes(byteCount)
			}
		}
		billing := budget.getAccount(&fakeMeteredConnection{}, &gateway.Caller{})
		for callerCount := 1; callerCount <= 50; callerCount++ {
			fillShare(resultBytes)
			require.Less(t, budget.getPercent(billing.usage, 0), 100, "%d callers with results of %d bytes", callerCount, resultBytes)
			require.True(t, billing.canKeepResult(valueBytes), "%d callers with results of %d bytes", callerCount, resultBytes)
		}
		for range 50 {
			fillShare(1 << 20)
		}
		require.Less(t, budget.getPercent(billing.usage, 0), 100)
		require.Less(t, budget.unsentBytes.Load(), int64(maxUnsentBytes*9/4))
	}
}

func TestOnlyStalledConnectionsOfCallerWithoutShareAreClosed(t *testing.T) {
	budget, customs := &responseBudget{limitBytes: maxUnsentBytes}, &gateway.Caller{}
	var paused, slow, small, ofOtherCaller fakeMeteredConnection
	runChecks := func(count int) []bool {
		for range count {
			// The paused client's kernel still acknowledges keepalives.
			paused.deliveredBytes, slow.deliveredBytes = paused.deliveredBytes+100, slow.deliveredBytes+minProgressBytes/4
			budget.closeStalledConnections()
		}
		return []bool{paused.isClosed, slow.isClosed, small.isClosed, ofOtherCaller.isClosed}
	}
	budget.getAccount(&small, customs).addBytes(minUnsentBytes)
	budget.getAccount(&ofOtherCaller, &gateway.Caller{}).addBytes(8 << 20)
	budget.getAccount(&paused, customs).addBytes(64 << 20)
	require.Equal(t, []bool{false, false, false, false}, runChecks(3*stalledCheckCount), "within the share")

	paused.deliveredBytes += minProgressBytes
	budget.getAccount(&slow, customs).addBytes(64 << 20)
	require.Equal(t, []bool{false, false, false, false}, runChecks(stalledCheckCount), "before the timeout")
	require.Equal(t, []bool{true, false, false, false}, runChecks(3*stalledCheckCount))
}
