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

// newTransitionBesideFencedSite returns one of a standby whose primary has drained its fence, and may hold a lease of lagLimit.
func newTransitionBesideFencedSite(t *testing.T) *transition {
	_, west := newSites(t)
	west.state.Remote.Fence = &wire.Fence{Cause: wire.Fence_SUPERSEDED, Drained: true}
	observation := west.observe()
	observation.Nodes.LowestLagLimit, observation.LeaseWaitTime = lagLimit, lagLimit/2
	return &transition{Observation: observation, state: west.state}
}

func TestPromotionWaitsForNodesThatMissedTheFence(t *testing.T) {
	require.Equal(t, timing.LeaseMargin, newTransitionBesideFencedSite(t).computeLeaseWait())
}

func TestLateFenceLeavesWaitForNodesThatMissedIt(t *testing.T) {
	next := newTransitionBesideFencedSite(t)
	next.state.LeaseWaitMs = uint64(lagLimit.Milliseconds())
	next.advanceLeaseWait()
	require.Equal(t, timing.LeaseMargin, next.getRemainingLeaseWait())
	next.LeaseWaitTime = timing.LeaseMargin
	next.advanceLeaseWait()
	require.Zero(t, next.state.LeaseWaitMs)
}
