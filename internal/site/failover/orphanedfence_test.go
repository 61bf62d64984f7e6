package failover

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

func TestPrimaryResumesAfterFailedPromotionReplacedItsSwitchover(t *testing.T) {
	east, west := newSites(t)
	east.inDoubtCount = 1
	east.start(switchover)
	east.runBoth(2 * stepTime)
	east.start(pb.ProcedureKind_PROMOTE)
	east.state = east.state.CloneVT()
	(&transition{state: east.state, isChanged: true}).failPromotion(errors.New("the control leader has changed"))
	east.requireResult(pb.Procedure_FAILED)
	east.inDoubtCount = 0
	east.runBoth(time.Second)
	east.requireRole(primaryRole)
	west.requireRole(standbyRole)
}

// The promotion reports an empty loss window for as long as the record does not end it too.
func TestWithdrawnHandoverKeepsFenceOfPromotion(t *testing.T) {
	east, _ := newSites(t)
	east.start(pb.ProcedureKind_SWITCHOVER)
	fence := east.state.Fence
	fence.Cause, fence.PromotionId = wire.Fence_HANDOVER, 7
	east.state.Arbitration = &wire.Arbitration{Record: &wire.ArbiterRecord{CancelledHandover: fence.Id}}
	next := &transition{Observation: east.observe(), state: east.state}
	next.maybeWithdrawHandover(fence.Id)
	require.Equal(t, wire.Fence_PROMOTION, next.state.Fence.GetCause())
}
