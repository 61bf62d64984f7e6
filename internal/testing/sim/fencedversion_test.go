package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
)

// Node 1 keeps the lost history, whose state versions have passed those at which the two rolled-back nodes fence themselves.
func TestFencedGroupOutranksStateOfItsLostHistory(t *testing.T) {
	t.Parallel()
	require.NoError(t, checkScriptAlone(Options{standbyShapes: []siteShape{{1, 1}}}, func(s *simulation, p *process) {
		third, rolledBack := s.machines[0], s.listMembers(east)[1:]
		backups := s.copyDisks(p, rolledBack, false)
		for _, kind := range slices.Repeat([]pb.ProcedureKind{pb.ProcedureKind_SUSPEND_STANDBY, pb.ProcedureKind_RESUME_STANDBY}, 4) {
			s.requireProcedure(p, third, kind)
			p.sleep(time.Second)
		}
		for _, m := range s.listMembers(east) {
			m.crash(true)
		}
		s.recordHistoryLoss(&historyLoss{survivor: west})
		s.promoteSurvivor(p)
		startFromBackups(rolledBack, diskRolledBack, backups)
		p.sleep(5 * time.Second)
		third.start()
		p.sleep(5 * time.Second)
		s.readConvergedState(p)
	}))
}
