package sim

import (
	"math"
	"testing"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
)

// A replica of shard 0 dies right after the site's first start, possibly with an empty log, and is later the shard's only survivor.
func TestRecoveryFromSurvivorThatDiedAtFirstStart(t *testing.T) {
	runSeeds(t, Options{hasLargePrimary: true, standbyShapes: []siteShape{{1, 1}}}, func(s *simulation, p *process) {
		s.faults.clientsPausedUntil = math.MaxInt64
		s.retainLogs(east, true)
		s.retainLogs(west, true)
		p.sleep(s.drawDuration(0, drawElement(s, 30*time.Millisecond, 2*time.Second)))
		survivor, key := s.machines[0], s.findKeyOfFirstShard(paddingPrefix)
		survivor.crash(false)
		s.requirePut(p, s.machines[3], key)
		p.sleep(s.drawDuration(200*time.Millisecond, time.Second))
		order, survivors := s.wipeMachines(s.machines[1:3])
		s.recordHistoryLoss(&historyLoss{survivor: east})
		survivor.start()
		if procedure := s.runRecovery(p, survivors, order); procedure.State != pb.Procedure_SUCCEEDED {
			s.fail("procedure", "the recovery ended as {%v}", procedure)
		}
		s.requirePut(p, survivor, key)
		panic(endOfScript)
	}, 8)
}
