package sim

import (
	"testing"
	"time"
)

// Each process of the node lives long enough to lead its shards, and in some seeds too briefly to receive their streams.
func TestWritesOutlastCrashLoopOfStandbyNode(t *testing.T) {
	t.Parallel()
	runSeeds(t, Options{standbyShapes: outageShapes}, func(s *simulation, p *process) {
		p.sleep(3 * time.Second)
		o, uptime, isLooping := s.newStandbyOutage(p), time.Duration(1+s.options.Seed%12)*50*time.Millisecond, true
		o.scenario.maxThinkTime = 300 * time.Millisecond
		s.startProcess(func(supervisor *process) {
			for ; isLooping; supervisor.sleep(uptime) {
				restartAfter(supervisor, 100*time.Millisecond, o.failed)
			}
		})
		o.requireCommitsForLagLimits()
		isLooping = false
		p.sleep(time.Second)
		if s.drawChance(0.5) {
			s.requirePromotionWithoutPrimary(p)
		}
	}, 12)
}
