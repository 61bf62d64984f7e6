package flush

import "time"

// Spacer keeps the flushes of one sending goroutine apart. The zero value is ready for use.
type Spacer struct {
	// lastFlush is when the previous flush was due, so that a late timer does not delay the next one too.
	lastFlush time.Time
	timer     *time.Timer
}

// Wait precedes a flush. It sleeps for what is left of interval since the previous one,
// or until it receives from urgent, which may be nil.
func (s *Spacer) Wait(interval time.Duration, urgent <-chan struct{}) {
	if interval <= 0 {
		return
	}
	now := time.Now()
	delay := max(s.lastFlush.Add(interval).Sub(now), 0)
	s.lastFlush = now.Add(delay)
	if delay == 0 {
		return
	}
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
