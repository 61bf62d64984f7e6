package gateway

import (
	"time"

	"github.com/jinhai-freight/plimsoll/internal/sys/intrusive"
)

// link makes its owner an element of one list at a time.
type link[T any] intrusive.Node[membership[T]]

type membership[T any] struct {
	list  *list[T]
	owner *T
	// deadline is used by popExpired.
	deadline time.Duration
}

// list is a FIFO queue. The zero value is empty.
type list[T any] struct{ intrusive.List[membership[T]] }

// getList returns the list that element is in, or nil.
func (element *link[T]) getList() *list[T] { return element.Value.list }

// pushBack appends owner, after removing it from the list that element is in.
func (l *list[T]) pushBack(element *link[T], owner *T) {
	element.unlink()
	element.Value.list, element.Value.owner = l, owner
	l.PushBack((*intrusive.Node[membership[T]])(element))
}

// unlink removes element from its list, if it is in one.
func (element *link[T]) unlink() {
	if l := element.Value.list; l != nil {
		l.Remove((*intrusive.Node[membership[T]])(element))
		element.Value.list = nil
	}
}

// peekFront returns the first element of l, which must not be empty.
func (l *list[T]) peekFront() *T { return l.Front().Value.owner }

// peekSecond returns nil unless l has two elements.
func (l *list[T]) peekSecond() *T {
	for node := range l.All {
		if node != l.Front() {
			return node.Value.owner
		}
	}
	return nil
}

// popFront removes and returns the first element of l, which must not be empty.
func (l *list[T]) popFront() *T {
	element := (*link[T])(l.Front())
	element.unlink()
	return element.Value.owner
}

// drain removes the present elements in order and passes each to visit, which
// may append it again.
func (l *list[T]) drain(visit func(*T)) {
	for remaining := l.Len(); remaining > 0 && l.Len() > 0; remaining-- {
		visit(l.popFront())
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
	element.Value.deadline = now + queue.timeout
}

// popExpired removes and returns the first element whose deadline has passed, or nil.
func (l *list[T]) popExpired(now time.Duration) *T {
	if l.Len() == 0 || l.Front().Value.deadline > now {
		return nil
	}
	return l.popFront()
}
