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
	var previousBusyTime time.Duration
	runPeriodically(s.runtime.Context(), backgroundLimitInterval, func() {
		busyTime := s.runtime.GetBusyTime()
		limit := background.ComputeCoreLimit(runtime.GOMAXPROCS(0), float64(busyTime-previousBusyTime)/float64(backgroundLimitInterval))
		if previousBusyTime = busyTime; s.areCheckpointsUrgent() || s.engine.IsCompactionUrgent() {
			limit = background.Unlimited
		}
		background.SetCoreLimit(limit)
	})
}
