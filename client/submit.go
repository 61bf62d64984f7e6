package client

import (
	"context"
	"slices"
)

// Handler is a transaction for Client.Submit. Its methods are called one at a
// time, on goroutines that other transactions share. They must not
// block or call a blocking method of the Client.
type Handler interface {
	// Build adds the conditions and mutations of one attempt to writes, which is
	// valid only during the call. The value is that of the submitted key, and
	// retaining its Data retains a whole batch of responses. Without conditions
	// or mutations the transaction is a read. An error ends the transaction.
	Build(value Value, writes *OneShot) error
	// Finish receives what UpdateWithResult would return. It is called exactly
	// once, possibly before Submit returns.
	Finish(result Result, err error)
}

// Submit starts a transaction that reads key, unless key is nil, and then commits
// the writes of handler. It does not block. Isolation, retries and errors are
// those of Update, except that the end of ctx is noticed after up to 50 ms, or
// 400 ms behind a backlog of thousands of calls.
//
// A transaction whose first attempt succeeds uses no goroutine of its own. The
// caller bounds the number of unfinished transactions.
func (c *Client) Submit(ctx context.Context, key []byte, handler Handler) {
	u := c.acquireUpdate(ctx)
	if u.onRead == nil {
		u.onRead, u.onCommit = u.handleRead, u.handleCommit
	}
	u.handler, u.hasKey, u.keys[0] = handler, key != nil, append(u.keys[0][:0], key...)
	u.startAttempt()
	if key == nil {
		u.prefetchBuffers()
		u.buildAndCommit(Value{})
	} else if checkKey(key) != nil || !u.tryStartRead() {
		go u.restartBlocking()
	}
}

// submission is the part of an update that only Submit uses. The first attempt runs
// on the goroutines that receive its responses, for as long as no step would block.
type submission struct {
	handler Handler
	keys    [1][]byte
	hasKey  bool
	// These are method values, which are allocated once.
	onRead, onCommit func()
}

func (u *update) tryStartRead() bool {
	scratch := getScratchPool.Get().(*getScratch)
	defer scratch.release()
	u.attempt.reader.buildGet(scratch, u.keys[:])
	shard := u.client.ShardOfKey(u.keys[0])
	selected := u.client.pool.routes.Load().findRoute(destination{shard: shard})
	if selected.conn != nil {
		u.exchange.onComplete = u.onRead
		u.attempt.reader.startRequest(&u.exchange, selected, shard, &scratch.request, &scratch.point)
	}
	return selected.conn != nil
}

func (u *update) handleRead() {
	switch response, failure := u.exchange.calls[0].getResult(); {
	case failure == nil && len(response.Get.Values) == 1:
		stored := response.Get.Values[0]
		value := Value{Data: slices.Clip(stored.Value), Found: stored.Found, Version: Timestamp(stored.Version)}
		u.attempt.reader.adoptReadPoint(response.Get.ReadPoint)
		u.attempt.reader.recordUnconfirmedRows(response)
		u.attempt.recordRead(u.keys[0], value)
		u.buildAndCommit(value)
	case failure == nil || failure == errUnconfirmed:
		u.attempt.reader.avoidsDirectRead = true
		go u.restartBlocking()
	default:
		go u.continueBlocking(func(*exchange) *Error { return failure })
	}
}

func (u *update) buildAndCommit(value Value) {
	u.exchange.onComplete = u.onCommit
	switch {
	case u.runFunction(func(txn *Txn) error { return u.buildWrites(value, txn) }):
		if keys, conflict := u.findHotOverwrites(); len(keys) > 0 || conflict != nil || !u.tryStartCommit(&u.exchange) {
			go u.continueBlocking(u.lockAndCommit)
		}
	case u.failure != nil || u.hasUnprovenRead() || u.attempt.needsStandbyForReads():
		go u.continueBlocking(func(*exchange) *Error { return u.failure })
	default:
		u.finishSubmission()
	}
}

// buildWrites lets the handler fill the writes of txn, which it may do by assigning another OneShot.
func (u *update) buildWrites(value Value, txn *Txn) error {
	err := u.handler.Build(value, &txn.writes)
	txn.writes.unshareMemory()
	return err
}

func (u *update) handleCommit() {
	u.result.CommitTimestamp, u.result.Durability = findCommitTimestamp(u.exchange.calls), findDurability(u.exchange.calls)
	if u.result.CommitTimestamp == 0 || checkDurability(&u.commit, u.result.Durability) != nil {
		go u.continueBlocking(u.finishCommit)
		return
	}
	u.finishSubmission()
}

// continueBlocking takes the first attempt's failure from lastStep, and runs any further attempts.
func (u *update) continueBlocking(lastStep func(*exchange) *Error) {
	u.exchange.onComplete = nil
	if u.failure = lastStep(&u.exchange); u.finishAttempt() {
		u.finishSubmission()
	} else {
		u.restartBlocking()
	}
}

func (u *update) restartBlocking() {
	u.exchange.onComplete = nil
	u.runAttempts(func(txn *Txn) (err error) {
		var value Value
		if u.hasKey {
			if value, err = txn.Get(u.keys[0]); err != nil {
				return err
			}
		}
		return u.buildWrites(value, txn)
	})
	u.finishSubmission()
}

// finishSubmission releases u first, so that a transaction which the handler submits finds it in the CPU cache.
func (u *update) finishSubmission() {
	handler, result, err := u.handler, u.result, u.err
	u.release()
	handler.Finish(result, err)
}
