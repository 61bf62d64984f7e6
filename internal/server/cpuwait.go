package server

import (
	"github.com/jinhai-freight/plimsoll/internal/base/actor"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/sys/scheduling"
)

// reportCPUWait gives the failure detector the process's waits for a core, until the node stops.
// A node that lacks CPU must still hand over its leaderships, and may be needed for a quorum, so its requests and log writes then come first.
func (s *server) reportCPUWait() {
	var meter scheduling.WaitMeter
	runPeriodically(s.runtime.Context(), timing.NodeHeartbeatInterval, func() {
		sample, verdict := meter.Sample(), make(chan bool, 1)
		s.runtime.GetLoop(actor.Agent).Post(func() { verdict <- s.node.Agent.RecordCPUWait(sample.Wait, sample.PoolID) })
		select {
		case isStarved := <-verdict:
			s.isStarved.Store(isStarved)
			if err := meter.SetStarved(isStarved); err != nil {
				s.logger.Info("cannot change the scheduling policy", "error", err)
			}
		case <-s.runtime.Context().Done():
		}
	})
}
