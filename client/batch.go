package client

import (
	"slices"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/grpccodec"
)

const (
	// A gRPC message costs about ten times as much CPU as a request inside one, so a busy connection
	// sends one per flush interval. This is the interval of a node that does not report its own.
	defaultFlushInterval = 500 * time.Microsecond
	urgentBatchBytes     = 128 << 10
	// maxQueuedBytes plus the largest request stays below kv.MaxMessageBytes.
	maxQueuedBytes = 32 << 20

	queueSampleInterval = 64
	batchRequestsField  = 1
	requestIDField      = 1
)

// batch is a BatchRequest under construction, in wire format. Callers encode
// their own requests, so that none is referenced after its call has returned.
type batch struct {
	encoded []byte
	// expectedBytes is the capacity with which encoded starts. It follows the recent batches.
	expectedBytes int
	// hasWork is also set for a term probe, which is encoded last.
	hasWork bool
	// isUrgent exempts the batch from the flush interval.
	isUrgent bool

	// observeQueueTime is Config.ObserveQueueTime. sampleTimes is when the sampled requests were added.
	observeQueueTime func(time.Duration)
	sampleTimes      []time.Time
}

// requestBody is a Request in wire format, without its ID.
type requestBody = []byte

// encodeBody overwrites buffer. request.Id must be zero.
func encodeBody(buffer []byte, request *pb.Request) requestBody {
	size := request.SizeVT()
	buffer = slices.Grow(buffer[:0], size)[:size]
	// The generated encoder fails only for message types that Request does not contain.
	_, _ = request.MarshalToSizedBufferVT(buffer)
	return buffer
}

// add copies body. It returns true if the batch became non-empty or urgent.
func (b *batch) add(id uint64, body requestBody, isUrgent bool) bool {
	b.appendTag(batchRequestsField, protowire.BytesType)
	b.encoded = protowire.AppendVarint(b.encoded, uint64(protowire.SizeTag(requestIDField)+protowire.SizeVarint(id)+len(body)))
	b.appendTag(requestIDField, protowire.VarintType)
	b.encoded = append(protowire.AppendVarint(b.encoded, id), body...)
	wasUrgent := b.isUrgent
	b.isUrgent = wasUrgent || isUrgent || len(b.encoded) >= urgentBatchBytes
	if b.observeQueueTime != nil && id%queueSampleInterval == 0 {
		b.sampleTimes = append(b.sampleTimes, time.Now())
	}
	return b.markWork() || b.isUrgent != wasUrgent
}

func (b *batch) appendTag(field protowire.Number, fieldType protowire.Type) {
	if b.encoded == nil {
		b.encoded = (*grpccodec.Buffers.Get(b.expectedBytes))[:0]
	}
	b.encoded = protowire.AppendTag(b.encoded, field, fieldType)
}

// markWork accounts for a request or a term probe.
func (b *batch) markWork() (isFirst bool) {
	isFirst, b.hasWork = !b.hasWork, true
	return isFirst
}

// usesAdvisoryLock identifies requests whose delay would be added to every
// waiter in a lock queue.
func usesAdvisoryLock(request *pb.Request) bool {
	return request.Get.GetLockOwner() != 0 || request.Commit.GetLockOwner() != 0
}

// take returns the encoded batch, or nil if it is empty, and starts a new one.
func (b *batch) take() []byte {
	encoded := b.encoded
	for _, sampleTime := range b.sampleTimes {
		b.observeQueueTime(time.Since(sampleTime))
	}
	expectedBytes := min(max(2*len(encoded), b.expectedBytes-b.expectedBytes/16), 2*urgentBatchBytes)
	*b = batch{observeQueueTime: b.observeQueueTime, sampleTimes: b.sampleTimes[:0], expectedBytes: expectedBytes}
	return encoded
}
