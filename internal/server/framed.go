package server

import (
	"context"
	"net"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/framed"
)

// framedListener serves framed connections itself, and passes the others to gRPC.
type framedListener struct {
	net.Listener
	frontend *frontend
}

func (l framedListener) Accept() (net.Conn, error) {
	for {
		socket, err := l.Listener.Accept()
		if err != nil || !framed.IsEnabled {
			return socket, err
		}
		stream := framed.NewStream(socket)
		if first, _ := stream.Reader.Peek(1); len(first) == 0 || first[0] != framed.Preface {
			return stream, nil
		}
		_, _ = stream.Reader.Discard(1)
		go func() {
			defer socket.Close()
			ctx, cancel := context.WithCancel(context.Background())
			defer cancel()
			_ = l.frontend.serveBatch(framedStream{Stream: stream, ctx: ctx})
		}()
	}
}

type framedStream struct {
	pb.KeyValue_BatchServer
	*framed.Stream
	ctx context.Context
}

func (s framedStream) Context() context.Context { return s.ctx }

func (s framedStream) Recv() (*pb.BatchRequest, error) {
	message := &pb.BatchRequest{}
	return message, s.ReadFrame(message)
}

func (s framedStream) Send(message *pb.BatchResponse) error {
	payload, err := message.MarshalVT()
	if err != nil {
		return err
	}
	return s.WriteFrame(payload)
}

// trySendStaged writes a lone small response on the gateway's loop.
func (b *batchStream) trySendStaged() bool {
	if _, isFramed := b.stream.(framedStream); !isFramed || len(b.staged) != 1 || b.staged[0].byteCount > 16<<10 || b.isFinishing.Load() {
		return false
	}
	b.mutex.Lock()
	b.unsentBytes += b.staged[0].byteCount
	b.frontend.unsentBytes.Add(int64(b.staged[0].byteCount))
	b.mutex.Unlock()
	// The receiver reports a failure.
	_, _ = b.sendMessage(&pb.BatchResponse{}, b.staged)
	return true
}
