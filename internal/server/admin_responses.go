package server

import (
	"context"
	"slices"

	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/config/security"
)

var errTooManyLookups = &pb.Error{Code: pb.Error_THROTTLED, Message: "too many lookups of lost transactions are in flight"}

// chargeAdminResponses makes the unary methods of description count their responses and their encodings in adminResponses until they are sent.
// Beyond the caller's share, a read-only method is refused. An administrator always gets the status, on which procedures depend.
func (f *frontend) chargeAdminResponses(description *grpc.ServiceDesc) *grpc.ServiceDesc {
	for index, method := range description.Methods {
		name := adminMethodPrefix + method.MethodName
		isReadOnly := slices.Contains(readOnlyMethods, name)
		description.Methods[index].Handler = func(service any, ctx context.Context, decode func(any) error, _ grpc.UnaryServerInterceptor) (any, error) {
			response, err := method.Handler(service, ctx, decode, nil)
			if err != nil {
				return nil, err
			}
			// Applications call FindLostTransactions, so it does not take from the share of an operator with the same identity.
			holder := quotaHolder{getCaller(ctx).getIdentity(), name != pb.Admin_FindLostTransactions_FullMethodName}
			isExempt := name == pb.Admin_GetStatus_FullMethodName && holder.identity.Role == security.RoleAdmin
			if byteCount := 2 * response.(sizedMessage).SizeVT(); f.adminResponses.tryAcquireUnits(holder, byteCount) {
				context.AfterFunc(ctx, func() { f.adminResponses.releaseUnits(holder, byteCount) })
			} else if isReadOnly && !isExempt {
				return nil, convertError(errTooManyUnreadBytes)
			}
			return response, nil
		}
	}
	return description
}

// admitLookup waits, for at most timing.RequestBudgetTimeout, until the caller in ctx may read pages of the reconciliation log.
// Those reads are internal calls, so no other budget counts them. finish must follow a success.
func (b *requestBudget) admitLookup(ctx context.Context) (finish func(), err error) {
	ctx, cancel := context.WithTimeout(ctx, timing.RequestBudgetTimeout)
	defer cancel()
	var held []*semaphore.Weighted
	finish = func() {
		for _, source := range held {
			source.Release(1)
		}
	}
	for _, source := range []*semaphore.Weighted{b.getIdentityShare(ctx).lookups, b.shared.lookups} {
		if source.Acquire(ctx, 1) != nil {
			finish()
			return nil, convertError(errTooManyLookups)
		}
		held = append(held, source)
	}
	return finish, nil
}
