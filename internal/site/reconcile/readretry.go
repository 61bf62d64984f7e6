package reconcile

import (
	"context"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
)

// WithReadRetries returns a Log that repeats an unavailable request other than a commit for up to
// log.RetryTimeout, and at least timing.GatewayCallTimeout. A gateway refuses all requests after 1 s without a control leader,
// and a command has no other node to continue on.
func (log Log) WithReadRetries() Log {
	call := log.Call
	log.Call = func(ctx context.Context, request *pb.Request) (*pb.Response, error) {
		if request.Commit != nil {
			return call(ctx, request)
		}
		for deadline := time.Now().Add(max(log.RetryTimeout, timing.GatewayCallTimeout)); ; time.Sleep(timing.CollectorRetryDelay) {
			// The gateway may modify the request.
			response, err := call(ctx, request.CloneVT())
			if getFailure(err).GetCode() != pb.Error_UNAVAILABLE || ctx.Err() != nil || !time.Now().Before(deadline) {
				return response, err
			}
		}
	}
	return log
}
