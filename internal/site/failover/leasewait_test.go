package failover

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/version"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

func TestStaleReadsOfThePreviousReleaseShortenNoWait(t *testing.T) {
	_, west := newSites(t)
	west.state.Remote.LagLimit = &wire.LagLimit{AllowsStaleReads: true}
	observation := west.observe()
	observation.Nodes = Nodes{LowestVersion: version.V3, LowestLagLimit: lagLimit}
	require.Equal(t, timing.ComputeMaxLeaseWait(lagLimit), (&transition{Observation: observation, state: west.state}).computeLeaseWait())
}

func TestStaleReadsOfThePreviousReleaseAreTurnedOff(t *testing.T) {
	east, _ := newSites(t)
	east.state.LagLimit = &wire.LagLimit{AllowsStaleReads: true}
	next := Advance(east.state, east.observe())
	require.False(t, next.LagLimit.AllowsStaleReads)
}
