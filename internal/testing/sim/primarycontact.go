package sim

import (
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/actor"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/site/detector"
)

// contactClockError bounds the rounding of the failure detectors' clocks, on a node that is probed and on its peer.
const contactClockError = 2 * (timing.TickInterval + detector.MaxTickDelay)

// contactMonitor follows which nodes hear the other site, and which of their peers could know that.
type contactMonitor struct {
	// heartbeatProbeClocks has the sender's instanceContact.probeClock for each heartbeat.
	heartbeatProbeClocks map[heartbeatKey]time.Duration
	// hasBeenSilent has the sites in which, since their previous state, some node has known of no contact for the delay.
	hasBeenSilent map[string]bool
}

type heartbeatKey struct {
	sender     kv.NodeID
	sendTimeNs int64
}

// instanceContact has the clock of the last wire.LinkProbe to a process, and of the last one to a peer whose heartbeat has arrived since.
type instanceContact struct{ probeClock, peerProbeClock time.Duration }

func newContactMonitor() contactMonitor {
	return contactMonitor{heartbeatProbeClocks: map[heartbeatKey]time.Duration{}, hasBeenSilent: map[string]bool{}}
}

func (s *simulation) observeHeartbeatContact(from *machine, heartbeat *wire.Heartbeat) {
	if s.options.autoFailoverDelay != 0 {
		s.monitor.contact.heartbeatProbeClocks[heartbeatKey{from.settings.ID, heartbeat.SendTimeNs}] = from.instance.contact.probeClock
	}
}

// observeContact runs after the loop's actor has received events.
func (l *loop) observeContact(events []loopEvent) {
	i, m := l.instance, l.instance.machine
	s := m.sim
	if s.options.autoFailoverDelay == 0 || l.id != actor.Agent {
		return
	}
	for _, event := range events {
		switch message := event.message.(type) {
		case *wire.LinkProbe:
			if !message.IsReply {
				i.contact.probeClock = s.getClock()
			}
		case *wire.Heartbeat:
			if state := s.monitor.nodeStates[m.settings.ID]; state != nil && state.FindMember(uint32(event.from)) != nil {
				i.contact.peerProbeClock = max(i.contact.peerProbeClock, s.monitor.contact.heartbeatProbeClocks[heartbeatKey{event.from, message.SendTimeNs}])
			}
		}
	}
	if s.getClock()-max(i.startTime, i.contact.probeClock, i.contact.peerProbeClock) >= s.options.autoFailoverDelay-contactClockError {
		s.monitor.contact.hasBeenSilent[m.settings.Site] = true
	}
}

// checkPrimarySilence runs for each new state of a site. It requires that no automatic failover starts while a node of the standby hears the primary (A5).
func (s *simulation) checkPrimarySilence(state *wire.SiteState) {
	procedure, hasBeenSilent := state.SiteProcedure, s.monitor.contact.hasBeenSilent
	isStart := procedure.GetIsAutomatic() && procedure.Kind == pb.ProcedureKind_PROMOTE && procedure.Id == state.Version
	if isStart && !hasBeenSilent[state.Site] {
		s.fail("A5 automatic failover", "site %s has started {%v}, although each of its nodes hears the primary, or a peer that does", state.Site, procedure)
	}
	delete(hasBeenSilent, state.Site)
}
