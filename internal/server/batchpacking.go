package server

import (
	"encoding/binary"
	"sync"

	"google.golang.org/protobuf/encoding/protowire"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
)

// The goroutine that has the result of a commit or of a direct read encodes it at once, while it is in the CPU cache.
// A stream queues only those bytes, so the gateway and the workers can reuse their memory.

const (
	batchResponsesField = 1
	// packedChunkBytes is the memory that a stream allocates, and is charged, at once.
	packedChunkBytes = 8 << 10
	// maxPackedResponseBytes bounds the element of BatchResponse.responses that is encoded by a worker.
	maxPackedResponseBytes = 2 << 10
	// maxReadOverheadBytes bounds such an element without its value and its voters.
	maxReadOverheadBytes = 256
)

// packedResponses is a part of a BatchResponse in wire format.
type packedResponses struct {
	encoded []byte
	count   int
}

var packedChunkPool = sync.Pool{New: func() any { return &packedResponses{encoded: make([]byte, 0, packedChunkBytes)} }}

// hasRoom returns false for a nil chunk.
func (p *packedResponses) hasRoom(byteCount int) bool {
	return p != nil && len(p.encoded)+byteCount <= cap(p.encoded)
}

// appendResponse encodes response, which takes at most maxBytes with its tag and its length. buffer must have the capacity for that many.
func appendResponse(buffer []byte, response *pb.Response, maxBytes int) []byte {
	// The generated code writes from the end, and so needs no pass for the sizes. It fails only for types that a Response does not contain.
	free := buffer[len(buffer) : len(buffer)+maxBytes]
	length, _ := response.MarshalToSizedBufferVT(free)
	buffer = binary.AppendUvarint(protowire.AppendTag(buffer, batchResponsesField, protowire.BytesType), uint64(length))
	return append(buffer, free[maxBytes-length:]...)
}

// release returns a chunk to packedChunkPool.
func (p *packedResponses) release() {
	p.encoded, p.count = p.encoded[:0], 0
	packedChunkPool.Put(p)
}

// stageCommit adds the response to a commit that has no error to the staged ones. It runs on the gateway's loop.
func (b *batchStream) stageCommit(response *pb.Response) {
	const envelopeBytes = 32
	maxBytes := response.Commit.SizeVT() + envelopeBytes
	if !b.stagedChunk.hasRoom(maxBytes) {
		b.staged, b.stagedChunk = appendChunk(b.staged)
	}
	chunk := b.stagedChunk
	chunk.encoded, chunk.count = appendResponse(chunk.encoded, response, maxBytes), chunk.count+1
}

// appendChunk adds an element for packed responses, and returns its empty chunk.
func appendChunk(elements []sizedResponse) ([]sizedResponse, *packedResponses) {
	chunk := packedChunkPool.Get().(*packedResponses)
	return append(elements, sizedResponse{packed: chunk, byteCount: packedChunkBytes}), chunk
}

// ReplyWithValue implements gateway.ReadSink.
func (b *batchStream) ReplyWithValue(response *pb.Response) {
	maxBytes := len(response.Get.Values[0].Value) + len(response.Get.Voters)*binary.MaxVarintLen64 + maxReadOverheadBytes
	if maxBytes <= maxPackedResponseBytes {
		var buffer [maxPackedResponseBytes]byte
		if b.tryPublishResult(appendResponse(buffer[:0], response, maxBytes)) {
			return
		}
	}
	b.publish([]sizedResponse{measureResponse(response.CloneVT())})
}

// tryPublishResult copies the encoded result of a read to the sender's queue. It returns false if the client may be too far behind for that.
func (b *batchStream) tryPublishResult(encoded []byte) bool {
	if b.stream.sendQueue.isFull() {
		return false
	}
	b.mutex.Lock()
	wasEmpty := len(b.ready) == 0
	hasRoom := b.tryMergeLocked(encoded, 1)
	if !hasRoom && !b.isClosed && b.hasRoomLocked(sizedResponse{byteCount: packedChunkBytes}, 0) {
		if wasEmpty {
			b.sampleTime = b.frontend.runtime.Now()
		}
		b.ready, b.readyChunk = appendChunk(b.ready)
		b.unsentBytes += packedChunkBytes
		b.account.addBytes(packedChunkBytes)
		hasRoom = b.tryMergeLocked(encoded, 1)
	}
	b.mutex.Unlock()
	if hasRoom && wasEmpty {
		b.wakeSender()
	}
	return hasRoom
}

// tryMergeLocked copies count encoded responses into b.readyChunk, if that has room. It is charged already.
func (b *batchStream) tryMergeLocked(encoded []byte, count int) bool {
	chunk := b.readyChunk
	if !chunk.hasRoom(len(encoded)) {
		return false
	}
	chunk.encoded, chunk.count = append(chunk.encoded, encoded...), chunk.count+count
	return true
}

// outgoingBatch is a BatchResponse, some of whose responses are encoded already. It implements sizedMessage.
type outgoingBatch struct {
	pb.BatchResponse
	chunks []*packedResponses
}

// add returns the number of responses in element, and their encoded size.
func (m *outgoingBatch) add(element sizedResponse) (count, encodedBytes int) {
	if element.packed == nil {
		m.Responses = append(m.Responses, element.response)
		return 1, element.byteCount - messageOverheadBytes
	}
	m.chunks = append(m.chunks, element.packed)
	return element.packed.count, len(element.packed.encoded)
}

// removeResponses releases the chunks.
func (m *outgoingBatch) removeResponses() {
	for _, chunk := range m.chunks {
		chunk.release()
	}
	clear(m.chunks)
	clear(m.Responses)
	m.chunks, m.Responses = m.chunks[:0], m.Responses[:0]
}

// SizeVT implements sizedMessage.
func (m *outgoingBatch) SizeVT() int {
	size := m.BatchResponse.SizeVT()
	for _, chunk := range m.chunks {
		size += len(chunk.encoded)
	}
	return size
}

// MarshalToSizedBufferVT implements sizedMessage. The length of buffer must be the result of SizeVT.
func (m *outgoingBatch) MarshalToSizedBufferVT(buffer []byte) (int, error) {
	packedBytes := 0
	for _, chunk := range m.chunks {
		packedBytes += copy(buffer[packedBytes:], chunk.encoded)
	}
	length, err := m.BatchResponse.MarshalToSizedBufferVT(buffer)
	return packedBytes + length, err
}

// MarshalVT implements sizedMessage.
func (m *outgoingBatch) MarshalVT() ([]byte, error) {
	buffer := make([]byte, m.SizeVT())
	_, err := m.MarshalToSizedBufferVT(buffer)
	return buffer, err
}
