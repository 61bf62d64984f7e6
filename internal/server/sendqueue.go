package server

import (
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/mem"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/grpccodec"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
)

const (
	// queuedCallBytes is the approximate memory that gRPC keeps for a finished call until it has written the response.
	queuedCallBytes = 4 << 10
	// sweepInterval is the minimum time between two searches for stalled connections.
	sweepInterval = 100 * time.Millisecond
)

var errTooManyUnreadBytes = &pb.Error{Code: pb.Error_THROTTLED, Message: "too many response bytes are waiting to be read by clients"}

// computeUnsentShare returns what each of holderCount streams or connections may leave unsent while limitBytes is exhausted.
func computeUnsentShare(limitBytes, holderCount int64) int64 {
	return min(limitBytes/max(holderCount, 1), minUnsentBytes)
}

// sendBudget bounds the small responses that gRPC has queued and not written. No goroutine waits for them, so no limit on calls
// does. Above limitBytes, a connection beyond its share gets no results of reads, and is closed if it writes no response either.
type sendBudget struct {
	limitBytes int64
	getTime    func() time.Duration

	queuedBytes, queueCount atomic.Int64
	nextSweepTime           atomic.Int64
	// queues maps each clientConnection to its *sendQueue.
	queues sync.Map
}

// clientConnection is implemented by *connlimit.Conn.
type clientConnection interface {
	Close() error
	// IsReleased reports whether the connection is closed.
	IsReleased() bool
}

// sendQueue is one connection's part of a sendBudget.
type sendQueue struct {
	budget *sendBudget
	conn   clientConnection

	mutex       sync.Mutex
	queuedBytes int64
	// progressTime is when the queue was last empty, or gRPC freed one of its messages.
	progressTime time.Duration
	// isRemoved means that the connection is closed. gRPC need not free the messages of a closed one.
	isRemoved bool
}

func (b *sendBudget) getQueue(conn clientConnection) *sendQueue {
	queue, isKnown := b.queues.Load(conn)
	if !isKnown {
		b.maybeSweep()
		if queue, isKnown = b.queues.LoadOrStore(conn, &sendQueue{budget: b, conn: conn}); !isKnown {
			b.queueCount.Add(1)
		}
	}
	return queue.(*sendQueue)
}

func (b *sendBudget) isExhausted() bool { return b.queuedBytes.Load() > b.limitBytes }

// maybeSweep removes the queues of closed connections and, while the budget is exhausted, closes the stalled ones.
func (b *sendBudget) maybeSweep() {
	now, dueTime := b.getTime(), b.nextSweepTime.Load()
	if int64(now) < dueTime || !b.nextSweepTime.CompareAndSwap(dueTime, int64(now+sweepInterval)) {
		return
	}
	for _, value := range b.queues.Range {
		if queue := value.(*sendQueue); queue.conn.IsReleased() {
			queue.remove()
		}
	}
	for _, value := range b.queues.Range {
		if queue := value.(*sendQueue); b.isExhausted() && queue.isStalled(now) {
			queue.conn.Close()
			queue.remove()
		}
	}
}

// isFull reports whether the results of reads must be replaced by errTooManyUnreadBytes.
func (q *sendQueue) isFull() bool {
	if !q.budget.isExhausted() {
		return false
	}
	q.budget.maybeSweep()
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.budget.isExhausted() && q.exceedsShareLocked()
}

func (q *sendQueue) exceedsShareLocked() bool {
	return q.queuedBytes > computeUnsentShare(q.budget.limitBytes, q.budget.queueCount.Load())
}

func (q *sendQueue) isStalled(now time.Duration) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.exceedsShareLocked() && now-q.progressTime >= timing.OverloadedSendTimeout
}

func (q *sendQueue) remove() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if !q.isRemoved {
		q.budget.queues.Delete(q.conn)
		q.budget.queueCount.Add(-1)
		q.budget.queuedBytes.Add(-q.queuedBytes)
		q.queuedBytes, q.isRemoved = 0, true
	}
}

// addBytes takes a negative byteCount for a message that gRPC has freed.
func (q *sendQueue) addBytes(byteCount int64) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.isRemoved {
		return
	}
	if q.queuedBytes == 0 || byteCount < 0 {
		q.progressTime = q.budget.getTime()
	}
	q.queuedBytes += byteCount
	q.budget.queuedBytes.Add(byteCount)
}

// encodeMessage returns message in a buffer that counts, with overheadBytes, until it is freed.
func (q *sendQueue) encodeMessage(message sizedMessage, overheadBytes int) (*queuedMessage, error) {
	encoded := grpccodec.Buffers.Get(message.SizeVT())
	queued := &queuedMessage{queue: q, byteCount: int64(cap(*encoded) + overheadBytes)}
	q.addBytes(queued.byteCount)
	if q.budget.isExhausted() {
		q.budget.maybeSweep()
	}
	if _, err := message.MarshalToSizedBufferVT(*encoded); err != nil {
		queued.Put(encoded)
		return nil, err
	}
	queued.buffer = mem.NewBuffer(encoded, queued)
	return queued, nil
}

// queuedMessage is a mem.BufferPool for one buffer of a sendQueue.
type queuedMessage struct {
	queue      *sendQueue
	buffer     mem.Buffer
	byteCount  int64
	isReleased atomic.Bool
}

// send passes the buffer to gRPC. If stream is reset during the call, gRPC can drop the buffer without freeing it.
func (m *queuedMessage) send(stream grpc.ServerStream) error {
	err := stream.SendMsg(grpccodec.Encoded{m.buffer})
	if stream.Context().Err() != nil {
		m.releaseBytes()
	}
	return err
}

// releaseBytes subtracts byteCount from the queue at most once.
func (m *queuedMessage) releaseBytes() {
	if !m.isReleased.Swap(true) {
		m.queue.addBytes(-m.byteCount)
	}
}

func (*queuedMessage) Get(length int) *[]byte { return grpccodec.Buffers.Get(length) }

func (m *queuedMessage) Put(buffer *[]byte) {
	m.releaseBytes()
	grpccodec.Buffers.Put(buffer)
}
