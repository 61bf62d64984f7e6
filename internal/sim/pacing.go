package sim

import (
	"time"

	"github.com/jinhai-freight/plimsoll/internal/flush"
	"github.com/jinhai-freight/plimsoll/internal/stagetime"
)

func (*loop) RecordStage(stagetime.Stage, time.Duration) {}

func (l *loop) RecordRoundTrip(duration time.Duration) {
	l.instance.flushPolicy.RecordRoundTrip(duration)
}

// GetFlushIntervals counts no requests, because the simulated load is always light.
func (l *loop) GetFlushIntervals() flush.Intervals {
	return l.instance.flushPolicy.Update(0, 0, l.instance.siteNodeCount)
}
