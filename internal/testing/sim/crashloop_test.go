package sim

import (
	"testing"
	"time"
)

// requireCommitsBesideCrashLoop restarts one standby node every 150 to 700 ms. In some seeds, each process leads its shards and receives nothing.
func (s *simulation) requireCommitsBesideCrashLoop(p *process) {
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
}

func TestWritesOutlastCrashLoopOfStandbyNode(t *testing.T) {
	t.Parallel()
	runSeeds(t, Options{standbyShapes: outageShapes}, (*simulation).requireCommitsBesideCrashLoop, 12)
}

func TestWritesOutlastCrashLoopOfDistantStandbyNode(t *testing.T) {
	t.Parallel()
	runSeeds(t, Options{standbyShapes: outageShapes}, func(s *simulation, p *process) {
		s.scenario.linkLatency = 150 * time.Millisecond
		s.requireCommitsBesideCrashLoop(p)
	}, 12)
}
