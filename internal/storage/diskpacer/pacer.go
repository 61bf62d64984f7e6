// Package diskpacer gives the write-ahead log priority on a node's disk.
//
// Every commit waits for the log, but nothing waits for a checkpoint until memory runs short, or
// for a compaction until runs accumulate. So while log writes are slow, a Pacer lowers the rates of
// both. Afterwards it raises that of checkpoints, and only then that of compactions. It never starves
// them: each has a lowest rate that rises with its urgency, gradually, because a burst on a slow disk stalls the log.
// Full copies of a replica have a third rate, which falls before the other two.
// The measurements are in journal/disk-priority.md and journal/slow-disk-phases.md.
package diskpacer

import (
	"sync"
	"time"
)

const (
	// adjustmentInterval is how often the rate changes.
	adjustmentInterval = 40 * time.Millisecond

	// Rates are in bytes per second.
	minRate, maxRate = 4 << 20, 1 << 30
	rateIncrease     = 2 << 20
	rateGrowthFactor = 1.05
	// compactionRateIncrease is 25 MiB/s per second, so compactions that exceed the disk congest it only every few seconds.
	compactionRateIncrease = 1 << 20

	// The urgency of checkpoints grows from 0 to 1 between these shares of the deltas' budget,
	minPressure, maxPressure = 0.7, 0.9
	// and between these times of congestion. Time without congestion offsets that recoveryFactor times as fast.
	minCongestionTime, maxCongestionTime = 30 * time.Second, 60 * time.Second
	recoveryFactor                       = 3

	// Checkpoints always get this share of the log's rate, averaged over logAveragingTime. That is over a third of
	// what they need, and a steady trickle delays the log less than the burst that full deltas would force later.
	minCheckpointShare = 0.3
	logAveragingTime   = 2 * time.Second

	// A slow phase of a disk lasts for seconds, and each attempt to exceed its rate stalls the log again.
	// So the rates rise only after a delay, unless memory is short. It starts low, because an isolated
	// congestion may be a pause of the machine, and doubles if the next follows within maxRecoveryDelay of its end.
	minRecoveryDelay, maxRecoveryDelay = 125 * time.Millisecond, time.Second
)

// Pacer is safe for concurrent use.
type Pacer struct {
	getPressure              func() float64
	checkpoints, compactions throttle
	copies                   copyThrottle

	mutex          sync.Mutex
	latencies      congestionDetector
	intervalStart  time.Time
	congestionTime time.Duration
	// recoveryStart is when the rates may rise again, recoveryDelay after the last congestion.
	recoveryStart time.Time
	recoveryDelay time.Duration
	// logRate is in bytes per second, without the logBytes of the current interval.
	logRate  float64
	logBytes int
}

// New returns a Pacer. getPressure returns the share of their budget that the deltas use.
func New(getPressure func() float64) *Pacer {
	return &Pacer{
		getPressure: getPressure, latencies: congestionDetector{fastestWrite: time.Hour}, intervalStart: time.Now(),
		checkpoints: newThrottle(), compactions: newThrottle(), copies: copyThrottle{throttle: newThrottle()},
	}
}

// RecordLogWrite reports that the log took duration to make byteCount bytes durable.
func (p *Pacer) RecordLogWrite(duration time.Duration, byteCount int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.latencies.recordWrite(duration, byteCount)
	p.logBytes += byteCount
	p.adjustRates(time.Now())
}

// WaitToWrite returns when a checkpoint or a row diff may write byteCount bytes.
func (p *Pacer) WaitToWrite(byteCount int) {
	p.checkpoints.waitToWrite(byteCount, func() float64 {
		return max((p.getPressure()-minPressure)/(maxPressure-minPressure), float64(p.getCongestionTime()-minCongestionTime)/float64(maxCongestionTime-minCongestionTime))
	})
}

// WaitToCopy returns when a full copy may write byteCount bytes.
func (p *Pacer) WaitToCopy(byteCount int) {
	p.copies.waitToWrite(byteCount, func() float64 {
		p.endIdleInterval()
		return 0
	})
}

// WaitToCompact returns when a compaction may write byteCount bytes. At an urgency of 1 it does not wait.
func (p *Pacer) WaitToCompact(byteCount int, urgency float64) {
	p.compactions.waitToWrite(byteCount, func() float64 {
		p.endIdleInterval()
		return urgency
	})
}

func (p *Pacer) getCongestionTime() time.Duration {
	p.endIdleInterval()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.congestionTime
}

// endIdleInterval is late, so that the log ends a congested interval, and a write in progress is counted first.
func (p *Pacer) endIdleInterval() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if now := time.Now(); now.Sub(p.intervalStart) > 10*adjustmentInterval {
		p.adjustRates(now)
	}
}

// adjustRates ends the interval if it is due.
func (p *Pacer) adjustRates(now time.Time) {
	elapsed := now.Sub(p.intervalStart)
	if elapsed < adjustmentInterval {
		return
	}
	isCongested := p.latencies.endInterval(elapsed)
	p.logRate, p.logBytes = updateMeanRate(p.logRate, logAveragingTime, p.logBytes, elapsed), 0
	switch haveCopiesYielded := p.copies.endInterval(elapsed, isCongested); {
	case haveCopiesYielded:
	case isCongested:
		p.checkpoints.lowerRate(elapsed, max(minCheckpointShare*p.logRate, minRate))
		p.compactions.lowerRate(elapsed, minRate)
		p.congestionTime = min(p.congestionTime+elapsed, maxCongestionTime)
		p.delayRecovery(now)
	case now.Before(p.recoveryStart) && p.getPressure() < minPressure:
		p.checkpoints.keepRate()
		p.compactions.keepRate()
		p.congestionTime = min(p.congestionTime+elapsed, maxCongestionTime)
	default:
		for range min(elapsed/adjustmentInterval, 100) {
			if hasDelayed := p.checkpoints.raiseRate(rateGrowthFactor, rateIncrease); !hasDelayed {
				p.compactions.raiseRate(1, compactionRateIncrease)
			}
		}
		p.congestionTime = max(p.congestionTime-recoveryFactor*elapsed, 0)
	}
	p.intervalStart = now
}

func (p *Pacer) delayRecovery(now time.Time) {
	if p.recoveryDelay = min(2*p.recoveryDelay, maxRecoveryDelay); now.Sub(p.recoveryStart) > maxRecoveryDelay {
		p.recoveryDelay = minRecoveryDelay
	}
	p.recoveryStart = now.Add(p.recoveryDelay)
}

// updateMeanRate returns a moving average over averagingTime, after byteCount bytes in elapsed.
func updateMeanRate(meanRate float64, averagingTime time.Duration, byteCount int, elapsed time.Duration) float64 {
	return (meanRate*averagingTime.Seconds() + float64(byteCount)) / (averagingTime + elapsed).Seconds()
}

func computeTransferTime(byteCount int, rate float64) time.Duration {
	return time.Duration(float64(byteCount) / rate * float64(time.Second))
}
