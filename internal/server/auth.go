package server

import (
	"context"
	"slices"
	"strings"
	"sync"
	"time"

	"google.golang.org/grpc/status"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/config/security"
	"github.com/jinhai-freight/plimsoll/internal/server/access"
)

// noRole marks a method that needs no authentication.
const noRole security.Role = 0

const (
	adminMethodPrefix      = "/plimsoll.v1.Admin/"
	reflectionMethodPrefix = "/grpc.reflection."
)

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
	{pb.Admin_SampleLoad_FullMethodName, security.RoleMonitor},
	{pb.Admin_EstimateUsage_FullMethodName, security.RoleRead},
	{pb.Admin_RecordCommand_FullMethodName, security.RoleRead},
	{pb.Admin_FindLostTransactions_FullMethodName, security.RoleRead},
	{reflectionMethodPrefix, security.RoleMonitor},
	{"/grpc.health.v1.Health/", noRole},
}

// restrictedMethods are the methods above security.RoleMonitor that a caller with key prefixes may use.
// Each passes its keys to package access, or has none.
var restrictedMethods = []string{
	pb.KeyValue_Begin_FullMethodName, pb.KeyValue_Get_FullMethodName, pb.KeyValue_Scan_FullMethodName, pb.KeyValue_Commit_FullMethodName,
	pb.KeyValue_Resolve_FullMethodName, pb.KeyValue_PinSnapshot_FullMethodName, pb.KeyValue_Batch_FullMethodName,
	pb.Feed_Watch_FullMethodName, pb.Admin_RecordCommand_FullMethodName, pb.Admin_FindLostTransactions_FullMethodName, pb.Admin_EstimateUsage_FullMethodName,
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
	credentials *security.Credentials
	session     *session
	identity    security.Identity
	validatedAt time.Time
	call        callDescription

	mutex sync.Mutex
	// isStarted is set once the call's only request may run, and refusal if the credentials became invalid before that.
	isStarted bool
	refusal   error
}

// callDescription describes a gRPC call or an HTTP request before any of its body is read.
type callDescription struct {
	// method is the full gRPC name, or empty for another HTTP route.
	method string
	role   security.Role
	// isStreaming is true if the call can last for any time after it has started.
	isStreaming bool
	// writeStatus, unless it is nil, ends the call from any goroutine.
	writeStatus func(*status.Status) error
}

type callerKey struct{}

func getCaller(ctx context.Context) *caller {
	found, _ := ctx.Value(callerKey{}).(*caller)
	return found
}

// authenticate returns ctx with its caller, or a status error unless the caller has call.role. finishCall must follow a success.
func (s *server) authenticate(ctx context.Context, origin callOrigin, call callDescription) (context.Context, error) {
	if call.role == noRole {
		return ctx, nil
	}
	if s.credentials == nil {
		origin.conn.Confirm()
		return ctx, nil
	}
	c := &caller{credentials: s.credentials, call: call, validatedAt: time.Now()}
	var err error
	if c.identity, err = origin.authenticate(s.credentials); err == nil {
		if failure := c.authorizeCall(); failure != nil {
			err = convertError(failure)
		}
	}
	if audited := getAuditedCall(ctx); audited != nil {
		audited.identity, audited.credentialsErr = &c.identity, err
	}
	if err != nil {
		return nil, err
	}
	s.sessions.addCaller(c, origin, s.frontend.gateway.GetCallers())
	return context.WithValue(ctx, callerKey{}, c), nil
}

func (s *server) finishCall(ctx context.Context) {
	c := getCaller(ctx)
	if c == nil {
		return
	}
	s.sessions.removeCaller(c)
	if audited := getAuditedCall(ctx); audited != nil {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		audited.credentialsErr = c.refusal
	}
}

// revalidate checks the credentials, unless that was done within timing.TokenRevalidationInterval.
func (c *caller) revalidate() error {
	if c == nil || time.Since(c.validatedAt) < timing.TokenRevalidationInterval {
		return nil
	}
	now := time.Now()
	if err := c.session.validate(c.credentials); err != nil {
		return err
	}
	c.validatedAt = now
	return nil
}

// startRequest is called once the call's only request has arrived, which the client can delay. It returns an error if that must not run.
func (c *caller) startRequest() error {
	if c == nil {
		return nil
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.refusal == nil {
		c.refusal = c.revalidate()
	}
	c.isStarted = c.refusal == nil
	return c.refusal
}

// abortCall ends the call of a caller whose credentials have become invalid. A unary
// request that has started finishes, because cause would say that it had no effect.
func (c *caller) abortCall(cause error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.isStarted {
		c.refusal = cause
	}
	if c.call.writeStatus == nil || c.isStarted && !c.call.isStreaming {
		return
	}
	if c.call.isStreaming {
		cause = stripDetails(cause)
	}
	_ = c.call.writeStatus(status.Convert(cause)) // A failure means that the connection has ended.
}

// stripDetails returns the status with which err may end a stream. An Error detail would deny the effects of its unanswered requests.
func stripDetails(err error) error {
	if failure, isStatus := status.FromError(err); isStatus && err != nil {
		return status.Error(failure.Code(), failure.Message())
	}
	return err
}

// getIdentity returns an administrator without a name for a nil caller.
func (c *caller) getIdentity() security.Identity {
	if c == nil {
		return security.Identity{Role: security.RoleAdmin}
	}
	return c.identity
}

func (c *caller) authorize(role security.Role) *pb.Error {
	if err := c.identity.Authorize(role); err != nil {
		return &pb.Error{Code: pb.Error_PERMISSION_DENIED, Message: err.Error()}
	}
	return nil
}

// authorizeCall checks what is known before the request is read.
func (c *caller) authorizeCall() *pb.Error {
	if failure := c.authorize(c.call.role); failure != nil {
		return failure
	}
	mayAccessKeys := c.call.method != "" && c.call.role > security.RoleMonitor
	if c.identity.Scope.IsRestricted() && mayAccessKeys && !slices.Contains(restrictedMethods, c.call.method) {
		return access.RefuseOperation(&c.identity, c.call.method)
	}
	return nil
}

// authorizeRequest checks the caller's key prefixes, and requires the write role for a request that can
// affect writers: Resolve can abort a transaction, and an advisory lock can delay one.
// It also records the caller in a PinSnapshot request.
func (c *caller) authorizeRequest(request *pb.Request) (failure *pb.Error) {
	c.setPinHolder(request.PinSnapshot)
	if c == nil {
		return nil
	}
	if request.Commit != nil && !isOnlyStandbyWait(request.Commit) || request.Resolve != nil || request.Get.GetLockOwner() != 0 {
		failure = c.authorize(security.RoleWrite)
	}
	if failure == nil {
		failure = access.CheckRequest(&c.identity, request)
	}
	if failure != nil {
		c.session.usage.DeniedCount.Add(1)
	}
	return failure
}

// isOnlyStandbyWait reports whether commit has no field but durability and read_point. It ends a transaction that has only read, and reaches no shard.
func isOnlyStandbyWait(commit *pb.CommitRequest) bool {
	if commit.Durability != pb.Durability_DURABILITY_STANDBY || len(commit.Mutations) > 0 {
		return false
	}
	return commit.SizeVT() == (&pb.CommitRequest{Durability: commit.Durability, ReadPoint: commit.ReadPoint}).SizeVT()
}
