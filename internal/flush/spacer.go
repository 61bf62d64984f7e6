package flush

import "time"

// Spacer keeps the flushes of one sending goroutine apart. The zero value is ready for use.
type Spacer struct {
	// lastFlush is when the previous flush was due, so that a late timer does not delay the next one too.
	lastFlush time.Time
}

// Wait precedes a flush. It sleeps for what is left of interval since the previous one.
func (s *Spacer) Wait(interval time.Duration) {
	if interval <= 0 {
		return
	}
	now := time.Now()
	delay := max(s.lastFlush.Add(interval).Sub(now), 0)
	s.lastFlush = now.Add(delay)
	time.Sleep(delay)
}
