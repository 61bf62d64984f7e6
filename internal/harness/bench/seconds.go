package bench

import (
	"slices"
	"sync"
	"time"
)

// Second describes the read-write transactions of one progress line.
type Second struct {
	LatencyP99 time.Duration
	MissCount  uint64
}

type secondList struct {
	mutex   sync.Mutex
	seconds []Second
}

func (l *secondList) add(second Second) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.seconds = append(l.seconds, second)
}

// ListSeconds returns the completed seconds since the start of the run, warm-up included.
func (r *Run) ListSeconds() []Second {
	r.seconds.mutex.Lock()
	defer r.seconds.mutex.Unlock()
	return slices.Clone(r.seconds.seconds)
}
