package server

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/grpccodec"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/sys/connlimit"
)

// A connection is closed if it moves less than transferChunkBytes of a message in timing.TransferChunkTimeout.
const transferChunkBytes = 1 << 20

// maxUnchargedMessageBytes is the size of a request that the limit of open calls covers.
const maxUnchargedMessageBytes = 2 << 10

// messageReader is implemented by gRPC's transport stream. ServerStream.RecvMsg
// buffers a whole message before the server can learn its length.
type messageReader interface {
	ReadMessageHeader(header []byte) error
	Read(byteCount int) (mem.BufferSlice, error)
}

// limitedStream is a gRPC call whose messages stay within the node's budgets.
type limitedStream struct {
	grpc.ServerStream
	// ctx has the caller.
	ctx    context.Context
	conn   *connlimit.Conn
	reader messageReader
	// sendQueue belongs to conn.
	sendQueue *sendQueue

	holder quotaHolder
	// mediumBytes is what the stream has of mediumMessages.
	mediumMessages *quota
	mediumBytes    int

	requests        *requestBudget
	maxMessageBytes int
	hasOneRequest   bool
	hasOneResponse  bool
	// isCommit means that the method is the unary Commit.
	isCommit bool
	// awaitsAllResponses makes a call count toward its limits until the client has read even a small response.
	awaitsAllResponses bool
	// reservation is that of the last message from RecvMsg.
	reservation requestReservation
	// onProgress, unless it is nil, is called at most once per timing.UploadProgressInterval while a message is arriving.
	onProgress func()
}

func (s *limitedStream) Context() context.Context { return s.ctx }

func (s *limitedStream) RecvMsg(message any) (err error) {
	s.requests.release(&s.reservation)
	var encoded []byte
	if encoded, s.reservation, err = s.readMessage(); err != nil {
		return err
	}
	if s.hasOneRequest {
		if _, err := s.readLength(); !errors.Is(err, io.EOF) {
			return status.Error(codes.Internal, "the request stream did not end after its only message")
		}
		err = getCaller(s.ctx).startRequest()
	} else {
		err = getCaller(s.ctx).revalidate()
	}
	if err != nil {
		return err
	}
	if failure := s.requests.decode(s.ctx, encoded, message.(proto.Message), &s.reservation); failure != nil {
		if s.isCommit {
			return refuseUnaryCommit(bytes.NewReader(encoded), len(encoded), convertError(failure))
		}
		return convertError(failure)
	}
	return nil
}

// readLength reads the prefix of the next message: a compression flag and a big-endian length.
func (s *limitedStream) readLength() (int, error) {
	var header [5]byte
	if err := s.reader.ReadMessageHeader(header[:]); err != nil {
		return 0, err
	}
	if header[0] != 0 {
		return 0, status.Error(codes.Unimplemented, "compressed messages are not supported")
	}
	length := int(binary.BigEndian.Uint32(header[1:]))
	if length > s.maxMessageBytes {
		return 0, convertError(&pb.Error{Code: pb.Error_LIMIT_EXCEEDED, Message: fmt.Sprintf("the message has %d bytes, and the limit is %d", length, s.maxMessageBytes)})
	}
	return length, nil
}

// readMessage returns the next message, with a reservation unless it is small.
func (s *limitedStream) readMessage() (encoded []byte, reservation requestReservation, err error) {
	length, err := s.readLength()
	if err == nil && length > maxSmallMessageBytes {
		if reservation, err = s.requests.reserve(s.ctx, int64(length)); err != nil && s.isCommit {
			err = s.refuseUnreadCommit(length, err)
		}
	}
	// The lists of a decoded request take about as much again.
	if s.releaseMessage(); err == nil && length > maxUnchargedMessageBytes && length <= maxSmallMessageBytes && !s.tryChargeMessage(2*length) {
		if err = convertError(errTooManyLargeRequests); s.isCommit {
			err = s.refuseUnreadCommit(length, err)
		}
	}
	if err == nil {
		encoded, err = s.readBody(length, reservation)
	}
	if err != nil {
		s.requests.release(&reservation)
	}
	return encoded, reservation, err
}

// tryChargeMessage takes byteCount from mediumMessages until releaseMessage. It does not wait.
func (s *limitedStream) tryChargeMessage(byteCount int) bool {
	if !s.mediumMessages.tryAcquireUnits(s.holder, byteCount) {
		return false
	}
	s.mediumBytes = byteCount
	return true
}

func (s *limitedStream) releaseMessage() {
	if s.mediumBytes > 0 {
		s.mediumMessages.releaseUnits(s.holder, s.mediumBytes)
		s.mediumBytes = 0
	}
}

// readBody returns a message of length bytes, for which reservation may be empty.
func (s *limitedStream) readBody(length int, reservation requestReservation) ([]byte, error) {
	body := s.openBody(length)
	defer body.close()
	if reservation == (requestReservation{}) {
		return body.readBuffered()
	}
	encoded := make([]byte, length)
	_, err := io.ReadFull(&body, encoded)
	return encoded, err
}

// startCloseTimer closes the connection after timeout. The runtime can keep a stopped timer until its deadline,
// so the callback must not refer to s, through which all unsent messages of a closed connection stay reachable.
func (s *limitedStream) startCloseTimer(timeout time.Duration) *time.Timer {
	conn := s.conn
	return time.AfterFunc(timeout, func() { conn.Close() })
}

// sizedMessage is a message of the public API.
type sizedMessage interface {
	SizeVT() int
	MarshalVT() ([]byte, error)
	MarshalToSizedBufferVT(buffer []byte) (int, error)
}

func (s *limitedStream) SendMsg(message any) error {
	sized, isSized := message.(sizedMessage)
	if isSized && sized.SizeVT() > maxSmallMessageBytes {
		return s.sendAndWait(sized)
	}
	if s.awaitsAllResponses {
		encoded, err := proto.Marshal(message.(proto.Message))
		if err != nil {
			return err
		}
		return s.sendEncodedAndWait(encoded)
	}
	if !isSized || !s.hasOneResponse {
		// A blocked send keeps such a call open, so its quota bounds the queued responses.
		return s.ServerStream.SendMsg(message)
	}
	switch message.(type) {
	case *pb.GetResponse, *pb.ScanResponse:
		if s.sendQueue.isFull() {
			return convertError(errTooManyUnreadBytes)
		}
	}
	queued, err := s.sendQueue.encodeMessage(sized, queuedCallBytes)
	if err != nil {
		return err
	}
	return queued.send(s.ServerStream)
}

// sendAndWait returns once gRPC, which only queues a message, has freed its encoding.
// Closing the connection is the only way to free one that the client does not read.
func (s *limitedStream) sendAndWait(message sizedMessage) error {
	encoded, err := message.MarshalVT()
	if err != nil {
		return err
	}
	return s.sendEncodedAndWait(encoded)
}

func (s *limitedStream) sendEncodedAndWait(encoded []byte) error {
	timer := s.startCloseTimer(timing.TransferChunkTimeout * time.Duration(len(encoded)/transferChunkBytes+1))
	defer timer.Stop()
	buffer := newResponseBuffer(encoded)
	defer s.discardIfClosed(buffer)
	if err := s.ServerStream.SendMsg(grpccodec.Encoded{buffer}); err != nil {
		return err
	}
	select {
	case <-buffer.freed:
		return nil
	case <-s.ctx.Done():
		return status.FromContextError(s.ctx.Err()).Err()
	}
}

// discardIfClosed frees buffer, which may be nil, if the connection is closed.
func (s *limitedStream) discardIfClosed(buffer *responseBuffer) {
	if buffer != nil && s.conn.IsReleased() {
		s.conn.Close() // Another goroutine's Close may not have reached the socket yet.
		buffer.discardData()
	}
}
