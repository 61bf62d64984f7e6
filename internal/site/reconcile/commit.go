package reconcile

import (
	"cmp"
	"context"
	"errors"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
)

// errAborted reports a commit whose outcome was unknown at first.
var errAborted = errors.New("the commit was interrupted and has written nothing")

// unknownOutcomeError reports a commit that may have succeeded.
type unknownOutcomeError struct{ cause error }

func (e unknownOutcomeError) Error() string { return e.GRPCStatus().Message() }

// GRPCStatus keeps the details of the cause.
func (e unknownOutcomeError) GRPCStatus() *status.Status {
	result := status.Convert(e.cause).Proto()
	result.Code, result.Message = int32(codes.Unknown), result.Message+"; repeating the request is safe"
	return status.FromProto(result)
}

// commit runs request as a transaction with a reserved ID, and returns its timeline and commit timestamp.
// request has a read point only if it has reads to validate.
func (log Log) commit(ctx context.Context, request *pb.CommitRequest) (*pb.ReadPoint, error) {
	point, err := log.FetchReadPoint(ctx)
	if err != nil {
		return nil, err
	}
	readTimestamp := request.ReadPoint.GetTimestamp()
	request.TransactionId = newTransactionID(kv.Timestamp(cmp.Or(readTimestamp, point.Timestamp)).Epoch(), log.getScheduler().Random())
	request.ReadPoint = &pb.ReadPoint{Timeline: point.Timeline, Timestamp: readTimestamp}
	if log.priority != nil {
		*log.priority = cmp.Or(*log.priority, point.Timestamp)
		request.Priority = *log.priority
	}
	// The gateway may modify the request, which a resolution needs as it was sent.
	response, err := log.Call(ctx, &pb.Request{Commit: request.CloneVT()})
	timestamp := response.GetCommit().GetCommitTimestamp()
	if failure := getFailure(err); err != nil && (failure == nil || failure.Code == pb.Error_OUTCOME_UNKNOWN) {
		timestamp, err = log.resolveCommit(ctx, request, err)
	}
	return &pb.ReadPoint{Timeline: point.Timeline, Timestamp: timestamp}, err
}

// resolveCommit returns the commit timestamp of request, whose call has ended with cause. Planning
// the commit again would not do, because it would take its own mark for that of another request.
func (log Log) resolveCommit(ctx context.Context, request *pb.CommitRequest, cause error) (uint64, error) {
	scheduler := log.getScheduler()
	for deadline := scheduler.Now() + log.RetryTimeout; scheduler.Now() < deadline && ctx.Err() == nil; scheduler.Sleep(ctx, timing.CollectorRetryDelay) {
		response, err := log.Call(ctx, &pb.Request{Resolve: &pb.ResolveRequest{Request: request.CloneVT()}})
		switch failure := getFailure(err); {
		case err == nil && response.Resolve.Committed:
			return response.Resolve.CommitTimestamp, nil
		case err == nil:
			return 0, errAborted
		case failure == nil || failure.Permanent || failure.Code == pb.Error_WRONG_SITE:
			return 0, unknownOutcomeError{cause}
		}
	}
	return 0, unknownOutcomeError{cause}
}
