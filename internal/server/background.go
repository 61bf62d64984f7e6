package server

import (
	"runtime"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/sys/background"
)

const backgroundLimitInterval = 250 * time.Millisecond

// limitBackgroundJobs gives them the cores that requests leave, unless they are urgent. It returns when the node stops.
func (s *server) limitBackgroundJobs() {
	defer background.SetCoreLimit(background.Unlimited)
	var policy background.Policy
	var previousLoopTime, previousJobTime time.Duration
	runPeriodically(s.runtime.Context(), backgroundLimitInterval, func() {
		loopTime, jobTime := s.runtime.GetBusyTime(), background.GetStats().BusyTime
		usage := background.Usage{Interval: backgroundLimitInterval, LoopTime: loopTime - previousLoopTime, JobTime: jobTime - previousJobTime}
		coreCount := runtime.GOMAXPROCS(0)
		if s.isStarved.Load() {
			// The loops of a drained node leave cores that it does not have.
			coreCount = (coreCount + 3) / 4
		}
		limit := policy.UpdateCoreLimit(coreCount, usage)
		if previousLoopTime, previousJobTime = loopTime, jobTime; s.areCheckpointsUrgent() || s.engine.IsCompactionUrgent() {
			limit = background.Unlimited
		}
		background.SetCoreLimit(limit)
	})
}
