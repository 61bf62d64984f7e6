package planning

import "github.com/jinhai-freight/plimsoll/internal/base/wire"

const (
	// maxBlockBytes is the largest size class of Go's allocator, which takes a new span for every 8 KiB of small objects.
	maxBlockBytes = 32 << 10
	// A prepare takes about as many bytes in memory as its share of an ordinary request.
	prepareBytes = 400
)

// Arena lets the plans of one message's requests share a few allocations. It never reuses memory, and a prepare
// retains its neighbors, as it does the message. The zero value and a nil pointer allocate for each plan.
type Arena struct {
	bytes    block[byte]
	prepares block[wire.Prepare]
}

// Reset drops the current blocks, and sizes the next ones for requests whose encodings take messageBytes.
func (a *Arena) Reset(messageBytes int) {
	a.bytes = block[byte]{expectedCount: messageBytes, maxCount: maxBlockBytes}
	a.prepares = block[wire.Prepare]{expectedCount: messageBytes / prepareBytes, maxCount: maxBlockBytes / prepareBytes}
}

func (a *Arena) allocateBytes(count int) []byte {
	if a == nil {
		return make([]byte, count)
	}
	return a.bytes.allocate(count)
}

// allocatePrepares keeps those of a large request apart, so that no small one retains its mutations.
func (a *Arena) allocatePrepares(count, mutationBytes int) []wire.Prepare {
	if a == nil || mutationBytes > maxBlockBytes {
		return make([]wire.Prepare, count)
	}
	return a.prepares.allocate(count)
}

// block hands out the elements of one allocation at a time.
type block[Element any] struct {
	unused []Element
	// expectedCount elements will probably still be requested. An allocation has up to maxCount of them.
	expectedCount, maxCount int
}

// allocate returns count zero elements.
func (b *block[Element]) allocate(count int) (elements []Element) {
	switch blockCount := min(b.expectedCount, b.maxCount); {
	case count <= len(b.unused):
	case count > blockCount/4:
		b.expectedCount -= count
		return make([]Element, count)
	default:
		b.unused = make([]Element, blockCount)
	}
	elements, b.unused, b.expectedCount = b.unused[:count:count], b.unused[count:], b.expectedCount-count
	return elements
}
