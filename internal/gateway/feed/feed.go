package feed

import (
	"slices"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// These bound the commits of one reply.
const (
	minReplyBytes = 4 << 10
	maxReplyBytes = 256 << 10
)

// readAheadReplyCount full replies of a shard stop its requests. With one, the consumer
// would wait for a round trip whenever any shard's reply runs out.
const readAheadReplyCount = 2

// Window extends what a feed's consumer may deliver. It is immutable.
type Window struct {
	// Start is the End of the previous Window, or the feed's start. Between the two, all
	// timestamps have the Timeline and the Proof of End.
	Start, End kv.FeedPosition
	// Replies has, together with those of earlier Windows, every commit up to End.
	Replies []*wire.Changes
}

// Feed fetches the commits for one Watch call. Its methods must be called on the Hub's loop.
type Feed struct {
	view     *siteView
	id       uint64
	timeline uint64
	filter   *wire.ChangeFilter
	// replyBytes is the size of a full reply.
	replyBytes        int
	isUnconfirmed     bool
	acceptsLongTokens bool

	start start
	// fetchers is indexed by shard. It is nil until the start is known to be in the site's past.
	fetchers []*fetcher
	// freshEpoch was issued after the feed was opened. It is zero until there is one, and on a standby.
	freshEpoch kv.Epoch
	// position is the end of the last Window. Its Timeline is zero before the first one.
	position kv.FeedPosition

	// limit is a sample of siteView.getLimit. It last rose at limitRoseAt.
	limit                           kv.Timestamp
	openedAt, limitRoseAt, nextPoll time.Duration

	// consumer is the callback of the pending call of Next, or nil.
	consumer func(*Window, *pb.Error)
	failure  *pb.Error
	// isAdvanceDue makes the Hub's next Flush call advance.
	isAdvanceDue bool
	isClosed     bool
}

func newFeed(view *siteView, request *pb.WatchRequest, start start, memoryBytes int) *Feed {
	return &Feed{
		view: view, id: view.env.Random(), timeline: view.site.Mode.Timeline, start: start, isUnconfirmed: request.Unconfirmed,
		acceptsLongTokens: request.AcceptsLongTokens,
		filter: &wire.ChangeFilter{
			Prefix: request.Prefix, Partition: request.Partition, PartitionCount: request.PartitionCount, IncludesSystemKeys: request.IncludeSystemKeys,
		},
		replyBytes: min(max(memoryBytes/(readAheadReplyCount+1)/len(view.site.Shards), minReplyBytes), maxReplyBytes),
		openedAt:   view.env.Now(), limitRoseAt: view.env.Now(),
	}
}

// Next declares the previous Window merged. consumer is called once, with the next
// Window or with the error that ends the feed. It must not block.
func (f *Feed) Next(consumer func(*Window, *pb.Error)) {
	f.consumer, f.isAdvanceDue = consumer, true
	for _, shard := range f.fetchers {
		shard.release(f.position.Timestamp)
	}
}

// IsStalled reports whether the feed has long been waiting for its site or for the link between the sites, so that another site may serve it better.
func (f *Feed) IsStalled() bool {
	// Only a primary that has not been superseded can tell that a start will never be reached.
	if f.fetchers == nil {
		return f.view.env.Now()-f.openedAt >= timing.FeedStallTimeout
	}
	// A shard that is ahead of the position does not keep the consumer waiting.
	if slices.ContainsFunc(f.fetchers, func(shard *fetcher) bool { return shard.selector.isStalled() && shard.fetched <= f.position.Timestamp }) {
		return true
	}
	return f.position.Timestamp >= f.limit && f.view.env.Now()-f.limitRoseAt >= timing.FeedStallTimeout
}

// Close frees the feed.
func (f *Feed) Close() {
	for _, shard := range f.fetchers {
		if node := shard.selector.current; node != 0 {
			f.view.env.Send(node, &wire.EndFetch{Shard: uint32(shard.shard), FeedId: f.id})
		}
	}
	f.isClosed, f.consumer, f.fetchers = true, nil, nil
}

func (f *Feed) isRunning() bool { return f.failure == nil && !f.isClosed }

func (f *Feed) measureBufferedBytes() (byteCount int) {
	for _, shard := range f.fetchers {
		byteCount += shard.byteCount
	}
	return byteCount
}

func (f *Feed) receiveChanges(from kv.NodeID, reply *wire.Changes) {
	if f.isRunning() && int(reply.Shard) < len(f.fetchers) {
		f.fetchers[reply.Shard].receiveReply(from, reply)
		f.isAdvanceDue = true
	}
}

// pollLimit samples the limit, at most once in about timing.FeedPollInterval.
func (f *Feed) pollLimit() {
	if now := f.view.env.Now(); now >= f.nextPoll && f.view.site.Mode.Timeline == f.timeline {
		if limit := f.view.getLimit(f.isUnconfirmed); limit > f.limit {
			f.limit, f.limitRoseAt, f.nextPoll = limit, now, now+timing.FeedPollInterval-timing.TickInterval/2
			f.isAdvanceDue = true
		}
	}
}

func (f *Feed) tick() {
	f.pollLimit()
	for _, shard := range f.fetchers {
		if shard.selector.tick(); f.isRunning() {
			f.failure = f.refineExpiry(shard.checkSources())
		}
	}
	f.advance()
}

// advance sends the requests that are due, and answers the consumer if it can.
func (f *Feed) advance() {
	var window *Window
	if f.isAdvanceDue = false; f.isRunning() {
		window, f.failure = f.fetchWindow()
	}
	if consumer := f.consumer; consumer != nil && (window != nil || f.failure != nil) {
		f.consumer = nil
		consumer(window, f.failure)
	}
}

func (f *Feed) fetchWindow() (*Window, *pb.Error) {
	if failure := f.view.checkServing(); failure != nil {
		return nil, failure
	}
	if f.view.site.Mode.Timeline != f.timeline {
		return nil, newError(pb.Error_UNAVAILABLE, "site %q has changed its timeline", f.view.site.Site)
	}
	if f.fetchers == nil {
		if failure := f.resolveStart(); f.fetchers == nil {
			return nil, failure
		}
	}
	if f.start.wallTime != 0 {
		f.resolveWallTime()
	}
	f.sendRequests()
	if f.start.forkLoss != nil {
		return nil, f.checkForkLoss()
	}
	if f.consumer == nil || f.start.wallTime != 0 {
		return nil, nil
	}
	return f.buildWindow()
}

// resolveStart creates the fetchers once the limit has reached the start.
func (f *Feed) resolveStart() (failure *pb.Error) {
	if epoch, fetchTime := f.view.config.GetLastFetch(); f.freshEpoch == 0 && fetchTime > f.openedAt && f.view.site.Mode.Role.IsPrimary() {
		f.freshEpoch = epoch
	}
	if f.start.Timeline == 0 && !f.start.hasProof {
		f.start.Timestamp = f.limit
	} else if descendants, isKnown := wire.ListDescendants(f.view.site.Timelines, f.start.Timeline); isKnown {
		if f.start.isUpperBound {
			// A continuation may issue lower timestamps than the history that its disks have lost.
			for _, continuation := range wire.ListLaterContinuations(f.view.site.Timelines, f.start.Timeline) {
				f.start.Timestamp = min(f.start.Timestamp, kv.Timestamp(continuation.StartTimestamp))
			}
		}
		// A primary has at most the lag limit's worth of commits above its limit. A standby may lack any number.
		if f.start.isUpperBound && f.limit != 0 && f.view.site.Mode.Role.IsPrimary() {
			f.start.Timestamp = min(f.start.Timestamp, f.limit)
		}
		if f.start, failure = f.start.followForks(descendants); failure != nil {
			return failure
		}
		// Only a token's proof tells whether a later position belongs to the restored history.
		if kept := wire.FindRestoreLimit(f.view.site.Timelines, f.start.Timeline); f.start.Timestamp > kept && !f.start.hasProof && !f.start.isUpperBound {
			return newError(pb.Error_HISTORY_DIVERGED, "position %v of timeline %016x is above timestamp %v, after which restored disks may have lost commits",
				f.start.Timestamp, f.start.Timeline, kept)
		}
	} else if f.freshEpoch != 0 && f.view.wasOnlyPrimaryAt(f.freshEpoch) {
		return newError(pb.Error_HISTORY_DIVERGED, "timeline %016x is not an ancestor of the timeline of site %q: it was abandoned, or belongs to another deployment", f.start.Timeline, f.view.site.Site)
	} else {
		return nil
	}
	if f.limit == 0 || f.start.Timestamp > f.limit {
		// While the lag limit is in force, a limit that rises shows that the standby lacks the start too.
		if f.freshEpoch != 0 && f.limit.Epoch() >= f.freshEpoch && f.start.Timestamp.Epoch() > f.freshEpoch {
			return newError(pb.Error_HISTORY_DIVERGED, "site %q has not issued timestamp %v: the position belongs to another history", f.view.site.Site, f.start.Timestamp)
		}
		return nil
	}
	f.createFetchers()
	return nil
}

func (f *Feed) createFetchers() {
	f.position.Timestamp, f.fetchers = f.start.getAfter(), nil
	if f.start.wallTime != 0 {
		f.position.Timestamp = 0
	}
	for shard := range f.view.site.Shards {
		f.fetchers = append(f.fetchers, &fetcher{view: f.view, shard: kv.ShardID(shard), fetched: f.position.Timestamp, wallTime: f.start.wallTime})
	}
}

// resolveWallTime starts at the highest timestamp that some shard knows to precede the
// wall time. Every shard's history includes it. The Merger skips what is still too early.
func (f *Feed) resolveWallTime() {
	var highest kv.Timestamp
	for _, shard := range f.fetchers {
		if shard.wallTime != 0 {
			return
		}
		highest = max(highest, shard.fetched)
	}
	f.start.Timestamp, f.start.wallTime = highest, 0
	f.createFetchers()
}

func (f *Feed) sendRequests() {
	for _, shard := range f.fetchers {
		// Only a shard that the consumer waits for may exceed its share of the memory.
		isAwaited := f.consumer != nil && shard.fetched == f.position.Timestamp
		needsMore := shard.fetched < f.limit && (isAwaited || shard.byteCount < readAheadReplyCount*f.replyBytes && !shard.isBeforeLargeCommit)
		if f.start.wallTime != shard.wallTime || shard.hasReply && !needsMore || !shard.isDue() {
			continue
		}
		shard.sendRequest(&wire.FetchChanges{
			FeedId: f.id, Timeline: f.timeline, UpTo: uint64(f.limit), MaxBytes: uint32(f.replyBytes), Filter: f.filter, IsUnconfirmed: f.isUnconfirmed,
			AcceptsLargeCommit: isAwaited && shard.isBeforeLargeCommit,
		})
	}
}

// buildWindow returns what all shards have answered for (F1), or nil if that is nothing new.
func (f *Feed) buildWindow() (*Window, *pb.Error) {
	if slices.ContainsFunc(f.fetchers, func(shard *fetcher) bool { return !shard.hasReply }) {
		return nil, nil
	}
	after, isFirst := f.position.Timestamp, f.position.Timeline == 0
	end := kv.FeedPosition{Timestamp: f.view.findNextFork(after), ID: kv.MaxTxnID}
	for _, shard := range f.fetchers {
		incarnation, spanEnd := shard.getSpan(after)
		end.Timestamp, end.Proof = min(end.Timestamp, spanEnd), end.Proof+incarnation
	}
	if end.Timestamp == after && (!isFirst || f.start.isPartial()) {
		return nil, nil
	}
	end.Timeline = f.view.findTimeline(end.Timestamp)
	window := &Window{Start: f.position, End: end}
	if isFirst {
		if window.Start = f.describeStart(end); f.start.hasProof && !f.start.IsProvenBy(window.Start.Proof) {
			return nil, f.newOtherHistoryError()
		}
		window.Start.EarlierProofs = f.listEarlierProofs(f.start.FeedPosition, f.start.Proof)
		if end.Timestamp == after {
			window.End = window.Start
		}
	}
	window.End.EarlierProofs = f.listEarlierProofs(window.Start, window.End.Proof)
	for _, shard := range f.fetchers {
		window.Replies = append(window.Replies, shard.takeReplies()...)
	}
	f.position = window.End
	return window, nil
}

// describeStart returns the start as this site's history has it. end is that of the first Window.
func (f *Feed) describeStart(end kv.FeedPosition) kv.FeedPosition {
	position := kv.FeedPosition{Timeline: f.view.findTimeline(f.start.Timestamp), Timestamp: f.start.Timestamp, ID: f.start.ID, NextFingerprint: f.start.NextFingerprint}
	if f.start.isPartial() {
		position.Proof = end.Proof
		return position
	}
	for _, shard := range f.fetchers {
		position.Proof += shard.replies[0].PreviousIncarnation
	}
	return position
}
