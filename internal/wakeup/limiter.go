package wakeup

import (
	"sync"
	"time"
)

const (
	// burstDuration is the budget, as a time at the full rate, that may be spent at once.
	burstDuration = 2 * time.Millisecond
	// maxLimiterDelay bounds the wait of a signal. With more consumers than the
	// rate allows in that time, the rate is exceeded.
	maxLimiterDelay = 5 * time.Millisecond
)

// Limiter bounds the rate at which the senders of many connections are woken,
// and so the packet rate, which would otherwise grow with the number of
// connections. Below the rate, signals pass at once. Above it they are sent in
// rounds, whose interval is proportional to the number of signals in a round.
// It is safe for concurrent use. See journal/scale-out.md.
type Limiter struct {
	signalCost time.Duration
	timer      *time.Timer

	mutex sync.Mutex
	// spentUntil is when the signals sent so far will have been within the rate.
	spentUntil time.Time
	deferred   map[chan<- struct{}]struct{}
}

// NewLimiter returns a Limiter for signalsPerSecond, which must be positive.
func NewLimiter(signalsPerSecond int) *Limiter {
	l := &Limiter{signalCost: time.Second / time.Duration(signalsPerSecond), deferred: map[chan<- struct{}]struct{}{}}
	l.timer = time.AfterFunc(time.Hour, l.releaseRound)
	l.timer.Stop()
	return l
}

// TryDefer makes channel, which has capacity one, non-empty in the next round, or
// returns false if the caller may signal it now.
func (l *Limiter) TryDefer(channel chan<- struct{}) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.deferred) == 0 {
		now := time.Now()
		wait := l.spentUntil.Sub(now.Add(burstDuration))
		if wait <= 0 {
			l.spendBudget(now, 1)
			return false
		}
		l.timer.Reset(wait)
	}
	l.deferred[channel] = struct{}{}
	return true
}

func (l *Limiter) releaseRound() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.spendBudget(time.Now(), len(l.deferred))
	for channel := range l.deferred {
		Notify(channel)
	}
	clear(l.deferred)
}

func (l *Limiter) spendBudget(now time.Time, signalCount int) {
	wait := max(l.spentUntil.Sub(now), 0) + time.Duration(signalCount)*l.signalCost
	l.spentUntil = now.Add(min(wait, burstDuration+maxLimiterDelay))
}
