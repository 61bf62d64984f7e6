package sim

import (
	"runtime"
	"testing"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

func TestReconciliationApply(t *testing.T) {
	options := Options{standbyShapes: []siteShape{{1, 1}, {3, 3}}, appliesEntries: true}
	runSeeds(t, options, (*simulation).loseCommitsInFailover, max(runtime.GOMAXPROCS(0), 16), "applied entry", "skipped entry")
}

func (s *simulation) loseCommitsInFailover(p *process) {
	p.sleep(2 * time.Second)
	defer s.dropMessages(isBetweenSites)()
	p.sleep(s.drawDuration(200*time.Millisecond, time.Second))
	// Without later writes of clients, only earlier entries change the keys of an entry.
	s.faults.hasChangedRoles, s.faults.clientsPausedUntil = true, drawElement(s, 0, time.Hour)
	request := &pb.ProcedureRequest{Kind: pb.ProcedureKind_PROMOTE, Force: true}
	s.repeatProcedure(p, west, request, func(state *wire.SiteState) bool { return len(state.Timelines) > 1 })
}
