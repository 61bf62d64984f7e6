package server

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/grpccodec"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/config/security"
)

// maxDiscardedBodyBytes bounds what is read of a refused body. It exceeds every limit, because closing a socket with unread data resets it.
const maxDiscardedBodyBytes = 2 * kv.MaxMessageBytes

// httpExchange is one HTTP request's use of the request budget.
type httpExchange struct {
	requests        *requestBudget
	reservation     requestReservation
	maxMessageBytes int
}

type httpExchangeKey struct{}

// serveWithinLimits lets next use readBody for a route that needs role.
func (f *frontend) serveWithinLimits(ctx context.Context, role security.Role, next http.Handler, writer http.ResponseWriter, request *http.Request) {
	exchange := &httpExchange{requests: f.requests, maxMessageBytes: getMaxMessageBytes(role)}
	defer f.requests.release(&exchange.reservation)
	next.ServeHTTP(writer, request.WithContext(context.WithValue(ctx, httpExchangeKey{}, exchange)))
}

func getExchange(request *http.Request) *httpExchange {
	return request.Context().Value(httpExchangeKey{}).(*httpExchange)
}

// readBody reserves memory for a large body before it reads it. One of unknown length
// counts as maxBytes in its caller's share, and takes from the shared budget only as it arrives.
func readBody(writer http.ResponseWriter, request *http.Request, maxBytes int64) ([]byte, error) {
	exchange, length := getExchange(request), request.ContentLength
	// A client whose upload is cut short reports a broken connection instead of the refusal.
	refuse := func(cause error) ([]byte, error) {
		_, _ = io.CopyN(io.Discard, request.Body, maxDiscardedBodyBytes)
		return nil, cause
	}
	// net/http presents the body of such a request as empty.
	if !request.ProtoAtLeast(1, 1) && request.Header.Get("Content-Length") == "" {
		return nil, convertError(&pb.Error{Code: pb.Error_INVALID_ARGUMENT, Message: "an HTTP/1.0 PUT or POST needs the header Content-Length"})
	}
	if length > maxBytes {
		return refuse(newBodyLimitError(maxBytes))
	} else if length < 0 {
		length = maxBytes
	}
	body, err := io.ReadAll(io.LimitReader(request.Body, maxSmallMessageBytes+1))
	if err == nil && len(body) > maxSmallMessageBytes {
		if int64(len(body)) > maxBytes {
			return refuse(newBodyLimitError(maxBytes))
		}
		reserve := exchange.requests.reserve
		if request.ContentLength < 0 {
			reserve = exchange.requests.reserveIdentityShare
		}
		if exchange.reservation, err = reserve(request.Context(), length); err != nil {
			return refuse(err)
		}
		buffer, source := bytes.NewBuffer(slices.Grow(body, int(max(request.ContentLength, 0)))), io.LimitReader(request.Body, length)
		for isComplete := false; !isComplete && err == nil; {
			if err := exchange.requests.extendReservation(request.Context(), &exchange.reservation, transferChunkBytes); err != nil {
				exchange.requests.release(&exchange.reservation)
				_ = http.NewResponseController(writer).SetReadDeadline(time.Now().Add(timing.TransferChunkTimeout)) // The refusal is sent in any case.
				return refuse(err)
			}
			isComplete, err = readBodyChunk(writer, source, buffer)
		}
		body = buffer.Bytes()
	}
	if err != nil {
		return nil, convertError(&pb.Error{Code: pb.Error_INVALID_ARGUMENT, Message: "read the request body: " + err.Error()})
	}
	if int64(len(body)) > maxBytes {
		return nil, newBodyLimitError(maxBytes)
	}
	if err := getCaller(request.Context()).startRequest(); err != nil {
		return nil, err
	}
	return body, nil
}

func newBodyLimitError(maxBytes int64) error {
	return convertError(&pb.Error{Code: pb.Error_LIMIT_EXCEEDED, Message: fmt.Sprintf("the request body exceeds the limit of %d bytes", maxBytes)})
}

// readBodyChunk appends up to transferChunkBytes of source to body.
func readBodyChunk(writer http.ResponseWriter, source io.Reader, body *bytes.Buffer) (isComplete bool, err error) {
	controller := http.NewResponseController(writer)
	if err := controller.SetReadDeadline(time.Now().Add(timing.TransferChunkTimeout)); err != nil {
		return false, err
	}
	if _, err = io.CopyN(body, source, transferChunkBytes); errors.Is(err, io.EOF) {
		return true, controller.SetReadDeadline(time.Time{})
	}
	return false, err
}

// readJSONBody is readBody, and also reserves the memory that decoding the body's arrays takes.
func readJSONBody(writer http.ResponseWriter, request *http.Request) ([]byte, error) {
	body, err := readBody(writer, request, int64(getExchange(request).maxMessageBytes))
	if len(body) <= maxSmallMessageBytes {
		return body, err
	}
	exchange, elementCount := getExchange(request), countJSONElements(body)
	if elementCount > grpccodec.MaxElementCount {
		return nil, convertError(&pb.Error{Code: pb.Error_LIMIT_EXCEEDED, Message: grpccodec.ErrTooManyElements.Error()})
	}
	if failure := exchange.requests.reserveElements(request.Context(), &exchange.reservation, elementCount); failure != nil {
		return nil, convertError(failure)
	}
	return body, nil
}

// countJSONElements returns the number of array elements in text that follow another one.
// It tracks 64 levels of nesting, which is more than any request can have.
func countJSONElements(text []byte) (count int) {
	var isArrayByDepth uint64
	isInString := false
	for index := 0; index < len(text); index++ {
		switch character := text[index]; {
		case character == '"':
			isInString = !isInString
		case character == '\\':
			index++
		case isInString:
		case character == '[':
			isArrayByDepth = isArrayByDepth<<1 | 1
		case character == '{':
			isArrayByDepth <<= 1
		case character == ']' || character == '}':
			isArrayByDepth >>= 1
		case character == ',':
			count += int(isArrayByDepth & 1)
		}
	}
	return count
}

// limitResponseTime ends a response that the client does not read.
func limitResponseTime(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) { next.ServeHTTP(timedWriter{writer}, request) })
}

// timedWriter gives the client timing.TransferChunkTimeout for each transferChunkBytes of a response.
type timedWriter struct{ http.ResponseWriter }

func (w timedWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

func (w timedWriter) Write(data []byte) (total int, err error) {
	controller := http.NewResponseController(w.ResponseWriter)
	for chunk := range slices.Chunk(data, transferChunkBytes) {
		if err := controller.SetWriteDeadline(time.Now().Add(timing.TransferChunkTimeout)); err != nil {
			return total, err
		}
		written, err := w.ResponseWriter.Write(chunk)
		if total += written; err != nil {
			return total, err
		}
	}
	return total, nil
}
