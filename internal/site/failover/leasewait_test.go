package failover

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/version"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

func TestStandbyThatNeverHeardPrimaryWaitsForLease(t *testing.T) {
	for silence, expected := range map[time.Duration]time.Duration{time.Minute: 0, math.MaxInt64: timing.ComputeMaxLeaseWait(lagLimit)} {
		_, west := newSites(t)
		west.state.Remote.LagLimit = &wire.LagLimit{AllowsStaleReads: true}
		observation := west.observe()
		observation.LinkSilence, observation.Nodes = silence, Nodes{LowestVersion: version.V3, LowestLagLimit: lagLimit}
		wait := (&transition{Observation: observation, state: west.state}).computeLeaseWait()
		require.Equal(t, expected, wait, "silence %v", silence)
	}
}
