package server

import (
	"context"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/actor"
	"github.com/jinhai-freight/plimsoll/internal/server/eventloop"
	"github.com/jinhai-freight/plimsoll/internal/site/control"
)

// errStopping has no Error detail, because the request may have taken effect.
var errStopping = status.Error(codes.Unavailable, "the node is stopping")

var errMalformedBatch = status.Error(codes.Internal, "a message of the stream is not a BatchRequest")

// callLoop runs start on an actor's loop, and waits until reply is called. That
// may happen later, on any goroutine, but at most once.
func callLoop[Result any](ctx context.Context, runtime *eventloop.Runtime, id actor.ID, start func(reply func(Result, error))) (Result, error) {
	type outcome struct {
		result Result
		err    error
	}
	outcomes := make(chan outcome, 1)
	runtime.GetLoop(id).Post(func() {
		start(func(result Result, err error) { outcomes <- outcome{result, err} })
	})
	received, err := receiveResult(ctx, runtime, outcomes)
	if err != nil {
		return received.result, err
	}
	return received.result, received.err
}

// receiveResult waits for a value, unless ctx ends or the node stops first.
func receiveResult[Result any](ctx context.Context, runtime *eventloop.Runtime, results <-chan Result) (Result, error) {
	var none Result
	select {
	case result := <-results:
		return result, nil
	case <-ctx.Done():
		return none, status.FromContextError(ctx.Err()).Err()
	case <-runtime.Context().Done():
		return none, errStopping
	}
}

// callAgent runs start on the agent's loop, and waits until reply is called.
func callAgent[Result any](ctx context.Context, s *server, start func(agent *control.Agent, reply func(Result, error))) (Result, error) {
	return callLoop(ctx, s.runtime, actor.Agent, func(reply func(Result, error)) { start(s.node.Agent, reply) })
}

// queryAgent returns the result of running query on the agent's loop.
func queryAgent[Result any](ctx context.Context, s *server, query func(*control.Agent) Result) (Result, error) {
	return callAgent(ctx, s, func(agent *control.Agent, reply func(Result, error)) { reply(query(agent), nil) })
}

var statusCodes = map[pb.Error_Code]codes.Code{
	pb.Error_CONFLICT:          codes.Aborted,
	pb.Error_CONDITION_FAILED:  codes.FailedPrecondition,
	pb.Error_THROTTLED:         codes.ResourceExhausted,
	pb.Error_SNAPSHOT_EXPIRED:  codes.OutOfRange,
	pb.Error_LIMIT_EXCEEDED:    codes.InvalidArgument,
	pb.Error_OUTCOME_UNKNOWN:   codes.Unknown,
	pb.Error_INVALID_ARGUMENT:  codes.InvalidArgument,
	pb.Error_UNAVAILABLE:       codes.Unavailable,
	pb.Error_WRONG_SITE:        codes.FailedPrecondition,
	pb.Error_PERMISSION_DENIED: codes.PermissionDenied,
	pb.Error_UNAUTHENTICATED:   codes.Unauthenticated,
	pb.Error_HISTORY_EXPIRED:   codes.OutOfRange,
	pb.Error_HISTORY_DIVERGED:  codes.DataLoss,
	pb.Error_STANDBY_BEHIND:    codes.Unavailable,
}

// convertError returns a gRPC status error with failure in its details.
func convertError(failure *pb.Error) error {
	code, isKnown := statusCodes[failure.Code]
	if !isKnown {
		code = codes.Internal
	}
	plain := status.New(code, failure.Message)
	detailed, err := plain.WithDetails(failure)
	if err != nil {
		return plain.Err()
	}
	return detailed.Err()
}
