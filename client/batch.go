package client

import (
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/encoding/protowire"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
)

// A gRPC message costs about ten times as much CPU as a request inside one. A
// batch is therefore held back until it has 1/batchDivisor of the connection's
// pending requests. By Little's law that adds about the same fraction to their
// latency, and nothing at light load.
const (
	batchDivisor    = 8
	maxBatchDelay   = time.Millisecond
	readyBatchCount = 128
	readyBatchBytes = 128 << 10
	// maxQueuedBytes plus the largest request stays below kv.MaxMessageBytes.
	maxQueuedBytes = 32 << 20

	// batchesPerSecond is shared by a client's connections. With 36 busy ones, each sends every 5 ms.
	batchesPerSecond = 7_000
	// With fewer pending calls, a connection is exempt: the limit would cap the rate of sequential callers.
	minLimitedCallCount = 8

	batchRequestsField = 1
)

// batch is a BatchRequest under construction, in wire format. Callers encode
// their own requests, so that none is referenced after its call has returned.
type batch struct {
	encoded      []byte
	requestCount int
	// ready means that the batch should be sent without further delay.
	ready bool
	// isUrgent exempts the batch from batchesPerSecond.
	isUrgent bool
}

// add encodes request. It returns true if the batch became non-empty or ready.
func (b *batch) add(request *pb.Request, pendingCount int) bool {
	size := request.SizeVT()
	b.appendTag(batchRequestsField, protowire.BytesType)
	b.encoded = protowire.AppendVarint(b.encoded, uint64(size))
	b.encoded = slices.Grow(b.encoded, size)[:len(b.encoded)+size]
	// The generated encoder fails only for message types that Request does not contain.
	_, _ = request.MarshalToSizedBufferVT(b.encoded)
	b.isUrgent = b.isUrgent || usesAdvisoryLock(request) || len(b.encoded) >= readyBatchBytes
	return b.countRequest(pendingCount)
}

func (b *batch) appendTag(field protowire.Number, fieldType protowire.Type) {
	if b.encoded == nil {
		b.encoded = (*batchBuffers.Get(0))[:0]
	}
	b.encoded = protowire.AppendTag(b.encoded, field, fieldType)
}

// countRequest accounts for a request or a term probe, and returns what add does.
func (b *batch) countRequest(pendingCount int) bool {
	b.requestCount++
	wasReady := b.ready
	b.ready = wasReady || b.isUrgent || b.requestCount >= min(pendingCount/batchDivisor, readyBatchCount)
	return b.requestCount == 1 || b.ready != wasReady
}

// usesAdvisoryLock identifies requests whose delay would be added to every
// waiter in a lock queue.
func usesAdvisoryLock(request *pb.Request) bool {
	return request.Get.GetLockOwner() != 0 || request.Commit.GetLockOwner() != 0
}

// take returns the encoded batch, or nil if it is empty, and starts a new one.
func (b *batch) take() mem.Buffer {
	encoded := b.encoded
	*b = batch{}
	if encoded == nil {
		return nil
	}
	return mem.NewBuffer(&encoded, &batchBuffers)
}

// bufferPool is a mem.BufferPool that, unlike gRPC's own, does not zero buffers.
type bufferPool struct{ pool sync.Pool }

var batchBuffers bufferPool

// Get returns a buffer of the given length with undefined contents.
func (p *bufferPool) Get(length int) *[]byte {
	const minCapacity = 4 << 10
	if buffer, found := p.pool.Get().(*[]byte); found && cap(*buffer) >= length {
		*buffer = (*buffer)[:length]
		return buffer
	}
	return new(make([]byte, length, max(length, minCapacity)))
}

// Put recycles buffer, unless an unusually large request has grown it.
func (p *bufferPool) Put(buffer *[]byte) {
	if cap(*buffer) <= 4*readyBatchBytes {
		p.pool.Put(buffer)
	}
}
