package failover

import (
	"testing"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/version"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

func TestLimitReturnsAfterBarrier(t *testing.T) {
	const nextEpoch kv.Epoch = 1000
	east, _ := newSites(t)
	east.state.DeploymentVersion, east.state.LimitState = uint32(version.V6), wire.LimitState_LIMIT_CATCHING_UP
	east.state.LimitLiftedReason = catchingUpReason
	advance := func(cut kv.Timestamp, isCaughtUp bool) {
		for range 5 {
			observation := east.observe()
			observation.NextEpoch, observation.Cut, observation.IsLagMeasured = nextEpoch, cut, isCaughtUp
			limit := &transition{Observation: observation, state: east.state}
			limit.advanceLimit()
			east.state = limit.state
		}
	}
	requireState := func(limit wire.LimitState, waivesWait bool) {
		t.Helper()
		if east.requireLimit(limit); east.state.WaivesStandbyWait() != waivesWait {
			t.Fatalf("the state with the return {%v} waives the wait: %t", east.state.LimitReturn, !waivesWait)
		}
	}
	advance(nextEpoch.Timestamp()-1, true)
	requireState(wire.LimitState_LIMIT_CATCHING_UP, false)
	advance(nextEpoch.Timestamp()-1, false)
	requireState(wire.LimitState_LIMIT_CATCHING_UP, true)
	advance(nextEpoch.Timestamp(), true)
	requireState(wire.LimitState_LIMIT_ENFORCED, false)
	if east.state.LimitReturn != nil {
		t.Fatal("the next lift would not waive the wait")
	}
}

func TestFenceBoundsNoLossUnderLiftedLimit(t *testing.T) {
	east, west := newSites(t)
	east.start(pb.ProcedureKind_SUSPEND_STANDBY)
	east.runBoth(timing.FenceTimeout)
	east.requireLimit(wire.LimitState_LIMIT_SUSPENDED)
	west.start(promote)
	east.step()
	east.lastCommit = kv.MaxTimestamp / 2
	east.runBoth(4 * stepTime)
	for deployment, expected := range map[version.Deployment]pb.LossWindow_Bound{version.V5: pb.LossWindow_FENCE, version.V6: pb.LossWindow_OPEN_ENDED} {
		west.state.DeploymentVersion = uint32(deployment)
		if window := (&transition{Observation: west.observe(), state: west.state}).computeLossWindow(); window.Bound != expected {
			t.Errorf("the window at version %d is {%v}, expected %v", deployment, window, expected)
		}
	}
}
