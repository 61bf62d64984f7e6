package gateway

import (
	"sort"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

const (
	lagSampleInterval = 5 * time.Millisecond
	maxLagSampleCount = 4096
)

// lagMeter measures the age of the visible cut on this node's clock alone: the
// time since it sent the fetch for an epoch at or below the cut. Silence
// therefore counts as lag, and the result is never too low.
type lagMeter struct {
	limit      time.Duration
	isEnforced bool
	// samples are in ascending order, and hold the time at which each fetch was sent.
	samples []epochSample
	// isMeasured means that samples[0] is the newest one at or below the visible cut.
	isMeasured bool
}

func (m *lagMeter) addSample(sample epochSample) {
	if count := len(m.samples); count > 0 && sample.time-m.samples[count-1].time < lagSampleInterval {
		return
	}
	if len(m.samples) == maxLagSampleCount {
		// The cut is far behind. Halving the resolution only overstates the lag.
		for index := range maxLagSampleCount / 2 {
			m.samples[index] = m.samples[2*index]
		}
		m.samples = m.samples[:maxLagSampleCount/2]
	}
	m.samples = append(m.samples, sample)
}

// countSamplesUpTo returns the number of samples at or below timestamp.
func (m *lagMeter) countSamplesUpTo(timestamp kv.Timestamp) int {
	return sort.Search(len(m.samples), func(index int) bool { return m.samples[index].epoch.Timestamp() > timestamp })
}

func (m *lagMeter) advanceCut(visibleCut kv.Timestamp) {
	if count := m.countSamplesUpTo(visibleCut); count > 0 {
		m.samples, m.isMeasured = m.samples[count-1:], true
	}
}

// measureFrom takes a time before the first sample, up to which the standby has every commit.
// The new primary of a switchover then accepts writes even if the link fails before the first cut.
func (m *lagMeter) measureFrom(startTime time.Duration) {
	m.samples, m.isMeasured = append([]epochSample{{time: startTime}}, m.samples[max(len(m.samples)-maxLagSampleCount+1, 0):]...), true
}

// getAge returns the age of timestamp, or that of the oldest sample if timestamp is below it.
func (m *lagMeter) getAge(timestamp kv.Timestamp, now time.Duration) time.Duration {
	if len(m.samples) == 0 {
		return 0
	}
	return now - m.samples[max(0, m.countSamplesUpTo(timestamp)-1)].time
}

// isWithin reports whether the limit is lifted, or the lag is known to be below limit.
func (m *lagMeter) isWithin(limit, now time.Duration) bool {
	return !m.isEnforced || m.isMeasured && now-m.samples[0].time < limit
}
