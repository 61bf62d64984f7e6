package server

import (
	"context"
	"errors"
	"sync/atomic"

	"golang.org/x/sync/semaphore"
	"google.golang.org/protobuf/proto"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/grpccodec"
)

const (
	// A request or response of up to maxSmallMessageBytes needs no reservation, so it never waits for larger ones.
	maxSmallMessageBytes = grpccodec.MaxUnknownBytes
	// decodedElementBytes is the memory of a decoded mutation or condition, without its key and value.
	decodedElementBytes = 128
)

var errTooManyLargeRequests = &pb.Error{Code: pb.Error_THROTTLED, Message: "the node is overloaded: too many large requests are in flight"}

// requestBudget bounds the memory of large requests, from before their bytes are read until they are answered.
type requestBudget struct {
	limitBytes int64
	// A request waits for encoded while it holds nothing, and never waits for decoded.
	encoded, decoded *semaphore.Weighted
	// bufferedBytes is what flow control lets the clients of waiting requests send.
	bufferedBytes atomic.Int64
}

// requestReservation is a share of a requestBudget. The zero value is empty.
type requestReservation struct{ encodedBytes, decodedBytes int64 }

func newRequestBudget(limitBytes int64) *requestBudget {
	return &requestBudget{
		limitBytes: limitBytes, encoded: semaphore.NewWeighted(limitBytes),
		decoded: semaphore.NewWeighted(max(limitBytes, grpccodec.MaxElementCount*decodedElementBytes)),
	}
}

// reserve waits, in arrival order, until a message of byteCount bytes may be read. Its error is a gRPC status.
func (b *requestBudget) reserve(ctx context.Context, byteCount int64) (requestReservation, error) {
	windowBytes := min(byteCount, streamWindowBytes)
	defer b.bufferedBytes.Add(-windowBytes)
	reservation := requestReservation{encodedBytes: min(byteCount, b.limitBytes)}
	if b.bufferedBytes.Add(windowBytes) > 2*b.limitBytes || b.encoded.Acquire(ctx, reservation.encodedBytes) != nil {
		return requestReservation{}, convertError(errTooManyLargeRequests)
	}
	return reservation, nil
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
		b.decoded.Release(reservation.decodedBytes)
		*reservation = requestReservation{}
	}
}

// split moves up to byteCount encoded bytes to a new reservation.
func (r *requestReservation) split(byteCount int) requestReservation {
	part := requestReservation{encodedBytes: min(int64(byteCount), r.encodedBytes)}
	r.encodedBytes -= part.encodedBytes
	return part
}
