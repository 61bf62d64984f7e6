package server

import (
	"cmp"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/flush"
	"github.com/jinhai-freight/plimsoll/internal/base/grpccodec"
	"github.com/jinhai-freight/plimsoll/internal/base/stagetime"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/gateway"
	"github.com/jinhai-freight/plimsoll/internal/sys/wakeup"
)

// Limits of one stream.
const (
	// Above pauseUnsentBytes of unsent responses, no more requests are read.
	pauseUnsentBytes = 32 << 20
	// minUnsentBytes, or less if there are many streams, replaces pauseUnsentBytes while the caller's share is used up.
	minUnsentBytes = 256 << 10
	// Above maxUnsentBytes, or half of the node's budget, the results of reads are replaced by THROTTLED errors.
	maxUnsentBytes = 128 << 20

	// A BatchResponse ends with the response that takes it to this size.
	targetResponseBytes = 1 << 20
	// A send that takes blockedSendDelay counts as blocked.
	blockedSendDelay = 10 * time.Millisecond
)

// sizedResponse is a response, or else a chunk of packed ones, with the memory that it is charged.
type sizedResponse struct {
	response  *pb.Response
	packed    *packedResponses
	byteCount int
}

// detach replaces the response by a copy, unless it is larger than a small request's message. A response is part
// of its gateway.Call, which retains the request's plan and its whole message, and only the response is charged.
func (r *sizedResponse) detach() {
	if r.response != nil && r.byteCount <= streamWindowBytes {
		r.response = r.response.CloneVT()
	}
}

// batchStream serves one Batch call with two goroutines. The receiver validates
// requests and posts them to the gateway; the sender encodes whatever responses
// have accumulated, so messages grow with the load.
type batchStream struct {
	frontend *frontend
	stream   *limitedStream
	caller   *caller
	account  *responseAccount
	// These belong to the receiver.
	decoder grpccodec.RequestDecoder
	slots   gateway.SlotCache

	// unansweredCount counts the requests that were read and whose response is not yet sent.
	unansweredCount atomic.Int64
	termProbes      termProbes
	// hasProgress is set while BatchResponse.IsReceiving is due.
	hasProgress atomic.Bool
	// isFinishing is set once the stream may end with its last response.
	isFinishing atomic.Bool
	// These have capacity one. urgentWakeup ends the sender's wait for the flush interval.
	senderWakeup, urgentWakeup, receiverWakeup chan struct{}

	// blockedSendTimer belongs to the sender, and runs during each send.
	blockedSendTimer *time.Timer

	// largeSendMutex is held until gRPC has freed a large message. No such send starts once isEnding is set.
	largeSendMutex sync.Mutex
	isEnding       atomic.Bool

	// staged holds the responses of the gateway's current batch, and belongs to its loop.
	staged        []sizedResponse
	publishStaged func()
	// stagedChunk and readyChunk are the last chunks of staged and ready, or nil. Further packed responses go there.
	stagedChunk *packedResponses

	mutex      sync.Mutex
	ready      []sizedResponse
	readyChunk *packedResponses
	// sampleTime is when a random element of ready was added.
	sampleTime  time.Duration
	unsentBytes int
	isClosed    bool
	// isSendBlocked is set by blockedSendTimer, and means that all elements of ready are detached.
	isSendBlocked bool
}

func (f *frontend) serveBatch(stream *limitedStream) error {
	b := &batchStream{
		frontend: f, stream: stream, caller: getCaller(stream.Context()), account: f.getResponseAccount(stream.Context()),
		senderWakeup: make(chan struct{}, 1), urgentWakeup: make(chan struct{}, 1), receiverWakeup: make(chan struct{}, 1),
	}
	b.publishStaged = func() {
		b.publish(b.staged)
		clear(b.staged)
		b.staged, b.stagedChunk = b.staged[:0], nil
	}
	stream.onProgress = func() {
		b.hasProgress.Store(true)
		b.wakeSender()
	}
	f.mutex.Lock()
	f.streams[b] = struct{}{}
	f.mutex.Unlock()
	f.streamCount.Add(1)
	defer f.streamCount.Add(-1)
	defer b.close()
	defer b.waitForLargeSend()
	return stripDetails(b.run())
}

// waitForLargeSend keeps the call open while gRPC holds a large message, so that the message stays in unsentBytes and its
// transfer timeout can close the connection. Ending the call would not free it: gRPC queues the trailers behind it.
func (b *batchStream) waitForLargeSend() {
	b.isEnding.Store(true)
	b.largeSendMutex.Lock()
	defer b.largeSendMutex.Unlock()
}

// run returns when the stream must end. That cancels the stream's context, which
// unblocks the receiver and the sender.
func (b *batchStream) run() error {
	stalled := time.NewTimer(timing.StreamSendTimeout)
	stalled.Stop()
	receiverResult, senderResult := make(chan error, 1), make(chan error, 1)
	go func() { receiverResult <- b.receiveRequests() }()
	go func() { senderResult <- b.sendResponses(stalled) }()
	var finalError error
	for stopping := b.frontend.stopping; ; {
		select {
		case err := <-receiverResult:
			if !errors.Is(err, io.EOF) {
				return err
			}
		case <-stopping:
			stopping, finalError = nil, errStopping
		case err := <-senderResult:
			if err == nil {
				err = finalError
			}
			return err
		case <-stalled.C:
			return status.Errorf(codes.ResourceExhausted, "the client has read no response for over %s", timing.StreamSendTimeout)
		}
		b.isFinishing.Store(true)
		b.wakeSender()
	}
}

func (b *batchStream) close() {
	b.frontend.mutex.Lock()
	delete(b.frontend.streams, b)
	b.frontend.mutex.Unlock()
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.account.addBytes(-b.unsentBytes)
	b.ready, b.readyChunk, b.unsentBytes, b.isClosed = nil, nil, 0, true
}

// exceedsShareLocked reports whether the caller has used up its share of the budget, and the stream has more than its own.
func (b *batchStream) exceedsShareLocked() bool {
	f := b.frontend
	return int64(b.unsentBytes) > computeUnsentShare(f.sends.limitBytes, f.streamCount.Load()) && f.responses.getPercent(b.account.usage, 0) >= 100
}

func (b *batchStream) isClientBehind() bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.unsentBytes > pauseUnsentBytes || b.exceedsShareLocked()
}

// computeProgressTimeout adds the transfer time of unsentBytes at the minimum rate, because only a complete message shows progress.
func (b *batchStream) computeProgressTimeout() time.Duration {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return timing.OverloadedSendTimeout + computeTransferTime(b.unsentBytes)
}

// computeTransferTime returns how long byteCount bytes take at the minimum rate.
func computeTransferTime(byteCount int) time.Duration {
	return timing.TransferChunkTimeout / transferChunkBytes * time.Duration(byteCount)
}

// waitForClient blocks while the client is behind with reading responses. Meanwhile gRPC buffers up to streamWindowBytes
// of requests. If the windows of all paused streams exceed half of the budget for responses, the stream must make progress.
func (b *batchStream) waitForClient(ctx context.Context) error {
	pausedCount := b.frontend.pausedStreamCount.Add(1)
	defer b.frontend.pausedStreamCount.Add(-1)
	for ; b.isClientBehind(); pausedCount = b.frontend.pausedStreamCount.Load() {
		var timeout <-chan time.Time
		progressTimeout := b.computeProgressTimeout()
		if pausedCount*streamWindowBytes > b.frontend.responses.limitBytes/2 {
			timeout = time.After(progressTimeout)
		}
		select {
		case <-b.receiverWakeup:
		case <-timeout:
			return status.Errorf(codes.ResourceExhausted, "the node is overloaded, and the client has read no response for %s", progressTimeout.Round(time.Second))
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// answerDirectly returns the response to a request that does not go to the gateway, or nil.
func (b *batchStream) answerDirectly(request *pb.Request) *pb.Response {
	if failure := b.caller.authorizeRequest(request); failure != nil {
		return &pb.Response{Id: request.Id, Error: failure}
	}
	if b.isFinishing.Load() {
		return &pb.Response{Id: request.Id, Error: adaptRefusal(request, &pb.Error{Code: pb.Error_UNAVAILABLE, Message: "the node is stopping"})}
	}
	// Clients probe liveness with this request, so it must not wait in the mailbox.
	if request.GetTopology != nil && request.SizeVT() == (&pb.Request{Id: request.Id, GetTopology: request.GetTopology}).SizeVT() {
		return &pb.Response{Id: request.Id, GetTopology: b.frontend.gateway.GetTopology()}
	}
	return nil
}

func measureResponse(response *pb.Response) sizedResponse {
	return sizedResponse{response: response, byteCount: response.SizeVT() + messageOverheadBytes}
}

func countResponses(elements []sizedResponse) (count int) {
	for _, element := range elements {
		if element.packed != nil {
			count += element.packed.count
		} else {
			count++
		}
	}
	return count
}

// Reply implements gateway.Sink.
func (b *batchStream) Reply(response *pb.Response) {
	if len(b.staged) == 0 {
		b.frontend.loop.RunAfterFlush(b.publishStaged)
	}
	if response.Commit != nil && response.Error == nil {
		b.stageCommit(response)
	} else {
		b.staged = append(b.staged, measureResponse(response))
	}
}

// publish copies responses to the sender's queue.
func (b *batchStream) publish(responses []sizedResponse) {
	defer b.wakeSender()
	isConnectionFull := b.stream.sendQueue.isFull()
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.isClosed {
		return
	}
	if len(b.ready) == 0 || rand.IntN(len(b.ready)+len(responses)) < len(responses) {
		b.sampleTime = b.frontend.runtime.Now()
	}
	chargedBytes := b.unsentBytes
	for _, next := range responses {
		if next.packed != nil && b.tryMergeLocked(next.packed.encoded, next.packed.count) {
			next.packed.release()
			continue
		}
		if isReadResult(next.response) && (isConnectionFull || !b.hasRoomLocked(next, b.unsentBytes-chargedBytes)) {
			next = measureResponse(&pb.Response{Id: next.response.Id, Error: errTooManyUnreadBytes})
		}
		// The delay of a lock grant would be added to every waiter in the lock's queue.
		if next.response.GetGet().GetLockPriority() != 0 {
			wakeup.Notify(b.urgentWakeup)
		}
		if b.isSendBlocked {
			next.detach()
		}
		b.ready, b.readyChunk = append(b.ready, next), cmp.Or(next.packed, b.readyChunk)
		b.unsentBytes += next.byteCount
	}
	b.account.addBytes(b.unsentBytes - chargedBytes)
}

// detachReady runs once a send has blocked, because the queued responses may then stay for long.
func (b *batchStream) detachReady() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if !b.isSendBlocked {
		for index := range b.ready {
			b.ready[index].detach()
		}
	}
	b.isSendBlocked = true
}

// hasRoomLocked reports whether the result of a read may join the unsent responses, of which unchargedBytes are not in the account yet.
func (b *batchStream) hasRoomLocked(result sizedResponse, unchargedBytes int) bool {
	if b.unsentBytes > min(maxUnsentBytes, int(b.frontend.responses.limitBytes/2)) {
		return false
	}
	if result.byteCount > maxSmallMessageBytes {
		return b.account.canKeepResult(unchargedBytes + result.byteCount)
	}
	return !b.exceedsShareLocked()
}

// isBusy reports whether the stream's responses are worth collecting.
func (b *batchStream) isBusy() bool { return b.unansweredCount.Load() >= flush.MinStreamRequestCount }

func (b *batchStream) wakeSender() { wakeup.Notify(b.senderWakeup) }

// sendResponses returns nil once the stream is finishing and every request is
// answered. stalled runs while a send is blocked.
func (b *batchStream) sendResponses(stalled *time.Timer) error {
	var taken []sizedResponse
	pacer := b.frontend.runtime.NewFlushPacer()
	b.blockedSendTimer = time.AfterFunc(blockedSendDelay, b.detachReady)
	b.blockedSendTimer.Stop()
	message := &outgoingBatch{}
	message.TopologyVersion = b.frontend.gateway.GetTopologyVersion()
	message.AcceptsCompression = !b.stream.conn.RemoteAddr().(*net.TCPAddr).IP.IsLoopback()
	message.AcceptsChecksum = message.AcceptsCompression
	for !b.isFinishing.Load() || b.unansweredCount.Load() > 0 {
		select {
		case <-b.senderWakeup:
		case <-b.stream.Context().Done():
			return b.stream.Context().Err()
		}
		if b.isBusy() {
			pacer.Wait(b.frontend.runtime.GetFlushIntervals().Write, b.urgentWakeup)
		}
		b.mutex.Lock()
		taken, b.ready, b.readyChunk, b.isSendBlocked = b.ready, taken[:0], nil, false
		b.frontend.runtime.Stages[stagetime.Reply].Record(b.frontend.runtime.Now()-b.sampleTime, countResponses(taken))
		b.mutex.Unlock()
		for remaining := taken; len(remaining) > 0 || b.hasProgress.Load() || b.termProbes.isAnswerDue() || message.TopologyVersion != b.frontend.gateway.GetTopologyVersion(); {
			sentCount, err := b.sendMessage(message, remaining, stalled)
			stalled.Stop()
			if err != nil {
				return err
			}
			remaining = remaining[sentCount:]
		}
	}
	return nil
}

// sendMessage sends a prefix of responses in message, which it reuses, and returns the prefix's length. It starts stalled.
func (b *batchStream) sendMessage(message *outgoingBatch, responses []sizedResponse, stalled *time.Timer) (int, error) {
	message.Epoch = uint64(b.frontend.gateway.GetEpoch())
	message.TopologyVersion = b.frontend.gateway.GetTopologyVersion()
	message.FlushIntervalNanoseconds = uint32(max(b.frontend.runtime.GetFlushIntervals().Write, 1))
	message.AcceptsFanOut, message.IsReceiving = b.acceptsFanOut(), b.hasProgress.Swap(false)
	b.termProbes.fillAnswer(&message.BatchResponse, b.frontend.terms)
	count, byteCount, responseCount, encodedBytes := 0, 0, 0, 0
	for ; count < len(responses) && (count == 0 || byteCount+responses[count].byteCount <= targetResponseBytes); count++ {
		addedCount, addedBytes := message.add(responses[count])
		byteCount, responseCount, encodedBytes = byteCount+responses[count].byteCount, responseCount+addedCount, encodedBytes+addedBytes
	}
	clear(responses[:count])
	b.caller.countResponseBytes(encodedBytes)
	stalled.Reset(timing.StreamSendTimeout + computeTransferTime(byteCount))
	b.blockedSendTimer.Reset(blockedSendDelay)
	err := b.sendAndClear(message, encodedBytes > socketBufferBytes)
	b.blockedSendTimer.Stop()

	b.unansweredCount.Add(-int64(responseCount))
	b.mutex.Lock()
	if !b.isClosed {
		b.unsentBytes -= byteCount
		b.account.addBytes(-byteCount)
	}
	b.mutex.Unlock()
	wakeup.Notify(b.receiverWakeup)
	return count, err
}

// sendAndClear removes the responses from message before it can block, so that only their encoding takes memory meanwhile.
func (b *batchStream) sendAndClear(message *outgoingBatch, isLarge bool) (err error) {
	var encoded []byte
	var queued *queuedMessage
	if isLarge {
		encoded, err = message.MarshalVT()
	} else {
		queued, err = b.stream.sendQueue.encodeMessage(message, 0)
	}
	switch message.removeResponses(); {
	case err != nil:
		return err
	case isLarge:
		b.largeSendMutex.Lock()
		defer b.largeSendMutex.Unlock()
		if b.isEnding.Load() {
			return context.Canceled
		}
		return b.stream.sendEncodedAndWait(encoded)
	default:
		return queued.send(b.stream.ServerStream)
	}
}
