// Package connlimit bounds the connections of a listener.
//
// A connection is unconfirmed until its peer has authenticated. At the limit, a new
// connection replaces the oldest unconfirmed one, so idle sockets lock nobody out.
package connlimit

import (
	"container/list"
	"io"
	"sync"
	"sync/atomic"
)

// Limiter counts connections. It is safe for concurrent use.
type Limiter struct {
	mutex           sync.Mutex
	count, maxCount int
	// unconfirmed holds a *Slot per connection, the oldest first.
	unconfirmed list.List
}

// Slot is one connection's share of a Limiter.
type Slot struct {
	limiter *Limiter
	socket  io.Closer
	element *list.Element
	// isConfirmed lets Confirm skip the mutex.
	isConfirmed atomic.Bool
	isReleased  bool
}

// NewLimiter returns a Limiter for maxCount connections.
func NewLimiter(maxCount int) *Limiter { return &Limiter{maxCount: maxCount} }

// Admit returns a slot for socket. If all slots are confirmed, it closes socket and returns nil.
func (l *Limiter) Admit(socket io.Closer) *Slot {
	slot := &Slot{limiter: l, socket: socket}
	var evicted *Slot
	l.mutex.Lock()
	slot.element = l.unconfirmed.PushBack(slot)
	if l.count++; l.count > l.maxCount {
		evicted = l.unconfirmed.Front().Value.(*Slot)
		evicted.releaseLocked()
	}
	l.mutex.Unlock()
	if evicted != nil {
		evicted.socket.Close()
	}
	if evicted == slot {
		return nil
	}
	return slot
}

// Confirm protects the connection from eviction.
func (s *Slot) Confirm() {
	if s.isConfirmed.Load() {
		return
	}
	s.limiter.mutex.Lock()
	defer s.limiter.mutex.Unlock()
	s.limiter.unconfirmed.Remove(s.element)
	s.isConfirmed.Store(true)
}

// Unconfirm reverses Confirm.
func (s *Slot) Unconfirm() {
	s.limiter.mutex.Lock()
	defer s.limiter.mutex.Unlock()
	if s.isConfirmed.Swap(false) && !s.isReleased {
		s.element = s.limiter.unconfirmed.PushFront(s)
	}
}

// IsReleased reports whether the connection was closed or evicted.
func (s *Slot) IsReleased() bool {
	s.limiter.mutex.Lock()
	defer s.limiter.mutex.Unlock()
	return s.isReleased
}

// Release frees the slot. It may be called repeatedly.
func (s *Slot) Release() {
	s.limiter.mutex.Lock()
	defer s.limiter.mutex.Unlock()
	s.releaseLocked()
}

func (s *Slot) releaseLocked() {
	if !s.isReleased {
		s.limiter.unconfirmed.Remove(s.element)
		s.isReleased, s.limiter.count = true, s.limiter.count-1
	}
}
