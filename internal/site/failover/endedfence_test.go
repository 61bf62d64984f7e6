package failover

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

func TestFenceCountsOnlyIfTheReplacedRecordKeepsIt(t *testing.T) {
	const fenceID, promotionID = 5, 7
	original := &wire.ArbiterRecord{Term: 1, Generation: 1, ClaimId: 1, PrimarySite: "east", WitnessSession: 1}
	claim := &wire.ArbiterRecord{Term: 2, Generation: 2, ClaimId: 3, PrimarySite: "east", WitnessSession: 1, ParentTimeline: 1, IsLimitLifted: true}
	withdrawal := &wire.ArbiterRecord{Term: 1, Generation: 2, ClaimId: 1, PrimarySite: "east", WitnessSession: 1, CancelledHandover: fenceID}
	ownClaim := &wire.ArbiterRecord{Term: 3, Generation: 3, ClaimId: 9, PrimarySite: "west", WitnessSession: 1, ParentTimeline: 1, IsLimitLifted: true}
	for name, variant := range map[string]struct {
		cause                      wire.Fence_Cause
		replaced, record, proposal *wire.ArbiterRecord
		expected                   pb.LossWindow_Bound
	}{
		"unchanged record":    {wire.Fence_PROMOTION, original, original, nil, pb.LossWindow_EMPTY},
		"rejected claim":      {wire.Fence_PROMOTION, original, original, claim, pb.LossWindow_EMPTY},
		"accepted claim":      {wire.Fence_PROMOTION, claim, original, claim, pb.LossWindow_OPEN_ENDED},
		"unused claim":        {wire.Fence_PROMOTION, claim, claim, nil, pb.LossWindow_OPEN_ENDED},
		"known replacement":   {wire.Fence_PROMOTION, claim, ownClaim, nil, pb.LossWindow_EMPTY},
		"standing offer":      {wire.Fence_HANDOVER, original, original, nil, pb.LossWindow_EMPTY},
		"accepted withdrawal": {wire.Fence_HANDOVER, withdrawal, original, withdrawal, pb.LossWindow_LAG_LIMIT},
		"known withdrawal":    {wire.Fence_HANDOVER, withdrawal, withdrawal, nil, pb.LossWindow_LAG_LIMIT},
	} {
		t.Run(name, func(t *testing.T) {
			next := newTransitionBesideFencedSite(t)
			state := next.state
			state.SiteProcedure = &pb.Procedure{Id: promotionID, Kind: pb.ProcedureKind_PROMOTE, State: pb.Procedure_RUNNING}
			state.Arbitration = &wire.Arbitration{Record: ownClaim, ClaimId: ownClaim.ClaimId, ReplacedRecord: variant.replaced}
			state.Remote.Fence = &wire.Fence{Id: fenceID, Cause: variant.cause, Drained: true, PromotionId: promotionID}
			state.Remote.Vote = &wire.ArbiterVote{Record: variant.record, Proposal: variant.proposal}
			require.Equal(t, variant.expected, next.computeLossWindow().Bound)
			expectedWait := timing.ComputeMaxLeaseWait(timing.WitnessLeaseDuration)
			if variant.expected == pb.LossWindow_EMPTY {
				expectedWait = fencedSiteWait
			}
			require.Equal(t, expectedWait, next.computeLeaseWait())
		})
	}
}
