package storage

import "slices"

// chunkLength makes a chunk of versions about 50 kB.
const chunkLength = 1024

// chunkedQueue is a first-in, first-out queue with random access. A slice would be copied as
// it grows or is trimmed, which for a hot key's million versions stalls the event loop.
type chunkedQueue[Element any] struct {
	// Every chunk but the last has chunkLength elements.
	chunks [][]Element
	// The queue starts at chunks[0][start].
	start, length int
}

func (q *chunkedQueue[Element]) getElement(index int) *Element {
	position := uint(q.start + index)
	return &q.chunks[position/chunkLength][position%chunkLength]
}

func (q *chunkedQueue[Element]) append(element Element) {
	switch {
	case len(q.chunks) == 0:
		// The first chunk grows on demand, so that an idle replica holds little.
		q.chunks = append(q.chunks, nil)
	case len(q.chunks[len(q.chunks)-1]) == chunkLength:
		q.chunks = append(q.chunks, make([]Element, 0, chunkLength))
	}
	last := &q.chunks[len(q.chunks)-1]
	*last, q.length = append(*last, element), q.length+1
}

// dropPrefix removes the first count elements.
func (q *chunkedQueue[Element]) dropPrefix(count int) {
	if count == q.length {
		*q = chunkedQueue[Element]{}
		return
	}
	position := q.start + count
	q.chunks, q.start, q.length = slices.Delete(q.chunks, 0, position/chunkLength), position%chunkLength, q.length-count
}
