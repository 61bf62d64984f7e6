package client

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/mem"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/flush"
	"github.com/jinhai-freight/plimsoll/internal/base/grpccodec"
	"github.com/jinhai-freight/plimsoll/internal/sys/wakeup"
)

const (
	// maxPendingCalls bounds the unanswered requests of one connection.
	maxPendingCalls = 1 << 17
	// From underLoadCallCount pending calls on, a cancellation waits for expireCalls.
	underLoadCallCount = 32
	// From backlogCallCount pending calls on, urgent requests wait for the flush interval too, since more messages would prolong the backlog.
	backlogCallCount = 8192
	// probeID is the request ID of get_topology. At most one is outstanding.
	probeID = 1
)

// connection multiplexes calls on one Batch stream to one node. It is not
// reused after a failure.
type connection struct {
	address string
	ctx     context.Context
	cancel  context.CancelCauseFunc
	stream  grpc.BidiStreamingClient[pb.BatchRequest, pb.BatchResponse]
	// wakeSender signals that the batch became non-empty or, after that, urgent.
	wakeSender chan struct{}
	// These are from the latest BatchResponse.
	flushNanoseconds   atomic.Uint32
	acceptsCompression atomic.Bool

	mutex   sync.Mutex
	batch   batch
	pending callTable
	window  sendWindow
	// Requests with IDs in (lastSentID, lastID] have not been sent.
	lastID, lastSentID uint64
	tickCount          uint64
	closed             bool

	completer completer
	health
	termProbes
	relays *relayTable
	epoch  atomic.Pointer[observedEpoch]
	// firstEpoch and lastEpoch ignore the zero that a node reports while its site starts or changes its timeline.
	firstEpoch, lastEpoch atomic.Uint64
}

// observedEpoch is the node's newest epoch and when it first reported it.
type observedEpoch struct {
	value uint64
	time  time.Time
}

func newConnection(ctx context.Context, address string, cancel context.CancelCauseFunc) *connection {
	conn := &connection{
		address:    address,
		ctx:        ctx,
		cancel:     cancel,
		wakeSender: make(chan struct{}, 1),
		lastID:     probeID,
		lastSentID: probeID,
	}
	conn.epoch.Store(&observedEpoch{})
	conn.completer.onIdle = func() {
		// The commits that follow the completed reads have entered the window first.
		conn.mutex.Lock()
		defer conn.mutex.Unlock()
		conn.releaseQueuedRequests()
	}
	return conn
}

// enqueue adds request, under a new ID, to the next batch. With a nil
// waiter the response is discarded. After an error nothing was sent.
func (conn *connection) enqueue(request *pb.Request, waiter *call) *Error {
	// Encoding takes most of the time, and all cores share the mutex.
	var body requestBody
	if waiter != nil && waiter.exchange.keepsRequest {
		body = encodeBody(waiter.exchange.keptRequest, request)
		waiter.exchange.keptRequest = body
	} else {
		buffer := grpccodec.Buffers.Get(0)
		defer grpccodec.Buffers.Put(buffer)
		body = encodeBody(*buffer, request)
		*buffer = body
	}
	if waiter != nil && waiter.exchange.ctx.Err() != nil {
		return newContextError(waiter.exchange.ctx)
	}
	conn.mutex.Lock()
	if failure := conn.checkCapacity(request); failure != nil {
		conn.mutex.Unlock()
		return failure
	}
	conn.lastID++
	if waiter != nil {
		waiter.id, waiter.startTick, waiter.underLoad = conn.lastID, conn.tickCount, conn.pending.count >= underLoadCallCount
		mustWait := (conn.window.queuedCount > 0 || !conn.window.hasRoom(conn.pending.count)) && isNewWork(request)
		conn.pending.add(waiter)
		if mustWait {
			conn.window.addRequest(body, waiter, time.Now())
			conn.mutex.Unlock()
			return nil
		}
	}
	wake := conn.batch.add(conn.lastID, body, usesAdvisoryLock(request))
	conn.mutex.Unlock()
	if wake {
		conn.signalSender()
	}
	return nil
}

func (conn *connection) checkCapacity(request *pb.Request) *Error {
	switch unsentBytes := len(conn.batch.encoded) + conn.window.queuedBytes; {
	case conn.closed:
		return newError(ErrUnavailable, "the connection to node %s is closed", conn.address)
	case conn.pending.count >= maxPendingCalls || unsentBytes >= maxQueuedBytes || conn.window.isQueueFull() && isNewWork(request):
		return newError(ErrThrottled, "the queue to node %s is full: %d pending requests, %d unsent bytes",
			conn.address, conn.pending.count, unsentBytes)
	}
	return nil
}

func (conn *connection) signalSender() { wakeup.Notify(conn.wakeSender) }

// sendProbe requests the node's topology, unless a request is outstanding.
func (conn *connection) sendProbe() {
	if !conn.probeOutstanding.CompareAndSwap(false, true) {
		return
	}
	conn.uploadTicksAtProbe.Store(conn.uploadTicks.Load())
	conn.mutex.Lock()
	conn.batch.add(probeID, encodeBody(nil, &pb.Request{GetTopology: &pb.GetTopologyRequest{}}), false)
	conn.mutex.Unlock()
	conn.signalSender()
}

// run serves the stream until it fails. It passes every response to get_topology
// to onTopology, whose error ends the stream.
func (conn *connection) run(onTopology func(*pb.Response) error) error {
	var sender sync.WaitGroup
	sender.Go(conn.sendBatches)
	conn.sendProbe()
	conn.cancel(conn.receiveBatches(onTopology))
	sender.Wait()
	return context.Cause(conn.ctx)
}

func (conn *connection) sendBatches() {
	var spacer flush.Spacer
	var compressor grpccodec.BatchCompressor
	for {
		select {
		case <-conn.ctx.Done():
			return
		case <-conn.wakeSender:
		}
		spacer.Wait(conn.getFlushInterval(), conn.wakeSender)
		conn.mutex.Lock()
		conn.appendTermProbe()
		encoded := conn.batch.take()
		conn.lastSentID = conn.lastID
		conn.mutex.Unlock()
		if encoded == nil {
			continue
		}
		if conn.acceptsCompression.Load() {
			encoded = compressor.Compress(encoded)
		}
		conn.recordUpload(len(encoded))
		// After a failed send, the receiver gets the stream's status.
		if conn.stream.SendMsg(grpccodec.Encoded{mem.NewBuffer(&encoded, grpccodec.Buffers)}) != nil {
			return
		}
	}
}

// getFlushInterval returns the minimum time between the previous batch and the current one.
func (conn *connection) getFlushInterval() time.Duration {
	conn.mutex.Lock()
	defer conn.mutex.Unlock()
	if conn.batch.isUrgent && conn.pending.count < backlogCallCount || conn.pending.count < flush.MinStreamRequestCount {
		return 0
	}
	return min(cmp.Or(time.Duration(conn.flushNanoseconds.Load()), defaultFlushInterval), flush.MaxInterval)
}

func (conn *connection) recordEpoch(epoch uint64) {
	conn.epoch.Store(&observedEpoch{value: epoch, time: time.Now()})
	if epoch != 0 {
		conn.firstEpoch.CompareAndSwap(0, epoch)
		conn.lastEpoch.Store(epoch)
	}
}

func (conn *connection) receiveBatches(onTopology func(*pb.Response) error) error {
	var topologyVersion uint64
	var completed []*call
	decoder := &grpccodec.BatchResponseDecoder{}
	for message := &decoder.BatchResponse; ; {
		if err := conn.stream.RecvMsg(decoder); err != nil {
			return err
		}
		conn.messageCount.Add(1)
		if message.Epoch != conn.epoch.Load().value {
			conn.recordEpoch(message.Epoch)
		}
		if message.IsReceiving {
			conn.recordUploadProgress()
		}
		for _, response := range message.Responses {
			if response.Get.GetRelay() != nil {
				conn.relays.receiveCopy(response)
				continue
			}
			if response.Id != probeID {
				conn.recordResponse(response)
				continue
			}
			topologyVersion = message.TopologyVersion
			conn.recordProbeResponse()
			if err := onTopology(response); err != nil {
				return err
			}
		}
		if message.TopologyVersion != topologyVersion {
			conn.sendProbe()
		}
		conn.flushNanoseconds.Store(message.FlushIntervalNanoseconds)
		conn.acceptsCompression.Store(message.AcceptsChecksum)
		conn.recordTerms(message)
		completed = conn.confirmer.filterCalls(conn, conn.claimCalls(message.Responses, completed[:0]))
		conn.completer.completeCalls(completed)
		clear(completed)
		clear(message.Responses)
	}
}

// claimCalls moves the calls that responses answer from pending to completed.
func (conn *connection) claimCalls(responses []*pb.Response, completed []*call) []*call {
	conn.mutex.Lock()
	defer conn.mutex.Unlock()
	conn.pending.prefetchPending(responses)
	conn.window.recordResponses(responses, conn.pending.count)
	for _, response := range responses {
		if waiter := conn.pending.remove(response.Id); waiter != nil {
			waiter.response = response
			completed = append(completed, waiter)
		}
	}
	return completed
}

// failPendingCalls closes the connection to new calls and fails the pending ones.
// The sender must have exited.
func (conn *connection) failPendingCalls(message string) {
	conn.mutex.Lock()
	defer conn.mutex.Unlock()
	conn.closed = true
	for waiter := range conn.pending.listCalls {
		conn.failCall(waiter.id, &Error{Kind: ErrUnavailable, Message: message})
	}
}

// failCall completes a call without a response, if it is still pending. The
// caller holds the mutex.
func (conn *connection) failCall(id uint64, failure *Error) {
	waiter := conn.pending.remove(id)
	if waiter == nil {
		return
	}
	if waiter.queued != nil {
		conn.window.removeRequest(waiter)
	} else {
		// The batch of an open connection will still be sent.
		failure.replyLost = id <= conn.lastSentID || !conn.closed
	}
	waiter.failure = failure
	waiter.complete()
}
