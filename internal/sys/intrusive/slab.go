package intrusive

const slabLength = 32

// Slab allocates small values in groups, which costs one allocation's cache misses for all of them.
// A value retains its group, so it must be short-lived and refer to little memory. The zero value is ready.
type Slab[T any] []T

// Allocate returns length adjacent zero values.
func (s *Slab[T]) Allocate(length int) []T {
	if length > len(*s) {
		*s = make([]T, max(length, slabLength))
	}
	values := (*s)[:length:length]
	*s = (*s)[length:]
	return values
}
