package client

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
)

// Watch fails with the next of the node's watchErrors, or delivers one batch if none is left.
func (node *fakeNode) Watch(_ *pb.WatchRequest, stream grpc.ServerStreamingServer[pb.WatchResponse]) error {
	node.cluster.mutex.Lock()
	defer node.cluster.mutex.Unlock()
	if len(node.watchErrors) == 0 {
		return stream.Send(&pb.WatchResponse{Timeline: firstTimeline, ResumeToken: []byte("token")})
	}
	failure, err := status.New(codes.FailedPrecondition, "scripted").WithDetails(&pb.Error{Code: node.watchErrors[0]})
	if err != nil {
		return err
	}
	node.watchErrors = node.watchErrors[1:]
	return failure.Err()
}

func TestWatchAsksBothSitesBeforeFinalError(t *testing.T) {
	repeatCode := func(code pb.Error_Code) []pb.Error_Code { return slices.Repeat([]pb.Error_Code{code}, 1000) }
	expired := repeatCode(pb.Error_HISTORY_EXPIRED)
	for name, test := range map[string]struct {
		primaryErrors, standbyErrors []pb.Error_Code
		prefersStandby               bool
		retryTimeout                 time.Duration
		expected                     error
	}{
		"standby briefly unavailable": {primaryErrors: expired, standbyErrors: []pb.Error_Code{pb.Error_UNAVAILABLE, pb.Error_UNAVAILABLE}},
		"standby briefly throttled":   {primaryErrors: expired, standbyErrors: repeatCode(pb.Error_THROTTLED)[:4]},
		"primary briefly unavailable": {primaryErrors: []pb.Error_Code{pb.Error_UNAVAILABLE}, standbyErrors: repeatCode(pb.Error_HISTORY_DIVERGED), prefersStandby: true},
		"standby throttled":           {primaryErrors: expired, standbyErrors: repeatCode(pb.Error_THROTTLED), retryTimeout: time.Second, expected: ErrThrottled},
		"standby unavailable":         {primaryErrors: expired, standbyErrors: repeatCode(pb.Error_UNAVAILABLE), expected: ErrHistoryExpired},
		"both expired":                {primaryErrors: expired, standbyErrors: expired, expected: ErrHistoryExpired},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := startFakeCluster(t)
			cluster.modify(func() {
				cluster.nodes[0].watchErrors, cluster.nodes[1].watchErrors, cluster.nodes[2].watchErrors = test.primaryErrors, test.primaryErrors, test.standbyErrors
			})
			var results []error
			for _, err := range cluster.openClient(t, Config{RetryTimeout: test.retryTimeout}).Watch(newTestContext(t), WatchOptions{Standby: test.prefersStandby}) {
				results = append(results, err)
			}
			require.Len(t, results, 1)
			require.ErrorIs(t, results[0], test.expected)
		})
	}
}
