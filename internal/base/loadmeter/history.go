package loadmeter

import (
	"slices"
	"time"
)

const (
	// SaturationPercent is the load from which queues grow.
	SaturationPercent = 95
	// peakSampleCount is also the hold-down: a node that has shed gets nothing back for that long.
	peakSampleCount      = int(5 * time.Second / sampleInterval)
	sustainedSampleCount = int(time.Second / sampleInterval)
)

// History holds a node's latest loads. Leaderships move from a sustained load to a lower
// peak load, so that fluctuations around equal means move none. See journal/shedding-hysteresis.md.
type History struct {
	// percents starts with the newest.
	percents [peakSampleCount]uint32
}

// Record adds the load of one wire.Load.
func (h *History) Record(percent uint32) {
	copy(h.percents[1:], h.percents[:])
	h.percents[0] = percent
}

// GetPeak returns the highest of the latest peakSampleCount loads.
func (h *History) GetPeak() uint32 { return slices.Max(h.percents[:]) }

// GetSustained returns the lowest of the latest sustainedSampleCount loads. Saturation counts at once.
func (h *History) GetSustained() uint32 {
	if h.percents[0] >= SaturationPercent {
		return h.percents[0]
	}
	return slices.Min(h.percents[:sustainedSampleCount])
}
