// Package wakeup merges the wake-ups that producers cause in their consumers,
// each of which costs a socket write or a log sync. It delays signals by a
// bounded time and never drops one.
package wakeup

import (
	"sync"
	"time"
)

// maxDelay bounds how long a slow producer holds back the output of the others,
// provided that one of them finishes a batch in that time.
const maxDelay = time.Millisecond

// Coalescer defers signals while any producer is between Begin and End, so that
// workers that run their batches side by side share their writes. A nil
// Coalescer defers nothing. It is safe for concurrent use.
type Coalescer struct {
	mutex         sync.Mutex
	producerCount int
	// lastRelease is when the deferred signals were last sent, or when the producers became active.
	lastRelease time.Time
	deferred    []chan<- struct{}
}

// Signal makes channel, which has capacity one, non-empty: now or when the active producers end.
func (c *Coalescer) Signal(channel chan<- struct{}) {
	if c == nil || !c.tryDefer(channel) {
		Notify(channel)
	}
}

func (c *Coalescer) tryDefer(channel chan<- struct{}) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.producerCount == 0 || time.Since(c.lastRelease) > maxDelay {
		return false
	}
	c.deferred = append(c.deferred, channel)
	return true
}

// Begin starts a producer's batch.
func (c *Coalescer) Begin() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.producerCount++; c.producerCount == 1 {
		c.lastRelease = time.Now()
	} else {
		c.releaseIfDue()
	}
}

// End finishes the batch that Begin started.
func (c *Coalescer) End() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.producerCount--
	c.releaseIfDue()
}

func (c *Coalescer) releaseIfDue() {
	if now := time.Now(); c.producerCount == 0 || now.Sub(c.lastRelease) > maxDelay {
		for _, channel := range c.deferred {
			Notify(channel)
		}
		c.deferred, c.lastRelease = c.deferred[:0], now
	}
}

// Notify makes channel, which has capacity one, non-empty. It never blocks.
func Notify(channel chan<- struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}
