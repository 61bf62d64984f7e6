package faults

import (
	"sync"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/storage/wal"
)

// Log is a wal.Log whose writes can be delayed or stalled. It adds nothing to
// Append: while a fault is set, it keeps a barrier in the log's queue whose done
// callback blocks the writer goroutine, as a slow fsync would.
type Log struct {
	wal.Log

	mutex sync.Mutex
	set   Set
	// changed is closed when set is replaced.
	changed       chan struct{}
	barrierQueued bool
	// blockedSince is zero unless the barrier is blocking the writer.
	blockedSince time.Time
}

// WrapLog returns log without faults.
func WrapLog(log wal.Log) *Log { return &Log{Log: log, changed: make(chan struct{})} }

// SetFaults replaces the log's faults. Clear them before closing the log.
func (l *Log) SetFaults(set Set) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.set = set
	close(l.changed)
	l.changed = make(chan struct{})
	l.maybeQueueBarrier()
}

func (l *Log) maybeQueueBarrier() {
	if !l.barrierQueued && (l.set.LogStalled || l.set.LogDelayMilliseconds > 0) {
		l.barrierQueued = true
		l.Append(wal.Batch{}, l.blockWriter)
	}
}

func (l *Log) blockWriter() {
	l.mutex.Lock()
	set, changed := l.set, l.changed
	l.blockedSince = time.Now()
	l.mutex.Unlock()

	var delay <-chan time.Time
	if !set.LogStalled {
		delay = time.After(time.Duration(set.LogDelayMilliseconds) * time.Millisecond)
	}
	select {
	case <-delay:
	case <-changed:
	}

	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.blockedSince, l.barrierQueued = time.Time{}, false
	l.maybeQueueBarrier()
}

// GetStats implements wal.Log.
func (l *Log) GetStats() wal.Stats {
	stats := l.Log.GetStats()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if !l.blockedSince.IsZero() {
		stats.SyncStall = time.Since(l.blockedSince)
	}
	stats.LowSpace = stats.LowSpace || l.set.LowDiskSpace
	return stats
}
