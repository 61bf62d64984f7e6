package reconcile

import (
	"cmp"
	"context"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
)

// CheckTimeline returns an error if expected is neither zero nor log.Timeline.
func (log Log) CheckTimeline(expected uint64) error { return compareTimelines(expected, log.Timeline) }

func compareTimelines(expected, current uint64) error {
	if expected == 0 || current == expected {
		return nil
	}
	return status.Errorf(codes.Unavailable, "the timeline has changed from %016x to %016x, so a failover may have undone earlier steps; run the command again", expected, current)
}

// callOnTimeline is Call, but fails if a read was served on another timeline than log.Timeline. A commit names the timeline of a read.
func (log Log) callOnTimeline(ctx context.Context, request *pb.Request) (*pb.Response, error) {
	response, err := log.Call(ctx, request)
	if point := cmp.Or(response.GetBegin().GetReadPoint(), response.GetGet().GetReadPoint(), response.GetScan().GetReadPoint()); err == nil && point != nil {
		err = compareTimelines(log.Timeline, point.Timeline)
	}
	return response, err
}

// FetchReadPoint returns a point of log.Timeline that is at or above every acknowledged commit.
func (log Log) FetchReadPoint(ctx context.Context) (*pb.ReadPoint, error) {
	response, err := log.callOnTimeline(ctx, &pb.Request{Begin: &pb.BeginRequest{}})
	return response.GetBegin().GetReadPoint(), err
}
