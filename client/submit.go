package client

import (
	"context"
	"slices"
	"sync"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/kv"
)

// Handler is a transaction for Client.Submit. Its methods are called one at a
// time, usually on the goroutine that receives a node's responses. They must not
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
// A transaction whose first attempt succeeds uses no goroutine of its own, which
// saves most of the client's CPU time at high rates. The caller bounds the
// number of unfinished transactions.
func (c *Client) Submit(ctx context.Context, key []byte, handler Handler) {
	s := &submission{client: c, handler: handler, call: call{ctx: ctx}}
	s.call.submission = s
	if key != nil {
		s.readKey = append(s.keyStorage[:0], key...)
	}
	switch {
	case ctx.Err() != nil || key != nil && checkKey(key) != nil:
		go s.continueBlocking(nil) // The blocking path reports the error.
	case key == nil:
		s.sendCommit(Value{})
	default:
		s.sendRead()
	}
}

// submission is the first attempt of a submitted transaction. It handles only
// success; anything else continues in the code of Update, on a new goroutine.
type submission struct {
	call    call
	client  *Client
	handler Handler
	readKey []byte
	// conn carries call.
	conn   *connection
	result Result
	// isCommitting tells whether call is the commit or the read.
	isCommitting bool
	// binding belongs to the read's timestamp, unless it is nil.
	binding *pb.LeaderBinding
	// encodedCommit is the request that was sent, which resolution repeats.
	encodedCommit []byte
	// keyStorage saves the allocation of a short readKey.
	keyStorage [64]byte
}

// requestScratch is the memory in which a submission builds a request. Sharing
// it keeps it in the CPU cache.
type requestScratch struct {
	request pb.Request
	get     pb.GetRequest
	commit  pb.CommitRequest
	point   pb.ReadPoint
	keys    [1][]byte
	writes  OneShot
}

var scratchPool = sync.Pool{New: func() any { return new(requestScratch) }}

func (s *submission) sendRead() {
	selected := s.client.pool.routes.Load().findRoute(destination{shard: s.client.ShardOfKey(s.readKey)})
	if selected.conn == nil {
		go s.continueBlocking(nil)
		return
	}
	scratch := scratchPool.Get().(*requestScratch)
	defer scratchPool.Put(scratch)
	scratch.keys[0] = s.readKey
	scratch.point = pb.ReadPoint{Timeline: selected.timeline}
	scratch.get = pb.GetRequest{Keys: scratch.keys[:], ReadPoint: &scratch.point, BindToLeader: true, ReadPendingWrites: s.client.config.ReadPendingWrites}
	scratch.request = pb.Request{Get: &scratch.get}
	s.send(selected.conn, &scratch.request)
}

func (s *submission) sendCommit(value Value) {
	scratch := scratchPool.Get().(*requestScratch)
	defer scratchPool.Put(scratch)
	writes := &scratch.writes
	writes.Reset()
	err := s.handler.Build(value, writes)
	if err == nil {
		err = writes.failure.asError()
	}
	if err != nil || writes.isEmpty() {
		s.finishWithoutCommit(err)
		return
	}
	scratch.commit = pb.CommitRequest{Conditions: writes.conditions, Mutations: writes.mutations, ReadPoint: &scratch.point}
	selected := s.client.pool.routes.Load().findRoute(destination{shard: s.client.findCoordinatorShard(&scratch.commit)})
	idPoint, ok := ReadPoint{Timestamp: s.result.ReadTimestamp, Timeline: s.result.Timeline}, selected.conn != nil
	if s.readKey != nil {
		scratch.keys[0] = s.readKey
		scratch.commit.ReadKeys = scratch.keys[:]
	} else if ok {
		idPoint, ok = selected.findRecentPoint()
	}
	if !ok || writes.byteCount+len(s.readKey) > MaxTransactionBytes {
		go s.continueBlocking(nil)
		return
	}
	s.isCommitting, s.result.Timeline, s.result.TransactionID = true, idPoint.Timeline, newTransactionID(idPoint.Timestamp)
	scratch.point = pb.ReadPoint{Timestamp: uint64(s.result.ReadTimestamp), Timeline: uint64(idPoint.Timeline), Binding: s.binding}
	scratch.commit.TransactionId, scratch.commit.Priority = s.result.TransactionID[:], uint64(idPoint.Timestamp)
	s.encodedCommit, _ = scratch.commit.MarshalVT() // The message has no field that can fail to encode.
	scratch.request = pb.Request{Commit: &scratch.commit}
	s.send(selected.conn, &scratch.request)
}

// send passes ownership of s to conn.
func (s *submission) send(conn *connection, request *pb.Request) {
	s.conn = conn
	if failure := conn.enqueue(request, &s.call); failure != nil {
		go s.continueBlocking(failure)
	}
}

func (s *submission) handleResponse(response *pb.Response) {
	switch {
	case response.Error != nil:
		go s.continueBlocking(convertServerError(response.Error))
	case s.isCommitting && response.Commit != nil:
		s.result.CommitTimestamp = Timestamp(response.Commit.CommitTimestamp)
		s.finish(nil)
	case !s.isCommitting && len(response.Get.GetValues()) == 1:
		s.handleRead(response.Get.ReadPoint, response.Get.Values[0])
	default:
		go s.continueBlocking(s.conn.newMismatchError())
	}
}

func (s *submission) handleRead(point *pb.ReadPoint, stored *pb.Value) {
	s.result.ReadTimestamp, s.result.Timeline, s.binding = Timestamp(point.GetTimestamp()), TimelineID(point.GetTimeline()), point.GetBinding()
	s.sendCommit(Value{Data: slices.Clip(stored.Value), Found: stored.Found, Version: Timestamp(stored.Version)})
}

// finishWithoutCommit reports err, the result of an attempt that wrote nothing, unless it has read a pending write.
func (s *submission) finishWithoutCommit(err error) {
	if !s.binding.GetHasPendingWrites() {
		s.finish(err)
		return
	}
	s.isCommitting = false
	go s.continueBlocking(newUnprovenReadError())
}

func (s *submission) finish(err error) {
	s.result.AttemptCount = 1
	s.handler.Finish(s.result, err)
}

// continueBlocking finishes the transaction after the failure of its first
// attempt or, if failure is nil, in place of that attempt.
func (s *submission) continueBlocking(failure *Error) {
	ctx, state := s.call.ctx, s.client.newUpdateState()
	if s.isCommitting {
		// The ID's epoch is that of the attempt's priority.
		id, _ := kv.DecodeTxnID(s.result.TransactionID[:])
		state.recordPriority(Timestamp(id.Epoch().Timestamp()))
		request := &pb.CommitRequest{}
		_ = request.UnmarshalVTUnsafe(s.encodedCommit) // It decodes what MarshalVT has returned.
		if s.result.CommitTimestamp, failure = state.settleFailure(ctx, request, s.conn, failure); failure == nil {
			s.finish(nil)
			return
		}
		if failure.dependsOnReads() {
			s.finishWithoutCommit(failure)
			return
		}
	}
	if s.binding.GetHasPendingWrites() {
		state.mayReadPendingWrites = false
	}
	if failure != nil {
		if failure = state.prepareRetry(ctx, failure, s.listReadKeys()); failure != nil {
			s.finish(failure)
			return
		}
	}
	s.handler.Finish(state.runAttempts(ctx, s.buildAttempt))
}

func (s *submission) buildAttempt(txn *Txn) error {
	var value Value
	if s.readKey != nil {
		var err error
		if value, err = txn.Get(s.readKey); err != nil {
			return err
		}
	}
	return s.handler.Build(value, &txn.writes)
}

func (s *submission) listReadKeys() [][]byte {
	if s.readKey == nil {
		return nil
	}
	return [][]byte{s.readKey}
}
