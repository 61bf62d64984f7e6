// Package intrusive has a doubly linked list whose nodes the caller allocates,
// usually as fields. That avoids the allocation per element of container/list.
package intrusive

import "github.com/jinhai-freight/plimsoll/internal/sys/prefetch"

// Node is an element of at most one List. It must not move while it is in one.
type Node[T any] struct {
	previous, next *Node[T]
	Value          T
}

// PrefetchNeighbors precedes the removal of n.
func (n *Node[T]) PrefetchNeighbors() {
	prefetch.Value(n.previous)
	prefetch.Value(n.next)
}

// List keeps nodes in the order of their insertion. The zero value is empty.
type List[T any] struct {
	front, back *Node[T]
	length      int
}

// Len returns the number of nodes.
func (l *List[T]) Len() int { return l.length }

// Front returns the oldest node, or nil.
func (l *List[T]) Front() *Node[T] { return l.front }

// PushBack appends node, which must be in no list.
func (l *List[T]) PushBack(node *Node[T]) {
	if node.previous = l.back; l.back != nil {
		l.back.next = node
	} else {
		l.front = node
	}
	l.back, l.length = node, l.length+1
}

// Remove unlinks node, which must be in l.
func (l *List[T]) Remove(node *Node[T]) {
	if node.previous != nil {
		node.previous.next = node.next
	} else {
		l.front = node.next
	}
	if node.next != nil {
		node.next.previous = node.previous
	} else {
		l.back = node.previous
	}
	node.previous, node.next, l.length = nil, nil, l.length-1
}

// All yields the nodes from the oldest to the newest. The loop may remove the current one.
func (l *List[T]) All(yield func(*Node[T]) bool) {
	for node := l.front; node != nil; {
		next := node.next
		if !yield(node) {
			return
		}
		node = next
	}
}

// Backward yields the nodes from the newest to the oldest.
func (l *List[T]) Backward(yield func(*Node[T]) bool) {
	for node := l.back; node != nil && yield(node); {
		node = node.previous
	}
}
