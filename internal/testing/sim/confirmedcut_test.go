package sim

import (
	"testing"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// The link fails before the standby hears of the recovery's timeline, and the standby is promoted. Its fork must not be the higher one.
func TestPromotionAfterRecoveryKeepsNothingThatWasExported(t *testing.T) {
	runSeeds(t, Options{standbyShapes: []siteShape{{1, 1}, {3, 3}}}, func(s *simulation, p *process) {
		healLink := s.dropMessages(func(from, to *machine, message wire.Message) bool {
			return isBetweenSites(from, to, message) && len(s.monitor.siteStates[east].GetTimelines()) > 1
		})
		defer healLink()
		if s.loseMajority(p); s.faults.historyLoss.survivor == west {
			return
		}
		p.sleep(s.drawDuration(0, 3*time.Second))
		s.faults.historyLoss.survivor = west
		s.promoteSurvivor(p)
		s.counts["promotion after a recovery"]++
		getFork := func(site string) uint64 { return s.monitor.siteStates[site].Timelines[1].ForkTimestamp }
		if getFork(west) > getFork(east) {
			s.fail("fork above that of the recovery", "the promotion forks at %d, and the recovery at %d", getFork(west), getFork(east))
		}
	}, 8, "promotion after a recovery")
}
