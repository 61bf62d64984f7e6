package background

import "time"

const (
	// Sockets, codecs and the kernel take about as much as the loops, and as much again must be idle to keep waits short.
	foregroundFactor = 3
	// Jobs that keep needing it get sustainedShare of the cores, however busy the loops are.
	sustainedShare = 0.25

	// A burst gets only the cores beyond burstFactor times the loops' use, and at least minShare of all.
	burstFactor = 4
	minShare    = 0.1
	// Jobs may always take demandFactor times their mean use over demandWindow.
	demandFactor = 2
	demandWindow = 4 * time.Second
)

// Policy derives the core limit. On a busy node it spreads bursts of jobs over time, and rises
// for as long as they keep reaching it. See journal/thread-preemption.md. The zero value is ready for use.
type Policy struct {
	// meanJobCoreCount is a moving average over demandWindow.
	meanJobCoreCount float64
}

// Usage is the busy time of the event loops and of the jobs during Interval.
type Usage struct{ Interval, LoopTime, JobTime time.Duration }

// UpdateCoreLimit takes the usage since the previous call, and returns the limit for a process of coreCount cores.
func (p *Policy) UpdateCoreLimit(coreCount int, usage Usage) float64 {
	p.meanJobCoreCount = (p.meanJobCoreCount*demandWindow.Seconds() + usage.JobTime.Seconds()) / (demandWindow + usage.Interval).Seconds()
	total, loops := float64(coreCount), usage.LoopTime.Seconds()/usage.Interval.Seconds()
	sustainedLimit := max(total-foregroundFactor*loops, sustainedShare*total)
	return min(max(total-burstFactor*loops, minShare*total, demandFactor*p.meanJobCoreCount), sustainedLimit)
}
