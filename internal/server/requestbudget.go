package server

import (
	"context"
	"errors"
	"sync/atomic"

	"golang.org/x/sync/semaphore"
	"google.golang.org/protobuf/proto"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/grpccodec"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
)

const (
	// A request or response of up to maxSmallMessageBytes needs no reservation, so it never waits for larger ones.
	maxSmallMessageBytes = grpccodec.MaxUnknownBytes
	// decodedElementBytes is the memory of a decoded mutation or condition, without its key and value.
	decodedElementBytes = 128
	// sharedHeadroomBytes admits the largest transaction while another identity holds all that it may.
	sharedHeadroomBytes = kv.MaxTransactionBytes + 1<<20
)

var errTooManyLargeRequests = &pb.Error{Code: pb.Error_THROTTLED, Message: "the node is overloaded: too many large requests are in flight"}

// requestBudget bounds the memory of large requests, from before their bytes are read until they are answered.
type requestBudget struct {
	// limitBytes bounds the encoded bytes of one identity. Those of all may be higher by sharedHeadroomBytes.
	limitBytes int64
	// A request waits for its identity's semaphore and then for encoded. It never waits for decoded.
	encoded, decoded *semaphore.Weighted
	// anonymous is the semaphore of the only identity without TLS.
	anonymous *semaphore.Weighted
	// bufferedBytes is what flow control lets the clients of waiting requests send.
	bufferedBytes atomic.Int64
}

// requestReservation is a share of a requestBudget. The zero value is empty.
type requestReservation struct {
	encodedBytes, decodedBytes int64
	// identityShare has encodedBytes too.
	identityShare *semaphore.Weighted
}

func newRequestBudget(limitBytes int64) *requestBudget {
	return &requestBudget{
		limitBytes: limitBytes, encoded: semaphore.NewWeighted(limitBytes + sharedHeadroomBytes), anonymous: semaphore.NewWeighted(limitBytes),
		decoded: semaphore.NewWeighted(max(limitBytes, grpccodec.MaxElementCount*decodedElementBytes)),
	}
}

// reserve waits, in arrival order and for at most timing.RequestBudgetTimeout, until the caller
// in ctx may send a message of byteCount bytes. Its error is a gRPC status.
func (b *requestBudget) reserve(ctx context.Context, byteCount int64) (requestReservation, error) {
	reservation := requestReservation{encodedBytes: min(byteCount, b.limitBytes), identityShare: b.anonymous}
	if c := getCaller(ctx); c != nil {
		reservation.identityShare = c.session.requestBytes
	}
	ctx, cancel := context.WithTimeout(ctx, timing.RequestBudgetTimeout)
	defer cancel()
	if b.acquireBytes(ctx, reservation.identityShare, reservation.encodedBytes) {
		if b.acquireBytes(ctx, b.encoded, reservation.encodedBytes) {
			return reservation, nil
		}
		reservation.identityShare.Release(reservation.encodedBytes)
	}
	return requestReservation{}, convertError(errTooManyLargeRequests)
}

// acquireBytes refuses only a request that would have to wait, so that one identity's waiters do not exclude another.
func (b *requestBudget) acquireBytes(ctx context.Context, source *semaphore.Weighted, byteCount int64) bool {
	if source.TryAcquire(byteCount) {
		return true
	}
	windowBytes := min(byteCount, streamWindowBytes)
	defer b.bufferedBytes.Add(-windowBytes)
	return b.bufferedBytes.Add(windowBytes) <= 2*b.limitBytes && source.Acquire(ctx, byteCount) == nil
}

func (b *requestBudget) reserveElements(reservation *requestReservation, elementCount int) *pb.Error {
	byteCount := int64(elementCount) * decodedElementBytes
	if !b.decoded.TryAcquire(byteCount) {
		return errTooManyLargeRequests
	}
	reservation.decodedBytes += byteCount
	return nil
}

// decode fills message, which then aliases encoded, and adds the memory of its lists to reservation.
func (b *requestBudget) decode(encoded []byte, message proto.Message, reservation *requestReservation) *pb.Error {
	if len(encoded) > maxSmallMessageBytes {
		elementCount, err := grpccodec.CountElements(encoded, message.ProtoReflect().Descriptor())
		if errors.Is(err, grpccodec.ErrMalformed) {
			return &pb.Error{Code: pb.Error_INVALID_ARGUMENT, Message: err.Error()}
		} else if err != nil {
			return &pb.Error{Code: pb.Error_LIMIT_EXCEEDED, Message: err.Error()}
		}
		if failure := b.reserveElements(reservation, elementCount); failure != nil {
			return failure
		}
	}
	if err := grpccodec.Decode(encoded, message); err != nil {
		return &pb.Error{Code: pb.Error_INVALID_ARGUMENT, Message: "decode the request: " + err.Error()}
	}
	return nil
}

// release empties reservation.
func (b *requestBudget) release(reservation *requestReservation) {
	if *reservation != (requestReservation{}) {
		b.encoded.Release(reservation.encodedBytes)
		if reservation.identityShare != nil {
			reservation.identityShare.Release(reservation.encodedBytes)
		}
		b.decoded.Release(reservation.decodedBytes)
		*reservation = requestReservation{}
	}
}

// split moves up to byteCount encoded bytes to a new reservation.
func (r *requestReservation) split(byteCount int) requestReservation {
	if r.encodedBytes == 0 {
		return requestReservation{}
	}
	part := requestReservation{encodedBytes: min(int64(byteCount), r.encodedBytes), identityShare: r.identityShare}
	r.encodedBytes -= part.encodedBytes
	return part
}
