package membase

import (
	"bytes"
	"maps"
	"slices"

	"github.com/jinhai-freight/plimsoll/internal/storage"
)

func (b *base) WriteSegment(name string, data []byte) error {
	return b.updateSegments(func(segments map[string][]byte) { segments[name] = bytes.Clone(data) })
}

func (b *base) DeleteSegment(name string) error {
	return b.updateSegments(func(segments map[string][]byte) { delete(segments, name) })
}

func (b *base) ReadSegment(name string) ([]byte, error) {
	segments, err := b.getSegments()
	if err == nil && segments[name] == nil {
		err = storage.ErrNoSegment
	}
	return bytes.Clone(segments[name]), err
}

func (b *base) ListSegments() ([]string, error) {
	segments, err := b.getSegments()
	return slices.Sorted(maps.Keys(segments)), err
}

func (b *base) updateSegments(update func(segments map[string][]byte)) error {
	return b.updateState(func(next *state) {
		next.segments = maps.Collect(maps.All(next.segments))
		update(next.segments)
	})
}

// getSegments returns an immutable map.
func (b *base) getSegments() (map[string][]byte, error) {
	b.engine.mutex.Lock()
	defer b.engine.mutex.Unlock()
	current, err := b.getState()
	if err != nil {
		return nil, err
	}
	return current.segments, nil
}

func (b *base) TryReadSegment(name string) ([]byte, error) { return b.ReadSegment(name) }
