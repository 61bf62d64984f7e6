package failover

import (
	"testing"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// initialize replaces the primary's state and data as `init` does, and cuts the link.
func (s *testSite) initialize() {
	fresh, _ := newUnconnectedSites(s.t)
	fresh.other, fresh.state.LimitState = s.other, wire.LimitState_LIMIT_AWAITING_STANDBY
	*s = *fresh
	s.setLinkCut(true)
	s.runBoth(2 * time.Second)
	s.requireLimit(wire.LimitState_LIMIT_AWAITING_STANDBY)
}

func TestNewPrimaryAwaitsEmptyStandby(t *testing.T) {
	east, _ := newUnconnectedSites(t)
	east.initialize()
	east.setLinkCut(false)
	east.runBoth(time.Second)
	east.requireRole(wire.Role_ROLE_PRIMARY)
	east.requireLimit(wire.LimitState_LIMIT_ENFORCED)
}

func TestNewPrimaryRejectsStandbyWithPartialCopy(t *testing.T) {
	east, west := newUnconnectedSites(t)
	east.initialize()
	west.lastCommit = 1
	east.setLinkCut(false)
	east.runBoth(time.Second)
	east.requireLimit(wire.LimitState_LIMIT_AWAITING_STANDBY)
}

func TestSuspensionEndsWaitForStandby(t *testing.T) {
	east, _ := newUnconnectedSites(t)
	east.initialize()
	east.start(pb.ProcedureKind_RESUME_STANDBY)
	east.requireLimit(wire.LimitState_LIMIT_AWAITING_STANDBY)
	east.start(pb.ProcedureKind_SUSPEND_STANDBY)
	east.requireLimit(wire.LimitState_LIMIT_SUSPENDED)
}

func TestReinitializedPrimaryFencesItselfAndBoundsNoLoss(t *testing.T) {
	east, west := newSites(t)
	east.initialize()
	east.setLinkCut(false)
	east.runBoth(time.Second)
	east.requireRole(wire.Role_ROLE_FENCED_PRIMARY)
	west.start(pb.ProcedureKind_PROMOTE)
	east.runBoth(2 * time.Second)
	west.runUntilLeaseEnds()
	west.requireResult(pb.Procedure_SUCCEEDED)
	if window := west.state.SiteProcedure.LossWindow; window.Bound != pb.LossWindow_OPEN_ENDED {
		t.Fatalf("the loss window is {%v}, expected one without an end", window)
	}
	east.start(pb.ProcedureKind_REJOIN)
	east.runBoth(time.Second)
	east.requireRole(wire.Role_ROLE_STANDBY)
	east.requireLimit(wire.LimitState_LIMIT_ENFORCED)
}
