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
	probe.update(0, 10, 1*step)
	probe.update(10, 20, 2*step)
	require.True(t, probe.isCurrent(2*step))

	probe.recordRequest(7, 3*step)
	probe.update(20, 30, 4*step)
	require.False(t, probe.isCurrent(4*step), "epoch 20 may have been granted before the request")
	probe.recordRequest(7, 5*step)
	probe.update(29, 40, 5*step)
	require.Equal(t, step, probe.getWaitTime(5*step))
	probe.update(30, 40, 6*step)
	require.True(t, probe.isCurrent(6*step), "the repetition of a request needs no later grant")
	require.False(t, probe.isCurrent(4*step+timing.WitnessLeaseDuration))

	probe.update(40, 0, 7*step)
	require.False(t, probe.isCurrent(7*step), "after a fence")
}
