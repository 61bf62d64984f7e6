package server

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/grpccodec"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/gateway"
)

const (
	maxCallsPerPost = 128
	maxBytesPerPost = 1 << 20
	// A large request learns of THROTTLED late, so that its retries take at most this bandwidth.
	refusedBytesPerSecond = 16 << 20
	// maxExcessBacklogBytes spares the slow readers that wait for their responses before they send much more.
	maxExcessBacklogBytes = 64 << 10
	// backlogCheckInterval is short enough that the network cannot fill the windows of many streams meanwhile.
	backlogCheckInterval = 50 * time.Millisecond

	batchRequestsField  = 1
	batchTermProbeField = 10
	requestIDField      = 1
)

var errTooManyStalledStreams = status.Error(codes.ResourceExhausted, "too many streams of the caller send requests faster than the node serves them, or than their responses are read")

// callGroup holds the requests of a stream that go to the gateway together.
type callGroup struct {
	calls     []*gateway.Call
	byteCount int
	// reservations belong to the sinks of calls.
	reservations []*requestReservation
	// reads bypass the gateway.
	reads []*wire.Read
	// answered holds the responses that need no gateway.
	answered []sizedResponse
}

func (g *callGroup) countRequests() int { return len(g.calls) + len(g.reads) + len(g.answered) }

func (b *batchStream) receiveRequests() error {
	for {
		if err := b.receiveMessage(); err != nil {
			return err
		}
	}
}

func (b *batchStream) receiveMessage() error {
	length, err := b.stream.readLength()
	if err != nil {
		return err
	}
	var reservation requestReservation
	// Flow control lets the client send streamWindowBytes whether or not they are read, so a message within that must not wait.
	if length > streamWindowBytes {
		if reservation, err = b.reserveMessage(length); err != nil {
			return b.refuseLargeRequests(length)
		}
	} else if length > maxSmallMessageBytes {
		if !b.stream.tryChargeMessage(length) {
			return b.refuseLargeRequests(length)
		}
		defer b.stream.releaseMessage()
	}
	defer b.frontend.requests.release(&reservation)
	encoded, err := b.stream.readBody(length, reservation)
	if err != nil {
		return err
	}
	return b.submitMessage(encoded, &reservation)
}

// submitMessage takes a BatchRequest that may be compressed.
func (b *batchStream) submitMessage(encoded []byte, reservation *requestReservation) error {
	if grpccodec.IsCompressedBatch(encoded) {
		return b.submitCompressedMessage(encoded, reservation)
	}
	return b.submitRequests(encoded, reservation)
}

// submitRequests decodes a BatchRequest one request at a time, so that a refusal affects only that request.
func (b *batchStream) submitRequests(encoded []byte, reservation *requestReservation) (err error) {
	if err := b.caller.revalidate(); err != nil {
		return err
	}
	defer b.decoder.Reset()
	b.slots.Arena.Reset(len(encoded))
	defer b.slots.Arena.Reset(0)
	options := b.caller.newCallOptions(b.frontend.runtime.Now())
	for len(encoded) > 0 {
		if b.isClientBehind() {
			if err := b.stallReceiver(b.waitForClient); err != nil {
				return err
			}
		}
		if encoded, err = b.submitNextGroup(encoded, reservation, options); err != nil {
			return err
		}
	}
	return nil
}

// submitNextGroup submits the first requests of encoded, and returns the others.
func (b *batchStream) submitNextGroup(encoded []byte, reservation *requestReservation, options gateway.CallOptions) ([]byte, error) {
	if slots := b.frontend.getPlanningSlots(b.stream.ctx); slots != nil {
		if err := b.stallReceiver(func(ctx context.Context) error { return slots.Acquire(ctx, 1) }); err != nil {
			return nil, err
		}
		defer slots.Release(1)
	}
	group := callGroup{calls: make([]*gateway.Call, 0, min(len(encoded)/decodedElementBytes+1, maxCallsPerPost))}
	remainingBytes := len(encoded)
	for len(encoded) > 0 && group.countRequests() < maxCallsPerPost && group.byteCount < maxBytesPerPost {
		field, rest, err := grpccodec.CutField(encoded)
		if err != nil {
			b.dropGroup(group)
			return nil, errMalformedBatch
		}
		if encoded = rest; field.Number == batchRequestsField {
			b.addRequest(&group, field.Bytes, reservation, options)
		} else if field.Number == batchTermProbeField {
			b.termProbes.received.Store(field.Varint)
			b.wakeSender()
		} else if field.Number == batchRelayClientField {
			b.frontend.relays.register(field.Varint, b)
		}
	}
	b.caller.countRequests(len(group.calls)+len(group.reads), remainingBytes-len(encoded))
	return encoded, b.submitGroup(group)
}

// stallReceiver runs wait, during which gRPC buffers up to streamWindowBytes of the stream's requests. Only ending
// the stream frees those, so that happens beyond the caller's share of such streams, once the connection has a backlog.
func (b *batchStream) stallReceiver(wait func(context.Context) error) error {
	stalled := b.frontend.stalledStreams
	if stalled.tryAcquire(b.stream.holder) {
		defer stalled.release(b.stream.holder)
		return wait(b.stream.ctx)
	}
	ctx, cancel := context.WithCancelCause(b.stream.ctx)
	defer cancel(nil)
	go func() {
		for ticks := time.Tick(backlogCheckInterval); ctx.Err() == nil; {
			if <-ticks; b.stream.conn.EstimateBacklogBytes() > maxExcessBacklogBytes {
				cancel(errTooManyStalledStreams)
			}
		}
	}()
	if err := wait(ctx); err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	return nil
}

// addRequest lets a large request keep its part of messageReservation until it is answered.
func (b *batchStream) addRequest(group *callGroup, encoded []byte, messageReservation *requestReservation, options gateway.CallOptions) {
	var reservation requestReservation
	if len(encoded) > maxSmallMessageBytes {
		reservation = messageReservation.split(len(encoded))
	}
	var response *pb.Response
	request, failure := b.decodeRequest(encoded, &reservation)
	switch {
	case failure.GetCode() == pb.Error_THROTTLED:
		// Counting the request's elements has already parsed its fields.
		response, _ = refuseRequest(bufio.NewReader(bytes.NewReader(encoded)), len(encoded), failure)
	case failure != nil:
		response = &pb.Response{Id: findRequestID(encoded), Error: failure}
	default:
		response = b.answerDirectly(request)
	}
	if response != nil {
		b.frontend.requests.release(&reservation)
		group.answered = append(group.answered, measureResponse(response))
		return
	}
	var sink gateway.Sink = b
	options.EncodedBytes, options.Slots = len(encoded), &b.slots
	sample := b.frontend.drawSample(request, &options)
	if reservation != (requestReservation{}) {
		releasing := &releasingSink{b, reservation}
		sink, group.reservations = releasing, append(group.reservations, &releasing.reservation)
	} else if read := b.planBypassRead(request, &options, sample != nil); read != nil {
		group.reads = append(group.reads, read)
		return
	}
	if isNewPin(request.PinSnapshot) {
		next := sink
		sink = gateway.SinkFunc(func(response *pb.Response) {
			b.frontend.releaseAbandonedPin(b.stream.ctx, response.PinSnapshot)
			next.Reply(response)
		})
	}
	call := b.frontend.newCall(request, addSample(sink, sample), options)
	group.calls, group.byteCount = append(group.calls, call), group.byteCount+call.GetByteCount()+messageOverheadBytes
}

// planBypassRead returns nil if request needs the gateway, which also enforces the limit on a caller's byte rate.
func (b *batchStream) planBypassRead(request *pb.Request, options *gateway.CallOptions, isSampled bool) *wire.Read {
	if options.MaxBytesPerSecond != 0 || isSampled {
		return nil
	}
	return b.frontend.gateway.Bypass.PlanRead(request, b, options)
}

// decodeRequest returns a request that is valid until the next call.
func (b *batchStream) decodeRequest(encoded []byte, reservation *requestReservation) (*pb.Request, *pb.Error) {
	if len(encoded) <= maxSmallMessageBytes {
		if request, err := b.decoder.Decode(encoded); err == nil {
			return request, nil
		}
	}
	request := &pb.Request{}
	return request, b.frontend.requests.decode(b.stream.ctx, encoded, request, reservation)
}

func (b *batchStream) submitGroup(group callGroup) error {
	b.unansweredCount.Add(int64(group.countRequests()))
	if len(group.reads) > 0 {
		b.frontend.countRequests(len(group.reads))
		b.frontend.gateway.Bypass.StartReads(group.reads)
	}
	if len(group.answered) > 0 {
		b.publish(group.answered)
	}
	if len(group.calls) == 0 {
		return nil
	}
	err := b.frontend.submitCalls(b.stream.ctx, group.byteCount, group.calls...)
	if err != nil {
		b.dropGroup(group)
	}
	return err
}

// dropGroup frees the memory of calls that will get no response.
func (b *batchStream) dropGroup(group callGroup) {
	for _, reservation := range group.reservations {
		b.frontend.requests.release(reservation)
	}
}

// findRequestID returns the id of a Request that could not be decoded, or zero.
func findRequestID(encoded []byte) uint64 {
	for {
		field, rest, err := grpccodec.CutField(encoded)
		if encoded = rest; err != nil || field.Number == requestIDField {
			return field.Varint
		}
	}
}

// releasingSink ends a reservation with the response to its request.
type releasingSink struct {
	stream      *batchStream
	reservation requestReservation
}

// Reply implements gateway.Sink.
func (s *releasingSink) Reply(response *pb.Response) {
	byteCount := int(min(s.reservation.encodedBytes, kv.MaxTransactionBytes))
	s.stream.frontend.requests.release(&s.reservation)
	if response.Error.GetCode() == pb.Error_THROTTLED {
		s.stream.publishRefusal(response, byteCount)
	} else {
		s.stream.Reply(response)
	}
}
