package client

import (
	"context"
	"slices"
	"sync"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/grpccodec"
	"github.com/jinhai-freight/plimsoll/internal/sys/prefetch"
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
	s := submissionPool.Get().(*submission)
	prefetch.Value(s)
	s.client, s.exchange.ctx, s.handler, s.hasKey, s.keys[0] = c, ctx, handler, key != nil, append(s.keys[0][:0], key...)
	if key == nil {
		prefetch.Slice(s.exchange.keptRequest)
		s.startUpdate()
		s.buildAndCommit(Value{})
	} else if checkKey(key) != nil || !s.tryStartRead() {
		s.startUpdate()
		go s.restartBlocking()
	}
}

// submission is one call of Submit. The first attempt runs on the goroutines that receive its responses, for as long as no step
// would block. Thousands wait at a time, so they are small: each borrows an update, which is then in the CPU cache, only to build its commit.
type submission struct {
	exchange exchange
	onlyCall [1]call
	client   *Client
	handler  Handler
	keys     [1][]byte
	hasKey   bool
	// update is nil during the first read, and during a first commit that restoreUpdate can continue.
	update *update
	// result is that of the update that has sent such a commit.
	result Result
	// These are method values, which are allocated once.
	onRead, onCommit func()
}

var submissionPool sync.Pool

func init() {
	submissionPool.New = func() any {
		s := new(submission)
		s.exchange.calls, s.exchange.submission, s.onRead, s.onCommit = s.onlyCall[:0], s, s.handleRead, s.handleCommit
		return s
	}
}

// startUpdate begins the first attempt, which uses the exchange of s.
func (s *submission) startUpdate() {
	s.update = s.client.acquireUpdate(s.exchange.ctx)
	s.update.startAttempt()
	s.update.attempt.reader.exchange = &s.exchange
}

func (s *submission) tryStartRead() bool {
	scratch := getScratchPool.Get().(*getScratch)
	defer scratch.release()
	source := s.client.newUpdateReader()
	source.buildGet(scratch, s.keys[:])
	// handleRead records the unconfirmed rows of the response.
	scratch.get.DefersStandbyWait = true
	shard := s.client.ShardOfKey(s.keys[0])
	selected := s.client.pool.routes.Load().findRoute(destination{shard: shard})
	if selected.conn != nil {
		s.exchange.onComplete = s.onRead
		source.startRequest(&s.exchange, selected, shard, &scratch.request, &scratch.point)
	}
	return selected.conn != nil
}

func (s *submission) handleRead() {
	s.startUpdate()
	switch response, failure := s.exchange.calls[0].getResult(); {
	case failure == nil && len(response.Get.Values) == 1:
		stored := response.Get.Values[0]
		value := Value{Data: slices.Clip(stored.Value), Found: stored.Found, Version: Timestamp(stored.Version)}
		s.update.attempt.reader.adoptReadPoint(response.Get.ReadPoint)
		s.update.attempt.reader.recordUnconfirmedRows(response)
		s.update.attempt.recordRead(s.keys[0], value)
		s.buildAndCommit(value)
	case failure == nil || failure == errUnconfirmed:
		s.update.attempt.reader.avoidsDirectRead = true
		go s.restartBlocking()
	default:
		go s.continueBlocking(func(*exchange) *Error { return failure })
	}
}

func (s *submission) buildAndCommit(value Value) {
	u := s.update
	s.exchange.onComplete = s.onCommit
	switch {
	case u.runFunction(func(txn *Txn) error { return s.buildWrites(value, txn) }):
		if keys, conflict := u.findHotOverwrites(); len(keys) > 0 || conflict != nil || !s.tryStartCommit() {
			go s.continueBlocking(u.lockAndCommit)
		}
	case u.failure != nil || u.hasUnprovenRead() || u.attempt.needsStandbyForReads():
		go s.continueBlocking(func(*exchange) *Error { return u.failure })
	default:
		s.finish(u.result, u.err)
	}
}

// buildWrites lets the handler fill the writes of txn, which it may do by assigning another OneShot.
func (s *submission) buildWrites(value Value, txn *Txn) error {
	err := s.handler.Build(value, &txn.writes)
	txn.writes.unshareMemory()
	return err
}

// tryStartCommit is the start of committer.runCommit. It returns false if that would block.
func (s *submission) tryStartCommit() bool {
	u := s.update
	selected, found := u.tryIdentifyCommit()
	if !found {
		return false
	}
	// Another goroutine may continue s as soon as the commit is sent.
	if s.exchange.keepsRequest = u.isDescribedByCommit(); s.exchange.keepsRequest {
		s.update, s.result = nil, u.result
		defer u.release()
	}
	u.sendCommit(&s.exchange, selected)
	return true
}

// isDescribedByCommit reports whether the first attempt of a Submit is small, and has no state beyond its commit and its result.
func (u *update) isDescribedByCommit() bool {
	return u.byteCount <= maxSmallCommitBytes && u.locks.owner == 0 && !u.hasRanges() && !u.attempt.needsStandbyForReads() &&
		u.commit.Durability == pb.Durability_DURABILITY_UNSPECIFIED
}

// restoreUpdate gives s an update in the state of the one that has sent its commit.
func (s *submission) restoreUpdate() {
	s.startUpdate()
	u := s.update
	// The generated encoder has written the Request, whose only field is the commit.
	field, _, _ := grpccodec.CutField(s.exchange.keptRequest)
	_ = u.commit.UnmarshalVT(field.Bytes)
	u.attempt.reader.binding, u.attempt.readKeys, u.attempt.writes.mutations = u.commit.ReadPoint.Binding, u.commit.ReadKeys, u.commit.Mutations
	u.result, u.priority, u.hasOwnReadPoint = s.result, u.commit.Priority, s.hasKey
}

func (s *submission) handleCommit() {
	if s.update != nil {
		s.result = s.update.result
	}
	s.result.CommitTimestamp, s.result.Durability = findCommitTimestamp(s.exchange.calls), findDurability(s.exchange.calls)
	if s.result.CommitTimestamp != 0 && (s.update == nil || checkDurability(&s.update.commit, s.result.Durability) == nil) {
		s.finish(s.result, nil)
		return
	}
	if s.update == nil {
		s.restoreUpdate()
	}
	go s.continueBlocking(s.update.finishCommit)
}

// continueBlocking takes the first attempt's failure from lastStep, and runs any further attempts.
func (s *submission) continueBlocking(lastStep func(*exchange) *Error) {
	u := s.update
	s.exchange.onComplete, s.exchange.keepsRequest = nil, false
	if u.failure = lastStep(&s.exchange); u.finishAttempt() {
		s.finish(u.result, u.err)
	} else {
		s.restartBlocking()
	}
}

func (s *submission) restartBlocking() {
	u := s.update
	u.runAttempts(func(txn *Txn) (err error) {
		var value Value
		if s.hasKey {
			if value, err = txn.Get(s.keys[0]); err != nil {
				return err
			}
		}
		return s.buildWrites(value, txn)
	})
	s.finish(u.result, u.err)
}

// finish releases s first, so that a transaction which the handler submits finds it in the CPU cache.
func (s *submission) finish(result Result, err error) {
	if s.update != nil {
		s.update.release()
	}
	handler := s.handler
	s.update, s.handler = nil, nil
	s.exchange.reset()
	submissionPool.Put(s)
	handler.Finish(result, err)
}
