package sim

import (
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/actor"
	"github.com/jinhai-freight/plimsoll/internal/base/flush"
	"github.com/jinhai-freight/plimsoll/internal/base/stagetime"
)

func (*loop) RecordStage(stagetime.Stage, time.Duration) {}

func (l *loop) RecordRoundTrip(duration time.Duration) {
	l.instance.flushPolicy.RecordRoundTrip(duration)
}

// GetFlushIntervals counts no requests, because the simulated load is always light. Nodes with even IDs act as busy ones.
func (l *loop) GetFlushIntervals() flush.Intervals {
	intervals := l.instance.flushPolicy.Update(0, 0, l.instance.siteNodeCount)
	intervals.FetchesShareWrites = l.instance.machine.settings.ID%2 == 0
	return intervals
}

// FlushMessages has nothing to do, because Send does not collect messages.
func (*loop) FlushMessages() {}

func (l *loop) PostMessages(envelopes []actor.Envelope) {
	for _, envelope := range envelopes {
		if m := l.instance.machine; envelope.To == m.settings.ID {
			// The posting goroutine may be preempted while the loops continue.
			m.sim.schedule(drawElement(m.sim, 0, 0, m.sim.drawDuration(0, 4*m.sim.scenario.siteLatency)), func() { l.instance.deliver(envelope.To, envelope.Message) })
		} else if l.instance.isRunning() {
			l.Send(envelope.To, envelope.Message)
		}
	}
}
