package bench

import (
	"sync"
	"time"
)

// QueueTimes collects the samples of client.Config.ObserveQueueTime. It is safe for concurrent use.
type QueueTimes struct {
	mutex     sync.Mutex
	histogram Histogram
}

// Observe counts one sample.
func (q *QueueTimes) Observe(duration time.Duration) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.histogram.Add(duration)
}

// take returns the samples since its previous call. q may be nil.
func (q *QueueTimes) take() (taken Histogram) {
	if q != nil {
		q.mutex.Lock()
		defer q.mutex.Unlock()
		taken, q.histogram = q.histogram, Histogram{}
	}
	return taken
}
