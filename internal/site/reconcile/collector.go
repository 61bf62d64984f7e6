package reconcile

import (
	"fmt"
	"sync/atomic"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/actor"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/version"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/gateway"
	"github.com/jinhai-freight/plimsoll/internal/site/failover"
)

const (
	// maxActiveSources bounds the shards whose batches are being fetched or merged.
	maxActiveSources = 64
	// maxCommitsInFlight leaves most of the site's capacity to its clients.
	maxCommitsInFlight = 4
	maxCommitRows      = 4000
	maxCommitBytes     = 2 << 20
	maxFetchBackoff    = 2 * timing.LostFetchTimeout
	// maxMergedDigestCount bounds the digests of one source. Further batches may be merged twice.
	maxMergedDigestCount = 1024
)

// Collector is the actor that merges lost batches. It shares the loop of the
// gateway that it calls, and merges while the local agent sends it wire.LostSources. It
// keeps nothing durable, so its successor starts over, which is harmless.
type Collector struct {
	gateway *gateway.Gateway
	env     actor.Env
	self    kv.NodeID

	state      *wire.SiteState
	visibleCut kv.Timestamp

	sources []*source
	// nextSourceIndex is the source that gets the next free fetch slot, so that each has its turn.
	nextSourceIndex int
	// mergedDigests names the batches that have been merged in the current Mode. It outlives a
	// source's position, so that no batch crosses the link again after a shard's leader has changed.
	mergedDigests map[wire.LostSourceID][]uint64
	// fetchLatency is that of the last result with batches.
	fetchLatency time.Duration
	// activeTime is the result of getActiveTime at lastTick.
	activeTime, lastTick time.Duration
	// sweeper is nil unless the tombstones need attention.
	sweeper     *sweeper
	assignedAt  time.Duration
	commitCount int
	// counter is nil without an assignment.
	counter            *pendingCounter
	isRecountRequested atomic.Bool
}

// task paces one sequence of gateway calls.
type task struct {
	// isBusy is set while a job or a gateway call is in flight.
	isBusy   bool
	nextStep time.Duration
}

// source is the collector's position in one shard's lost batches.
type source struct {
	task
	*wire.LostSource
	// mergedSequence is the last batch whose rows are committed, and mergedCount counts such batches.
	mergedSequence uint64
	mergedCount    uint32
	// barrier is above the commits of the batches up to barrierSequence. Those
	// may be discarded once the standby has reached it.
	barrier         kv.Timestamp
	barrierSequence uint64
	// skippedDigests names the batches that were merged from earlier positions, until this one reaches the end.
	skippedDigests []uint64

	// requestID identifies the fetch in flight, which was sent when the shard had requestedCount batches.
	requestID      uint64
	requestedCount uint32
	// requestTime is the active time of the first fetch since the last result.
	requestTime time.Duration
	// maxLatency bounds what that fetch can make of fetchLatency. One outage would otherwise delay the next retry by minutes.
	maxLatency time.Duration
	// firstRequestID is the first of attemptCount fetches since the last result, whose IDs are consecutive.
	// They ask for the same batches, which on a slow link arrive after the fetch has timed out.
	firstRequestID, attemptCount uint64
	backoff                      time.Duration
	// sequence is the last of batchCount batches that are being merged, or zero.
	// rows are their uncommitted writes, and digests names those that have commits.
	sequence   uint64
	batchCount uint32
	rows       []*pb.Mutation
	digests    []uint64
	// settled is nil until a commit of the next rows has failed a condition.
	settled settledEntries
	// filter, keptVoteChecks and gapChunks must be empty before rows are committed.
	filter         liveRowFilter
	keptVoteChecks []*keptVoteCheck
	gapChunks      []*pb.Mutation
}

// NewCollector returns an actor that commits through target, the gateway of node self.
func NewCollector(env actor.Env, self kv.NodeID, target *gateway.Gateway) *Collector {
	return &Collector{gateway: target, env: env, self: self, mergedDigests: map[wire.LostSourceID][]uint64{}}
}

// Receive implements actor.Actor.
func (c *Collector) Receive(_ kv.NodeID, message wire.Message) {
	switch message := message.(type) {
	case *wire.LostSources:
		c.assignSources(message)
	case *wire.FetchLostResult:
		c.receiveBatches(message)
	case *wire.SiteState:
		if message.Mode.Version != c.state.GetMode().GetVersion() {
			c.sources, c.sweeper, c.counter, c.visibleCut = nil, nil, nil, 0
			clear(c.mergedDigests)
		}
		c.state = message
	case *wire.SiteProgress:
		if message.Timeline == c.state.GetMode().GetTimeline() {
			c.visibleCut = kv.Timestamp(message.VisibleCut)
		}
	}
}

// Tick implements actor.Actor.
func (c *Collector) Tick() {
	c.activeTime, c.lastTick = c.getActiveTime(), c.env.Now()
	if c.env.Now()-c.assignedAt >= timing.LostSourcesTimeout {
		c.sources, c.sweeper, c.counter = nil, nil, nil
	}
	c.advanceSources()
	c.advanceSweep()
	c.advanceCount()
}

// getActiveTime is the clock of fetchLatency. It omits most of a pause of this process.
func (c *Collector) getActiveTime() time.Duration {
	return c.activeTime + min(c.env.Now()-c.lastTick, timing.LostSourcesTimeout)
}

// Flush implements actor.Actor.
func (*Collector) Flush() {}

func (c *Collector) assignSources(assignment *wire.LostSources) {
	if assignment.Timeline != c.state.GetMode().GetTimeline() {
		return
	}
	known := map[wire.LostSourceID]*source{}
	for _, s := range c.sources {
		known[s.ID()] = s
	}
	progress := &wire.MergeProgress{Timeline: assignment.Timeline, FinishedTombstones: c.assignSweep(assignment.Tombstones)}
	progress.PendingCount = c.assignCount(assignment)
	c.sources, c.assignedAt = nil, c.env.Now()
	for _, assigned := range assignment.Sources {
		s := known[assigned.ID()]
		if s == nil || s.Leader != assigned.Leader {
			// Replicas that had checkpointed past the fork number their batches differently.
			s = &source{skippedDigests: c.mergedDigests[assigned.ID()]}
		}
		s.LostSource, c.sources = assigned, append(c.sources, s)
		// A stale source is finished only when it has been refilled.
		if !s.BaseStale {
			progress.Sources = append(progress.Sources, &wire.LostSource{Shard: s.Shard, Remote: s.Remote, BatchCount: s.mergedCount})
		}
	}
	c.env.Send(c.self, progress)
}

func (c *Collector) advanceSources() {
	now, activeCount := c.env.Now(), 0
	for _, s := range c.sources {
		if s.requestID != 0 && now >= s.nextStep+2*c.fetchLatency {
			// Continue with the other sources.
			s.backoff = min(max(4*s.backoff, timing.CollectorRetryDelay), maxFetchBackoff)
			s.requestID, s.nextStep = 0, now+s.backoff
		}
		if s.requestID != 0 || s.sequence != 0 {
			activeCount++
		}
	}
	firstIndex := c.nextSourceIndex
	for offset := range c.sources {
		index := (firstIndex + offset) % len(c.sources)
		switch s := c.sources[index]; {
		case s.isBusy || s.requestID != 0 || now < s.nextStep:
		case s.sequence != 0 && len(s.rows) == 0:
			c.finishBatches(s)
		case s.sequence != 0 && c.commitCount < maxCommitsInFlight && len(s.filter.unchecked) > 0:
			c.checkDivergedRows(s)
		case s.sequence != 0 && c.commitCount < maxCommitsInFlight && len(s.keptVoteChecks) > 0:
			c.checkKeptVote(s)
		case s.sequence != 0 && c.commitCount < maxCommitsInFlight && len(s.gapChunks) > 0:
			c.checkGapChunks(s)
		case s.sequence != 0 && c.commitCount < maxCommitsInFlight:
			c.commitRows(s)
		case s.sequence == 0 && activeCount < maxActiveSources:
			activeCount, c.nextSourceIndex = activeCount+1, index+1
			c.fetchBatch(s)
		}
	}
}

func (c *Collector) fetchBatch(s *source) {
	if s.attemptCount == 0 {
		s.firstRequestID = c.env.Random()>>1 + 1
		s.requestTime, s.maxLatency = c.getActiveTime(), min(4*(timing.LostFetchTimeout+c.fetchLatency), timing.MaxLostFetchLatency)
	}
	s.requestID, s.requestedCount, s.nextStep = s.firstRequestID+s.attemptCount, s.BatchCount, c.env.Now()+timing.LostFetchTimeout
	s.attemptCount++
	request := &wire.FetchLost{
		Shard: s.Shard, RequestId: s.requestID, AfterSequence: s.mergedSequence, BaseStale: s.BaseStale,
		MergedDigests: s.skippedDigests, Timeline: c.state.Mode.Timeline,
	}
	if s.barrierSequence == s.mergedSequence {
		request.Barrier = uint64(s.barrier)
	}
	if c.isInAllSites(s.barrier) {
		request.DiscardUpTo = s.barrierSequence
	}
	c.env.Send(kv.NodeID(s.Leader), request)
}

// isInAllSites reports whether the standby, if the deployment has one, has applied the commits up to timestamp.
func (c *Collector) isInAllSites(timestamp kv.Timestamp) bool {
	return timestamp <= c.visibleCut || c.state.LimitState == wire.LimitState_LIMIT_NO_STANDBY
}

func (c *Collector) receiveBatches(result *wire.FetchLostResult) {
	for _, s := range c.sources {
		// An empty result counts only for the fetch in flight, because requestedCount is that fetch's.
		if result.RequestId-s.firstRequestID >= s.attemptCount || len(result.Lost) == 0 && result.RequestId != s.requestID {
			continue
		}
		if len(result.Lost) > 0 && result.RequestId == s.firstRequestID {
			c.fetchLatency = min(c.getActiveTime()-s.requestTime, s.maxLatency)
		} else if len(result.Lost) > 0 && result.RequestId != s.requestID {
			// The time of this fetch is unknown, but it has exceeded the timeout.
			c.fetchLatency = min(max(2*c.fetchLatency, timing.LostFetchTimeout), s.maxLatency)
		}
		s.requestID, s.attemptCount, s.backoff, s.nextStep = 0, 0, 0, 0
		if len(result.Lost) > 0 {
			c.decodeBatches(s, result.Lost)
			return
		}
		s.mergedCount, s.nextStep, s.skippedDigests = s.requestedCount, c.env.Now()+timing.CollectorPollInterval, nil
		if s.barrierSequence != s.mergedSequence {
			c.placeBarrier(s)
		}
	}
}

func (c *Collector) decodeBatches(s *source, batches []*wire.LostBatch) {
	var rows, gapChunks []*pb.Mutation
	var digests []uint64
	var divergedRows []divergedRow
	var checks []*keptVoteCheck
	var err error
	shard, isRemote, timelines, abandoned := s.Shard, s.Remote, c.state.Timelines, s.AbandonedTimelines
	recordsExporters, isBaseStale := c.state.Allows(version.V5), s.BaseStale
	s.sequence, s.batchCount, s.isBusy = batches[len(batches)-1].Sequence, uint32(len(batches)), true
	c.env.Go(func() {
		converted := markGapFreeBatches(batches, isBaseStale)
		if !recordsExporters {
			converted = clearExporters(converted)
		}
		if isRemote {
			converted = markSecondHistory(converted, wire.IncludeInheritedTimelines(timelines))
		}
		if rows, err = convertBatches(shard, converted, timelines, abandoned); err == nil {
			divergedRows = listDivergedRows(batches)
		}
		if checks = listKeptVoteChecks(rows); recordsExporters && isBaseStale {
			gapChunks = listGapChunks(rows)
		}
		digests = listDigests(batches)
	}, func() {
		if err != nil {
			c.env.Logger().Error("cannot merge a lost batch into the reconciliation log", "shard", shard, "error", err)
			s.sequence, s.nextStep = 0, c.env.Now()+timing.LostFetchTimeout
		}
		s.keptVoteChecks, s.gapChunks = checks, gapChunks
		s.rows, s.digests, s.filter, s.isBusy = rows, digests, liveRowFilter{unchecked: divergedRows}, false
		c.advanceSources()
	})
}

func listDigests(batches []*wire.LostBatch) (digests []uint64) {
	for _, lost := range batches {
		if len(lost.Batch.GetCommits()) > 0 {
			digests = append(digests, lost.ComputeDigest())
		}
	}
	return digests
}

// convertBatches returns the rows for the commits in batches that timelines does not contain.
func convertBatches(shard uint32, batches []*wire.LostBatch, timelines, abandoned []*wire.Timeline) ([]*pb.Mutation, error) {
	var rows []*pb.Mutation
	history := wire.IncludeInheritedTimelines(timelines)
	for _, lost := range batches {
		if lost.Batch == nil {
			return nil, fmt.Errorf("lost batch %d has no change batch", lost.Sequence)
		}
		commits, err := lost.Batch.DecodeCommits()
		if err != nil {
			return nil, fmt.Errorf("lost batch %d: %w", lost.Sequence, err)
		}
		// The other site may have been promoted below the fork at which `node recover` has exported the batch.
		divergence, moved := kv.Timestamp(lost.ForkTimestamp), lost
		if descendants, isAncestor := wire.ListDescendants(timelines, lost.Batch.Timeline); isAncestor {
			divergence = min(divergence, wire.FindLowestFork(descendants))
		}
		// The fork of an undecided prepare is part of its key.
		if uint64(divergence) < lost.ForkTimestamp && !lost.OutcomeUnknown {
			moved = lost.CloneVT()
			moved.ForkTimestamp = uint64(divergence)
		}
		for _, commit := range commits {
			isLive := commit.Timestamp <= kv.Timestamp(lost.ForkTimestamp) || !lost.Diverged && failover.IsInHistory(timelines, lost.Batch.Timeline, commit.Timestamp)
			if isLive && lost.OutcomeUnknown && uint64(commit.Timestamp) > lost.ForkTimestamp && isCrossShard(commit.Participants) {
				// timelines contains this vote, but another shard's vote may be above its fork.
				isLive, commit.Participants = false, markPossiblyLive(commit.Participants)
			}
			switch isOwn := commit.ID.IsReserved() || writesLog(commit); {
			case isOwn:
				rows = appendMergedRows(rows, lost, timelines, commit)
			case isLive:
			case lost.Diverged:
				rows = appendRows(rows, shard, lost, history, lost.Batch.Timeline, commit)
			default:
				origin := failover.FindOriginTimeline(history, abandoned, lost.Batch.Timeline, divergence, commit.Timestamp)
				origin = failover.FindOriginContinuation(abandoned, lost.Batch.Timeline, origin, commit.Timestamp)
				rows = appendRows(rows, shard, moved, history, origin, commit)
			}
		}
	}
	recordParentEpoch(rows, abandoned, failover.FindAbandonedParentEpoch(history, abandoned))
	return rows, nil
}

// finishBatches moves s past the batches whose rows are committed.
func (c *Collector) finishBatches(s *source) {
	s.mergedSequence, s.sequence, s.rows = s.sequence, 0, nil
	s.mergedCount += s.batchCount
	merged := append(c.mergedDigests[s.ID()], s.digests...)
	c.mergedDigests[s.ID()] = merged[:min(len(merged), maxMergedDigestCount)]
	c.fetchBatch(s)
}

func (c *Collector) newReadPoint() *pb.ReadPoint {
	return &pb.ReadPoint{Timeline: c.state.GetClientTimeline()}
}

func (c *Collector) newCommitRequest(mutations []*pb.Mutation) *pb.Request {
	return &pb.Request{Commit: &pb.CommitRequest{
		TransactionId: newTransactionID(c.gateway.GetEpoch(), c.env.Random()),
		ReadPoint:     c.newReadPoint(), Mutations: mutations,
	}}
}

// placeBarrier takes a fresh timestamp. It does so even if nothing was written,
// so that a primary that has been replaced unawares never discards anything.
func (c *Collector) placeBarrier(s *source) {
	sequence := s.mergedSequence
	request := &pb.BeginRequest{ReadPoint: c.newReadPoint()}
	c.callGateway(&s.task, &pb.Request{Begin: request}, func(response *pb.Response) {
		if response.Error == nil {
			s.barrier, s.barrierSequence = kv.Timestamp(response.Begin.ReadPoint.Timestamp), sequence
		}
	})
}

func (c *Collector) callGateway(s *task, request *pb.Request, done func(*pb.Response)) {
	s.isBusy = true
	options := gateway.CallOptions{Internal: true, IgnoresLag: true}
	c.gateway.StartInternalCall(func(sink gateway.Sink) *gateway.Call { return c.gateway.NewCall(request, sink, options) }, func(response *pb.Response) {
		if s.isBusy = false; response.Error != nil {
			s.nextStep = c.env.Now() + timing.CollectorRetryDelay
		}
		done(response)
		c.advanceSources()
	})
}
