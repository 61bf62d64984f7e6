package diskpacer

import (
	"math"
	"sync"
	"time"
)

// throttle spaces the writes of one kind. It is safe for concurrent use.
type throttle struct {
	// queue has an element while a writer waits for nextWrite. Unlike a mutex, it lets a test's fake clock advance.
	queue chan struct{}

	mutex     sync.Mutex
	rate      float64
	nextWrite time.Time
	// byteCount and hasDelayed describe the writes since the last change of rate.
	byteCount  int
	hasDelayed bool
}

func newThrottle() throttle { return throttle{queue: make(chan struct{}, 1), rate: maxRate} }

// waitToWrite returns when a write of byteCount bytes may start. The lowest rate grows
// exponentially from minRate to maxRate as the result of getUrgency goes from 0 to 1.
func (t *throttle) waitToWrite(byteCount int, getUrgency func() float64) {
	t.queue <- struct{}{}
	defer func() { <-t.queue }()
	for delay := t.reserveBytes(byteCount, getUrgency()); delay > 0; delay = t.reserveBytes(byteCount, getUrgency()) {
		time.Sleep(min(delay, adjustmentInterval))
	}
}

// reserveBytes charges byteCount and returns zero, or returns how long to wait first.
func (t *throttle) reserveBytes(byteCount int, urgency float64) time.Duration {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	now := time.Now()
	if urgency >= 1 {
		t.nextWrite = now
	} else if delay := t.nextWrite.Sub(now); delay > 0 {
		t.hasDelayed = true
		return delay
	}
	// A sleep overshoots by about a millisecond, which the next write may make up.
	if earliest := now.Add(-time.Millisecond); t.nextWrite.Before(earliest) {
		t.nextWrite = earliest
	}
	t.nextWrite = t.nextWrite.Add(computeTransferTime(byteCount, max(t.rate, minRate*math.Pow(maxRate/minRate, urgency))))
	t.byteCount += byteCount
	return 0
}

// lowerRate halves the rate, down to lowestRate. elapsed is the time since the last change.
func (t *throttle) lowerRate(elapsed time.Duration, lowestRate float64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	// The rate in use may be far below the limit, and halving the limit would then change nothing.
	usedRate := max(float64(t.byteCount)/elapsed.Seconds(), t.rate/8)
	t.rate, t.byteCount = max(min(t.rate, usedRate)/2, lowestRate), 0
}

// keepRate starts the next interval at the same rate.
func (t *throttle) keepRate() { t.raiseRate(1, 0) }

// raiseRate reports whether the previous rate has delayed a write.
func (t *throttle) raiseRate(factor, increase float64) (hasDelayed bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.rate, t.byteCount = min(t.rate*factor+increase, maxRate), 0
	hasDelayed, t.hasDelayed = t.hasDelayed, false
	return hasDelayed
}
