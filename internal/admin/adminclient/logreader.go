package adminclient

import (
	"context"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
)

// retryingLogReader makes the reads between a settlement's requests outlast an election, as those requests do.
type retryingLogReader struct{ pb.AdminClient }

func (r retryingLogReader) ListLostTransactions(
	ctx context.Context, request *pb.ListLostTransactionsRequest, options ...grpc.CallOption,
) (*pb.ListLostTransactionsResponse, error) {
	return retryWhileUnavailable(ctx, func() (*pb.ListLostTransactionsResponse, error) {
		return r.AdminClient.ListLostTransactions(ctx, request, options...)
	})
}

func (r retryingLogReader) SummarizeLostTransactions(
	ctx context.Context, request *pb.SummarizeLostTransactionsRequest, options ...grpc.CallOption,
) (*pb.LostTransactionSummary, error) {
	return retryWhileUnavailable(ctx, func() (*pb.LostTransactionSummary, error) {
		return r.AdminClient.SummarizeLostTransactions(ctx, request, options...)
	})
}

func retryWhileUnavailable[Response any](ctx context.Context, call func() (Response, error)) (Response, error) {
	for deadline := time.Now().Add(timing.DefaultRetryTimeout); ; time.Sleep(timing.MergePollInterval) {
		if response, err := call(); status.Code(err) != codes.Unavailable || ctx.Err() != nil || time.Now().After(deadline) {
			return response, err
		}
	}
}
