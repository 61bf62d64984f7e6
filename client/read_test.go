package client

import (
	"context"
	"errors"
	"testing"
	"time"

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

// The routes still have the first timeline, and the node is as far behind as each request of the second one permits.
func TestStandbyReadsAreMonotonicOnTimelineThatRoutesLack(t *testing.T) {
	timestamp := uint64(900)
	cluster, db := startScriptedClient(t, func(_ *fakeNode, request *pb.Request) *pb.Response {
		point := &pb.ReadPoint{Timestamp: timestamp, Timeline: secondTimeline}
		if requested := request.Begin.ReadPoint; requested.Timeline == secondTimeline {
			point.Timestamp = max(timestamp, requested.MinTimestamp)
		}
		return &pb.Response{Begin: &pb.BeginResponse{ReadPoint: point}}
	})
	for _, commit := range []Result{{}, {}, {CommitTimestamp: 100, Timeline: secondTimeline}} {
		point, err := db.WaitForStandby(newTestContext(t), commit)
		require.NoError(t, err)
		requireEqual(t, "read point", point, ReadPoint{Timestamp: 900, Timeline: secondTimeline})
		cluster.modify(func() { timestamp = 100 })
	}
}

func TestStandbyReadReportsRollbackOnce(t *testing.T) {
	standbyTimestamp, primaryTimestamp := uint64(fakeReadTimestamp), uint64(fakeReadTimestamp)
	cluster, db := startScriptedClient(t, func(_ *fakeNode, request *pb.Request) *pb.Response {
		point := &pb.ReadPoint{Timestamp: primaryTimestamp, Timeline: firstTimeline}
		if requested := request.Begin.ReadPoint; requested.GetMinTimestamp() > standbyTimestamp {
			return noResponse
		} else if requested.GetStandby() {
			point.Timestamp = standbyTimestamp
		}
		return &pb.Response{Begin: &pb.BeginResponse{ReadPoint: point}}
	})
	// readUntilResult uses timeouts that end before a node would answer.
	readUntilResult := func(attemptCount int) (point ReadPoint, err error) {
		for range attemptCount {
			ctx, cancel := context.WithTimeout(newTestContext(t), 50*time.Millisecond)
			point, err = db.WaitForStandby(ctx, Result{})
			if cancel(); !errors.Is(err, context.DeadlineExceeded) {
				break
			}
		}
		return point, err
	}
	const manyAttempts = 200
	_, err := readUntilResult(manyAttempts)
	require.NoError(t, err)

	cluster.modify(func() { standbyTimestamp = 1 })
	_, err = readUntilResult(5)
	require.ErrorIs(t, err, context.DeadlineExceeded, "a standby that is only behind")

	cluster.modify(func() { primaryTimestamp = 2 })
	_, err = readUntilResult(manyAttempts)
	require.ErrorIs(t, err, ErrHistoryDiverged)
	point, err := readUntilResult(manyAttempts)
	require.NoError(t, err)
	requireEqual(t, "timestamp after the rollback", point.Timestamp, 1)
}
