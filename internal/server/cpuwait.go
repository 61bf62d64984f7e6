package server

import (
	"github.com/jinhai-freight/plimsoll/internal/base/actor"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/sys/scheduling"
)

// reportCPUWait gives the failure detector the process's waits for a core, until the node stops.
func (s *server) reportCPUWait() {
	var meter scheduling.WaitMeter
	runPeriodically(s.runtime.Context(), timing.NodeHeartbeatInterval, func() {
		sample := meter.Sample()
		s.runtime.GetLoop(actor.Agent).Post(func() { s.node.Agent.RecordCPUWait(sample.Wait, sample.PoolID) })
	})
}
