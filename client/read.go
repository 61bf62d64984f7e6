package client

import (
	"bytes"
	"context"
	"iter"
	"slices"
	"sync"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
)

const (
	// A larger GetMany is split into several requests.
	maxKeysPerGet     = 10_000
	maxKeyBytesPerGet = 4 << 20
	// maxKeysPerResponse values of any size fit into one response.
	maxKeysPerResponse = 8

	// Pages grow, because most scans without a Limit are short or abandoned early.
	firstPageRowCount = 256
	maxPageRowCount   = 10_000
	pageGrowthFactor  = 4
)

// reader issues reads at one read point, which its first response fixes.
type reader struct {
	// skipsRetries leaves the retries of a request to the caller.
	skipsRetries bool
	client       *Client
	// exchange and locks are those of an Update, or nil.
	exchange *exchange
	locks    *advisoryLocks
	// point has a zero timestamp until the first response.
	point           ReadPoint
	standby, pinned bool
	// pinID tells this holder of a pinned timestamp from others.
	pinID uint64
	// minimum is a commit that a standby read must include.
	minimum ReadPoint
	// maxAge applies to the choice of a standby's read point. Zero means Config.MaxStandbyAge.
	maxAge time.Duration
	// checksFloor marks the reader of checkPreviousFloor.
	checksFloor bool
	// mayBind permits a read point that is bound to a shard's leader, which saves
	// a round trip. A change of that leader fails later reads with ErrConflict.
	mayBind bool
	// avoidsDirectRead is set after one has not been confirmed.
	avoidsDirectRead bool
	// isRetry is set after the transaction's first attempt.
	isRetry bool
	// mayReadPendingWrites requires mayBind.
	mayReadPendingWrites bool
	// hasUnconfirmedRows, unless it is nil, is set by the reads that would otherwise wait for the standby.
	hasUnconfirmedRows *bool
	// binding belongs to point, unless it is nil.
	binding *pb.LeaderBinding
}

// WaitForStandby returns the read point that is visible on the standby, as soon
// as it includes commit. Later standby reads of this Client observe that commit.
// If a forced promotion has lost it, the error is ErrSnapshotExpired.
//
// For a transaction that wrote nothing, it waits for all that the transaction
// can have read, and gives ErrSnapshotExpired if its timeline has ended.
//
// It uses only CommitTimestamp and Timeline. Without the second it assumes the
// current timeline, and without both it does not wait.
func (c *Client) WaitForStandby(ctx context.Context, commit Result) (ReadPoint, error) {
	source := reader{client: c, standby: true, maxAge: AnyAge, minimum: ReadPoint{Timestamp: commit.CommitTimestamp, Timeline: commit.Timeline}}
	if commit.CommitTimestamp == 0 && commit.Timeline != 0 {
		// Result.ReadTimestamp is only a lower bound of the read point.
		primary := reader{client: c}
		if failure := primary.begin(ctx); failure != nil {
			return ReadPoint{}, failure
		}
		if source.minimum = primary.point; primary.point.Timeline != commit.Timeline {
			return ReadPoint{}, newError(ErrSnapshotExpired, "timeline %016x has ended, and what the transaction has read may be lost", uint64(commit.Timeline))
		}
	}
	failure := source.begin(ctx)
	return source.point, failure.asError()
}

// getRequiredPoint returns the point that a standby's history must include, or zero.
func (r *reader) getRequiredPoint() ReadPoint {
	if r.standby && r.point.Timestamp != 0 {
		return r.point
	}
	return r.minimum
}

// isLost reports whether the primary knows that its history lacks point. A new timeline has no
// standby to ask until the rejoin, and a standby cannot tell an abandoned timeline from a later one.
func (c *Client) isLost(ctx context.Context, point ReadPoint) bool {
	primary := c.pool.routes.Load().findRoute(destination{shard: anyShard})
	if primary.conn == nil || point.Timestamp == 0 || point.Timeline == 0 || uint64(point.Timeline) == primary.timeline {
		return false
	}
	request := &pb.BeginRequest{ReadPoint: &pb.ReadPoint{Timeline: uint64(point.Timeline), MinTimestamp: uint64(point.Timestamp)}}
	_, failure := primary.conn.roundTrip(ctx, &pb.Request{Begin: request})
	return failure != nil && failure.is(ErrSnapshotExpired)
}

// begin fixes the read point without reading a key.
func (r *reader) begin(ctx context.Context) *Error {
	request := &pb.BeginRequest{ReadPoint: &pb.ReadPoint{}}
	response, failure := r.send(ctx, anyShard, &pb.Request{Begin: request}, request.ReadPoint)
	if failure != nil {
		return failure
	}
	r.adoptReadPoint(response.Begin.ReadPoint)
	return nil
}

// send retries an idempotent request until it has an answer. It fills in point,
// the request's read point.
func (r *reader) send(ctx context.Context, shard int, request *pb.Request, point *pb.ReadPoint) (*pb.Response, *Error) {
	retries := retrier{client: r.client}
	target := destination{standby: r.standby, shard: shard}
	e := r.exchange
	if e == nil {
		e = acquireExchange(ctx)
		defer e.release()
	}
	var lockStart time.Time
	if request.Get.GetLockOwner() != 0 {
		lockStart = time.Now()
	}
	var floors floorPoints
	usesFloor := r.standby && r.point.Timestamp == 0
	if usesFloor {
		floors = r.client.standbyFloor.getPoints()
	}
	for e.isRetry = r.isRetry || r.avoidsDirectRead; ; e.isRetry = true {
		selected, failure := r.client.pool.selectRoute(ctx, target)
		if failure == nil && usesFloor {
			if failure := r.client.standbyFloor.takeRollbackError(TimelineID(selected.timeline)); failure != nil {
				return nil, failure
			}
		}
		if failure == nil && request.Get.GetLockOwner() != 0 && !r.locks.isGranted {
			failure = r.client.pool.hotKeys.predictRefusal(request.Get, computeMaxLockWait(ctx), kv.Epoch(selected.conn.epoch.Load().value))
		}
		if failure == nil {
			r.startRequest(e, selected, shard, request, point)
			r.client.pool.relays.wait(e, request.Get.GetRelay())
			var response *pb.Response
			if response, failure = e.calls[0].getResult(); failure == nil {
				if usesFloor && r.raiseMinimum(response, floors) {
					continue
				}
				if usesFloor && !r.checksFloor {
					if failure := r.client.checkPreviousFloor(ctx, floors, TimelineID(getResponsePoint(response).GetTimeline())); failure != nil {
						return nil, failure
					}
				}
				r.recordUnconfirmedRows(response)
				return response, nil
			}
			if usesFloor && failure.is(ErrUnavailable) {
				go r.client.checkStandbyFloor()
			}
			if failure.isLockQueueFull() && request.Get != nil {
				r.client.pool.hotKeys.recordRefusal(request.Get, failure)
			}
		}
		if required := r.getRequiredPoint(); failure.is(ErrUnavailable) && r.client.isLost(ctx, required) {
			return nil, newError(ErrSnapshotExpired, "a forced promotion has lost timestamp %d of timeline %016x", required.Timestamp, uint64(required.Timeline))
		}
		if failure == errUnconfirmed {
			request.Get.Direct = false
			continue
		}
		if r.point.Timestamp != 0 && (failure.is(ErrSnapshotExpired) || failure.is(ErrConflict)) {
			// Only a new read point can help.
			return nil, failure
		}
		if r.skipsRetries {
			return nil, failure
		}
		if failure.isLockQueueFull() && request.Get != nil {
			if maxWait := computeMaxLockWait(ctx); maxWait < timing.MaxLockWait {
				if failure.minRetryDelay = min(timing.LateLockRetryDelay, maxWait); time.Since(lockStart) >= failure.minRetryDelay {
					return nil, failure
				}
			}
			request.Get.LockPriority = failure.lockPriority
		}
		target.exclude(selected.conn, failure)
		if failure = retries.waitForRetry(ctx, failure); failure != nil {
			return nil, failure
		}
	}
}

// startRequest completes request and point, its read point, for one try on selected.
func (r *reader) startRequest(e *exchange, selected route, shard int, request *pb.Request, point *pb.ReadPoint) {
	r.fillReadPoint(point, TimelineID(selected.timeline))
	if get := request.Get; get != nil {
		get.Direct = get.Direct && r.client.pool.confirmer.probeFollowers(e, selected, shard)
		if get.LockOwner != 0 {
			r.locks.isSent = true
			get.MaxLockWaitMs, get.Relay = uint32(computeMaxLockWait(e.ctx).Milliseconds()), r.client.pool.relays.newAddress()
		}
	}
	e.start(selected.conn, request)
}

func (r *reader) fillReadPoint(point *pb.ReadPoint, routeTimeline TimelineID) {
	point.Standby, point.Binding = r.standby, r.binding
	if r.point.Timestamp != 0 {
		point.Timestamp, point.Timeline = uint64(r.point.Timestamp), uint64(r.point.Timeline)
		point.Pinned, point.PinId = r.pinned, r.pinID
		return
	}
	if point.Timeline = uint64(routeTimeline); r.standby {
		r.fillMaxAge(point)
	}
	switch {
	case !r.standby:
	case r.minimum.Timestamp != 0 && r.minimum.Timeline != 0 && r.minimum.Timeline != routeTimeline:
		// Only the node knows whether its timeline has inherited the commit.
		point.Timeline, point.MinTimestamp = uint64(r.minimum.Timeline), uint64(r.minimum.Timestamp)
	default:
		point.MinTimestamp = uint64(max(r.minimum.Timestamp, r.client.standbyFloor.getPoints().getMinimum(routeTimeline)))
	}
}

func (r *reader) adoptReadPoint(point *pb.ReadPoint) {
	isFixed := r.point.Timestamp != 0 && r.binding.GetPendingFetch() == 0
	// The reader of a Snapshot is never bound, and must not be written: goroutines share it.
	if !r.pinned {
		r.binding = point.GetBinding()
	}
	if isFixed {
		return
	}
	r.point = ReadPoint{
		Timestamp: Timestamp(point.GetTimestamp()),
		Timeline:  TimelineID(point.GetTimeline()),
		Age:       time.Duration(point.GetAgeMs()) * time.Millisecond,
	}
	r.pinID = point.GetPinId()
	if r.standby {
		r.client.standbyFloor.raise(r.point)
	}
}

// getScratch is the memory of a Get request, which is needed only until the request is encoded for the last time.
type getScratch struct {
	request pb.Request
	get     pb.GetRequest
	point   pb.ReadPoint
}

var getScratchPool = sync.Pool{New: func() any { return new(getScratch) }}

func (scratch *getScratch) release() {
	scratch.get.Keys = nil
	getScratchPool.Put(scratch)
}

// buildGet fills scratch with a request for keys.
func (r *reader) buildGet(scratch *getScratch, keys [][]byte) {
	isOnOtherShard := func(key []byte) bool { return r.client.ShardOfKey(key) != r.client.ShardOfKey(keys[0]) }
	scratch.request, scratch.point = pb.Request{Get: &scratch.get}, pb.ReadPoint{}
	scratch.get = pb.GetRequest{Keys: keys, ReadPoint: &scratch.point, BindToLeader: r.mayBind, ReadPendingWrites: r.mayReadPendingWrites}
	scratch.get.DefersStandbyWait = r.hasUnconfirmedRows != nil
	scratch.get.Direct = r.mayBind && !r.avoidsDirectRead && r.point.Timestamp == 0 && (len(keys) == 1 || !slices.ContainsFunc(keys, isOnOtherShard))
}

// get reads keys, after queueing for the advisory locks in lock. A non-nil error is an *Error.
func (r *reader) get(ctx context.Context, keys [][]byte, lock lockRequest) ([]Value, error) {
	if failure := checkKeys(keys); failure != nil {
		return nil, failure
	}
	scratch := getScratchPool.Get().(*getScratch)
	defer scratch.release()
	values := make([]Value, 0, len(keys))
	// A request without keys locks only ranges.
	for isFirst := len(keys) > 0 || lock.locks != nil; isFirst || len(values) < len(keys); isFirst = false {
		chunk, request := takeKeyChunk(keys[len(values):]), &scratch.get
		r.buildGet(scratch, chunk)
		lock.addToRequest(request, len(values))
		response, failure := r.send(ctx, r.client.findShardOfGet(request), &scratch.request, &scratch.point)
		if failure != nil {
			return nil, failure
		}
		if count := len(response.Get.Values); count < min(1, len(chunk)) || count > len(chunk) {
			return nil, newError(ErrUnavailable, "the node returned %d values for %d keys", count, len(chunk))
		}
		r.adoptReadPoint(response.Get.ReadPoint)
		if request.LockOwner != 0 {
			lock.locks.priority, lock.locks.isGranted = response.Get.LockPriority, true
		}
		for _, value := range response.Get.Values {
			// The copy keeps a retained value from retaining the whole BatchResponse.
			values = append(values, Value{Data: bytes.Clone(value.Value), Found: value.Found, Version: Timestamp(value.Version)})
		}
	}
	return values, nil
}

func checkKeys(keys [][]byte) *Error {
	for _, key := range keys {
		if failure := checkKey(key); failure != nil {
			return failure
		}
	}
	return nil
}

func takeKeyChunk(keys [][]byte) [][]byte {
	byteCount := 0
	for index, key := range keys {
		if byteCount += len(key); index == maxKeysPerGet || byteCount > maxKeyBytesPerGet {
			return keys[:index]
		}
	}
	return keys
}

func getFirstValue(values []Value, err error) (Value, error) {
	if err != nil {
		return Value{}, err
	}
	return values[0], nil
}

// scan iterates over keyRange page by page. It uses keyRange.Limit only to size
// the pages. A non-nil error is an *Error.
func (r *reader) scan(ctx context.Context, keyRange Range) iter.Seq2[Row, error] {
	return func(yield func(Row, error) bool) {
		if failure := r.client.checkRange(keyRange); failure != nil {
			yield(Row{}, failure)
			return
		}
		if keyRange.isEmpty() {
			return
		}
		shard := r.client.findShardOfRange(keyRange)
		request := &pb.ScanRequest{Range: keyRange.toProto(), ReadPoint: &pb.ReadPoint{}, BindToLeader: r.mayBind, Reverse: keyRange.Reverse}
		request.DefersStandbyWait = r.hasUnconfirmedRows != nil
		for pageRowCount, rowCount := firstPageRowCount, 0; ; pageRowCount = min(pageRowCount*pageGrowthFactor, maxPageRowCount) {
			request.Limit = uint32(pageRowCount)
			if rowCount < keyRange.Limit {
				request.Limit = uint32(min(keyRange.Limit-rowCount, maxPageRowCount))
			}
			response, failure := r.send(ctx, shard, &pb.Request{Scan: request}, request.ReadPoint)
			if failure == nil && response.Scan.Reverse != request.Reverse {
				failure = newError(ErrInvalidArgument, "the node's release has no reverse scans: upgrade all nodes, and run `plimsoll upgrade finalize`")
			}
			if failure != nil {
				yield(Row{}, failure)
				return
			}
			r.adoptReadPoint(response.Scan.ReadPoint)
			if !yieldRows(response.Scan.Rows, yield) || len(response.Scan.NextKey) == 0 {
				return
			}
			rowCount += len(response.Scan.Rows)
			_, request.Range = splitKeyRange(request.Range, keyRange.getDirection(), response.Scan.NextKey)
		}
	}
}

func yieldRows(rows []*pb.Row, yield func(Row, error) bool) bool {
	for _, row := range rows {
		// The slices share one buffer. Clipping keeps an append from overwriting the next row.
		if !yield(Row{Key: slices.Clip(row.Key), Value: slices.Clip(row.Value), Version: Timestamp(row.Version)}, nil) {
			return false
		}
	}
	return true
}

// limitRows ends rows after limit elements, unless limit is zero.
func limitRows(rows iter.Seq2[Row, error], limit int) iter.Seq2[Row, error] {
	return func(yield func(Row, error) bool) {
		rowCount := 0
		for row, err := range rows {
			if rowCount++; !yield(row, err) || rowCount == limit {
				return
			}
		}
	}
}

// findShardOfGet returns the shard of the first key of request or, if it has none, of its first lock range.
func (c *Client) findShardOfGet(request *pb.GetRequest) int {
	if len(request.Keys) > 0 {
		return c.ShardOfKey(request.Keys[0])
	}
	first := request.LockRanges[0]
	return c.findShardOfRange(Range{Start: first.Start, End: first.End, shard: first.Shard})
}

func (c *Client) findShardOfRange(keyRange Range) int {
	if keyRange.shard != nil {
		return int(*keyRange.shard)
	}
	if shard, found := kv.ShardOfRange(kv.Range{Start: keyRange.Start, End: keyRange.End}, c.shardCount); found {
		return int(shard)
	}
	return anyShard
}
