package client

import (
	"context"
	"fmt"
	"net"
	"strings"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/experimental"
	"google.golang.org/grpc/metadata"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/grpccodec"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/sys/tcpdial"
)

const (
	// A static window also turns off gRPC's bandwidth estimation, which costs one
	// ping per round trip.
	flowControlWindowBytes = 32 << 20
	socketBufferBytes      = 128 << 10
)

// dial opens a connection with one Batch stream. It ends when ctx does.
func dial(ctx context.Context, address string, config Config) (*connection, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	conn := newConnection(ctx, address, cancel)
	conn.batch.observeQueueTime = config.ObserveQueueTime
	channel, ctx, err := openChannel(ctx, address, config, &conn.socketReadCount)
	if err != nil {
		cancel(err)
		return nil, err
	}
	timer := time.AfterFunc(timing.ClientDialTimeout, func() { cancel(fmt.Errorf("no connection within %s", timing.ClientDialTimeout)) })
	defer timer.Stop()
	if conn.stream, err = pb.NewKeyValueClient(channel).Batch(ctx); err != nil {
		// gRPC has no error type for a server that accepts the socket and then closes it.
		if config.TLS == nil && strings.Contains(err.Error(), "error reading server preface") {
			err = fmt.Errorf("the node closed a plaintext connection; if it uses TLS, configure its CA certificate: %w", err)
		}
		cancel(err)
		return nil, context.Cause(ctx)
	}
	return conn, nil
}

// openChannel returns a gRPC channel that is closed when ctx ends, and the context for its calls.
// It connects first, so that the callers' timeouts exclude the lookup of the host name.
func openChannel(ctx context.Context, address string, config Config, socketReadCount *atomic.Uint64) (*grpc.ClientConn, context.Context, error) {
	var err error
	if config.TLS, err = config.LoadTLS(); err != nil {
		return nil, nil, err
	}
	socket, err := tcpdial.Dial(ctx, address, timing.ClientDialTimeout, nil)
	if err != nil {
		return nil, nil, err
	}
	context.AfterFunc(ctx, func() { _ = socket.Close() })
	channel, err := grpc.NewClient("passthrough:///"+address, buildDialOptions(config, countingSocket{Conn: socket, readCount: socketReadCount})...)
	if err != nil {
		return nil, nil, err
	}
	context.AfterFunc(ctx, func() { _ = channel.Close() })
	if config.Token != "" {
		// A token that was read from a file usually ends with a newline.
		ctx = metadata.AppendToOutgoingContext(ctx, "authorization", "Bearer "+strings.TrimSpace(config.Token))
	}
	return channel, ctx, nil
}

// buildDialOptions makes a channel use socket once. Its one stream ends with that socket.
func buildDialOptions(config Config, socket net.Conn) []grpc.DialOption {
	var isSocketUsed atomic.Bool
	transportCredentials := insecure.NewCredentials()
	if config.TLS != nil {
		transportCredentials = grpccodec.NewTLSCredentials(config.TLS)
	}
	return []grpc.DialOption{
		grpc.WithTransportCredentials(transportCredentials),
		grpc.WithContextDialer(func(context.Context, string) (net.Conn, error) {
			if isSocketUsed.Swap(true) {
				return nil, net.ErrClosed
			}
			return socket, nil
		}),
		grpc.WithStaticStreamWindowSize(flowControlWindowBytes),
		grpc.WithStaticConnWindowSize(flowControlWindowBytes),
		grpc.WithReadBufferSize(socketBufferBytes),
		grpc.WithWriteBufferSize(socketBufferBytes),
		experimental.WithBufferPool(grpccodec.Buffers),
		grpc.WithDefaultCallOptions(grpc.ForceCodecV2(grpccodec.Codec{}), grpc.MaxCallRecvMsgSize(kv.MaxMessageBytes)),
	}
}

// countingSocket counts reads, so that a large response that arrives slowly is
// not mistaken for silence.
type countingSocket struct {
	net.Conn
	readCount *atomic.Uint64
}

func (socket countingSocket) Read(buffer []byte) (int, error) {
	length, err := socket.Conn.Read(buffer)
	socket.readCount.Add(1)
	return length, err
}
