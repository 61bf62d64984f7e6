package intrusive

import "github.com/jinhai-freight/plimsoll/internal/sys/prefetch"

const (
	maxFreeCount = 1024
	// prefetchDistance is the number of calls of Take during which a value is loaded.
	prefetchDistance = 3
)

// FreeList recycles values, and has their memory in the CPU cache when they are taken. The zero value is empty.
type FreeList[T any] []*T

// Take returns the value that was put last, or a new one.
func (l *FreeList[T]) Take() *T {
	last := len(*l) - 1
	if last < 0 {
		return new(T)
	}
	if last >= prefetchDistance {
		prefetch.Value((*l)[last-prefetchDistance])
	}
	value := (*l)[last]
	*l = (*l)[:last]
	return value
}

// Put adds value, which nothing else may refer to, unless the list is full.
func (l *FreeList[T]) Put(value *T) {
	if len(*l) < maxFreeCount {
		*l = append(*l, value)
	}
}
