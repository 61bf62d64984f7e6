package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/version"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// waitForSetup fails the run unless condition holds within 10 s.
func (s *simulation) waitForSetup(p *process, description string, condition func() bool) {
	for deadline := s.now + 10*time.Second; !condition(); p.sleep(time.Millisecond) {
		if s.now > deadline {
			s.fail("setup", "timeout while waiting for %s: {%v} and {%v}", description, s.monitor.siteStates[east], s.monitor.siteStates[west])
		}
	}
}

// failPromotionDuringSwitchover stalls a switchover, promotes the standby, and restarts it after its claim.
// The upgrade is finalized while the switchover has fenced the primary if finalizesWhileFenced, and otherwise before.
func (s *simulation) failPromotionDuringSwitchover(p *process, finalizesWhileFenced bool) {
	states := s.monitor.siteStates
	finalizeUpgrade := func() {
		s.startProcedure(east, &pb.ProcedureRequest{Kind: pb.ProcedureKind_FINALIZE_UPGRADE, Force: finalizesWhileFenced})
		s.waitForSetup(p, "the latest deployment version", func() bool { return states[west].Allows(version.Latest) })
	}
	for _, m := range append(s.listMembers(east), s.listMembers(west)...) {
		m.installLatestBinary()
		p.sleep(2 * time.Second)
	}
	if !finalizesWhileFenced {
		finalizeUpgrade()
	}
	s.faults.hasChangedRoles = true
	p.sleep(3 * time.Second)
	s.requirePut(p, s.machines[0], formatKey(paddingPrefix, 0))
	resumeStreams := s.dropMessages(isChangeBatch)
	s.requirePut(p, s.machines[0], formatKey(paddingPrefix, 0))
	s.startProcedure(east, &pb.ProcedureRequest{Kind: pb.ProcedureKind_SWITCHOVER, Force: true})
	s.waitForSetup(p, "the switchover's fence", func() bool { return states[east].Fence.GetCause() == wire.Fence_SWITCHOVER })
	if finalizesWhileFenced {
		finalizeUpgrade()
	}
	// A restarted standby that the primary does not hear cannot decide its claim alone.
	healLink := s.dropMessages(func(from, to *machine, message wire.Message) bool {
		_, isHeartbeat := message.(*wire.CrossSiteHeartbeat)
		return isHeartbeat && from.settings.Site == west && to.settings.Site == east
	})
	s.stopWholeSite(west)()
	s.waitForSetup(p, "the standby's claim", func() bool {
		if !wire.IsRunning(states[west].SiteProcedure) {
			s.startProcedure(west, newPromotion())
			p.sleep(pollInterval)
		}
		return states[west].Arbitration.GetProposal() != nil
	})
	s.stopWholeSite(west)()
	s.waitForSetup(p, "the promotion's failure", func() bool { return states[west].SiteProcedure.State == pb.Procedure_FAILED })
	healLink()
	resumeStreams()
	p.sleep(5 * time.Second)
}

func TestFailedPromotionReinstatesPrimaryFinalizedWhileFenced(t *testing.T) {
	t.Parallel()
	options := Options{initialBinaryVersion: version.Oldest, standbyShapes: []siteShape{{1, 1}}}
	for _, finalizesWhileFenced := range []bool{false, true} {
		require.NoError(t, checkScriptAlone(options, func(s *simulation, p *process) {
			s.failPromotionDuringSwitchover(p, finalizesWhileFenced)
			s.requireService(p, east)
			s.requireProcedure(p, s.listMembers(west)[0], pb.ProcedureKind_PROMOTE)
			s.requireService(p, west)
			s.requireNoService(p, east)
		}), "finalizesWhileFenced=%v", finalizesWhileFenced)
	}
}
