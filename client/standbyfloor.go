package client

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
)

// floorPoints has the highest read point of each timeline, starting with the timeline that was seen last.
// A late response, or a node that is ahead of the routes, can belong to another timeline than the current one.
type floorPoints [4]floorPoint

type floorPoint struct {
	timeline  TimelineID
	timestamp Timestamp
	// isRolledBack means that the primary has lost timestamp, and that no read has reported this yet.
	isRolledBack bool
}

// findPoint returns nil for an unknown timeline.
func (points *floorPoints) findPoint(timeline TimelineID) *floorPoint {
	if index := slices.IndexFunc(points[:], func(point floorPoint) bool { return point.timeline == timeline }); index >= 0 {
		return &points[index]
	}
	return nil
}

// getMinimum returns zero for an unknown timeline, because the timestamps of two timelines are not comparable.
func (points floorPoints) getMinimum(timeline TimelineID) Timestamp {
	if point := points.findPoint(timeline); point != nil {
		return point.timestamp
	}
	return 0
}

// standbyFloor has the newest standby read points that a Client has seen.
type standbyFloor struct {
	mutex  sync.Mutex
	points floorPoints
	// isChecking is set while checkStandbyFloor runs.
	isChecking atomic.Bool
}

func (floor *standbyFloor) getPoints() floorPoints {
	floor.mutex.Lock()
	defer floor.mutex.Unlock()
	return floor.points
}

func (floor *standbyFloor) raise(point ReadPoint) {
	floor.mutex.Lock()
	defer floor.mutex.Unlock()
	if known := floor.points.findPoint(point.Timeline); known != nil {
		known.timestamp = max(known.timestamp, point.Timestamp)
		return
	}
	copy(floor.points[1:], floor.points[:])
	floor.points[0] = floorPoint{timeline: point.Timeline, timestamp: point.Timestamp}
}

// markRolledBack ignores a point that is no longer the floor.
func (floor *standbyFloor) markRolledBack(timeline TimelineID, timestamp Timestamp) {
	floor.mutex.Lock()
	defer floor.mutex.Unlock()
	if known := floor.points.findPoint(timeline); known != nil && known.timestamp == timestamp {
		known.isRolledBack = true
	}
}

// takeRollbackError returns an error once after markRolledBack, and removes the floor of timeline with it.
func (floor *standbyFloor) takeRollbackError(timeline TimelineID) *Error {
	floor.mutex.Lock()
	defer floor.mutex.Unlock()
	known := floor.points.findPoint(timeline)
	if known == nil || !known.isRolledBack {
		return nil
	}
	failure := newError(ErrHistoryDiverged, "the primary's disks were rolled back below timestamp %d, at which this client has read the standby; "+
		"its later standby reads start from the restored state", known.timestamp)
	*known = floorPoint{timeline: timeline}
	return failure
}

// checkStandbyFloor asks the primary whether it has issued the floor of its timeline, which the standby has failed to serve.
// It does not depend on the context of a read, which may be shorter than the standby's wait.
func (c *Client) checkStandbyFloor() {
	floor, primary := &c.standbyFloor, c.pool.routes.Load().findRoute(destination{shard: anyShard})
	timeline := TimelineID(primary.timeline)
	minimum := floor.getPoints().getMinimum(timeline)
	if primary.conn == nil || minimum == 0 || floor.isChecking.Swap(true) {
		return
	}
	defer floor.isChecking.Store(false)
	ctx, cancel := context.WithTimeout(c.pool.ctx, timing.GatewayCallTimeout)
	defer cancel()
	response, failure := primary.conn.roundTrip(ctx, &pb.Request{Begin: &pb.BeginRequest{}})
	if point := response.GetBegin().GetReadPoint(); failure == nil && TimelineID(point.GetTimeline()) == timeline &&
		kv.Timestamp(point.GetTimestamp()).Epoch() < kv.Timestamp(minimum).Epoch() {
		floor.markRolledBack(timeline, minimum)
	}
}

// checkPreviousFloor precedes the first standby read on timeline. It fails once if that lacks the floor of the previous one, as after a restore.
func (c *Client) checkPreviousFloor(ctx context.Context, floors floorPoints, timeline TimelineID) *Error {
	previous := floors[0]
	if previous.timestamp == 0 || floors.findPoint(timeline) != nil {
		return nil
	}
	source := reader{client: c, standby: true, maxAge: AnyAge, checksFloor: true, minimum: ReadPoint{Timestamp: previous.timestamp, Timeline: previous.timeline}}
	failure := source.begin(ctx)
	if failure == nil || !failure.is(ErrSnapshotExpired) {
		return failure
	}
	c.standbyFloor.markRolledBack(previous.timeline, previous.timestamp)
	return c.standbyFloor.takeRollbackError(previous.timeline)
}

// getResponsePoint returns the read point of a successful read.
func getResponsePoint(response *pb.Response) *pb.ReadPoint {
	switch {
	case response.Get != nil:
		return response.Get.ReadPoint
	case response.Scan != nil:
		return response.Scan.ReadPoint
	case response.PinSnapshot != nil:
		return response.PinSnapshot.ReadPoint
	default:
		return response.Begin.GetReadPoint()
	}
}

// raiseMinimum reports whether the read must be repeated, because its request named another timeline
// than that of the response, whose read point is below floors. Every higher one includes r.minimum too.
func (r *reader) raiseMinimum(response *pb.Response, floors floorPoints) bool {
	point := getResponsePoint(response)
	timeline := TimelineID(point.GetTimeline())
	minimum := ReadPoint{Timestamp: floors.getMinimum(timeline), Timeline: timeline}
	if Timestamp(point.GetTimestamp()) >= minimum.Timestamp || r.minimum == minimum {
		return false
	}
	r.minimum = minimum
	return true
}
