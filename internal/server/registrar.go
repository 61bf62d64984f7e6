package server

import (
	"fmt"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/sys/connlimit"
)

// Limits of the methods that need no credentials.
const (
	maxAnonymousCallsPerConnection = 8
	maxAnonymousMessageBytes       = 1 << 10
)

// registrar registers services so that every call is authenticated and admitted before any of it is read.
// gRPC decodes a unary request before it runs interceptors, so unary methods become streams of one message.
type registrar struct {
	*grpc.Server
	server *server
}

// RegisterService implements grpc.ServiceRegistrar.
func (r registrar) RegisterService(description *grpc.ServiceDesc, implementation any) {
	limited := *description
	limited.Methods, limited.Streams = nil, nil
	addMethod := func(method grpc.StreamDesc) {
		method.Handler = r.server.limitMethod("/"+description.ServiceName+"/"+method.StreamName, method)
		limited.Streams = append(limited.Streams, method)
	}
	for _, method := range description.Streams {
		addMethod(method)
	}
	for _, method := range description.Methods {
		addMethod(grpc.StreamDesc{StreamName: method.MethodName, Handler: func(service any, stream grpc.ServerStream) error {
			response, err := method.Handler(service, stream.Context(), stream.RecvMsg, nil)
			if err != nil {
				return err
			}
			return stream.SendMsg(response)
		}})
	}
	r.Server.RegisterService(&limited, implementation)
}

func (s *server) limitMethod(name string, method grpc.StreamDesc) grpc.StreamHandler {
	role := getMethodRole(name)
	return func(service any, inner grpc.ServerStream) error {
		remote, _ := peer.FromContext(inner.Context()) // A server's call always has a peer.
		ctx, err := s.authenticateCall(inner.Context(), remote, role)
		if err != nil {
			return err
		}
		if err := s.checkDeployment(metadata.ValueFromIncomingContext(ctx, kv.DeploymentHeader)); err != nil {
			return err
		}
		stream := &limitedStream{
			ServerStream: inner, ctx: ctx, conn: connlimit.FindConn(remote.LocalAddr), reader: grpc.ServerTransportStreamFromContext(ctx).(messageReader),
			requests: s.frontend.requests, maxMessageBytes: kv.MaxMessageBytes, hasOneRequest: !method.ClientStreams,
		}
		callCount, maxCallCount := &s.frontend.callCount, s.connectionLimits.callCount
		if role == noRole {
			callCount, maxCallCount, stream.maxMessageBytes = &stream.conn.AnonymousCallCount, maxAnonymousCallsPerConnection, maxAnonymousMessageBytes
		} else {
			stream.conn.Confirm()
		}
		defer callCount.Add(-1)
		if callCount.Add(1) > int64(maxCallCount) {
			return convertError(&pb.Error{Code: pb.Error_THROTTLED, Message: fmt.Sprintf("the limit of %d open calls is reached", maxCallCount)})
		}
		defer stream.requests.release(&stream.reservation)
		return method.Handler(service, stream)
	}
}
