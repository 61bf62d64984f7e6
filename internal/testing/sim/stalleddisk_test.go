package sim

import (
	"slices"
	"testing"
	"time"
)

// One disk of the primary completes nothing for three lag limits. It then works again, or its node crashes.
func TestPrimaryCommitsBesideStalledDisk(t *testing.T) {
	runScriptOnSeeds(t, func(s *simulation, p *process) {
		p.sleep(3 * time.Second)
		stalled := drawElement(s, s.listMembers(east)...)
		others := slices.DeleteFunc(s.listMembers(east), func(m *machine) bool { return m == stalled })
		stalled.isDiskStalled = true
		p.sleep(time.Second)
		position := stalled.disk.GetStats().Position
		for deadline := s.now + 3*s.scenario.deployment.LagLimit.Duration; s.now < deadline; p.sleep(time.Second) {
			s.requireWatermarkProgress(p, others, "stalled disk")
			s.requirePut(p, others[0], s.listKeysOfDifferentShards(flagPrefix)...)
		}
		if stats := stalled.disk.GetStats(); stats.Position != position || stats.PendingBytes == 0 {
			s.fail("stalled disk", "the log went from position %d to %+v", position, stats)
		}
		if s.drawChance(0.5) {
			stalled.crash(true)
		}
		stalled.isDiskStalled = false
		stalled.start()
	})
}
