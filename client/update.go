package client

import (
	"context"
	"sync"

	"github.com/jinhai-freight/plimsoll/internal/sys/prefetch"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
)

// Update runs fn in a strictly serializable transaction and commits its writes.
//
// After a conflict or a node failure it runs fn again, so fn must have no effect
// outside the transaction that cannot be repeated. If fn returns an error,
// nothing is written and Update returns that error. A transaction should take
// less than 5 seconds from its first read.
//
// Every attempt reads one snapshot of committed values that includes all commits
// acknowledged before it began, unless Config.ReadPendingWrites is set.
func (c *Client) Update(ctx context.Context, fn func(*Txn) error) error {
	_, err := c.UpdateWithResult(ctx, fn)
	return err
}

// UpdateWithResult is Update, and also describes the last attempt.
func (c *Client) UpdateWithResult(ctx context.Context, fn func(*Txn) error) (Result, error) {
	u := c.acquireUpdate(ctx)
	defer u.release()
	runInLargeFrame(func() { u.runAttempts(fn) })
	return u.result, u.err
}

// maxSmallCommitBytes bounds the keys and values whose memory is kept for reuse without a check.
const maxSmallCommitBytes = 4 << 10

// update is one read-write transaction. Update calls its steps in a loop, and Submit from the responses.
type update struct {
	exchange exchange
	// The attempt has a failure that may be retried, or a final error, or neither.
	failure *Error
	err     error
	// isStale means that release has left the reset to acquireUpdate.
	isStale bool
	// mayReadPendingWrites is cleared when an attempt that read them has not committed.
	mayReadPendingWrites bool

	committer
	locks   advisoryLocks
	attempt attempt
}

var updatePool = sync.Pool{New: func() any { return new(update) }}

func (c *Client) acquireUpdate(ctx context.Context) *update {
	u := updatePool.Get().(*update)
	prefetch.Value(u)
	if u.isStale {
		u.reset()
	}
	u.client, u.exchange.ctx, u.exchange.owner, u.mayReadPendingWrites = c, ctx, u, c.config.ReadPendingWrites
	return u
}

// release unlocks the remaining keys, and recycles u.
func (u *update) release() {
	if u.locks.owner != 0 {
		u.locks.release(u.client)
	}
	// Most of u has left the CPU cache since the commit was sent, and the next transaction loads it anyway.
	if u.isStale = u.result.CommitTimestamp != 0 && u.byteCount <= maxSmallCommitBytes; !u.isStale {
		u.reset()
	}
	u.exchange.reset()
	updatePool.Put(u)
}

func (u *update) reset() {
	u.committer, u.locks, u.failure, u.err, u.isStale = committer{}, advisoryLocks{}, nil, nil, false
	u.attempt.reset()
}

func (u *update) runAttempts(fn func(*Txn) error) {
	for isFinal := false; !isFinal; isFinal = u.finishAttempt() {
		if u.startAttempt(); u.runFunction(fn) {
			u.failure = u.lockAndCommit(&u.exchange)
		}
	}
}

// newUpdateReader returns the reader of a first attempt, without the pointers into its update.
func (c *Client) newUpdateReader() reader {
	return reader{client: c, mayBind: true, mayReadPendingWrites: c.config.ReadPendingWrites}
}

func (u *update) startAttempt() {
	source := u.client.newUpdateReader()
	source.exchange, source.locks, source.hasUnconfirmedRows = &u.exchange, &u.locks, &u.attempt.hasUnconfirmedRows
	source.mayReadPendingWrites, source.avoidsDirectRead = u.mayReadPendingWrites, u.attempt.reader.avoidsDirectRead
	if u.failureCount > 0 {
		u.attempt.reset()
		u.commit, u.failure, u.err, source.isRetry = pb.CommitRequest{}, nil, nil, true
	}
	u.attempt.ctx, u.attempt.locks, u.attempt.reader, u.attempt.isUploadSlow = u.exchange.ctx, &u.locks, source, u.omitsID
	u.result = Result{AttemptCount: u.failureCount + 1}
}

// runFunction returns true if the attempt has a commit to send.
func (u *update) runFunction(fn func(*Txn) error) bool {
	u.failure, u.err = u.attempt.run(fn)
	point := u.attempt.reader.point
	u.recordPriority(point.Timestamp)
	u.result.ReadTimestamp, u.result.Timeline = point.Timestamp, point.Timeline
	if u.failure != nil || u.err != nil || u.attempt.writes.isEmpty() {
		return false
	}
	u.point.Timestamp, u.point.Timeline, u.point.Binding = uint64(point.Timestamp), uint64(point.Timeline), u.attempt.reader.binding
	u.hasOwnReadPoint = u.attempt.hasOwnReadPoint
	u.byteCount, u.failure = u.attempt.buildCommitRequest(&u.commit)
	return u.failure == nil
}

// hasUnprovenRead reports whether the attempt has read pending writes and not committed.
func (u *update) hasUnprovenRead() bool {
	return u.attempt.reader.binding.GetHasPendingWrites() && u.result.CommitTimestamp == 0
}

// finishAttempt returns true if result and err are final. Otherwise it waits until the next attempt may start.
func (u *update) finishAttempt() bool {
	if u.hasUnprovenRead() {
		u.mayReadPendingWrites = false
		if u.failure == nil || u.failure.dependsOnReads() {
			u.failure = newUnprovenReadError()
		}
	}
	if u.failure == nil && u.result.CommitTimestamp == 0 {
		u.confirmReads()
	}
	if u.failure == nil {
		if u.result.CommitTimestamp != 0 {
			u.locks.recordCommit(&u.commit)
		}
		return true
	}
	if !u.failure.keepsLocks {
		// A lock that is kept would idle its row during the backoff.
		u.locks.release(u.client)
	}
	if u.failure.is(ErrConflict) {
		u.locks.recordConflict(u.failure.Key, &u.attempt, u.priority)
		u.recordWriteConflict(u.failure.Key)
	}
	u.err = u.waitForRetry(u.exchange.ctx, u.failure).asError()
	return u.err != nil
}

// View runs fn on the latest snapshot of the primary. It takes no locks, and runs
// fn again only if the snapshot expires. A write fails with ErrInvalidArgument.
func (c *Client) View(ctx context.Context, fn func(*Txn) error) error {
	return c.view(ctx, reader{client: c}, fn)
}

// ViewStandby is View on the standby site. The snapshot is an exact prefix of
// the primary's commit order, and no older than any that this Client has read
// from the standby in the same timeline. Txn.ReadPoint reports its age.
// It fails with ErrStandbyBehind if that would exceed Config.MaxStandbyAge.
func (c *Client) ViewStandby(ctx context.Context, fn func(*Txn) error) error {
	return c.view(ctx, reader{client: c, standby: true}, fn)
}

func (c *Client) view(ctx context.Context, source reader, fn func(*Txn) error) error {
	retries := retrier{client: c}
	for {
		current := &attempt{ctx: ctx, reader: source}
		failure, err := current.run(fn)
		if failure == nil && current.needsStandbyForReads() {
			_, failure = c.confirmTimeline(ctx, current.reader.point.Timeline)
		}
		if failure == nil {
			return err
		}
		if failure = retries.waitForRetry(ctx, failure); failure != nil {
			return failure
		}
	}
}
