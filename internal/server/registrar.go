package server

import (
	"context"
	"fmt"
	"strings"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/config/security"
	"github.com/jinhai-freight/plimsoll/internal/sys/connlimit"
)

// Limits of the methods that need no credentials.
const (
	maxAnonymousCallsPerConnection = 8
	maxAnonymousMessageBytes       = 1 << 10
	// A call keeps its metadata while it is open. A node admits maxLargeMetadataCallCount with more than maxSmallMetadataBytes.
	maxSmallMetadataBytes     = 2 << 10
	maxLargeMetadataCallCount = 256
)

// A call takes one unit of registrar.largeCalls for each callUnitBytes of its metadata.
// A Batch stream, with its goroutines and the buffers of a small message, takes batchUnitCount more.
const (
	callUnitBytes  = 4 << 10
	batchUnitCount = 4
)

// maxReflectionCount bounds the memory of reflection's responses, which contain whole file descriptors.
const maxReflectionCount = 256

// statusWriter is implemented by gRPC's transport stream. WriteStatus also unblocks the call's reads and writes.
type statusWriter interface {
	WriteStatus(*status.Status) error
}

// registrar registers services so that every call is authenticated and admitted before any of it is read.
// gRPC decodes a unary request before it runs interceptors, so unary methods become streams of one message.
type registrar struct {
	*grpc.Server
	server *server

	connections, calls, largeCalls, feeds, reflections, commitScans, largeMetadataCalls *quota
}

func newRegistrar(grpcServer *grpc.Server, s *server) registrar {
	return registrar{
		Server: grpcServer, server: s,
		connections: newQuota("connections", s.connectionLimits.grpcCount, defaultShareFactor),
		calls:       newQuota("open calls", s.connectionLimits.callCount, defaultShareFactor),
		largeCalls:  newQuota("units for Batch streams and large metadata", s.connectionLimits.callCount, defaultShareFactor),
		feeds:       newQuota("change feeds", s.node.Feeds.GetFeedCountLimit(), feedShareFactor),
		reflections: newQuota("reflection streams", maxReflectionCount, defaultShareFactor),
		commitScans: newQuota("scans of refused commits", maxCommitScanCount, defaultShareFactor),

		largeMetadataCalls: newQuota("health calls with large metadata", maxLargeMetadataCallCount, defaultShareFactor),
	}
}

// RegisterService implements grpc.ServiceRegistrar.
func (r registrar) RegisterService(description *grpc.ServiceDesc, implementation any) {
	limited := *description
	limited.Methods, limited.Streams = nil, nil
	addMethod := func(method grpc.StreamDesc) {
		method.Handler = r.limitMethod("/"+description.ServiceName+"/"+method.StreamName, method)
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

// listQuotas returns the quotas of which each call of a method takes a part.
func (r registrar) listQuotas(name string, role security.Role) []*quota {
	switch {
	case role == noRole:
		return nil
	case strings.HasPrefix(name, reflectionMethodPrefix):
		return []*quota{r.calls, r.largeCalls, r.reflections}
	case name == pb.Feed_Watch_FullMethodName && r.server.credentials != nil:
		return []*quota{r.calls, r.largeCalls, r.feeds}
	}
	return []*quota{r.calls, r.largeCalls}
}

// getMaxMessageBytes keeps the methods of the lowest roles, whose requests are small, out of the request budget.
func getMaxMessageBytes(role security.Role) int {
	switch role {
	case noRole:
		return maxAnonymousMessageBytes
	case security.RoleMonitor:
		return maxSmallMessageBytes
	default:
		return kv.MaxMessageBytes
	}
}

// measureMetadata returns the size of a call's metadata, as HTTP/2 defines that of a header list.
func measureMetadata(ctx context.Context) (byteCount int) {
	const fieldOverheadBytes = 32
	fields, _ := metadata.FromIncomingContext(ctx) // A server's call always has metadata.
	for name, values := range fields {
		for _, value := range values {
			byteCount += len(name) + len(value) + fieldOverheadBytes
		}
	}
	return byteCount
}

// countUnits returns what a call of the method with name takes from limited.
func (r registrar) countUnits(ctx context.Context, name string, limited *quota) int {
	switch {
	case limited != r.largeCalls:
		return 1
	case name == pb.KeyValue_Batch_FullMethodName:
		return measureMetadata(ctx)/callUnitBytes + batchUnitCount
	}
	return measureMetadata(ctx) / callUnitBytes
}

func (r registrar) findOrigin(stream grpc.ServerStream) callOrigin {
	remote, _ := peer.FromContext(stream.Context()) // A server's call always has a peer.
	origin := callOrigin{conn: connlimit.FindConn(remote.LocalAddr), connections: r.connections}
	if info, ok := remote.AuthInfo.(credentials.TLSInfo); ok {
		origin.tlsState, origin.authorization = &info.State, strings.Join(metadata.ValueFromIncomingContext(stream.Context(), "authorization"), ",")
	}
	return origin
}

func (r registrar) limitMethod(name string, method grpc.StreamDesc) grpc.StreamHandler {
	s, role := r.server, getMethodRole(name)
	quotas, isAdminService := r.listQuotas(name, role), strings.HasPrefix(name, adminMethodPrefix)
	return func(service any, inner grpc.ServerStream) (err error) {
		origin, transportStream := r.findOrigin(inner), grpc.ServerTransportStreamFromContext(inner.Context())
		ctx, audited := startAuditedCall(inner.Context(), name)
		defer func() { s.finishAuditedCall(audited, origin, err) }()
		ctx, err = s.authenticate(ctx, origin, callDescription{
			method: name, role: role, isStreaming: method.ServerStreams, writeStatus: transportStream.(statusWriter).WriteStatus,
		})
		if err != nil {
			return err
		}
		defer s.finishCall(ctx)
		if err := s.checkDeployment(metadata.ValueFromIncomingContext(ctx, kv.DeploymentHeader)); err != nil {
			return err
		}
		quotas := quotas
		if role == noRole {
			if measureMetadata(ctx) > maxSmallMetadataBytes {
				quotas = []*quota{r.largeMetadataCalls}
			}
			defer origin.conn.AnonymousCallCount.Add(-1)
			if origin.conn.AnonymousCallCount.Add(1) > maxAnonymousCallsPerConnection {
				return convertError(&pb.Error{Code: pb.Error_THROTTLED, Message: fmt.Sprintf("the limit of %d open calls is reached", maxAnonymousCallsPerConnection)})
			}
		}
		holder := quotaHolder{getCaller(ctx).getIdentity(), isAdminService}
		stream := &limitedStream{
			holder: holder, mediumMessages: s.frontend.mediumMessages,
			ServerStream: inner, ctx: ctx, conn: origin.conn, reader: transportStream.(messageReader), requests: s.frontend.requests,
			maxMessageBytes: getMaxMessageBytes(role), hasOneRequest: !method.ClientStreams, awaitsAllResponses: role <= security.RoleMonitor,
			sendQueue: s.frontend.sends.getQueue(origin.conn), hasOneResponse: !method.ServerStreams, isCommit: name == pb.KeyValue_Commit_FullMethodName,
		}
		for _, limited := range quotas {
			unitCount := r.countUnits(ctx, name, limited)
			if unitCount == 0 {
				continue
			}
			if !limited.tryAcquireUnits(holder, unitCount) {
				refusal := convertError(&pb.Error{Code: pb.Error_THROTTLED, Message: fmt.Sprintf("the caller has reached its share of the node's limit of %d %s", limited.limit, limited.resource)})
				if stream.isCommit {
					return r.refuseCommitCall(stream, holder, transportStream.(statusWriter).WriteStatus, refusal)
				}
				return refusal
			}
			defer limited.releaseUnits(holder, unitCount)
		}
		defer stream.requests.release(&stream.reservation)
		if name != pb.KeyValue_Batch_FullMethodName {
			// The receiver of a Batch stream can outlive its call, and releases its own messages.
			defer stream.releaseMessage()
		}
		return method.Handler(service, stream)
	}
}
