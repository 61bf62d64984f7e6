package failover

import (
	"errors"
	"testing"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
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
