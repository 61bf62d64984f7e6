package server

import (
	"context"
	"errors"
	"net"
	"net/http"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc/peer"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/actor"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/gateway"
	"github.com/jinhai-freight/plimsoll/internal/server/eventloop"
	"github.com/jinhai-freight/plimsoll/internal/server/faults"
	"github.com/jinhai-freight/plimsoll/internal/server/loadsample"
	"github.com/jinhai-freight/plimsoll/internal/shard"
	"github.com/jinhai-freight/plimsoll/internal/sys/connlimit"
)

const (
	// maxQueuedRequestBytes, or the budget for requests if that is less, bounds those in the
	// gateway's mailbox. Once submitted, requests are bounded by the gateway's admission control.
	maxQueuedRequestBytes = 96 << 20
	// messageOverheadBytes is the approximate memory of a gateway.Call, which its response retains too.
	messageOverheadBytes = 1536
	// sendBudgetDivisor derives the limit of the sendBudget from the budget for responses.
	sendBudgetDivisor = 4
)

// frontend connects client requests to the gateway's loop.
type frontend struct {
	sampler loadsample.Sampler

	gateway *gateway.Gateway
	terms   *shard.TermTable
	relays  *relayStreams
	runtime *eventloop.Runtime
	loop    *eventloop.Loop

	requests *requestBudget
	// mediumMessages has the bytes of the messages that are too small for requests, but too large for a call's own memory.
	mediumMessages *quota
	// expandedMessages has the bytes of decompressed BatchRequests, and expansionBuffers has the buffers that the expandingReaders share.
	expandedMessages   *quota
	expansionBuffers   chan []byte
	queuedRequestBytes *semaphore.Weighted
	// mailboxWaiterCount counts the calls of submitCalls that wait for queuedRequestBytes.
	mailboxWaiterCount atomic.Int64
	// stalledStreams has a unit for each Batch stream whose requests gRPC may buffer, because its receiver waits.
	stalledStreams *quota
	responses      *responseBudget
	// adminResponses has the bytes of the unsent responses of the Admin service.
	adminResponses *quota
	// sends has the small responses that have left responses, or never were in it.
	sends *sendBudget
	// pausedStreamCount counts the streams that read no requests, which gRPC buffers meanwhile.
	pausedStreamCount atomic.Int64
	// requestWeight is faults.Set.RequestWeight.
	requestWeight atomic.Uint32
	// commitHolder is nil unless debug.fault_controls is set.
	commitHolder *faults.CommitHolder

	// isDraining fails health checks. stopping is closed later, when streams must finish.
	isDraining atomic.Bool
	stopping   chan struct{}
	// shutdowns stop the gRPC and HTTP servers, gracefully until their context ends.
	shutdowns []func(context.Context) error

	mutex   sync.Mutex
	streams map[*batchStream]struct{}
	// streamCount can be read without the mutex.
	streamCount atomic.Int64

	// announcedTopologyVersion belongs to the gateway's loop.
	announcedTopologyVersion uint64
}

func newFrontend(target *gateway.Gateway, runtime *eventloop.Runtime, limits budgets) *frontend {
	return &frontend{
		gateway: target, runtime: runtime, loop: runtime.GetLoop(actor.Gateway),
		requests: newRequestBudget(limits.requestBytes), responses: &responseBudget{limitBytes: limits.responseBytes},
		sends:              &sendBudget{limitBytes: limits.responseBytes / sendBudgetDivisor, getTime: runtime.Now},
		mediumMessages:     newQuota("bytes of messages", 2*int(limits.requestBytes), defaultShareFactor),
		expandedMessages:   newQuota("bytes of decompressed messages", int(limits.requestBytes), defaultShareFactor),
		expansionBuffers:   newExpansionBuffers(),
		adminResponses:     newQuota("bytes of responses", int(limits.responseBytes/sendBudgetDivisor), defaultShareFactor),
		stalledStreams:     newQuota("stalled streams", int(limits.responseBytes/streamWindowBytes), defaultShareFactor),
		queuedRequestBytes: semaphore.NewWeighted(min(limits.requestBytes, maxQueuedRequestBytes)),
		stopping:           make(chan struct{}), streams: map[*batchStream]struct{}{},
	}
}

// serveInBackground runs serve, and fails the node if it returns an error other than expected.
func (s *server) serveInBackground(expected error, serve func() error) {
	go func() {
		if err := serve(); err != nil && !errors.Is(err, expected) {
			s.runtime.Abort(err)
		}
	}()
}

// shutDown refuses new requests, and waits until the accepted ones are answered or ctx ends.
func (f *frontend) shutDown(ctx context.Context) error {
	close(f.stopping)
	var group errgroup.Group
	for _, shutdown := range f.shutdowns {
		group.Go(func() error { return shutdown(ctx) })
	}
	return group.Wait()
}

func (f *frontend) newCall(request *pb.Request, sink gateway.Sink, options gateway.CallOptions) *gateway.Call {
	if f.commitHolder != nil && request.Commit != nil {
		// The holder retains responses.
		sink, options.Slots = gateway.SinkFunc(f.commitHolder.FilterResponses(sink.Reply)), nil
	}
	return f.gateway.NewCall(request, sink, options)
}

// submitCalls passes calls, whose requests take byteCount bytes, to the gateway.
// It waits while the gateway's mailbox is full, and submits nothing if it fails.
func (f *frontend) submitCalls(ctx context.Context, byteCount int, calls ...*gateway.Call) error {
	weight := min(int64(byteCount), f.requests.limitBytes, maxQueuedRequestBytes)
	if !f.queuedRequestBytes.TryAcquire(weight) {
		f.mailboxWaiterCount.Add(1)
		err := f.queuedRequestBytes.Acquire(ctx, weight)
		if f.mailboxWaiterCount.Add(-1); err != nil {
			return err
		}
	}
	f.countRequests(len(calls))
	f.loop.Post(func() {
		f.gateway.SubmitAll(calls)
		f.queuedRequestBytes.Release(weight)
	})
	return nil
}

// getPlanningSlots returns nil unless the gateway's mailbox is full. Then the caller in ctx needs one of the returned slots
// from before it creates calls until it has submitted them. That bounds their memory, and how many are ahead of another caller's.
func (f *frontend) getPlanningSlots(ctx context.Context) *semaphore.Weighted {
	if f.mailboxWaiterCount.Load() == 0 {
		return nil
	}
	return f.requests.getIdentityShare(ctx).planningSlots
}

func (f *frontend) countRequests(count int) {
	f.runtime.CountRequests(count * max(int(f.requestWeight.Load()), 1))
}

// callGateway serves one request. A response with an error becomes a gRPC status
// error. internal permits system keys, and skips the permissions and limits of the caller in ctx.
func (f *frontend) callGateway(ctx context.Context, request *pb.Request, internal bool) (*pb.Response, error) {
	var origin *caller
	if !internal {
		origin = getCaller(ctx)
		if failure := origin.authorizeRequest(request); failure != nil {
			return nil, convertError(failure)
		}
		if request.GetTopology == nil {
			origin.countRequests(1, request.SizeVT())
		}
	}
	options := origin.newCallOptions(f.runtime.Now())
	options.Internal = internal
	return f.callGatewayWithOptions(ctx, request, options)
}

// callGatewayWithOptions is callGateway for a request that needs no authorization, or has it.
func (f *frontend) callGatewayWithOptions(ctx context.Context, request *pb.Request, options gateway.CallOptions) (*pb.Response, error) {
	responses := make(chan *pb.Response, 1)
	sink := gateway.SinkFunc(func(response *pb.Response) {
		if !options.Internal {
			response = f.chargeResponse(ctx, response)
		}
		responses <- response
	})
	if err := f.submitRequest(ctx, request, sink, options); err != nil {
		return nil, convertError(adaptRefusal(request, &pb.Error{Code: pb.Error_THROTTLED, Message: "the request was not started: " + err.Error()}))
	}
	response, err := receiveResult(ctx, f.runtime, responses)
	if failure := response.GetError(); failure != nil {
		return nil, convertError(failure)
	}
	return response, err
}

func (f *frontend) submitRequest(ctx context.Context, request *pb.Request, sink gateway.Sink, options gateway.CallOptions) error {
	if slots := f.getPlanningSlots(ctx); slots != nil {
		if err := slots.Acquire(ctx, 1); err != nil {
			return err
		}
		defer slots.Release(1)
	}
	call := f.newCall(request, addSample(sink, f.drawSample(request, &options)), options)
	return f.submitCalls(ctx, call.GetByteCount()+messageOverheadBytes, call)
}

// chargeResponse counts a large response as unsent until ctx ends, which follows the write.
// It returns response, or a THROTTLED error in place of a read's result that exceeds the caller's share.
func (f *frontend) chargeResponse(ctx context.Context, response *pb.Response) *pb.Response {
	byteCount := response.SizeVT()
	if byteCount > maxSmallMessageBytes {
		// The encoding takes as much again.
		account, chargedBytes := f.getResponseAccount(ctx), 2*byteCount
		if isReadResult(response) && !account.canKeepResult(chargedBytes) {
			return &pb.Response{Error: errTooManyUnreadBytes}
		}
		account.addBytes(chargedBytes)
		context.AfterFunc(ctx, func() { account.addBytes(-chargedBytes) })
	}
	getCaller(ctx).countResponseBytes(byteCount)
	return response
}

// isReadResult reports whether response may be replaced by an error. Only reads are large, and a client can repeat them safely.
func isReadResult(response *pb.Response) bool {
	return response.GetGet() != nil || response.GetScan() != nil
}

// getResponseAccount takes the context of a gRPC call or an HTTP request.
func (f *frontend) getResponseAccount(ctx context.Context) *responseAccount {
	address, isHTTP := ctx.Value(http.LocalAddrContextKey).(net.Addr)
	if !isHTTP {
		remote, _ := peer.FromContext(ctx) // A server's call always has a peer.
		address = remote.LocalAddr
	}
	return f.responses.getAccount(connlimit.FindConn(address), getCaller(ctx).getUsage())
}

// topologyWatcher is the gateway's actor. It also tells idle streams of a new
// topology version, so that clients reroute before their next request.
type topologyWatcher struct {
	actor.Actor
	frontend *frontend
}

// Prefetch implements actor.Prefetcher.
func (w topologyWatcher) Prefetch(messages []wire.Message) { actor.Prefetch(w.Actor, messages) }

func (w topologyWatcher) Tick() {
	w.Actor.Tick()
	f := w.frontend
	version := f.gateway.GetTopologyVersion()
	if version == f.announcedTopologyVersion {
		return
	}
	f.announcedTopologyVersion = version
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for stream := range f.streams {
		stream.wakeSender()
	}
}
