package flush

import "time"

// startTime gives each process its own phase, or a message would wait a whole interval at every hop of a fast network.
var startTime = time.Now()

// Spacer keeps the flushes of one sending goroutine apart. The zero value is ready for use.
type Spacer struct {
	// lastFlush is when the previous flush was due, so that a late timer does not delay the next one too.
	lastFlush time.Time
	timer     *time.Timer
	// isBusy means that the previous flush had to wait.
	isBusy bool
}

// Wait precedes a flush. Unless interval has passed since the previous one, it sleeps until
// the next multiple of interval, or until it receives from urgent, which may be nil.
func (s *Spacer) Wait(interval time.Duration, urgent <-chan struct{}) {
	if s.isBusy = false; interval <= 0 {
		return
	}
	if now := time.Now(); now.Sub(s.lastFlush) >= interval {
		s.lastFlush = now
	} else {
		s.lastFlush, _ = s.sleepUntilDue(now, interval, urgent)
		s.isBusy = true
	}
}

// TryWaitAhead replaces a receive from pending and the Wait after it, if it returns true. A busy
// goroutine thus wakes once per flush, and not also when its first work arrives. The flush is due at the same time.
func (s *Spacer) TryWaitAhead(interval time.Duration, pending, urgent <-chan struct{}) bool {
	if !s.isBusy {
		return false
	}
	now := time.Now()
	if interval <= 0 || now.Sub(s.lastFlush) >= interval {
		return false
	}
	dueTime, isUrgent := s.sleepUntilDue(now, interval, urgent)
	select {
	case <-pending:
	default:
		// The signal on urgent may precede that on pending.
		if !isUrgent {
			return false
		}
	}
	s.lastFlush = dueTime
	return true
}

// sleepUntilDue returns the next multiple of interval, or the time at which it has received from urgent.
func (s *Spacer) sleepUntilDue(now time.Time, interval time.Duration, urgent <-chan struct{}) (dueTime time.Time, isUrgent bool) {
	// Writes that coincide share their wake-ups, in the process and in the network.
	delay := interval - (now.Sub(startTime)%interval+interval)%interval
	if s.timer == nil {
		s.timer = time.NewTimer(delay)
	} else {
		s.timer.Reset(delay)
	}
	select {
	case <-s.timer.C:
		return now.Add(delay), false
	case <-urgent:
		s.timer.Stop()
		return time.Now(), true
	}
}
