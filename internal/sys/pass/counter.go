package pass

import "sync"

// Counter is a Task that counts the passes, so that other goroutines can flush once per pass. A timer
// of their own would add half an interval to every request. The zero value is stopped.
type Counter struct {
	mutex sync.Mutex
	count uint64
	// next is closed by the next pass. It is nil while the Counter is stopped.
	next chan struct{}
}

// Poll implements Task.
func (c *Counter) Poll() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.next != nil {
		close(c.next)
		c.count, c.next = c.count+1, make(chan struct{})
	}
}

// SetRunning tells c whether passes start. Stopping it ends all waits.
func (c *Counter) SetRunning(isRunning bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.next != nil {
		close(c.next)
	}
	if c.next = nil; isRunning {
		c.next = make(chan struct{})
	}
}

// Follower keeps one goroutine's flushes a pass apart.
type Follower struct {
	Counter *Counter
	// lastCount is that of the last flush.
	lastCount uint64
}

// Wait precedes a flush. Unless a pass has ended since the last flush, it waits for one, or until
// it receives from urgent, which may be nil. It returns false at once if no passes run.
func (f *Follower) Wait(urgent <-chan struct{}) bool {
	c := f.Counter
	c.mutex.Lock()
	count, next := c.count, c.next
	c.mutex.Unlock()
	if next == nil {
		return false
	}
	if count == f.lastCount {
		select {
		case <-next:
			count++
		case <-urgent:
		}
	}
	f.lastCount = count
	return true
}
