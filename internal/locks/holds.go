package locks

import "github.com/jinhai-freight/plimsoll/internal/kv"

// hold is a holder's element of one holdList.
type hold[H Holder] struct {
	previous, next *hold[H]
	holder         H
	// lock is nil in the list of all holders.
	lock    *keyLock[H]
	operand kv.Operand // if additive
	mode    mode
}

// holdList keeps holds in the order of acquisition. A hot key has thousands,
// released in any order, so a release must not search. See journal/hot-shard.md.
type holdList[H Holder] struct {
	oldest, newest *hold[H]
	count          int
}

func (l *holdList[H]) add(h *hold[H]) {
	if h.previous = l.newest; l.newest != nil {
		l.newest.next = h
	} else {
		l.oldest = h
	}
	l.newest, l.count = h, l.count+1
}

// remove unlinks and clears h, which must be in l.
func (l *holdList[H]) remove(h *hold[H]) {
	if h.previous != nil {
		h.previous.next = h.next
	} else {
		l.oldest = h.next
	}
	if h.next != nil {
		h.next.previous = h.previous
	} else {
		l.newest = h.previous
	}
	*h, l.count = hold[H]{}, l.count-1
}

// iterateBackward yields the holds from the newest to the oldest.
func (l *holdList[H]) iterateBackward(yield func(*hold[H]) bool) {
	for h := l.newest; h != nil && yield(h); {
		h = h.previous
	}
}

// iterateForward yields the holds from the oldest to the newest.
func (l *holdList[H]) iterateForward(yield func(*hold[H]) bool) {
	for h := l.oldest; h != nil && yield(h); {
		h = h.next
	}
}

// freeList recycles values, whose memory is then still in the CPU cache.
type freeList[T any] []*T

func (l *freeList[T]) take() *T {
	last := len(*l) - 1
	if last < 0 {
		return new(T)
	}
	value := (*l)[last]
	*l = (*l)[:last]
	return value
}

func (l *freeList[T]) put(value *T) {
	const maxFreeCount = 1024
	if len(*l) < maxFreeCount {
		*l = append(*l, value)
	}
}
