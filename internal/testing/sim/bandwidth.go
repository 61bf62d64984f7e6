package sim

import (
	"slices"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// maxQueuedFrameCount bounds the queue of a slow connection, which drops further frames as the transport does.
const maxQueuedFrameCount = 20_000

// connection is one direction of one lane between two nodes.
type connection struct {
	from, to *machine
	lane     wire.Lane
}

// bandwidthLimit slows each connection that it matches, without loss or reordering.
type bandwidthLimit struct {
	matches        func(connection) bool
	bytesPerSecond int
}

// limitBandwidth returns the function that removes the limit. The queued frames then arrive at once.
func (s *simulation) limitBandwidth(bytesPerSecond int, matches func(connection) bool) (remove func()) {
	limit := &bandwidthLimit{matches, bytesPerSecond}
	s.network.limits = append(s.network.limits, limit)
	return func() {
		s.network.limits = slices.DeleteFunc(s.network.limits, func(other *bandwidthLimit) bool { return other == limit })
	}
}

// getTransferTime returns zero if no limit matches c.
func (n *network) getTransferTime(c connection, frame []byte) (transferTime time.Duration) {
	for _, limit := range n.limits {
		if limit.matches(c) {
			transferTime = max(transferTime, time.Duration(len(frame))*time.Second/time.Duration(limit.bytesPerSecond))
		}
	}
	return transferTime
}

// enqueueFrame delivers frame after the earlier frames of c, at the bandwidth of c.
func (s *simulation) enqueueFrame(c connection, frame []byte) {
	switch queue := s.network.queues[c]; {
	case len(queue) == 0 && s.network.getTransferTime(c, frame) == 0:
		s.deliverFrame(c.from, c.to, frame)
	case len(queue) < maxQueuedFrameCount:
		if s.network.queues[c] = append(queue, frame); len(queue) == 0 {
			s.transferFirstFrame(c, 0)
		}
	}
}

// transferFirstFrame continues a transfer after elapsed. It looks the limit up again in each pollInterval, because that may be removed.
func (s *simulation) transferFirstFrame(c connection, elapsed time.Duration) {
	frame := s.network.queues[c][0]
	remaining := max(s.network.getTransferTime(c, frame)-elapsed, 0)
	if remaining > pollInterval {
		s.schedule(pollInterval, func() { s.transferFirstFrame(c, elapsed+pollInterval) })
		return
	}
	s.schedule(remaining, func() {
		s.counts["slow frame"]++
		if s.network.queues[c] = s.network.queues[c][1:]; len(s.network.queues[c]) > 0 {
			s.transferFirstFrame(c, 0)
		}
		s.deliverFrame(c.from, c.to, frame)
	})
}
