package client

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/kv"
)

// maxEpochAge keeps transaction IDs well above the shards' outcome horizon.
const maxEpochAge = 3 * time.Second

// committer holds what survives between the attempts of one transaction.
type committer struct {
	retrier
	// priority is the first attempt's timestamp, so that a retried transaction
	// eventually is the oldest and wins its lock conflicts.
	priority uint64
	target   destination
}

// commit runs one attempt to a definite outcome, or to ErrOutcomeUnknown. The
// point is zero if request has no reads.
func (c *committer) commit(ctx context.Context, request *pb.CommitRequest, point ReadPoint, binding *pb.LeaderBinding) (Result, *Error) {
	result := Result{ReadTimestamp: point.Timestamp, Timeline: point.Timeline}
	c.target.shard = c.client.findCoordinatorShard(request)
	selected, failure := c.client.pool.selectRoute(ctx, c.target)
	if failure != nil {
		return result, failure
	}
	idPoint := point
	if point.Timestamp == 0 {
		if idPoint, failure = c.getRecentPoint(ctx, selected); failure != nil {
			c.target.exclude(selected.conn, failure)
			return result, failure
		}
	}
	c.recordPriority(idPoint.Timestamp)
	result.Timeline = idPoint.Timeline
	result.TransactionID = newTransactionID(idPoint.Timestamp)
	request.TransactionId = slices.Clone(result.TransactionID[:])
	request.ReadPoint = &pb.ReadPoint{Timestamp: uint64(point.Timestamp), Timeline: uint64(idPoint.Timeline), Binding: binding}
	request.Priority = c.priority

	response, failure := selected.conn.roundTrip(ctx, &pb.Request{Commit: request})
	if failure == nil {
		result.CommitTimestamp = Timestamp(response.Commit.CommitTimestamp)
		return result, nil
	}
	result.CommitTimestamp, failure = c.settleFailure(ctx, request, selected.conn, failure)
	return result, failure
}

// newTransactionID returns a random ID in the epoch of timestamp.
func newTransactionID(timestamp Timestamp) (id TransactionID) {
	kv.NewTxnID(kv.Timestamp(timestamp).Epoch(), uint16(rand.Uint32()), rand.Uint64()).Append(id[:0])
	return id
}

// settleFailure returns the outcome of request, whose call on conn ended with failure.
func (c *committer) settleFailure(ctx context.Context, request *pb.CommitRequest, conn *connection, failure *Error) (Timestamp, *Error) {
	var commitTimestamp Timestamp
	switch {
	case failure.permanent:
		failure.TransactionID = TransactionID(request.TransactionId)
	case failure.replyLost || failure.is(ErrOutcomeUnknown):
		commitTimestamp, failure = c.client.resolve(ctx, request, conn, failure)
	}
	if failure != nil {
		c.target.exclude(conn, failure)
	}
	return commitTimestamp, failure
}

func (c *committer) recordPriority(timestamp Timestamp) {
	if c.priority == 0 {
		c.priority = uint64(timestamp)
	}
}

// getRecentPoint returns a recent timestamp of the selected node's timeline. It
// needs a round trip only if the node's epoch is old or has been refused.
func (c *committer) getRecentPoint(ctx context.Context, selected route) (ReadPoint, *Error) {
	if point, ok := selected.findRecentPoint(); ok && c.expiredCount == 0 {
		return point, nil
	}
	request := &pb.BeginRequest{ReadPoint: &pb.ReadPoint{Timeline: selected.timeline}}
	response, failure := selected.conn.roundTrip(ctx, &pb.Request{Begin: request})
	if failure != nil {
		return ReadPoint{}, failure
	}
	return ReadPoint{Timestamp: Timestamp(response.Begin.ReadPoint.GetTimestamp()), Timeline: TimelineID(selected.timeline)}, nil
}

// findRecentPoint returns the start of the newest epoch of the route's node, and false if that is too old.
func (selected route) findRecentPoint() (ReadPoint, bool) {
	epoch := selected.conn.epoch.Load()
	point := ReadPoint{Timestamp: Timestamp(kv.Epoch(epoch.value).Timestamp()), Timeline: TimelineID(selected.timeline)}
	return point, epoch.value != 0 && time.Since(epoch.time) < maxEpochAge
}

// findCoordinatorShard returns a shard of request. Its leader saves one hop.
func (c *Client) findCoordinatorShard(request *pb.CommitRequest) int {
	if len(request.Mutations) > 0 {
		return c.ShardOfKey(request.Mutations[0].Key)
	}
	return c.ShardOfKey(request.Conditions[0].Key)
}

// resolve determines the outcome of commit, whose reply was lost on failed for
// the reason in loss. It returns the commit timestamp, ErrUnavailable if the
// attempt will never commit, or ErrOutcomeUnknown.
func (c *Client) resolve(ctx context.Context, commit *pb.CommitRequest, failed *connection, loss *Error) (Timestamp, *Error) {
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
			return Timestamp(response.Resolve.CommitTimestamp), nil
		case failure == nil:
			return 0, newError(ErrUnavailable, "the attempt was aborted after its reply was lost: %s", loss.Message)
		case failure.is(ErrOutcomeUnknown) && !failure.permanent:
			failure.Kind = ErrUnavailable
		}
		target.exclude(selected.conn, failure)
		if failure = retries.waitForRetry(ctx, failure); failure != nil {
			return 0, &Error{Kind: ErrOutcomeUnknown, Message: failure.Message, Cause: ctx.Err(), TransactionID: TransactionID(commit.TransactionId)}
		}
	}
}
