package intrusive

import "github.com/jinhai-freight/plimsoll/internal/sys/prefetch"

const maxFreeCount = 1024

// FreeList recycles values. The zero value is empty.
type FreeList[T any] []*T

// Prefetch precedes count calls of Take.
func (l *FreeList[T]) Prefetch(count int) {
	for _, value := range (*l)[max(len(*l)-count, 0):] {
		prefetch.Value(value)
	}
}

// Take returns the value that was put last, or a new one.
func (l *FreeList[T]) Take() *T {
	last := len(*l) - 1
	if last < 0 {
		return new(T)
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
