// Package gateway serves client requests by exchanging messages with shard leaders.
//
// The gateway is an actor that stores nothing, so its death blocks nobody. It
// keeps these invariants:
//
//   - A timestamp that the gateway chooses comes from an epoch fetch that was sent
//     after the request arrived (T1). One from a client is used only if the
//     sequencer has issued its epoch (T4). In a cross-shard commit without reads,
//     T1 holds for at least one prepare, and for all that can observe a value.
//   - A read or commit at a bound read point succeeds only if the leader that it is
//     bound to still led after the timestamp was issued (T5).
//   - A transaction's outcome is derived from replicated votes alone. A timeout
//     makes the gateway ask for an abort record, or report an unknown outcome (C1).
//   - A commit is acknowledged only while the standby's lag is within the limit,
//     or if the standby has confirmed it.
//   - While the lag limit is in force, a call that can observe the present state starts only if it arrived under a read lease,
//     and within timing.MaxFetchAge of a fetch that showed no fence.
//   - Every submitted call gets exactly one response.
//
// Routing and admission affect only progress: any message may be lost, repeated
// or sent to a former leader, and any request may reach several gateways.
//
// Gateway passes each event to the call that waits for it. The call's operation
// then uses the parts in services, which know nothing of the Gateway.
package gateway

import (
	"cmp"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/actor"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

const (
	defaultMaxInFlightCalls = 100_000
	defaultMaxInFlightBytes = 256 << 20
	// inFlightBytesPerCall lowers the limit on calls with that on bytes, which does not count a call's own memory.
	inFlightBytesPerCall = 1 << 10
)

// Config holds a gateway's fixed settings.
type Config struct {
	NodeID       kv.NodeID
	DeploymentID string
	ShardCount   int
	// LagLimit bounds the standby's lag. Zero means timing.DefaultLagLimit.
	LagLimit time.Duration
	// MaxInFlightCalls and MaxInFlightBytes bound the calls that await a reply. Zero selects a default.
	MaxInFlightCalls, MaxInFlightBytes int
	// WorkerMemoryBytes is the budget of one shard worker, from which a caller's limit of abort records is derived.
	WorkerMemoryBytes int
	// GetUnsentPercent, which may be nil, returns the size of the responses that clients have not read, relative to
	// what stops the large reads of caller, which is nil without authentication.
	GetUnsentPercent func(caller *Caller) int
}

// Gateway is an actor.Actor. Its methods run on its loop unless they say otherwise.
type Gateway struct {
	Bypass ReadBypass
	publishedTopology

	*services

	config Config
	// followUps has the resolutions of repeatable commits, until the next Flush.
	followUps list[Call]
	lastFetch epochSample
}

// New returns a gateway that serves requests once it has received a wire.SiteState.
func New(env actor.Env, config Config) *Gateway {
	config.LagLimit = cmp.Or(config.LagLimit, timing.DefaultLagLimit)
	config.MaxInFlightBytes = cmp.Or(config.MaxInFlightBytes, defaultMaxInFlightBytes)
	config.MaxInFlightCalls = cmp.Or(config.MaxInFlightCalls, min(config.MaxInFlightBytes/inFlightBytesPerCall, defaultMaxInFlightCalls))
	g := &Gateway{config: config}
	g.services = newServices(env, config, &g.Bypass)
	g.Bypass = ReadBypass{env: env, node: config.NodeID, epochs: g.epochs, stats: &g.stats, getUnsentPercent: g.calls.reads.getUnsentPercent}
	g.Bypass.firstSequence = (g.requests.lastID + 1<<63) >> slotIndexBits
	g.topologyVersion.Store(env.Random() >> 32)
	g.publishTopology()
	return g
}

// GetStats returns the live counters. Any goroutine may call it.
func (g *Gateway) GetStats() *Stats { return &g.stats }

// GetShardCount may be called from any goroutine.
func (g *Gateway) GetShardCount() int { return g.config.ShardCount }

// GetLastFetch returns the epoch of the newest served fetch of the timeline, or zero, and the time at which it was sent.
func (g *Gateway) GetLastFetch() (kv.Epoch, time.Duration) {
	return g.lastFetch.epoch, g.lastFetch.time
}

// Receive implements actor.Actor.
func (g *Gateway) Receive(from kv.NodeID, message wire.Message) {
	switch message := message.(type) {
	case *wire.Vote:
		if t := g.coordinator.receiveVote(from, message); t != nil {
			g.deliverOutcomes()
			g.maybeReportVotes(t)
			g.resumeRouteWaiters(&g.router.routes[message.Shard])
		}
	case *wire.ReadResult:
		g.handleReadResult(from, message)
	case *wire.Wound:
		g.handleWound(message)
	case *wire.DigestResult:
		g.handleDigestResult(message)
	case *wire.InDoubt:
		g.coordinator.receiveInDoubt(message)
	case *wire.EpochResponse:
		g.epochs.compareClock(from, message)
		g.handleEpochResponse(message)
	case *wire.LagQuery:
		g.admission.answerLagQuery(from, message)
	case *wire.LagReport:
		g.admission.receiveLagReport(message)
		g.resumeLagWaiters()
	case *wire.FreshEpochRequest:
		g.epochs.addWorkerRequest(message)
	case *wire.Leaders:
		if !g.site.IsRemoved(from) {
			g.router.receiveLeaders(from, message)
			g.resumeAllRouteWaiters()
		}
	case *wire.Liveness:
		g.handleLiveness(message)
	case *wire.SiteState:
		g.handleSiteState(message)
	case *wire.StateOutdated:
		g.coordinator.recordPeerVersion(message.PeerVersion)
	case *wire.SiteProgress:
		g.latestProgress = message
		g.applyProgress()
	}
}

// Tick implements actor.Actor.
func (g *Gateway) Tick() {
	now := g.env.Now()
	g.epochs.tick()
	g.detectCutOff()
	g.coordinator.expireTransactions()
	g.deliverOutcomes()
	for _, queue := range g.calls.listCallQueues() {
		for call := queue.popExpired(now); call != nil; call = queue.popExpired(now) {
			g.calls.abandonCall(call, newError(pb.Error_UNAVAILABLE,
				"node %d got no answer from %s within %v", g.config.NodeID, g.describeWait(call), queue.timeout))
		}
	}
	g.failReadsOfLoggedShards()
	g.expireRenewals()
	g.renewGrantedLocks()
	if g.router.tickWindows(g.site) {
		g.resumeAllRouteWaiters()
	}
	g.router.retransmitExpired()
	g.admission.tick()
	g.tickLease()
	g.publishRefusals()
	if !g.admission.lag.isMeasured && !g.admission.isAwaitingFirstMeasurement() {
		g.resumeLagWaiters()
	}
	g.expireBypassedReads()
	g.startPacedWrites()
	g.countBypassedReads()
	g.calls.overload.adjustLimit(now)
}

// Flush implements actor.Actor.
func (g *Gateway) Flush() {
	g.followUps.drain(g.Submit)
	g.startLargeWrites()
	if g.router.hasChanged {
		g.reclassifyFanOutCalls()
	}
	g.startFanOutWaiters()
	g.calls.reads.serveWaiters(g.env.Now())
	if g.epochs.maybeStartFetch(g.calls.overload.callCount - g.Bypass.reportedReadCount) {
		g.announceBoundReads()
	}
	if g.router.hasChanged {
		g.publishTopology()
	}
	g.publishBypassView()
	g.calls.slots.releaseFinished()
	g.stats.InFlightCount.Store(int64(g.calls.overload.callCount))
	g.stats.InFlightBytes.Store(int64(g.calls.overload.byteCount))
}
