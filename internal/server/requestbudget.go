package server

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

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
	planningSlotCount   = 4
	budgetPollInterval  = 20 * time.Millisecond
)

var errTooManyLargeRequests = &pb.Error{Code: pb.Error_THROTTLED, Message: "the node is overloaded: too many large requests are in flight"}

// requestBudget bounds the memory of large requests, from before their bytes are read until they are answered.
type requestBudget struct {
	// limitBytes bounds the encoded bytes of one identity.
	limitBytes int64
	// A request takes bytes from its identity's semaphores and then from shared, which are larger by sharedHeadroomBytes.
	shared *requestSemaphores
	// anonymous belongs to the only identity without TLS.
	anonymous *requestSemaphores
	// bufferedBytes is what flow control lets the clients of waiting requests send.
	bufferedBytes atomic.Int64
}

// requestSemaphores bounds the large requests of one identity, or of all. A request waits for encoded, but never for decoded.
type requestSemaphores struct {
	encoded, decoded *semaphore.Weighted
	// lookups has a unit for each transaction of the largest size that encoded admits.
	lookups *semaphore.Weighted
	// planningSlots is the result of frontend.getPlanningSlots.
	planningSlots *semaphore.Weighted
	// releaseCount shows whether an identity's encoded bytes are draining.
	releaseCount atomic.Uint64
}

func newRequestSemaphores(limitBytes, headroomBytes int64) *requestSemaphores {
	return &requestSemaphores{
		encoded:       semaphore.NewWeighted(limitBytes + headroomBytes),
		lookups:       semaphore.NewWeighted(max((limitBytes+headroomBytes)/kv.MaxTransactionBytes, 1)),
		planningSlots: semaphore.NewWeighted(planningSlotCount),
		decoded:       semaphore.NewWeighted(max(limitBytes, grpccodec.MaxElementCount*decodedElementBytes) + headroomBytes),
	}
}

// requestReservation is a share of a requestBudget. The zero value is empty.
type requestReservation struct {
	encodedBytes, decodedBytes int64
	// identityShare has those bytes too, and also pendingBytes, which extendReservation can add to encodedBytes.
	identityShare *requestSemaphores
	pendingBytes  int64
}

func newRequestBudget(limitBytes int64) *requestBudget {
	return &requestBudget{limitBytes: limitBytes, shared: newRequestSemaphores(limitBytes, sharedHeadroomBytes), anonymous: newRequestSemaphores(limitBytes, 0)}
}

func (b *requestBudget) getIdentityShare(ctx context.Context) *requestSemaphores {
	if c := getCaller(ctx); c != nil {
		return c.session.requestBytes
	}
	return b.anonymous
}

// reserve waits, for at most timing.RequestBudgetTimeout, until the caller
// in ctx may send a message of byteCount bytes. Its error is a gRPC status.
func (b *requestBudget) reserve(ctx context.Context, byteCount int64) (requestReservation, error) {
	ctx, cancel := context.WithTimeout(ctx, timing.RequestBudgetTimeout)
	defer cancel()
	reservation, err := b.reserveIdentityShare(ctx, byteCount)
	if err == nil {
		err = b.extendReservation(ctx, &reservation, byteCount)
	}
	if err != nil {
		b.release(&reservation)
	}
	return reservation, err
}

// reserveIdentityShare is the first step of reserve, for a message of at most maxBytes. It takes nothing from other identities.
func (b *requestBudget) reserveIdentityShare(ctx context.Context, maxBytes int64) (requestReservation, error) {
	reservation := requestReservation{pendingBytes: min(maxBytes, b.limitBytes), identityShare: b.getIdentityShare(ctx)}
	if !b.acquireBytes(ctx, reservation.identityShare.encoded, reservation.pendingBytes, true) {
		return requestReservation{}, convertError(errTooManyLargeRequests)
	}
	return reservation, nil
}

// extendReservation takes up to byteCount of the reservation's pendingBytes from the shared budget.
func (b *requestBudget) extendReservation(ctx context.Context, reservation *requestReservation, byteCount int64) error {
	byteCount = min(byteCount, reservation.pendingBytes)
	// One identity can keep a request above the headroom waiting, so that must not queue ahead of smaller ones.
	if byteCount > 0 && !b.acquireBytes(ctx, b.shared.encoded, byteCount, byteCount <= sharedHeadroomBytes) {
		return convertError(errTooManyLargeRequests)
	}
	reservation.encodedBytes += byteCount
	reservation.pendingBytes -= byteCount
	return nil
}

// acquireBytes refuses only a request that would have to wait, so that one identity's waiters do not exclude another.
// With isQueued it waits in arrival order. Otherwise it polls, and later requests can overtake it.
func (b *requestBudget) acquireBytes(ctx context.Context, source *semaphore.Weighted, byteCount int64, isQueued bool) bool {
	if source.TryAcquire(byteCount) {
		return true
	}
	windowBytes := min(byteCount, streamWindowBytes)
	defer b.bufferedBytes.Add(-windowBytes)
	if b.bufferedBytes.Add(windowBytes) > 2*b.limitBytes {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, timing.RequestBudgetTimeout)
	defer cancel()
	if isQueued {
		return source.Acquire(ctx, byteCount) == nil
	}
	for !source.TryAcquire(byteCount) {
		select {
		case <-ctx.Done():
			return false
		case <-time.After(budgetPollInterval):
		}
	}
	return true
}

// reserveElements does not wait.
func (b *requestBudget) reserveElements(ctx context.Context, reservation *requestReservation, elementCount int) *pb.Error {
	byteCount, identityShare := int64(elementCount)*decodedElementBytes, b.getIdentityShare(ctx)
	if !identityShare.decoded.TryAcquire(byteCount) {
		return errTooManyLargeRequests
	}
	if !b.shared.decoded.TryAcquire(byteCount) {
		identityShare.decoded.Release(byteCount)
		return errTooManyLargeRequests
	}
	if reservation.decodedBytes += byteCount; byteCount > 0 {
		reservation.identityShare = identityShare
	}
	return nil
}

// decode fills message, which then aliases encoded, and adds the memory of its lists to reservation.
func (b *requestBudget) decode(ctx context.Context, encoded []byte, message proto.Message, reservation *requestReservation) *pb.Error {
	if len(encoded) > maxSmallMessageBytes {
		elementCount, err := grpccodec.CountElements(encoded, message.ProtoReflect().Descriptor())
		if errors.Is(err, grpccodec.ErrMalformed) {
			return &pb.Error{Code: pb.Error_INVALID_ARGUMENT, Message: err.Error()}
		} else if err != nil {
			return &pb.Error{Code: pb.Error_LIMIT_EXCEEDED, Message: err.Error()}
		}
		if failure := b.reserveElements(ctx, reservation, elementCount); failure != nil {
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
		b.shared.encoded.Release(reservation.encodedBytes)
		b.shared.decoded.Release(reservation.decodedBytes)
		reservation.identityShare.encoded.Release(reservation.encodedBytes + reservation.pendingBytes)
		reservation.identityShare.decoded.Release(reservation.decodedBytes)
		if reservation.encodedBytes > 0 {
			reservation.identityShare.releaseCount.Add(1)
		}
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
