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
	"github.com/jinhai-freight/plimsoll/internal/gateway"
	"github.com/jinhai-freight/plimsoll/internal/server/access"
	"github.com/jinhai-freight/plimsoll/internal/site/control"
	"github.com/jinhai-freight/plimsoll/internal/site/reconcile"
)

// openReconciliationLog returns a Log that knows what it lacks, and is bound to the current timeline.
func (a adminService) openReconciliationLog(ctx context.Context, retryTimeout time.Duration) (reconcile.Log, error) {
	return queryAgent(ctx, a.server, func(agent *control.Agent) reconcile.Log {
		state, site := agent.GetState(), agent.GetStatus()
		return reconcile.Log{
			Call: func(ctx context.Context, request *pb.Request) (*pb.Response, error) {
				return a.server.frontend.callGateway(ctx, request, true)
			},
			CallForRepair: func(ctx context.Context, request *pb.Request) (*pb.Response, error) {
				return a.server.frontend.callGatewayWithOptions(ctx, request, gateway.CallOptions{Internal: true, IgnoresLag: true})
			},
			GetTimelines: func(ctx context.Context) ([]*wire.Timeline, error) {
				return queryAgent(ctx, a.server, func(agent *control.Agent) []*wire.Timeline { return agent.GetState().GetTimelines() })
			},
			ShardCount: len(state.Shards), Timeline: site.Timeline, RetryTimeout: retryTimeout,
			MayLackDismissals: reconcile.MayLackDismissals(state, site), UnmergedReason: health.DescribeMissingEntries(site),
		}.WithReadRetries()
	})
}

func convertLogError(err error) error {
	if _, isInvalid := errors.AsType[reconcile.InvalidRequestError](err); isInvalid {
		return status.Error(codes.InvalidArgument, err.Error())
	}
	return err
}

func (a adminService) ListLostTransactions(ctx context.Context, request *pb.ListLostTransactionsRequest) (*pb.ListLostTransactionsResponse, error) {
	log, err := a.openReconciliationLog(ctx, 0)
	if err != nil {
		return nil, err
	}
	response, err := log.List(ctx, request)
	return response, convertLogError(err)
}

func (a adminService) FindLostTransactions(ctx context.Context, request *pb.FindLostTransactionsRequest) (*pb.FindLostTransactionsResponse, error) {
	finish, err := a.server.frontend.requests.admitLookup(ctx)
	if err != nil {
		return nil, err
	}
	defer finish()
	log, err := a.openReconciliationLog(ctx, 0)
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
	log, err := a.openReconciliationLog(ctx, 0)
	if err != nil {
		return nil, err
	}
	return log.Summarize(ctx)
}

func (a adminService) SettleLostTransactions(ctx context.Context, request *pb.SettleLostTransactionsRequest) (*pb.SettleLostTransactionsResponse, error) {
	log, err := a.openReconciliationLog(ctx, timing.DefaultRetryTimeout)
	if err = cmp.Or(err, log.CheckTimeline(request.Timeline)); err != nil {
		return nil, err
	}
	needsStandby := request.State == pb.LostTransaction_DISMISSED && !request.DryRun
	if needsStandby {
		if err := a.waitForStandby(ctx, log, standbyAbsentMessage); err != nil {
			return nil, err
		}
	}
	response, err := log.Settle(ctx, request)
	if err == nil && needsStandby {
		err = a.waitForStandby(ctx, log, unconfirmedChangeMessage)
	}
	return response, convertLogError(err)
}

func (a adminService) RestoreLostTransactions(ctx context.Context, request *pb.RestoreLostTransactionsRequest) (*pb.RestoreLostTransactionsResponse, error) {
	log, err := a.openReconciliationLog(ctx, 0)
	if err != nil {
		return nil, err
	}
	defer a.server.node.RecountPendingEntries()
	return &pb.RestoreLostTransactionsResponse{}, convertLogError(log.Restore(ctx, request))
}

func (a adminService) PurgeLostTransactions(ctx context.Context, request *pb.PurgeLostTransactionsRequest) (*pb.PurgeLostTransactionsResponse, error) {
	log, err := a.openReconciliationLog(ctx, timing.DefaultRetryTimeout)
	if err = cmp.Or(err, log.CheckTimeline(request.Timeline)); err != nil {
		return nil, err
	}
	if !request.DryRun {
		if err := a.waitForStandby(ctx, log, standbyAbsentMessage); err != nil {
			return nil, err
		}
	}
	response, err := log.Purge(ctx, request)
	if err == nil && !request.DryRun && response.Next == "" {
		err = a.waitForStandby(ctx, log, unconfirmedChangeMessage)
	}
	return response, convertLogError(err)
}

const (
	standbyAbsentMessage = "the request has changed nothing, because the standby could not confirm it and a failover would undo it; " +
		"repeat it once a standby has caught up"
	unconfirmedChangeMessage = "the standby has not confirmed the changes to the reconciliation log, so a failover may undo them; repeat the request"
)

// waitForStandby returns nil once no promotion can lose what log.Timeline has committed so far. Its errors start with message.
func (a adminService) waitForStandby(ctx context.Context, log reconcile.Log, message string) error {
	newError := func(cause string) error { return status.Errorf(codes.Unavailable, "%s: %s", message, cause) }
	point, err := log.FetchReadPoint(ctx)
	if err != nil {
		return newError(status.Convert(err).Message())
	}
	for deadline := time.Now().Add(timing.DismissalConfirmationTimeout); ; time.Sleep(timing.CollectorRetryDelay) {
		switch site, err := queryAgent(ctx, a.server, (*control.Agent).GetStatus); {
		case err != nil:
			return err
		case site.Timeline != log.Timeline || site.Role != pb.SiteRole_PRIMARY:
			return newError(fmt.Sprintf("site %q is no longer the primary of timeline %016x", site.Site, log.Timeline))
		case site.Standby.Cut >= point.Timestamp || site.OtherSite == "":
			return nil
		case time.Now().After(deadline):
			return newError(cmp.Or(site.Standby.PinningCause, fmt.Sprintf("timed out after %v", timing.DismissalConfirmationTimeout)))
		}
	}
}
