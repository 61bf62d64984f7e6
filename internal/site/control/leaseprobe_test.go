package control

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/internal/base/timing"
)

func TestLeaseProbeNeedsGrantAfterRequest(t *testing.T) {
	const step = 100 * time.Millisecond
	var probe leaseProbe
	isGrantedFor := func(requestID uint64, now time.Duration) bool {
		return probe.isGrantedAfter(probe.recordRequest(requestID, now), now)
	}
	probe.update(0, 10, 1*step)
	probe.update(10, 20, 2*step)
	require.True(t, probe.isGrantedAfter(0, 2*step))

	require.False(t, isGrantedFor(7, 3*step))
	probe.update(20, 30, 4*step)
	require.False(t, isGrantedFor(7, 4*step), "epoch 20 may have been granted before the request")
	probe.update(29, 40, 5*step)
	require.Equal(t, step, probe.getWaitTime(5*step))
	probe.update(30, 40, 6*step)
	require.False(t, isGrantedFor(8, 6*step))
	require.True(t, isGrantedFor(7, 6*step), "a later request must not delay an earlier one")
	require.False(t, isGrantedFor(7, 4*step+timing.WitnessLeaseDuration))

	probe.update(40, 0, 7*step)
	require.False(t, isGrantedFor(7, 7*step), "after a fence")
}
