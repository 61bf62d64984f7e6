package client

import (
	"context"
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
	return c.newUpdateState().runAttempts(ctx, fn)
}

// updateState holds what survives between the attempts of one Update.
type updateState struct {
	committer
	locks advisoryLocks
	// mayReadPendingWrites is cleared when an attempt that read them has not committed.
	mayReadPendingWrites bool
}

func (c *Client) newUpdateState() *updateState {
	return &updateState{committer: committer{retrier: retrier{client: c}}, mayReadPendingWrites: c.config.ReadPendingWrites}
}

func (state *updateState) runAttempts(ctx context.Context, fn func(*Txn) error) (Result, error) {
	defer state.locks.release(state.client)
	for {
		source := reader{client: state.client, mayBind: true, mayReadPendingWrites: state.mayReadPendingWrites}
		txn := &Txn{ctx: ctx, reader: source, locks: &state.locks}
		result, failure, err := state.runAttempt(txn, fn)
		result.AttemptCount = state.failureCount + 1
		if failure == nil {
			return result, err
		}
		if failure = state.prepareRetry(ctx, failure, txn.readKeys); failure != nil {
			return result, failure
		}
	}
}

// prepareRetry is waitForRetry for an attempt that read readKeys.
func (state *updateState) prepareRetry(ctx context.Context, failure *Error, readKeys [][]byte) *Error {
	if !failure.keepsLocks {
		// A lock that is kept would idle its row during the backoff.
		state.locks.release(state.client)
	}
	if failure.is(ErrConflict) {
		state.locks.recordConflict(failure.Key, readKeys)
	}
	return state.waitForRetry(ctx, failure)
}

// runAttempt returns a failure that may be retried, or a final error, or neither.
func (state *updateState) runAttempt(txn *Txn, fn func(*Txn) error) (Result, *Error, error) {
	result, failure, err := state.runAndCommit(txn, fn)
	if !txn.reader.binding.GetHasPendingWrites() || result.CommitTimestamp != 0 {
		return result, failure, err
	}
	state.mayReadPendingWrites = false
	if failure == nil || failure.dependsOnReads() {
		return result, newUnprovenReadError(), nil
	}
	return result, failure, err
}

func (state *updateState) runAndCommit(txn *Txn, fn func(*Txn) error) (Result, *Error, error) {
	failure, err := txn.run(fn)
	point := txn.reader.point
	state.recordPriority(point.Timestamp)
	result := Result{ReadTimestamp: point.Timestamp, Timeline: point.Timeline}
	if failure != nil || err != nil || txn.writes.isEmpty() {
		return result, failure, err
	}
	request, failure := txn.buildCommitRequest()
	if failure != nil {
		return result, failure, nil
	}
	if result, failure = state.commit(txn.ctx, request, point, txn.reader.binding); failure == nil {
		state.locks.recordCommit(request.ReadKeys)
	}
	return result, failure, nil
}

// View runs fn on the latest snapshot of the primary. It takes no locks, and runs
// fn again only if the snapshot expires. A write fails with ErrInvalidArgument.
func (c *Client) View(ctx context.Context, fn func(*Txn) error) error {
	return c.view(ctx, reader{client: c}, fn)
}

// ViewStandby is View on the standby site. The snapshot is an exact prefix of
// the primary's commit order, and no older than any that this Client has read
// from the standby in the same timeline. Txn.ReadPoint reports its age.
func (c *Client) ViewStandby(ctx context.Context, fn func(*Txn) error) error {
	return c.view(ctx, reader{client: c, standby: true}, fn)
}

func (c *Client) view(ctx context.Context, source reader, fn func(*Txn) error) error {
	retries := retrier{client: c}
	for {
		failure, err := (&Txn{ctx: ctx, reader: source}).run(fn)
		if failure == nil {
			return err
		}
		if failure = retries.waitForRetry(ctx, failure); failure != nil {
			return failure
		}
	}
}
