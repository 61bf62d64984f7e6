package failover

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

func TestPromotionAwaitsDrainedFenceBeforeItNeedsOverride(t *testing.T) {
	next := newTransitionBesideFencedSite(t)
	state := next.state
	state.Arbitration = &wire.Arbitration{Record: &wire.ArbiterRecord{Term: 1, Generation: 1, ClaimId: 1, PrimarySite: "east", IsLimitLifted: true}}
	state.Remote.Fence, state.SiteProcedure = &wire.Fence{Cause: wire.Fence_LOST_HISTORY}, nil
	next.LinkSilence = 0
	requireOverrideError := func() { require.ErrorAs(t, next.requireRevocableLeases(false), &OverrideError{}) }
	requireOverrideError()

	next.MayWait = true
	require.ErrorIs(t, next.requireRevocableLeases(false), errRemoteDraining)
	next.LinkSilence = timing.LinkTimeout
	requireOverrideError()

	next.MayWait, next.LinkSilence = false, 0
	state.SiteProcedure = &pb.Procedure{Id: 1, Kind: pb.ProcedureKind_PROMOTE, State: pb.Procedure_RUNNING}
	require.ErrorIs(t, next.requireRevocableLeases(false), errRemoteDraining)
	next.ProcedureTime = timing.ProcedureReadinessTimeout
	requireOverrideError()

	state.Remote.Fence.Drained = true
	require.NoError(t, next.requireRevocableLeases(false))
}
