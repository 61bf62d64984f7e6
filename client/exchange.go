package client

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
)

// operationFields tells which operation fields of a request or a response are set.
type operationFields struct{ get, commit, scan, begin, resolve, pin bool }

// call is one request that waits for its response. Whoever removes it from
// connection.pending sets response or failure, and calls complete.
type call struct {
	exchange *exchange
	conn     *connection
	id       uint64
	response *pb.Response
	failure  *Error
	// startTick is the value of connection.tickCount when the call was queued.
	startTick uint64
	underLoad bool
	// queued is nil unless the request waits for the sendWindow.
	queued *queuedRequest
}

// complete does not block. After a failure it may be called with the connection's mutex held.
func (c *call) complete() {
	switch e, hasFailed := c.exchange, c.failure != nil; {
	case e.pendingCount.Add(-1) > 0:
	case e.onComplete == nil:
		e.done <- struct{}{}
	case hasFailed:
		go e.onComplete()
	default:
		e.onComplete()
	}
}

// getResult returns the response of a complete call, which has the operation of its request, or a failure.
func (c *call) getResult() (*pb.Response, *Error) {
	switch r := c.response; {
	case c.failure != nil:
		return nil, c.failure
	case r.Error != nil:
		return nil, convertServerError(r.Error)
	case operationFields{r.Get != nil, r.Commit != nil, r.Scan != nil, r.Begin != nil, r.Resolve != nil, r.PinSnapshot != nil} != c.exchange.fields:
		return nil, &Error{Kind: ErrUnavailable, Message: "node " + c.conn.address + " sent a response of the wrong type", replyLost: true}
	}
	return c.response, nil
}

// exchange sends one request to one or more nodes, and is complete when all of its calls are.
// It can then be started again.
type exchange struct {
	ctx          context.Context
	fields       operationFields
	calls        []call
	pendingCount atomic.Int32
	// onComplete, unless it is nil, replaces wait. It must not block.
	onComplete func()
	// At most one of owner and submission contains the exchange. They are only prefetched.
	owner      *update
	submission *submission
	done       chan struct{}
	direct     directRead
	// isRetry puts the request ahead of first attempts in a sendWindow.
	isRetry bool
	// keepsRequest makes send, which it permits once, encode the request into keptRequest.
	keepsRequest bool
	keptRequest  requestBody
}

var exchangePool = sync.Pool{New: func() any { return new(exchange) }}

// acquireExchange returns an exchange for which the caller waits, and which it then releases.
func acquireExchange(ctx context.Context) *exchange {
	e := exchangePool.Get().(*exchange)
	e.ctx = ctx
	return e
}

func (e *exchange) release() {
	e.reset()
	exchangePool.Put(e)
}

// reset drops all references, and keeps the memory.
func (e *exchange) reset() {
	clear(e.calls)
	e.ctx, e.onComplete, e.owner, e.direct, e.isRetry, e.keepsRequest = nil, nil, nil, directRead{}, false, false
}

// prepare precedes callCount calls of send.
func (e *exchange) prepare(r *pb.Request, callCount int) {
	if e.done == nil && e.onComplete == nil {
		e.done = make(chan struct{}, 1)
	}
	e.fields = operationFields{r.Get != nil, r.Commit != nil, r.Scan != nil, r.Begin != nil, r.Resolve != nil, r.PinSnapshot != nil}
	clear(e.calls)
	e.calls = append(e.calls[:0], make([]call, callCount)...)
	e.pendingCount.Store(int32(callCount))
}

// send does not retain request. With onComplete, the last send passes ownership of e to the connections.
func (e *exchange) send(index int, conn *connection, request *pb.Request) {
	c := &e.calls[index]
	c.exchange, c.conn = e, conn
	if failure := conn.enqueue(request, c); failure != nil {
		c.failure = failure
		c.complete()
	}
}

// start sends request to one node.
func (e *exchange) start(conn *connection, request *pb.Request) {
	e.prepare(request, 1)
	e.send(0, conn, request)
}

// wait returns when e is complete. Under load it leaves the context to expireCalls: a
// select would make all callers that share a context contend for the lock of its Done channel.
func (e *exchange) wait() {
	defer e.prefetchOwner()
	if !e.calls[0].underLoad || hasImminentDeadline(e.ctx) {
		select {
		case <-e.done:
			return
		case <-e.ctx.Done():
			e.cancelCalls()
		}
	}
	<-e.done
}

func (e *exchange) cancelCalls() {
	for index := range e.calls {
		conn := e.calls[index].conn
		conn.mutex.Lock()
		conn.failCall(e.calls[index].id, newContextError(e.ctx))
		conn.mutex.Unlock()
	}
}

func hasImminentDeadline(ctx context.Context) bool {
	deadline, hasDeadline := ctx.Deadline()
	return hasDeadline && time.Until(deadline) < 10*timing.ClientTickInterval
}

// roundTrip sends request and waits for its response.
func (conn *connection) roundTrip(ctx context.Context, request *pb.Request) (*pb.Response, *Error) {
	e := acquireExchange(ctx)
	defer e.release()
	e.start(conn, request)
	e.wait()
	return e.calls[0].getResult()
}
