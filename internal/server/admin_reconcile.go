package server

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/admin/health"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/server/access"
	"github.com/jinhai-freight/plimsoll/internal/site/control"
	"github.com/jinhai-freight/plimsoll/internal/site/reconcile"
)

func (a adminService) getReconciliationLog() reconcile.Log {
	return reconcile.Log{
		Call: func(ctx context.Context, request *pb.Request) (*pb.Response, error) {
			return a.server.frontend.callGateway(ctx, request, true)
		},
		GetTimelines: func(ctx context.Context) ([]*wire.Timeline, error) {
			return queryAgent(ctx, a.server, func(agent *control.Agent) []*wire.Timeline { return agent.GetState().GetTimelines() })
		},
	}.WithReadRetries()
}

// getWritableReconciliationLog returns a Log that knows what it lacks, and so may apply and join entries.
func (a adminService) getWritableReconciliationLog(ctx context.Context) (reconcile.Log, error) {
	return queryAgent(ctx, a.server, func(agent *control.Agent) reconcile.Log {
		log, site := a.getReconciliationLog(), agent.GetStatus()
		log.MayLackDismissals, log.UnmergedReason = reconcile.MayLackDismissals(agent.GetState(), site), health.DescribeMissingEntries(site)
		return log
	})
}

func convertLogError(err error) error {
	if _, isInvalid := errors.AsType[reconcile.InvalidRequestError](err); isInvalid {
		return status.Error(codes.InvalidArgument, err.Error())
	}
	return err
}

func (a adminService) ListLostTransactions(ctx context.Context, request *pb.ListLostTransactionsRequest) (*pb.ListLostTransactionsResponse, error) {
	response, err := a.getReconciliationLog().List(ctx, request)
	return response, convertLogError(err)
}

func (a adminService) FindLostTransactions(ctx context.Context, request *pb.FindLostTransactionsRequest) (*pb.FindLostTransactionsResponse, error) {
	log, err := a.getWritableReconciliationLog(ctx)
	if err != nil {
		return nil, err
	}
	response, err := log.Find(ctx, request)
	identity := getCaller(ctx).getIdentity()
	if failure := access.CheckLostTransactions(&identity, response.GetTransactions()); failure != nil {
		return nil, convertError(failure)
	}
	return response, convertLogError(err)
}

func (a adminService) SummarizeLostTransactions(ctx context.Context, _ *pb.SummarizeLostTransactionsRequest) (*pb.LostTransactionSummary, error) {
	log, err := a.getWritableReconciliationLog(ctx)
	if err != nil {
		return nil, err
	}
	return log.Summarize(ctx)
}

func (a adminService) SettleLostTransactions(ctx context.Context, request *pb.SettleLostTransactionsRequest) (*pb.SettleLostTransactionsResponse, error) {
	before, err := queryAgent(ctx, a.server, (*control.Agent).GetStatus)
	if err != nil {
		return nil, err
	}
	log, err := a.getWritableReconciliationLog(ctx)
	if err != nil {
		return nil, err
	}
	response, err := log.Settle(ctx, request)
	if err == nil && request.State == pb.LostTransaction_DISMISSED && !request.DryRun {
		err = a.waitForStandby(ctx, before.Timeline)
	}
	return response, convertLogError(err)
}

func (a adminService) RestoreLostTransactions(ctx context.Context, request *pb.RestoreLostTransactionsRequest) (*pb.RestoreLostTransactionsResponse, error) {
	defer a.server.node.RecountPendingEntries()
	return &pb.RestoreLostTransactionsResponse{}, convertLogError(a.getReconciliationLog().Restore(ctx, request))
}

func (a adminService) PurgeLostTransactions(ctx context.Context, request *pb.PurgeLostTransactionsRequest) (*pb.PurgeLostTransactionsResponse, error) {
	before, err := queryAgent(ctx, a.server, (*control.Agent).GetStatus)
	if err != nil {
		return nil, err
	}
	response, err := a.getReconciliationLog().Purge(ctx, request)
	if err == nil && !request.DryRun && response.Next == "" {
		err = a.waitForStandby(ctx, before.Timeline)
	}
	return response, convertLogError(err)
}

// waitForStandby returns nil once no promotion can lose what timeline has committed so far, or if the lag limit is lifted.
func (a adminService) waitForStandby(ctx context.Context, timeline uint64) error {
	newError := func(cause string) error {
		return status.Errorf(codes.Unavailable, "the standby has not confirmed the changes to the reconciliation log, so a failover may undo them; repeat the request: %s", cause)
	}
	begin, err := a.getReconciliationLog().Call(ctx, &pb.Request{Begin: &pb.BeginRequest{}})
	if err != nil {
		return newError(status.Convert(err).Message())
	}
	for deadline := time.Now().Add(timing.DismissalConfirmationTimeout); ; time.Sleep(timing.CollectorRetryDelay) {
		switch site, err := queryAgent(ctx, a.server, (*control.Agent).GetStatus); {
		case err != nil:
			return err
		case site.Timeline != timeline || site.Role != pb.SiteRole_PRIMARY:
			return newError(fmt.Sprintf("site %q is no longer the primary of timeline %016x", site.Site, timeline))
		case site.Standby.Cut >= begin.Begin.ReadPoint.Timestamp || site.Standby.IsLimitLifted():
			return nil
		case time.Now().After(deadline):
			return newError(cmp.Or(site.Standby.PinningCause, fmt.Sprintf("timed out after %v", timing.DismissalConfirmationTimeout)))
		}
	}
}
