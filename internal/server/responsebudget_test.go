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
