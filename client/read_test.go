package client

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
)

func TestWaitForCommitOfEarlierTimelineIsMonotonic(t *testing.T) {
	// The node is as far behind as each request permits.
	cluster, db := startScriptedClient(t, func(_ *fakeNode, request *pb.Request) *pb.Response {
		point := &pb.ReadPoint{Timestamp: request.Begin.ReadPoint.MinTimestamp, Timeline: secondTimeline}
		return &pb.Response{Begin: &pb.BeginResponse{ReadPoint: point}}
	})
	cluster.modify(func() { cluster.nodes[2].setRole(pb.SiteRole_STANDBY, firstTimeline, secondTimeline) })
	waitUntil(t, "the standby has the new timeline", func() bool { return db.pool.routes.Load().standby.timeline == secondTimeline })
	for _, commit := range []Result{{CommitTimestamp: 900, Timeline: secondTimeline}, {CommitTimestamp: 100, Timeline: firstTimeline}} {
		point, err := db.WaitForStandby(newTestContext(t), commit)
		require.NoError(t, err)
		requireEqual(t, "read point", point, ReadPoint{Timestamp: 900, Timeline: secondTimeline})
	}
}
