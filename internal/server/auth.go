package server

import (
	"context"
	"crypto/tls"
	"strings"
	"time"

	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/config/security"
)

// noRole marks a method that needs no authentication.
const noRole security.Role = 0

// methodRoles maps prefixes of gRPC method names to the role that they need.
// KeyValue checks each request as well. All other methods need security.RoleAdmin.
var methodRoles = []struct {
	prefix string
	role   security.Role
}{
	{pb.KeyValue_GetTopology_FullMethodName, security.RoleMonitor},
	{"/plimsoll.v1.KeyValue/", security.RoleRead},
	{"/plimsoll.v1.Feed/", security.RoleRead},
	{pb.Admin_GetStatus_FullMethodName, security.RoleMonitor},
	{pb.Admin_RecordCommand_FullMethodName, security.RoleRead},
	{"/grpc.reflection.", security.RoleMonitor},
	{"/grpc.health.v1.Health/", noRole},
}

func getMethodRole(method string) security.Role {
	for _, entry := range methodRoles {
		if strings.HasPrefix(method, entry.prefix) {
			return entry.role
		}
	}
	return security.RoleAdmin
}

// caller is the authenticated sender of a call. It is nil without TLS, and then
// permits everything.
type caller struct {
	credentials   *security.Credentials
	connection    *tls.ConnectionState
	authorization string
	identity      security.Identity
	validatedAt   time.Time
}

type callerKey struct{}

func getCaller(ctx context.Context) *caller {
	found, _ := ctx.Value(callerKey{}).(*caller)
	return found
}

// authenticate returns ctx with its caller, or a status error unless the caller has role.
func (s *server) authenticate(ctx context.Context, connection *tls.ConnectionState, authorization string, role security.Role) (context.Context, error) {
	if s.credentials == nil || role == noRole {
		return ctx, nil
	}
	c := &caller{credentials: s.credentials, connection: connection, authorization: authorization}
	if err := c.revalidate(); err != nil {
		return nil, err
	}
	if failure := c.authorize(role); failure != nil {
		return nil, convertError(failure)
	}
	return context.WithValue(ctx, callerKey{}, c), nil
}

// revalidate checks the credentials, unless that was done within timing.TokenRevalidationInterval.
func (c *caller) revalidate() (err error) {
	if c == nil || time.Since(c.validatedAt) < timing.TokenRevalidationInterval {
		return nil
	}
	if c.identity, err = c.credentials.Authenticate(c.connection, c.authorization); err != nil {
		return convertError(&pb.Error{Code: pb.Error_UNAUTHENTICATED, Message: err.Error()})
	}
	c.validatedAt = time.Now()
	return nil
}

func (c *caller) authorize(role security.Role) *pb.Error {
	if err := c.identity.Authorize(role); err != nil {
		return &pb.Error{Code: pb.Error_PERMISSION_DENIED, Message: err.Error()}
	}
	return nil
}

// authorizeRequest requires the write role for a request that can affect
// writers: Resolve can abort a transaction, and an advisory lock can delay one.
// It also records the caller in a PinSnapshot request.
func (c *caller) authorizeRequest(request *pb.Request) *pb.Error {
	c.setPinHolder(request.PinSnapshot)
	if c == nil || request.Commit == nil && request.Resolve == nil && request.Get.GetLockOwner() == 0 {
		return nil
	}
	return c.authorize(security.RoleWrite)
}

func (s *server) authenticateCall(ctx context.Context, remote *peer.Peer, role security.Role) (context.Context, error) {
	var connection *tls.ConnectionState
	if info, ok := remote.AuthInfo.(credentials.TLSInfo); ok {
		connection = &info.State
	}
	return s.authenticate(ctx, connection, strings.Join(metadata.ValueFromIncomingContext(ctx, "authorization"), ","), role)
}
