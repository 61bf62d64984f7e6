package client

import (
	"bytes"
	"context"
	"iter"
	"math"
	"slices"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
)

const (
	// maxStreamCount is the number of feeds that every node accepts.
	maxStreamCount = 8
	// From singleNodeFailureCount consecutive failures on, all streams use one node, so that one healthy node suffices.
	singleNodeFailureCount = 3
)

// WatchOptions configures Watch. The zero value follows all keys from now on.
type WatchOptions struct {
	// At most one of these three sets the start. After is the read point of a
	// snapshot or a backup, which has the earlier transactions.
	Resume    ResumeToken
	After     ReadPoint
	StartTime time.Time
	// Without any of them, the feed starts where the Client last had contact, or at the standby's confirmed cut if that is earlier.
	// If no node has served since Open, it fails with ErrUnavailable.
	// AllowLaterStart takes the present of the first node that answers instead. Commits until that answer may be missing.
	AllowLaterStart bool
	// EndTimestamp and EndTime, unless they are zero, end the feed after the last transaction that is not above them.
	EndTimestamp Timestamp
	EndTime      time.Time

	// Prefix omits the mutations of other keys, and the transactions that have none left.
	Prefix []byte
	// PartitionCount consumers share a feed if each has another Partition, from 0 to
	// PartitionCount-1. Every transaction goes whole to one of them, whatever its keys.
	Partition, PartitionCount int
	// StreamCount, at most 8, divides the feed among so many connections to different nodes, for when one
	// is too slow. The transactions and their order stay the same. Each stream counts toward a node's limit of feeds.
	StreamCount int
	// IncludeSystemKeys adds Plimsoll's internal keys.
	IncludeSystemKeys bool

	// Standby prefers the standby site. A feed uses the other site while the preferred one cannot serve it.
	Standby bool
	// DisableFallback keeps the feed on the site that Standby selects, for a caller that needs the history of that site.
	DisableFallback bool
	// Unconfirmed does not wait for the standby. A forced promotion can then lose what was delivered.
	Unconfirmed bool
}

func (options WatchOptions) toProto() (*pb.WatchRequest, *Error) {
	if options.Partition < 0 || options.Partition >= max(options.PartitionCount, 1) || options.PartitionCount < 0 || options.PartitionCount > math.MaxUint32/maxStreamCount {
		return nil, newError(ErrInvalidArgument, "WatchOptions.Partition is %d, but must be from 0 to one below PartitionCount, which is %d", options.Partition, options.PartitionCount)
	}
	if options.StreamCount < 0 || options.StreamCount > maxStreamCount {
		return nil, newError(ErrInvalidArgument, "WatchOptions.StreamCount is %d, but must be from 0 to %d", options.StreamCount, maxStreamCount)
	}
	return &pb.WatchRequest{
		ResumeToken: bytes.Clone(options.Resume), Timeline: uint64(options.After.Timeline), AfterTimestamp: uint64(options.After.Timestamp),
		StartWallTime: toWallTime(options.StartTime), EndTimestamp: uint64(options.EndTimestamp), EndWallTime: toWallTime(options.EndTime),
		Prefix: bytes.Clone(options.Prefix), Partition: uint32(options.Partition), PartitionCount: uint32(options.PartitionCount),
		IncludeSystemKeys: options.IncludeSystemKeys, Unconfirmed: options.Unconfirmed, AcceptsCompression: true, AcceptsFingerprints: true,
		AcceptsLongTokens: true,
	}, nil
}

// toWallTime returns zero for the zero Time, and otherwise the nearest positive number of Unix nanoseconds.
func toWallTime(instant time.Time) int64 {
	if instant.IsZero() {
		return 0
	}
	return max(int64(instant.Sub(time.Unix(0, 0))), 1)
}

// Watch iterates over the committed transactions in commit order, without gaps or duplicates. The
// first batch is empty and names the start. Watch moves to other nodes, and follows a switchover
// or a promotion, by itself. An error is the last element: ErrHistoryExpired, ErrHistoryDiverged,
// or ErrUnavailable if ctx ends or no node has served the feed for Config.RetryTimeout.
func (c *Client) Watch(ctx context.Context, options WatchOptions) iter.Seq2[*ChangeBatch, error] {
	// The start is that of the call, however late the iteration begins.
	request, startFailure := options.toProto()
	if startFailure == nil && !options.AllowLaterStart && len(request.ResumeToken) == 0 && request.Timeline == 0 && request.AfterTimestamp == 0 && request.StartWallTime == 0 {
		startFailure = c.fixFeedStart(request)
	}
	return func(yield func(*ChangeBatch, error) bool) {
		failure := startFailure
		if failure == nil {
			w := &watcher{
				client: c, request: request.CloneVT(), prefersStandby: options.Standby, mayFallBack: !options.DisableFallback, streamCount: max(options.StreamCount, 1),
				consume: func(batch *ChangeBatch) bool { return yield(batch, nil) },
			}
			failure = w.run(ctx)
		}
		if failure != nil {
			yield(nil, failure)
		}
	}
}

// maxFallbackRetryCount bounds the retries on an unavailable site after the other has refused the position.
const maxFallbackRetryCount = 2

// watcher is one iteration over a feed, through any number of streams.
type watcher struct {
	client *Client
	// request starts after the last batch.
	request        *pb.WatchRequest
	prefersStandby bool
	mayFallBack    bool
	streamCount    int
	consume        func(*ChangeBatch) bool

	hasStarted   bool
	lastWallTime int64
	// wasRefused means that one site has refused the current position.
	wasRefused bool
	// fallbackRetryCount is the number of attempts that the other site has left after that.
	fallbackRetryCount int
	// failingSince is the first failure since a node delivered a batch or had none to deliver, or zero.
	failingSince time.Time
	failureCount int
	// wasThrottled means that a node had no room for the last attempt's streams, so the next one spreads them.
	wasThrottled bool
}

func (w *watcher) run(ctx context.Context) *Error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(w.client.pool.ctx, cancel)()
	target := destination{standby: w.prefersStandby, shard: anyShard}
	for ; ; w.failureCount++ {
		selected, failure := w.selectRoute(ctx, &target)
		if failure == nil {
			failure = w.receiveStreams(ctx, selected, target.standby)
		}
		if w.failingSince.IsZero() {
			w.failingSince = time.Now()
		}
		w.wasThrottled = failure != nil && failure.is(ErrThrottled)
		switch {
		case failure == nil:
			return nil
		case w.client.pool.ctx.Err() != nil:
			return newClientClosedError()
		case ctx.Err() != nil:
			return newContextError(ctx)
		case (failure.is(ErrHistoryExpired) || failure.is(ErrHistoryDiverged) && target.standby) && !w.wasRefused && w.mayFallBack:
			// The sites may not reach each other, and a standby may be about to roll back.
			w.wasRefused, w.fallbackRetryCount, target.standby = true, maxFallbackRetryCount, !target.standby
			continue
		case !failure.is(ErrUnavailable) && !failure.is(ErrThrottled) || time.Since(w.failingSince) >= w.client.config.RetryTimeout:
			return failure
		}
		target.standby, target.excluded = w.selectSite(target.standby), selected.conn
		sleep(ctx, computeBackoff(timing.MinClientRedialDelay, timing.MaxClientRedialDelay, w.failureCount))
	}
}

// fixFeedStart gives request an epoch that the client has seen, which every later commit is above. Otherwise each attempt would start later than the last.
func (c *Client) fixFeedStart(request *pb.WatchRequest) *Error {
	routes := c.pool.routes.Load()
	// A feed that directly follows Open also covers its wait for a silent site.
	followsOpen := time.Since(routes.discoveryTime) < timing.TopologyRefreshInterval
	for _, site := range []*siteRoutes{&routes.primary, &routes.standby, &routes.lastContact} {
		if epoch := site.findEpoch(followsOpen); epoch != 0 {
			request.Timeline, request.AfterTimestamp, request.AllowsEarlierStart = site.timeline, uint64(kv.Epoch(epoch).Timestamp()), true
			return nil
		}
	}
	return newError(ErrUnavailable, "the feed has no start, because no node has served since the client opened: watch again later, or pass a start")
}

// selectSite reports whether the standby gets the attempt after one that was throttled or unavailable.
// A second refusal is final, so the site that has refused is asked again only if the other cannot answer.
func (w *watcher) selectSite(wasStandby bool) (isStandby bool) {
	switch {
	case w.wasRefused && w.wasThrottled:
		return wasStandby
	case w.wasRefused && w.fallbackRetryCount > 0:
		w.fallbackRetryCount--
		return wasStandby
	}
	// The preferred site gets two attempts of every three.
	return w.prefersStandby != (w.mayFallBack && w.failureCount%3 == 1)
}

// selectRoute changes the site of target if no node of it is connected.
func (w *watcher) selectRoute(ctx context.Context, target *destination) (route, *Error) {
	routes, other := w.client.pool.routes.Load(), *target
	if other.standby = !other.standby; w.mayFallBack && routes.findRoute(*target).conn == nil && routes.findRoute(other).conn != nil {
		*target = other
	}
	return w.client.pool.selectRoute(ctx, *target)
}

// selectAddresses returns the nodes for the streams: that of selected, and others of its site.
func (w *watcher) selectAddresses(selected route) []string {
	addresses, connections := []string{selected.conn.address}, selected.site.connections
	index := slices.Index(connections, selected.conn)
	for _, conn := range slices.Concat(connections[index+1:], connections[:index]) {
		if len(addresses) < w.streamCount && (w.failureCount < singleNodeFailureCount || w.wasThrottled) && !conn.isAvoided() {
			addresses = append(addresses, conn.address)
		}
	}
	return addresses
}

// hasBetterRoute reports whether streams on nodeCount nodes of a site could move to the preferred site, or to more nodes.
func (w *watcher) hasBetterRoute(isStandby bool, nodeCount int) bool {
	preferred := w.client.pool.routes.Load().findRoute(destination{standby: w.prefersStandby, shard: anyShard})
	return preferred.conn != nil && (isStandby != w.prefersStandby || len(w.selectAddresses(preferred)) > nodeCount)
}

// receiveStreams delivers batches until a stream fails. It returns nil if the feed or the iteration has ended.
func (w *watcher) receiveStreams(ctx context.Context, selected route, isStandby bool) *Error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	addresses := w.selectAddresses(selected)
	streams := streamMerger{request: w.request, partitions: make([]partitionStream, w.streamCount)}
	streams.openStream = func(index int, request *pb.WatchRequest) (responseReceiver, *Error) {
		return openWatchStream(ctx, addresses[index%len(addresses)], w.client.config, w.client.DeploymentID(), request)
	}
	for openedAt, isFirst := time.Now(), true; ; isFirst = false {
		response, failure := streams.receive()
		if response == nil {
			return failure
		}
		if w.client.pool.isSuperseded(selected.timeline) {
			// A replaced primary whose lag limit is lifted never stalls.
			return newError(ErrUnavailable, "the timeline of the nodes %s has been superseded", addresses)
		}
		// Every stream starts by naming its position, even if the next batch never crosses the link.
		isRepeatedStart := isFirst && w.hasStarted && bytes.Equal(response.ResumeToken, w.request.ResumeToken)
		if response.Stalled || len(response.ResumeToken) > 0 && !isRepeatedStart || time.Since(openedAt) >= timing.DefaultRetryTimeout {
			w.failingSince = time.Time{}
		}
		if response.Stalled {
			return newError(ErrUnavailable, "the feed of the nodes %s has stalled", addresses)
		}
		if !w.deliver(response, isStandby) {
			return nil
		}
		if time.Since(openedAt) >= timing.SiteFallbackDuration && w.hasBetterRoute(isStandby, len(addresses)) {
			return newError(ErrUnavailable, "the nodes %s are not the preferred ones", addresses)
		}
	}
}

// deliver passes response to the consumer unless it has nothing new, and returns false if the consumer has stopped.
func (w *watcher) deliver(response *pb.WatchResponse, isStandby bool) bool {
	request := w.request
	if len(response.ResumeToken) == 0 || w.hasStarted && bytes.Equal(response.ResumeToken, request.ResumeToken) {
		return true
	}
	batch := convertWatchResponse(response, w.lastWallTime)
	batch.FromStandby = isStandby
	setResumeToken(request, batch.Token)
	w.hasStarted, w.wasRefused, w.lastWallTime, w.failureCount = true, false, batch.ResolvedTime.UnixNano(), 0
	return w.consume(batch)
}

// setResumeToken replaces the start of request.
func setResumeToken(request *pb.WatchRequest, token []byte) {
	request.ResumeToken, request.Timeline, request.AfterTimestamp, request.StartWallTime, request.AllowsEarlierStart = bytes.Clone(token), 0, 0, 0, false
}
