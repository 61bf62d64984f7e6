package sim

import (
	"testing"
	"time"
)

// A disk of the earlier standby would otherwise override the state of the later one.
func TestStandbyWithoutDisksRestartsAboveItsLostState(t *testing.T) {
	runScriptOnSeeds(t, func(s *simulation, p *process) {
		if p.sleep(time.Second); !s.hasStandby() {
			return
		}
		var previousVersion uint64
		for range 2 {
			for _, m := range s.listMachines(west) {
				diskLoss{machine: m, kind: diskWiped}.replaceDisk()
				m.wallClockOffset -= time.Hour
			}
			for _, m := range s.listMachines(west) {
				m.start()
			}
			p.sleep(5 * time.Second)
			version := s.monitor.siteStates[west].Version
			if version <= previousVersion {
				s.fail("state version", "the standby restarted at version %d after version %d", version, previousVersion)
			}
			previousVersion = version
		}
	})
}
