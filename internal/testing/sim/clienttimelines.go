package sim

import (
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// observeClientTimelines follows observeMessage. It makes each continuation's ID a name of its base timeline, and checks C10.
func (s *simulation) observeClientTimelines(from *machine, message wire.Message) {
	switch message := message.(type) {
	case *wire.SiteState:
		for _, base := range message.Timelines {
			for _, continuation := range base.Continuations {
				s.monitor.timelines[continuation.Id] = s.monitor.timelines[base.Id]
			}
		}
	case *wire.Prepare:
		s.checkTimelineOfPrepare(from, from.instance.gatewayState, message.TxnID())
	}
}

// checkTimelineOfPrepare requires that a primary which has lost its history, and goes on without its standby, prepares
// nothing on a timeline from before the loss, and no transaction that names one.
func (s *simulation) checkTimelineOfPrepare(m *machine, state *wire.SiteState, id kv.TxnID) {
	loss := s.faults.historyLoss
	// A node that has kept its disk has the original history. `node recover` ends the timeline with a fork.
	if loss == nil || loss.thirdNode != nil || !loss.hasStoppedPrimary || loss.isRecovery || m.settings.Site != east || !s.hasStandby() {
		return
	}
	s.counts["prepare after lost history"]++
	if timeline := state.GetClientTimeline(); loss.clientTimelines[timeline] != nil {
		s.fail("C10 timeline", "node %d prepared transaction %v on timeline %x, whose history the site has lost", m.settings.ID, id, timeline)
	}
	if loss.earlierIDs[id] && s.history.requestCounts[id] == 1 {
		s.fail("C10 timeline", "node %d prepared transaction %v again after the site had lost its outcome", m.settings.ID, id)
	}
}
