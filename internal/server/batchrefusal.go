package server

import (
	"bufio"
	"context"
	"encoding/binary"
	"io"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protowire"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/grpccodec"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
)

// reserveMessage waits for the memory of a large message. The stream's later requests
// wait behind it, so it gives up as soon as the budget has stopped draining.
func (b *batchStream) reserveMessage(length int) (requestReservation, error) {
	budget := b.frontend.requests
	share := budget.getIdentityShare(b.stream.ctx)
	ctx, cancel := context.WithCancel(b.stream.ctx)
	defer cancel()
	go func() {
		ticker := time.NewTicker(timing.UploadProgressInterval)
		defer ticker.Stop()
		for releaseCount, progressTime := share.releaseCount.Load(), time.Now(); time.Since(progressTime) < timing.StalledBudgetTimeout; {
			select {
			case <-ctx.Done():
				return
			case <-ticker.C:
			}
			if b.stream.onProgress(); releaseCount != share.releaseCount.Load() {
				releaseCount, progressTime = share.releaseCount.Load(), time.Now()
			}
		}
		cancel()
	}()
	return budget.reserve(ctx, int64(length))
}

// refuseLargeRequests reads a BatchRequest of length bytes without holding it in memory. It serves the small requests, and refuses the others.
func (b *batchStream) refuseLargeRequests(length int) error {
	body := b.stream.openBody(length)
	defer body.close()
	return b.submitSmallRequests(&body, &body.remainingBytes, b.submitMessage)
}

// submitSmallRequests passes each small field of the BatchRequest in source to submit, and refuses the other requests. source updates unreadBytes.
func (b *batchStream) submitSmallRequests(source io.Reader, unreadBytes *int, submit func([]byte, *requestReservation) error) error {
	reader := bufio.NewReaderSize(source, progressChunkBytes)
	countRemainingBytes := func() int { return *unreadBytes + reader.Buffered() }
	for countRemainingBytes() > 0 {
		field, err := readFieldHeader(reader, countRemainingBytes())
		switch {
		case err != nil:
		case field.payloadBytes <= maxSmallMessageBytes:
			encoded := append(field.encoded, make([]byte, field.payloadBytes)...)
			if _, err = io.ReadFull(reader, encoded[len(field.encoded):]); err == nil {
				err = submit(encoded, &requestReservation{})
			}
		case field.number == grpccodec.BatchCompressedField:
			err = status.Error(codes.ResourceExhausted, errTooManyLargeRequests.Message)
		case field.number != batchRequestsField:
			err = errMalformedBatch
		default:
			var refusal *pb.Response
			if refusal, err = refuseRequest(reader, field.payloadBytes, errTooManyLargeRequests); err == nil {
				b.unansweredCount.Add(1)
				b.publishRefusal(refusal, field.payloadBytes)
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// fieldHeader is the start of a protobuf field. value is set for a varint, and payloadBytes follow for any other type.
type fieldHeader struct {
	number       protowire.Number
	value        uint64
	payloadBytes int
	encoded      []byte
}

// readFieldHeader fails unless the whole field is within maxBytes.
func readFieldHeader(reader *bufio.Reader, maxBytes int) (field fieldHeader, err error) {
	next, err := reader.Peek(min(maxBytes, 2*binary.MaxVarintLen64))
	if err != nil {
		return field, err
	}
	number, wireType, tagBytes := protowire.ConsumeTag(next)
	if tagBytes < 0 {
		return field, errMalformedBatch
	}
	valueBytes, payloadBytes := 0, uint64(0)
	switch wireType {
	case protowire.VarintType:
		field.value, valueBytes = protowire.ConsumeVarint(next[tagBytes:])
	case protowire.BytesType:
		payloadBytes, valueBytes = protowire.ConsumeVarint(next[tagBytes:])
	default:
		valueBytes = protowire.ConsumeFieldValue(number, wireType, next[tagBytes:])
	}
	if valueBytes < 0 || payloadBytes > uint64(maxBytes-tagBytes-valueBytes) {
		return field, errMalformedBatch
	}
	field.number, field.payloadBytes, field.encoded = number, int(payloadBytes), make([]byte, tagBytes+valueBytes)
	_, err = io.ReadFull(reader, field.encoded)
	return field, err
}

// refuseRequest discards a Request of byteCount bytes, and returns the response that refuses it with failure.
func refuseRequest(reader *bufio.Reader, byteCount int, failure *pb.Error) (*pb.Response, error) {
	response := &pb.Response{Error: failure}
	for byteCount > 0 {
		field, err := readFieldHeader(reader, byteCount)
		isRepeatable, unreadBytes := false, field.payloadBytes
		if err == nil && field.number == requestCommitField {
			isRepeatable, unreadBytes, err = findField(reader, field.payloadBytes, commitRepeatableField)
		}
		if err == nil {
			_, err = reader.Discard(unreadBytes)
		}
		if err != nil {
			return response, err
		}
		if byteCount -= len(field.encoded) + field.payloadBytes; field.number == requestIDField {
			response.Id = field.value
		} else if isRepeatable {
			response.Error = convertRefusal(failure)
		}
	}
	return response, nil
}

// publishRefusal answers a request of byteCount bytes late, so that its retries take at most refusedBytesPerSecond.
func (b *batchStream) publishRefusal(response *pb.Response, byteCount int) {
	// The copy does not retain the request.
	refusal := measureResponse(&pb.Response{Id: response.Id, Error: response.Error.CloneVT()})
	time.AfterFunc(time.Duration(byteCount)*time.Second/refusedBytesPerSecond, func() { b.publish([]sizedResponse{refusal}) })
}
