package server

import (
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/actor"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

const diskUsageInterval = 5 * time.Second

// announceDiskUsage lets the control leader decide whether the node has room for more replicas.
func (s *server) announceDiskUsage() {
	usage := &wire.DiskUsage{DataBytes: s.engine.GetStats().TableBytes, SpareBytes: s.log.GetStats().SpareBytes}
	s.runtime.GetLoop(actor.Agent).Post(func() { s.node.Agent.SetDiskUsage(usage) })
}
