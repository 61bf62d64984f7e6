package client

import (
	"context"
	"math/rand/v2"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
)

// committer sends the commits of one transaction's attempts.
type committer struct {
	retrier
	// priority is the first attempt's timestamp, so that a retried transaction
	// eventually is the oldest and wins its lock conflicts.
	priority uint64
	target   destination

	// The caller sets the reads and writes of commit, point if there are reads, and byteCount.
	commit    pb.CommitRequest
	point     pb.ReadPoint
	request   pb.Request
	byteCount int
	result    Result
	// omitsID lets the node assign the ID, because one that is chosen before the upload expires during it.
	omitsID bool
	// hasOwnReadPoint excludes omitsID, because that read point expires too.
	hasOwnReadPoint bool
}

// runCommit takes one attempt to a definite outcome, or to ErrOutcomeUnknown.
func (c *committer) runCommit(e *exchange) *Error {
	c.target.shard = c.client.findCoordinatorShard(&c.commit)
	selected, failure := c.client.pool.selectRoute(e.ctx, c.target)
	if failure != nil {
		return failure
	}
	idPoint, found := c.findIDPoint(selected)
	if !found {
		if idPoint, failure = fetchRecentPoint(e.ctx, selected); failure != nil {
			c.target.exclude(selected.conn, failure)
			return failure
		}
	}
	c.identifyCommit(idPoint)
	c.sendCommit(e, selected)
	e.wait()
	return c.finishCommit(e)
}

// tryIdentifyCommit is the part of runCommit before sendCommit. It returns false if that would block.
func (c *committer) tryIdentifyCommit() (route, bool) {
	c.target.shard = c.client.findCoordinatorShard(&c.commit)
	selected := c.client.pool.routes.Load().findRoute(c.target)
	if selected.conn == nil {
		return selected, false
	}
	idPoint, found := c.findIDPoint(selected)
	if found {
		c.identifyCommit(idPoint)
	}
	return selected, found
}

// identifyCommit gives the attempt an ID in the epoch of idPoint.
func (c *committer) identifyCommit(idPoint ReadPoint) {
	c.recordPriority(idPoint.Timestamp)
	c.result.Timeline, c.result.TransactionID = idPoint.Timeline, newTransactionID(idPoint.Timestamp)
	c.point.Timeline, c.request.Commit = uint64(idPoint.Timeline), &c.commit
	c.commit.TransactionId, c.commit.ReadPoint, c.commit.Priority = c.result.TransactionID[:], &c.point, c.priority
	if c.omitsID {
		c.commit.TransactionId, c.result.TransactionID = nil, TransactionID{}
	}
}

func (c *committer) sendCommit(e *exchange, selected route) {
	e.isRetry = c.failureCount > 0
	if c.omitsID || !c.trySendToLeaders(e, selected.site) {
		e.start(selected.conn, &c.request)
	}
}

// finishCommit follows the completion of e. It blocks only if findCommitTimestamp returns zero.
func (c *committer) finishCommit(e *exchange) *Error {
	if c.result.CommitTimestamp = findCommitTimestamp(e.calls); c.result.CommitTimestamp != 0 {
		if c.omitsID {
			copy(c.result.TransactionID[:], e.calls[0].response.Commit.TransactionId)
		}
		c.result.Durability = findDurability(e.calls)
		return checkDurability(&c.commit, c.result.Durability)
	}
	conn, failure, isDefinite := summarizeFailures(e.calls)
	switch {
	case failure.permanent:
		failure.TransactionID = c.result.TransactionID
	case !isDefinite && c.omitsID:
		failure = &Error{Kind: ErrOutcomeUnknown, Message: "the upload is too slow for the commit to be resolved: " + failure.Message, Cause: e.ctx.Err()}
	case !isDefinite:
		failure = c.client.resolve(e.ctx, &c.commit, conn, failure, &c.result)
	}
	if failure != nil {
		explainUnknownRangeDelete(&c.commit, failure)
		c.target.exclude(conn, failure)
		if failure.is(ErrThrottled) && c.byteCount >= largeBatchBytes {
			// Each node has its own memory for large requests.
			c.target.excluded = conn
		}
		c.omitsID = !c.hasOwnReadPoint && (c.omitsID || failure.is(ErrSnapshotExpired) && conn.hasSlowUpload())
	}
	return failure
}

// newTransactionID returns a random ID in the epoch of timestamp.
func newTransactionID(timestamp Timestamp) (id TransactionID) {
	kv.NewTxnID(kv.Timestamp(timestamp).Epoch(), uint16(rand.Uint32()), rand.Uint64()).Append(id[:0])
	return id
}

func (c *committer) recordPriority(timestamp Timestamp) {
	if c.priority == 0 {
		c.priority = uint64(timestamp)
	}
}

// findIDPoint returns the timestamp for the attempt's ID: that of its reads, or the start of
// the newest epoch of the route's node. It returns false if that is old or has been refused.
func (c *committer) findIDPoint(selected route) (ReadPoint, bool) {
	if c.point.Timestamp != 0 {
		return ReadPoint{Timestamp: Timestamp(c.point.Timestamp), Timeline: TimelineID(c.point.Timeline)}, true
	}
	epoch := selected.conn.epoch.Load()
	point := ReadPoint{Timestamp: Timestamp(kv.Epoch(epoch.value).Timestamp()), Timeline: TimelineID(selected.timeline)}
	return point, epoch.value != 0 && time.Since(epoch.time) < timing.MaxEpochAge && c.expiredCount == 0
}

func fetchRecentPoint(ctx context.Context, selected route) (ReadPoint, *Error) {
	request := &pb.BeginRequest{ReadPoint: &pb.ReadPoint{Timeline: selected.timeline}}
	response, failure := selected.conn.roundTrip(ctx, &pb.Request{Begin: request})
	if failure != nil {
		return ReadPoint{}, failure
	}
	return ReadPoint{Timestamp: Timestamp(response.Begin.ReadPoint.GetTimestamp()), Timeline: TimelineID(selected.timeline)}, nil
}

// findCoordinatorShard returns a shard of request. Its leader saves one hop.
func (c *Client) findCoordinatorShard(request *pb.CommitRequest) int {
	if len(request.Mutations) == 0 {
		return c.ShardOfKey(request.Conditions[0].Key)
	}
	if deleted := request.Mutations[0].Range; deleted != nil {
		return c.findShardOfRange(Range{Start: deleted.Start, End: deleted.End})
	}
	return c.ShardOfKey(request.Mutations[0].Key)
}

// resolve determines the outcome of commit, whose call on failed ended with loss. It completes
// result, or returns ErrOutcomeUnknown, or another error if the attempt will never commit.
func (c *Client) resolve(ctx context.Context, commit *pb.CommitRequest, failed *connection, loss *Error, result *Result) *Error {
	request := &pb.Request{Resolve: &pb.ResolveRequest{Request: commit}}
	retries := retrier{client: c, unlimited: true, lastFailure: loss}
	target := destination{shard: c.findCoordinatorShard(commit), excluded: failed}
	for {
		selected, failure := c.pool.selectRoute(ctx, target)
		var response *pb.Response
		if failure == nil {
			response, failure = selected.conn.roundTrip(ctx, request)
		}
		switch {
		case failure == nil && response.Resolve.Committed:
			result.CommitTimestamp, result.Durability = Timestamp(response.Resolve.CommitTimestamp), Durability(response.Resolve.Durability)
			return checkDurability(commit, result.Durability)
		case failure == nil && loss.isDefinite():
			return loss
		case failure == nil:
			return newError(ErrUnavailable, "the attempt was aborted after its reply was lost: %s", loss.Message)
		case failure.is(ErrOutcomeUnknown) && !failure.permanent:
			failure.Kind = ErrUnavailable
		}
		target.exclude(selected.conn, failure)
		if failure = retries.waitForRetry(ctx, failure); failure != nil {
			return &Error{Kind: ErrOutcomeUnknown, Message: failure.Message, Cause: ctx.Err(), TransactionID: TransactionID(commit.TransactionId)}
		}
	}
}
