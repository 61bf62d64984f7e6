package gateway

import "time"

// link makes its owner an element of one list at a time. Embedding links avoids
// the allocation per element of container/list.
type link[T any] struct {
	previous, next *link[T]
	list           *list[T]
	owner          *T
	// deadline is used by timeoutQueue.
	deadline time.Duration
}

// list is a doubly linked FIFO queue. The zero value is empty.
type list[T any] struct {
	front, back *link[T]
	length      int
}

// pushBack appends owner, after removing it from the list that element is in.
func (l *list[T]) pushBack(element *link[T], owner *T) {
	element.unlink()
	element.list, element.owner, element.previous = l, owner, l.back
	if l.back != nil {
		l.back.next = element
	} else {
		l.front = element
	}
	l.back = element
	l.length++
}

// unlink removes element from its list, if it is in one.
func (element *link[T]) unlink() {
	l := element.list
	if l == nil {
		return
	}
	if element.previous != nil {
		element.previous.next = element.next
	} else {
		l.front = element.next
	}
	if element.next != nil {
		element.next.previous = element.previous
	} else {
		l.back = element.previous
	}
	l.length--
	element.list, element.previous, element.next = nil, nil, nil
}

// drain removes the present elements in order and passes each to visit, which
// may append it again.
func (l *list[T]) drain(visit func(*T)) {
	for remaining := l.length; remaining > 0 && l.front != nil; remaining-- {
		element := l.front
		element.unlink()
		visit(element.owner)
	}
}

// timeoutQueue is a list whose elements all have the same timeout. It is
// therefore ordered by deadline, and needs neither timers nor scans.
type timeoutQueue[T any] struct {
	list[T]
	timeout time.Duration
}

// schedule appends owner with a deadline one timeout after now.
func (queue *timeoutQueue[T]) schedule(element *link[T], owner *T, now time.Duration) {
	queue.pushBack(element, owner)
	element.deadline = now + queue.timeout
}

// popExpired removes and returns the first element whose deadline has passed, or nil.
func (l *list[T]) popExpired(now time.Duration) *T {
	element := l.front
	if element == nil || element.deadline > now {
		return nil
	}
	element.unlink()
	return element.owner
}
