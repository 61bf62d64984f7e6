package client

import (
	"context"
	"net"

	"google.golang.org/grpc"
	"google.golang.org/grpc/mem"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/framed"
	"github.com/jinhai-freight/plimsoll/internal/grpccodec"
)

type framedStream struct {
	grpc.BidiStreamingClient[pb.BatchRequest, pb.BatchResponse]
	*framed.Stream
}

func (conn *connection) dialFramed() error {
	socket, err := new(net.Dialer).DialContext(conn.ctx, "tcp", conn.address)
	if err != nil {
		return err
	}
	context.AfterFunc(conn.ctx, func() { _ = socket.Close() })
	conn.stream = framedStream{Stream: framed.NewStream(countingSocket{Conn: socket, readCount: &conn.socketReadCount})}
	_, err = socket.Write([]byte{framed.Preface})
	return err
}

func (s framedStream) Recv() (*pb.BatchResponse, error) {
	message := &pb.BatchResponse{}
	return message, s.ReadFrame(message)
}

func (s framedStream) SendMsg(message any) error {
	buffers := mem.BufferSlice(message.(grpccodec.Encoded))
	defer buffers.Free()
	return s.WriteFrame(buffers[0].ReadOnlyData())
}
