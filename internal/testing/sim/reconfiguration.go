package sim

import (
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/version"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

const finalizeInterval = 300 * time.Millisecond

// startSettings are what a machine's next process reads from its binary and its configuration file.
type startSettings struct {
	binaryVersion                                 version.Deployment
	lagLimit, autoSuspendDelay, autoFailoverDelay time.Duration
	allowsFewerReplicas                           bool
}

// changeLagLimit gives one site or both another lag_limit and auto_suspend_delay, and restarts most of their nodes.
func (s *simulation) changeLagLimit() bool {
	limit, site, affectsBothSites := drawElement(s, time.Second, 2*time.Second, timing.DefaultLagLimit), s.drawSite(), s.drawChance(0.5)
	autoSuspendDelay := drawElement(s, 0, time.Second)
	s.logger.Info("changing lag_limit", "limit", limit, "auto_suspend_delay", autoSuspendDelay, "site", site, "affects_both_sites", affectsBothSites)
	for _, m := range s.machines {
		if affectsBothSites || m.settings.Site == site {
			if m.startSettings.lagLimit, m.startSettings.autoSuspendDelay = limit, autoSuspendDelay; s.drawChance(0.9) {
				s.scheduleFault(func(s *simulation) bool { return s.restartMachine(m) })
			}
		}
	}
	return true
}

// injectFaultsDuringUpgrade is the first phase of a run that starts below version.Latest.
// The operator replaces the binaries and finalizes the upgrade amid the other faults.
func (s *simulation) injectFaultsDuringUpgrade(p *process) {
	for _, m := range s.machines {
		s.schedule(s.drawDuration(time.Second, s.scenario.faultTime/2), m.installLatestBinary)
	}
	s.scheduleFinalization()
	s.injectFaults(p)
}

func (m *machine) installLatestBinary() {
	m.startSettings.binaryVersion = version.Latest
	if m.instance != nil {
		m.crash(true)
		m.start()
	}
}

func (s *simulation) scheduleFinalization() {
	s.schedule(finalizeInterval, func() {
		site, isFound := s.findSite(wire.Role_ROLE_PRIMARY)
		switch {
		case s.faults.healTime != 0:
		case s.monitor.siteStates[site].Allows(version.Latest):
			s.counts[upgradeCountName]++
		default:
			if isFound && s.checkRequestsAnswered() == nil {
				s.startProcedure(site, &pb.ProcedureRequest{Kind: pb.ProcedureKind_FINALIZE_UPGRADE})
			}
			s.scheduleFinalization()
		}
	})
}

const upgradeCountName = "upgrade finalized amid faults"
