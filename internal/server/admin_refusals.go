package server

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"net/http"
	"slices"
	"strings"

	"golang.org/x/time/rate"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/config/security"
)

const (
	// Each record costs a sync, and anyone who can connect can cause one. The limits are per role.
	refusalsPerSecond = 1
	maxRefusalBurst   = 100
	// unauthenticatedRole is AuditRecord.role for a caller without valid credentials.
	unauthenticatedRole = "none"
)

// refusalLimiter bounds the records of one role's refused calls.
type refusalLimiter struct {
	*rate.Limiter
	// omittedCount counts the refusals since the last record.
	omittedCount int
}

// refusalCodes are those of a call that the node would refuse in any state, or that exceeds a limit.
var refusalCodes = []codes.Code{codes.Unauthenticated, codes.PermissionDenied, codes.InvalidArgument, codes.ResourceExhausted}

// auditedCall is what the record of a refused Admin call needs. It belongs to the call's goroutine.
type auditedCall struct {
	command string
	// identity is nil before the authentication, and request before the call has read one.
	identity *security.Identity
	request  proto.Message
	// credentialsErr is set if the credentials were refused, or became invalid before the request had arrived.
	credentialsErr error
	// hasRecord is set once the command has its own record, which also gets its result.
	hasRecord bool
}

type auditedCallKey struct{}

// startAuditedCall returns ctx and nil unless method, a full gRPC name, is one whose refusals are recorded.
func startAuditedCall(ctx context.Context, method string) (context.Context, *auditedCall) {
	command, isAdminService := strings.CutPrefix(method, adminMethodPrefix)
	if !isAdminService || method == pb.Admin_GetStatus_FullMethodName {
		return ctx, nil
	}
	call := &auditedCall{command: command}
	return context.WithValue(ctx, auditedCallKey{}, call), call
}

func getAuditedCall(ctx context.Context) *auditedCall {
	found, _ := ctx.Value(auditedCallKey{}).(*auditedCall)
	return found
}

// finishAuditedCall records call, which may be nil, if err shows that it was refused before it had a record.
func (s *server) finishAuditedCall(call *auditedCall, origin callOrigin, err error) {
	if call == nil || call.hasRecord {
		return
	}
	if err = cmp.Or(call.credentialsErr, err); call.credentialsErr == nil && !slices.Contains(refusalCodes, status.Code(err)) {
		return
	}
	identity := (*caller)(nil).getIdentity()
	if call.identity != nil {
		identity = *call.identity
	} else if s.credentials != nil {
		identity, _ = origin.authenticate(s.credentials) // Invalid credentials have no role.
	}
	s.auditor.recordRefusal(call, identity, origin.conn.RemoteAddr(), err)
}

// auditedWriter keeps the argument of writeHTTPError.
type auditedWriter struct {
	http.ResponseWriter
	err error
}

func (w *auditedWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

// auditRefusals records the Admin calls that next refuses.
func (s *server) auditRefusals(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		ctx, call := startAuditedCall(request.Context(), "/plimsoll.v1."+strings.TrimPrefix(request.URL.Path, "/v1/"))
		if call == nil {
			next.ServeHTTP(writer, request)
			return
		}
		audited := &auditedWriter{ResponseWriter: writer}
		next.ServeHTTP(audited, request.WithContext(ctx))
		s.finishAuditedCall(call, s.findHTTPOrigin(request), audited.err)
	})
}

func (a *auditor) recordRefusal(call *auditedCall, identity security.Identity, address net.Addr, cause error) {
	omittedCount, isAllowed := a.admitRefusal(identity.Role)
	if !isAllowed {
		return
	}
	record := a.newRecord(call.command)
	record.Caller, record.Role, record.Address = identity.Name, cmp.Or(identity.Role.String(), unauthenticatedRole), address.String()
	if call.request != nil {
		record.Arguments = truncateAuditField(describeRequest(call.request))
	}
	if record.Result = truncateAuditField("refused: " + status.Convert(cause).Message()); omittedCount > 0 {
		record.Result += fmt.Sprintf(" (%d earlier refusals have no record)", omittedCount)
	}
	a.writeRecord("administrative command refused", record)
}

func (a *auditor) admitRefusal(role security.Role) (omittedCount int, isAllowed bool) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	limiter := &a.refusals[role]
	if limiter.Limiter == nil {
		limiter.Limiter = rate.NewLimiter(refusalsPerSecond, maxRefusalBurst)
	}
	if !limiter.Allow() {
		limiter.omittedCount++
		return 0, false
	}
	omittedCount, limiter.omittedCount = limiter.omittedCount, 0
	return omittedCount, true
}
