package server

import (
	"context"
	"errors"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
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
	}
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

func (a adminService) SummarizeLostTransactions(ctx context.Context, _ *pb.SummarizeLostTransactionsRequest) (*pb.LostTransactionSummary, error) {
	return a.getReconciliationLog().Summarize(ctx)
}

func (a adminService) SettleLostTransactions(ctx context.Context, request *pb.SettleLostTransactionsRequest) (*pb.SettleLostTransactionsResponse, error) {
	response, err := a.getReconciliationLog().Settle(ctx, request)
	return response, convertLogError(err)
}

func (a adminService) RestoreLostTransactions(ctx context.Context, request *pb.RestoreLostTransactionsRequest) (*pb.RestoreLostTransactionsResponse, error) {
	defer a.server.node.RecountPendingEntries()
	return &pb.RestoreLostTransactionsResponse{}, convertLogError(a.getReconciliationLog().Restore(ctx, request.Rows))
}

func (a adminService) PurgeLostTransactions(ctx context.Context, request *pb.PurgeLostTransactionsRequest) (*pb.PurgeLostTransactionsResponse, error) {
	response, err := a.getReconciliationLog().Purge(ctx, request)
	return response, convertLogError(err)
}
