package server

import (
	"sync/atomic"

	"google.golang.org/grpc/mem"
)

// responseBuffer is an encoded response that reports when gRPC has freed it, and whose memory can be released earlier.
// gRPC does not free the messages of a closed connection, and its stopped deadline timers keep them reachable.
type responseBuffer struct {
	// Buffer is nil. It supplies the methods that gRPC calls only on received messages.
	mem.Buffer
	data           atomic.Pointer[[]byte]
	byteCount      int
	referenceCount atomic.Int32
	// freed is closed when referenceCount reaches zero.
	freed chan struct{}
}

func newResponseBuffer(encoded []byte) *responseBuffer {
	buffer := &responseBuffer{byteCount: len(encoded), freed: make(chan struct{})}
	buffer.data.Store(&encoded)
	buffer.Ref()
	return buffer
}

// discardData requires a closed connection, because ReadOnlyData returns zeros afterwards.
func (b *responseBuffer) discardData() { b.data.Store(nil) }

func (b *responseBuffer) ReadOnlyData() []byte {
	if data := b.data.Load(); data != nil {
		return *data
	}
	return make([]byte, b.byteCount)
}

func (b *responseBuffer) Len() int { return b.byteCount }
func (b *responseBuffer) Ref()     { b.referenceCount.Add(1) }

func (b *responseBuffer) Free() {
	if b.referenceCount.Add(-1) == 0 {
		b.data.Store(nil)
		close(b.freed)
	}
}
