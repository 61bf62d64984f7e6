package server

import (
	"context"
	"runtime"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/experimental"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/reflection"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/grpccodec"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
)

const (
	// Fixed windows avoid the ping that gRPC's window estimation adds to each burst.
	streamWindowBytes     = 1 << 20
	connectionWindowBytes = 16 << 20
	maxConcurrentStreams  = 4096
	socketBufferBytes     = 128 << 10
)

// grpcService is a service that is served over gRPC and as JSON.
type grpcService struct {
	description    *grpc.ServiceDesc
	implementation any
}

func (s *server) listServices() []grpcService {
	return []grpcService{
		{&pb.KeyValue_ServiceDesc, keyValueService{frontend: s.frontend}},
		{&pb.Feed_ServiceDesc, feedService{frontend: s.frontend, hub: s.node.Feeds}},
		{s.frontend.chargeAdminResponses(s.auditor.wrapService(pb.Admin_ServiceDesc)), adminService{server: s}},
	}
}

func (s *server) serveGRPC() {
	options := []grpc.ServerOption{
		grpc.ForceServerCodecV2(grpccodec.Codec{}),
		grpc.ConnectionTimeout(timing.ClientHandshakeTimeout), grpc.MaxHeaderListSize(maxHeaderBytes), grpc.MaxSendMsgSize(kv.MaxMessageBytes),
		grpc.StaticStreamWindowSize(streamWindowBytes), grpc.StaticConnWindowSize(connectionWindowBytes),
		grpc.MaxConcurrentStreams(maxConcurrentStreams),
		grpc.WriteBufferSize(socketBufferBytes), experimental.BufferPool(grpccodec.Buffers),
		grpc.NumStreamWorkers(uint32(4 * runtime.GOMAXPROCS(0))),
		grpc.KeepaliveParams(keepalive.ServerParameters{Time: timing.KeepAliveInterval, Timeout: timing.KeepAliveTimeout}),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: time.Second, PermitWithoutStream: true}),
	}
	if s.credentials != nil {
		options = append(options, grpc.Creds(grpccodec.NewTLSCredentials(s.servedCertificates.newTLSConfig())))
	}
	grpcServer := newRegistrar(grpc.NewServer(options...), s)
	s.addCleanup(grpcServer.Stop)
	for _, service := range s.listServices() {
		grpcServer.RegisterService(service.description, service.implementation)
	}
	reflection.Register(grpcServer)
	healthpb.RegisterHealthServer(grpcServer, s.startHealthService())
	s.frontend.shutdowns = append(s.frontend.shutdowns, func(ctx context.Context) error {
		defer context.AfterFunc(ctx, grpcServer.Stop)()
		grpcServer.GracefulStop()
		return ctx.Err()
	})
	s.serveInBackground(grpc.ErrServerStopped, func() error { return grpcServer.Serve(s.clientListener) })
}
