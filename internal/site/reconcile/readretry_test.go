package reconcile

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
)

func TestOnlyUnavailableReadsAreRepeated(t *testing.T) {
	scan, commit := &pb.Request{Scan: &pb.ScanRequest{}}, &pb.Request{Commit: &pb.CommitRequest{}}
	for name, test := range map[string]struct {
		request                  *pb.Request
		code                     pb.Error_Code
		outage, expectedDuration time.Duration
	}{
		"short outage": {scan, pb.Error_UNAVAILABLE, 2 * time.Second, 2 * time.Second},
		"long outage":  {scan, pb.Error_UNAVAILABLE, time.Hour, timing.GatewayCallTimeout},
		"other error":  {scan, pb.Error_WRONG_SITE, time.Second, 0},
		"commit":       {commit, pb.Error_UNAVAILABLE, time.Second, 0},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				failure, err := status.New(codes.Unavailable, name).WithDetails(&pb.Error{Code: test.code})
				require.NoError(t, err)
				start := time.Now()
				log := Log{Call: func(context.Context, *pb.Request) (*pb.Response, error) {
					if time.Since(start) < test.outage {
						return nil, failure.Err()
					}
					return &pb.Response{}, nil
				}}
				_, err = log.WithReadRetries().Call(t.Context(), test.request)
				require.Equal(t, test.expectedDuration, time.Since(start))
				require.Equal(t, test.expectedDuration < test.outage, err != nil, "the error is %v", err)
			})
		})
	}
}
