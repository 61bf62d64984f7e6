package server

import (
	"cmp"
	"fmt"
	"net"
	"strings"

	"golang.org/x/time/rate"
	"google.golang.org/grpc/status"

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

// recordRefusal records that a call of method was refused for its credentials, if that belongs to Admin.
func (a *auditor) recordRefusal(method string, identity security.Identity, address net.Addr, cause error) {
	command, isAdminService := strings.CutPrefix(method, adminMethodPrefix)
	if !isAdminService || method == pb.Admin_GetStatus_FullMethodName {
		return
	}
	omittedCount, isAllowed := a.admitRefusal(identity.Role)
	if !isAllowed {
		return
	}
	record := a.newRecord(command)
	record.Caller, record.Role, record.Address = identity.Name, cmp.Or(identity.Role.String(), unauthenticatedRole), address.String()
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
