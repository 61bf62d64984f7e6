package sim

import (
	"testing"

	"github.com/jinhai-freight/plimsoll/internal/testing/knownissue"
)

// West's record keeps the limit, because east has lifted it while west was down. That instance of east may only be cut off.
func TestInitializedPrimaryHasNoVoteAfterUnseenSuspension(t *testing.T) {
	t.Parallel()
	knownissue.RequireFailure(t, `^arbiter's consent at .*expected a refusal that names the override`, checkScriptAlone(Options{standbyShapes: []siteShape{{1, 1}}}, func(s *simulation, p *process) {
		standby := s.listMembers(west)[0]
		standby.crash(true)
		s.requireDecision(p, east, addOverride(newSuspension()))
		s.stopPrimary(p, false)
		standby.start()
		s.reinitializePrimary(p)
		s.requireOverrideRefusal(p, west, newPromotion())
	}))
}
