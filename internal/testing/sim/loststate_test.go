package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// checkLostControlState rolls all control voters back past changeState, while the other nodes keep running. With isLate,
// those are isolated until the group has a leader. repair must then get through the site's procedures.
func checkLostControlState(seed uint64, isLate bool, changeState, repair func(*simulation, *process)) error {
	return checkScriptAlone(Options{Seed: seed, hasLargePrimary: true, standbyShapes: []siteShape{{1, 1}}}, func(s *simulation, p *process) {
		var voters []*machine
		for _, id := range s.monitor.siteStates[east].Control.Nodes {
			voters = append(voters, s.machines[id-1])
		}
		backups := s.copyDisks(p, voters, false)
		changeState(s, p)
		for _, m := range voters {
			m.crash(true)
		}
		reconnect := s.dropMessages(func(from, to *machine, _ wire.Message) bool {
			return isLate && slices.Contains(voters, from) != slices.Contains(voters, to)
		})
		s.recordHistoryLoss(&historyLoss{survivor: west})
		startFromBackups(voters, diskRolledBack, backups)
		p.sleep(3 * time.Second)
		reconnect()
		p.sleep(3 * time.Second)
		repair(s, p)
		s.readConvergedState(p)
	})
}

func TestRolledBackControlGroupFencesItselfAndRejoins(t *testing.T) {
	t.Parallel()
	changeLimit := func(s *simulation, p *process) {
		for _, kind := range slices.Repeat([]pb.ProcedureKind{pb.ProcedureKind_SUSPEND_STANDBY, pb.ProcedureKind_RESUME_STANDBY}, 3) {
			s.requireProcedure(p, s.machines[0], kind)
			p.sleep(time.Second)
		}
	}
	for _, isLate := range []bool{false, true} {
		require.NoError(t, checkSeeds(func(seed uint64) error {
			return checkLostControlState(seed, isLate, changeLimit, (*simulation).promoteSurvivor)
		}))
	}
}

// The site has become the standby since the copies, so the restored nodes start as its primary.
func TestStandbyRestoredFromItsTimeAsPrimaryFollowsAgain(t *testing.T) {
	t.Parallel()
	switchOver := func(s *simulation, p *process) {
		s.faults.hasChangedRoles = true
		s.repeatProcedure(p, east, &pb.ProcedureRequest{Kind: pb.ProcedureKind_SWITCHOVER, Force: true}, func(state *wire.SiteState) bool { return state.Mode.Role.IsStandby() })
		p.sleep(3 * time.Second)
	}
	for _, isLate := range []bool{false, true} {
		require.NoError(t, checkSeeds(func(seed uint64) error {
			return checkLostControlState(seed, isLate, switchOver, func(*simulation, *process) {})
		}))
	}
}
