package sim

import (
	"testing"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/testing/knownissue"
)

// After `node recover` in a single site, one lost node returns with an empty disk, and the other with a copy of the
// disk that was given up. H10 counts them as an unchecked majority of shard 0, although neither is its voter any more.
func TestSiteServesAfterGivenUpDiskReturnsBesideWipedNode(t *testing.T) {
	t.Parallel()
	failure := checkScriptAlone(Options{hasLargePrimary: true, standbyShapes: []siteShape{{}}}, func(s *simulation, p *process) {
		lost, key := s.machines[:2], s.findKeyOfFirstShard(paddingPrefix)
		for _, m := range lost {
			m.crash(true)
		}
		backups := s.copyDisks(p, lost, false)
		order, survivors := s.wipeMachines(lost)
		s.recordHistoryLoss(&historyLoss{survivor: east, isSplit: true})
		s.runRecovery(p, survivors, order)
		s.requirePut(p, survivors[0], key)
		for index, kind := range []string{diskWiped, diskRestored} {
			startFromBackups(lost[index:index+1], kind, backups[index:])
			p.sleep(time.Second)
		}
		s.faults.healTime = s.now
		s.waitUntil(p, "progress of the replicas", func() error { return s.checkReplicas(east) })
		s.requirePut(p, survivors[0], key)
	})
	knownissue.RequireFailure(t, "progress of the replicas.*is a copy or was restored", failure)
}
