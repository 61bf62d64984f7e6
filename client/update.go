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
// The first read of an attempt may be provisional: consistent, but possibly stale
// or ahead of a commit in progress. Unless its values prove to be committed and
// current, the attempt is retried, and neither its writes nor its error take effect.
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
	// requiresStrictReads is set once a provisional read has failed its confirmation.
	requiresStrictReads bool
}

func (c *Client) newUpdateState() *updateState {
	return &updateState{committer: committer{retrier: retrier{client: c}}}
}

func (state *updateState) runAttempts(ctx context.Context, fn func(*Txn) error) (Result, error) {
	defer state.locks.release(state.client)
	for {
		txn := &Txn{ctx: ctx, reader: reader{client: state.client}, locks: &state.locks, mayBeProvisional: state.mayBeProvisional()}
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
	if failure.is(ErrConflict) {
		state.locks.recordConflict(failure.Key, readKeys)
	}
	// A lock that is kept would idle its row during the backoff, and break the next attempt's lock order.
	state.locks.release(state.client)
	return state.waitForRetry(ctx, failure)
}

// runAttempt returns a failure that may be retried, or a final error, or neither.
// Only a commit validates a provisional read, so any other result is confirmed first.
func (state *updateState) runAttempt(txn *Txn, fn func(*Txn) error) (Result, *Error, error) {
	result, failure, err := state.runAndCommit(txn, fn)
	needsConfirmation := result.CommitTimestamp == 0 && (failure == nil || failure.dependsOnReads())
	if txn.readCount > 0 {
		state.client.predictor.recordAttempt(needsConfirmation || txn.readCount > 1)
	}
	if needsConfirmation && txn.reader.provisional.isSet {
		_ = txn.confirmReads() // Sets txn.confirmationFailure.
		result.ReadTimestamp, result.Timeline = txn.reader.point.Timestamp, txn.reader.point.Timeline
	}
	switch unconfirmed := txn.confirmationFailure; {
	case unconfirmed == nil:
		return result, failure, err
	case unconfirmed.is(ErrConflict) || unconfirmed.is(ErrSnapshotExpired):
		state.requiresStrictReads = true
		return result, unconfirmed, nil
	default:
		return result, nil, unconfirmed
	}
}

// mayBeProvisional excludes the retries after any failure but a commit's conflict,
// because a stale read point may have been the cause.
func (state *updateState) mayBeProvisional() bool {
	return state.failureCount == state.conflictCount && !state.requiresStrictReads && state.client.prefersProvisionalReads()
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
	if result, failure = state.commit(txn.ctx, request, point, txn.reader.provisional); failure == nil {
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
