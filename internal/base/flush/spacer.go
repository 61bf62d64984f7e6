package flush

import "time"

// startTime gives each process its own phase, or a message would wait a whole interval at every hop of a fast network.
var startTime = time.Now()

// Spacer keeps the flushes of one sending goroutine apart. The zero value is ready for use.
type Spacer struct {
	// lastFlush is when the previous flush was due, so that a late timer does not delay the next one too.
	lastFlush time.Time
	timer     *time.Timer
}

// Wait precedes a flush. Unless interval has passed since the previous one, it sleeps until
// the next multiple of interval, or until it receives from urgent, which may be nil.
func (s *Spacer) Wait(interval time.Duration, urgent <-chan struct{}) {
	if interval <= 0 {
		return
	}
	now := time.Now()
	if now.Sub(s.lastFlush) >= interval {
		s.lastFlush = now
		return
	}
	// Writes that coincide share their wake-ups, in the process and in the network.
	delay := interval - (now.Sub(startTime)%interval+interval)%interval
	s.lastFlush = now.Add(delay)
	if s.timer == nil {
		s.timer = time.NewTimer(delay)
	} else {
		s.timer.Reset(delay)
	}
	select {
	case <-s.timer.C:
	case <-urgent:
		s.timer.Stop()
		s.lastFlush = time.Now()
	}
}
