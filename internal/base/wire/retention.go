package wire

import (
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

func init() { register[UptimeHorizons](ToWorkers, LocalLane) }

// Kind implements Message.
func (*UptimeHorizons) Kind() Kind { return 152 }

// FindHorizon returns the highest version that is known to be at least period old on timeline, or zero. m may be nil.
func (m *UptimeHorizons) FindHorizon(timeline uint64, period time.Duration) (horizon kv.Timestamp) {
	if m.GetTimeline() != timeline {
		return 0
	}
	for _, known := range m.GetHorizons() {
		if time.Duration(known.Period) >= period {
			horizon = max(horizon, kv.Timestamp(known.Timestamp))
		}
	}
	return horizon
}
