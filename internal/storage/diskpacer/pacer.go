// Package diskpacer gives the write-ahead log priority on a node's disk.
//
// Every commit waits for the log, but nothing waits for a checkpoint or a
// compaction until memory runs short. So while log writes are slow, a Pacer
// lowers the rate of the other writes, and afterwards raises it again. It never
// starves them: their lowest rate rises as memory fills, and when the log stays slow
// regardless. It rises gradually, because a burst on a slow disk stalls the log.
// The measurements are in journal/disk-priority.md.
package diskpacer

import (
	"math"
	"sync"
	"time"
)

const (
	// adjustmentInterval is how often the rate changes.
	adjustmentInterval = 40 * time.Millisecond
	// A log write is expected to take twice the fastest one, plus latencyMargin, plus
	// its transfer at transferRate. The disk is congested if the excess over that is
	// more than maxExcessShare of the time.
	latencyMargin  = 2 * time.Millisecond
	transferRate   = 400 << 20
	maxExcessShare = 0.25

	// Rates are in bytes per second.
	minRate, maxRate = 4 << 20, 1 << 30
	rateIncrease     = 2 << 20
	rateGrowthFactor = 1.05

	// The lowest rate grows exponentially from minRate to maxRate between these shares of the deltas' budget,
	minPressure, maxPressure = 0.5, 0.9
	// and between these times of congestion. Time without congestion offsets that at 1/recoveryDivisor of the rate.
	minCongestionTime, maxCongestionTime = 20 * time.Second, 50 * time.Second
	recoveryDivisor                      = 3
)

// Pacer is safe for concurrent use.
type Pacer struct {
	getPressure func() float64
	// queue is held by the one background writer that waits for nextWrite.
	queue sync.Mutex

	mutex sync.Mutex
	// fastestWrite is the shortest log write so far.
	fastestWrite time.Duration
	// excess and byteCount are the sums since intervalStart.
	intervalStart time.Time
	excess        time.Duration
	byteCount     int

	rate           float64
	nextWrite      time.Time
	congestionTime time.Duration
}

// New returns a Pacer. getPressure returns the share of their budget that the deltas use.
func New(getPressure func() float64) *Pacer {
	return &Pacer{getPressure: getPressure, fastestWrite: time.Hour, intervalStart: time.Now(), rate: maxRate}
}

// RecordLogWrite reports that the log took duration to make byteCount bytes durable.
func (p *Pacer) RecordLogWrite(duration time.Duration, byteCount int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.fastestWrite = min(p.fastestWrite, duration)
	expected := 2*p.fastestWrite + latencyMargin + computeTransferTime(byteCount, transferRate)
	p.excess += max(duration-expected, 0)
	p.adjustRate(time.Now())
}

// WaitToWrite returns when a background write of byteCount bytes may start.
func (p *Pacer) WaitToWrite(byteCount int) {
	p.queue.Lock()
	defer p.queue.Unlock()
	for delay := p.reserveBytes(byteCount); delay > 0; delay = p.reserveBytes(byteCount) {
		time.Sleep(min(delay, adjustmentInterval))
	}
}

// reserveBytes charges byteCount and returns zero, or returns how long to wait first.
func (p *Pacer) reserveBytes(byteCount int) time.Duration {
	pressure := p.getPressure()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now := time.Now()
	// Only the log ends a congested interval, so that a write in progress is counted first.
	if now.Sub(p.intervalStart) > 10*adjustmentInterval {
		p.adjustRate(now)
	}
	urgency := max((pressure-minPressure)/(maxPressure-minPressure), float64(p.congestionTime-minCongestionTime)/float64(maxCongestionTime-minCongestionTime))
	rate := max(p.rate, minRate*math.Pow(maxRate/minRate, urgency))
	if urgency >= 1 {
		p.nextWrite = now
	} else if delay := p.nextWrite.Sub(now); delay > 0 {
		return delay
	}
	// A sleep overshoots by about a millisecond, which the next write may make up.
	if earliest := now.Add(-time.Millisecond); p.nextWrite.Before(earliest) {
		p.nextWrite = earliest
	}
	p.nextWrite = p.nextWrite.Add(computeTransferTime(byteCount, rate))
	p.byteCount += byteCount
	return 0
}

// adjustRate ends the interval if it is due.
func (p *Pacer) adjustRate(now time.Time) {
	elapsed := now.Sub(p.intervalStart)
	if elapsed < adjustmentInterval {
		return
	}
	if p.excess.Seconds() > maxExcessShare*elapsed.Seconds() {
		// The rate in use may be far below the limit, and halving the limit would then change nothing.
		usedRate := max(float64(p.byteCount)/elapsed.Seconds(), p.rate/8)
		p.rate = max(min(p.rate, usedRate)/2, minRate)
		p.congestionTime = min(p.congestionTime+elapsed, maxCongestionTime)
	} else {
		for range min(elapsed/adjustmentInterval, 100) {
			p.rate = min(p.rate*rateGrowthFactor+rateIncrease, maxRate)
		}
		p.congestionTime = max(p.congestionTime-elapsed/recoveryDivisor, 0)
	}
	p.intervalStart, p.excess, p.byteCount = now, 0, 0
}

func computeTransferTime(byteCount int, rate float64) time.Duration {
	return time.Duration(float64(byteCount) / rate * float64(time.Second))
}
