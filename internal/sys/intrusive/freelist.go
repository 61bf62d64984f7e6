package intrusive

const maxFreeCount = 1024

// FreeList recycles values, whose memory is then still in the CPU cache. The zero value is empty.
type FreeList[T any] []*T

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
