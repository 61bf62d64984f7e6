package sim

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/site/failover"
)

// Nodes 1 and 2 reach only each other and the witness, and `node recover` gives them up. The witness loses
// everybody else as the survivor makes its claim, so it learns of nothing that the survivor and the standby decide.
func TestGivenUpMajorityWithWitnessBlocksRecoveryAndPromotion(t *testing.T) {
	t.Parallel()
	require.NoError(t, checkScriptAlone(Options{Seed: 1, hasWitness: true, standbyShapes: []siteShape{{1, 1}}}, func(s *simulation, p *process) {
		machines := s.listMachines(east)
		if len(machines) != 3 {
			s.fail("setup", "the primary has %d nodes, expected 3", len(machines))
		}
		givenUp, survivor, first := machines[:2], machines[2], s.monitor.timelineOrder[0]
		hasClaimed := false
		s.dropMessages(func(from, to *machine, _ wire.Message) bool {
			hasClaimed = hasClaimed || s.monitor.nodeStates[survivor.settings.ID].Arbitration.GetProposal().GetParentTimeline() != 0
			isFromGivenUp, isToGivenUp := slices.Contains(givenUp, from), slices.Contains(givenUp, to)
			if from.isWitness() || to.isWitness() {
				return !isFromGivenUp && !isToGivenUp && hasClaimed
			}
			return isFromGivenUp != isToGivenUp
		})
		p.sleep(2 * time.Second)
		s.recordHistoryLoss(&historyLoss{survivor: east, cut: first.cut, sequencerTerm: first.sequencerTerm, isSplit: true})
		for deadline := s.now + recoveryTimeout; survivor.getStatus().SiteProcedure.GetState() <= pb.Procedure_RUNNING && s.now < deadline; p.sleep(5 * pollInterval) {
			s.sendRecoveryOrder(machines[2:], &pb.ReformGroupsRequest{LostNodes: []uint32{1, 2}, RequestId: 1}, func(_ *machine, err error) {
				s.fail("setup", "the order is refused: %v", err)
			})
		}
		if procedure := survivor.getStatus().SiteProcedure; !procedure.GetNeedsOverride() {
			s.fail("arbiter's consent", "the recovery ended as {%v}, although the witness grants leases to nodes 1 and 2", procedure)
		}
		s.requireOverrideRefusal(p, west, newPromotion())
	}))
}

// Two standby nodes reach only each other and the witness, and promote themselves. The third would grant leases to the old primary.
func TestRecoveryOfStandbyWithSilentMajorityNeedsOverride(t *testing.T) {
	runArmedScript(t, "partition", siteShape{3, 3}, func(s *simulation, p *process) {
		machines := s.listMachines(west)
		isWithWitness := func(m *machine) bool { return m.isWitness() || slices.Contains(machines[:2], m) }
		s.dropMessages(func(from, to *machine, _ wire.Message) bool { return isWithWitness(from) != isWithWitness(to) })
		p.sleep(autoFailoverDelay)
		s.requireService(p, west)
		var refusal error
		order := &pb.ReformGroupsRequest{LostNodes: []uint32{uint32(machines[0].settings.ID), uint32(machines[1].settings.ID)}}
		s.sendRecoveryOrder(machines[2:], order, func(_ *machine, err error) { refusal = err })
		p.sleep(8 * time.Second)
		s.requireNoService(p, east)
		if _, needsOverride := errors.AsType[failover.OverrideError](refusal); !needsOverride {
			s.fail("arbiter's consent", "the order got the error %v, expected one that names the override", refusal)
		}
	})
}
