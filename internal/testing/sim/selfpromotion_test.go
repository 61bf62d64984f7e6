package sim

import (
	"testing"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// The fenced primary's shards close and ship empty intervals while its control leader has only outdated reports of them.
func TestStandbyCutMayPassForkOfPrimaryThatKeepsAllCommits(t *testing.T) {
	runArbiterScript(t, true, func(s *simulation, p *process) {
		s.dropMessages(func(from, to *machine, message wire.Message) bool {
			_, isReport := message.(*wire.NodeReports)
			_, isHeartbeat := message.(*wire.CrossSiteHeartbeat)
			state := s.monitor.siteStates[east]
			isOffered := from.settings.Site == east && state.Fence.GetCause() == wire.Fence_HANDOVER
			return isOffered && (isHeartbeat || isReport && from != to && state.Arbitration.Proposal != nil)
		})
		s.switchOver()
		s.waitForCondition(p, "the offer", func() bool { return s.monitor.siteStates[east].Fence.GetCause() == wire.Fence_HANDOVER })
		s.requireDecision(p, east, newPromotion())
		p.sleep(time.Second)
		if timeline := s.monitor.siteStates[east].Timelines[1]; !timeline.KeepsAllCommits {
			s.fail("F2 retraction", "feeds cannot pass the fork of {%v}", timeline)
		}
	})
}
