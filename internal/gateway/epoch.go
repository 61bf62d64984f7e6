package gateway

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/actor"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/stagetime"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/gateway/epochrelay"
)

const (
	// busyCallCount is the number of calls past their fetch from which a gateway is
	// busy. Their results then start a postponed fetch long before the next tick.
	busyCallCount = 32
	// With one fetch at a time, a call would wait for the rest of the previous fetch first.
	maxSeparateFetchCount = 4
	// Fetches that share the writes of data cost no packets, so more are in flight, and several start per write interval.
	maxFetchCount, sharedFetchesPerWrite = 16, 2
	// maxHealthyTickCount is how many ticks a fetch may take before commits stop
	// taking locks that only the fetch can release.
	maxHealthyTickCount = 1
	// maxTimedRequestCount bounds the samples of stagetime.Epoch per fetch.
	maxTimedRequestCount = 4096
)

// epochSample pairs an epoch with a time on this node's clock.
type epochSample struct {
	epoch kv.Epoch
	time  time.Duration
}

// epochFetch is one round of requests to the control replicas.
type epochFetch struct {
	workers       []*wire.FreshEpochRequest
	startTime     time.Duration
	startWallTime int64
	responses     wire.EpochResponses
	requestTimes  []time.Duration
	// usesDataLane describes the first transmission.
	usesDataLane bool
}

// fetchNumber counts the fetches of a process, from 1.
type fetchNumber uint64

// epochFetcher gets epochs from the sequencer. A caller that needs a fresh one (T1) takes
// a number from requestFetch and waits until isServed, which any later fetch satisfies too.
// A retransmission keeps its sequence number, so a round trip of any length completes.
type epochFetcher struct {
	env  actor.Env
	self kv.NodeID
	site *wire.SiteState
	// sequenceBase is random, which keeps answers to an earlier process from matching.
	sequenceBase uint64
	clock        siteClock
	// initialOrigin is the wall time minus the monotonic time at the start.
	initialOrigin int64
	// voters is from the latest response of a sequencer. While the control group moves, some are outside its placement.
	voters []uint64
	relays epochrelay.Selector
	// answerLocally, which may be nil, returns the response of this node's control replica, or nil if its agent must answer.
	answerLocally func(*wire.EpochRequest) *wire.EpochResponse

	// The fetches in (finished, started] are in flight. One that another timeline's sequencer answers finishes unserved.
	requested, started, finished, served fetchNumber
	fetches                              [maxFetchCount]epochFetch
	// announced is the newest fetch for which direct reads wait, or zero.
	announced fetchNumber
	// sharedStarted is started for other goroutines. It rises before the fetch is sent.
	sharedStarted atomic.Uint64
	// requestCount counts the calls of requestFetch since a fetch last started, and requestTimes has the first ones.
	requestCount   int
	requestTimes   []time.Duration
	waitingWorkers []*wire.FreshEpochRequest

	// dataLaneRetryTime follows a fetch whose retransmission was answered first.
	dataLaneRetryTime   time.Duration
	sendTime            time.Duration
	unansweredTickCount int
	isIdleFetchDue      bool
	// isPaused delays the next fetch until a tick, while the sequencer is on another timeline, or alone requires a read lease.
	isPaused bool
	// isSequencerFenced describes the response to the latest served fetch.
	isSequencerFenced bool

	// newest is the highest epoch seen in the site's timeline.
	newest kv.Epoch
	// waived is the highest that the sequencer has issued while durable commits needed no standby (D1).
	waived kv.Epoch
	// handoverAgeMs is that of the last served fetch.
	handoverAgeMs *uint64
	// used covers newest and the local shard leaders' timestamps.
	used kv.UsedEpoch
	// history has about one sample per second, with the time of its receipt.
	history []epochSample
	// expired is an epoch that was issued at least timing.TransactionIDLifetime ago.
	expired kv.Epoch
}

func newEpochFetcher(env actor.Env, self kv.NodeID) *epochFetcher {
	return &epochFetcher{env: env, self: self, sequenceBase: env.Random(), initialOrigin: env.WallTime().UnixNano() - int64(env.Now()), relays: epochrelay.NewSelector(self, 0)}
}

// ConfigureEpochFetches must precede the gateway's first event. minRelayedNodeCount is that of epochrelay.NewSelector.
// answerLocally returns the response of the node's own control replica, or nil if the request must go to its agent.
func (g *Gateway) ConfigureEpochFetches(minRelayedNodeCount int, answerLocally func(*wire.EpochRequest) *wire.EpochResponse) {
	g.epochs.relays, g.epochs.answerLocally = epochrelay.NewSelector(g.config.NodeID, minRelayedNodeCount), answerLocally
}

func (f *epochFetcher) setSite(site *wire.SiteState) {
	f.site = site
	f.relays.SetSite(site)
}

// requestFetch returns the number of a fetch that has not been sent yet.
func (f *epochFetcher) requestFetch() fetchNumber {
	f.requested = f.started + 1
	if f.requestCount++; f.requestCount <= maxTimedRequestCount {
		f.requestTimes = append(f.requestTimes, f.env.Now())
	}
	return f.requested
}

// requestAnnouncedFetch is requestFetch for direct reads, whose workers get the result.
func (f *epochFetcher) requestAnnouncedFetch() fetchNumber {
	f.announced = f.requestFetch()
	return f.announced
}

// announceResult follows every served fetch.
func (f *epochFetcher) announceResult(epoch kv.Epoch) {
	if f.announced == 0 {
		return
	}
	f.env.Send(f.self, &wire.FetchResult{Number: uint64(f.served), Epoch: uint64(epoch), Timeline: f.site.GetMode().GetTimeline()})
	if f.isServed(f.announced) {
		f.announced = 0
	}
}

// getUnsentFetch returns the number of a fetch that has not been sent yet. Any goroutine may call it.
func (f *epochFetcher) getUnsentFetch() fetchNumber { return fetchNumber(f.sharedStarted.Load() + 1) }

// isServed reports whether the fetch with number, or a later one, has returned an epoch of the timeline.
func (f *epochFetcher) isServed(number fetchNumber) bool { return number <= f.served }

// getSequence returns the value that identifies a fetch among those of all gateways.
func (f *epochFetcher) getSequence(number fetchNumber) uint64 { return f.sequenceBase + uint64(number) }

// isHealthy reports whether the next fetch can be expected to take only a round trip.
func (f *epochFetcher) isHealthy() bool {
	return !f.isPaused && f.unansweredTickCount <= maxHealthyTickCount
}

func (f *epochFetcher) getFetch(number fetchNumber) *epochFetch {
	return &f.fetches[number%maxFetchCount]
}

func (f *epochFetcher) countInFlight() int { return int(f.started - f.finished) }

func (f *epochFetcher) hasDemand() bool {
	isRequested := f.requested > f.started || !f.isServed(f.requested) && f.countInFlight() == 0
	return isRequested || f.isIdleFetchDue || slices.ContainsFunc(f.waitingWorkers, f.isWorkerDue)
}

func (f *epochFetcher) isWorkerDue(request *wire.FreshEpochRequest) bool {
	return request.NotBefore <= int64(f.env.Now())
}

func (f *epochFetcher) addWorkerRequest(request *wire.FreshEpochRequest) {
	f.used.RecordEpoch(request.Timeline, kv.Epoch(request.UsedEpoch))
	f.waitingWorkers = slices.DeleteFunc(f.waitingWorkers, func(older *wire.FreshEpochRequest) bool {
		if older.Worker == request.Worker {
			request.NotBefore = min(request.NotBefore, older.NotBefore)
		}
		return older.Worker == request.Worker
	})
	f.waitingWorkers = append(f.waitingWorkers, request)
}

// assignDueWorkers moves the requests that are due to fetch, which is starting.
func (f *epochFetcher) assignDueWorkers(fetch *epochFetch) {
	f.waitingWorkers = slices.DeleteFunc(f.waitingWorkers, func(request *wire.FreshEpochRequest) bool {
		isDue := f.isWorkerDue(request)
		if isDue {
			fetch.workers = append(fetch.workers, request)
		}
		return isDue
	})
}

// reset forgets the timeline's epochs and the fetches in flight. Workers keep waiting.
func (f *epochFetcher) reset() {
	var requests []*wire.FreshEpochRequest
	for f.countInFlight() > 0 {
		f.finished++
		fetch := f.getFetch(f.finished)
		requests, fetch.workers = append(requests, fetch.workers...), nil
	}
	requests, f.waitingWorkers = append(requests, f.waitingWorkers...), nil
	for _, request := range requests {
		f.addWorkerRequest(request)
	}
	f.unansweredTickCount, f.newest, f.waived, f.history, f.expired = 0, 0, 0, nil, 0
}

func (f *epochFetcher) recordEpoch(epoch kv.Epoch, now time.Duration) {
	f.newest = max(f.newest, epoch)
	if len(f.history) == 0 || now-f.history[len(f.history)-1].time >= time.Second {
		f.history = append(f.history, epochSample{epoch, now})
	}
	for now-f.history[0].time >= timing.TransactionIDLifetime {
		f.expired, f.history = f.history[0].epoch, f.history[1:]
	}
}

// maybeStartFetch returns true if it has sent the next fetch. callCount is the number of the gateway's unfinished calls.
func (f *epochFetcher) maybeStartFetch(callCount int) bool {
	// Without epochs the shards close nothing, so any cut of an awaited standby comes from an earlier primary.
	if !f.isFetchDue(callCount) || !f.site.GetMode().GetRole().IsPrimary() || f.site.IsAwaitingStandby() {
		return false
	}
	f.started, f.requestCount, f.isIdleFetchDue = f.started+1, 0, false
	f.sharedStarted.Store(uint64(f.started))
	fetch := f.getFetch(f.started)
	fetch.requestTimes, f.requestTimes = f.requestTimes, fetch.requestTimes[:0]
	fetch.startTime, fetch.responses = f.env.Now(), fetch.responses[:0]
	fetch.startWallTime = wire.ClampWallTime(f.env.WallTime(), f.env.Now(), f.clock.minOrigin, f.clock.maxOrigin)
	f.assignDueWorkers(fetch)
	fetch.usesDataLane = f.sharesWrites()
	f.sendRequest(f.relays.SelectRelay(f.env.Now()), fetch.usesDataLane)
	return true
}

// sharesWrites is true under load, when the data connections to the control nodes send a packet per flush interval anyway.
func (f *epochFetcher) sharesWrites() bool {
	return f.env.GetFlushIntervals().FetchesShareWrites && f.env.Now() >= f.dataLaneRetryTime && !f.relays.UsesRelays()
}

func (f *epochFetcher) isFetchDue(callCount int) bool {
	isBusy, intervals := callCount-f.requestCount >= busyCallCount, f.env.GetFlushIntervals()
	maxCount, overlapInterval, busyInterval := maxSeparateFetchCount, intervals.GetRound(), intervals.Write
	if f.sharesWrites() {
		// The fetch waits for the next write anyway. A wait of a round before that would double its delay.
		busyInterval /= sharedFetchesPerWrite
		maxCount, overlapInterval = maxFetchCount, busyInterval
	}
	// The gateway runs at multiples of the interval, with some jitter. Without this slack it would skip every second turn.
	elapsed := f.env.Now() - f.getFetch(f.started).startTime + busyInterval/4
	mayStart := f.countInFlight() == 0 || f.countInFlight() < maxCount && elapsed >= overlapInterval
	return mayStart && !f.isPaused && (!isBusy || elapsed >= busyInterval) && f.hasDemand()
}

// sendRequest sends the newest fetch to relay or, if that is zero, to the control replicas.
func (f *epochFetcher) sendRequest(relay kv.NodeID, usesDataLane bool) {
	f.sendTime = f.env.Now()
	sequence, wallTime := f.getSequence(f.started), f.initialOrigin+int64(f.sendTime)
	if relay != 0 {
		f.env.Send(relay, &wire.EpochRelayRequest{Sequence: sequence, SendWallTime: wallTime, UsedEpoch: uint64(f.used.Epoch), Timeline: f.used.Timeline})
		return
	}
	request := &wire.EpochRequest{Sequence: sequence, UsesDataLane: usesDataLane, SendWallTime: wallTime}
	request.UsedEpoch, request.Timeline = uint64(f.used.Epoch), f.used.Timeline
	for node := range f.site.ListEpochResponders(f.voters) {
		var message wire.Message = request
		if node == f.self && f.answerLocally != nil {
			if response := f.answerLocally(request); response != nil {
				message = response
			}
		}
		f.env.Send(node, message)
	}
}

func (f *epochFetcher) tick() {
	f.isPaused = false
	switch now := f.env.Now(); {
	case f.countInFlight() > 0:
		f.unansweredTickCount++
		if now-f.sendTime >= f.relays.GetRetransmitTimeout() {
			f.sendRequest(0, false)
		}
	case now.Truncate(timing.IdleFetchInterval) > f.sendTime || f.newest == 0:
		f.isIdleFetchDue = true
	}
}

// compareClock takes any response that node has sent, also one to a finished fetch.
func (f *epochFetcher) compareClock(node kv.NodeID, response *wire.EpochResponse) {
	isOwnFetch := fetchNumber(response.Sequence-f.sequenceBase) <= f.started
	if isOwnFetch && response.IsRelayed {
		f.relays.RecordResponse(node, f.env.Now()-time.Duration(response.RequestWallTime-f.initialOrigin))
		node = kv.NodeOfReplica(response.ReplicaId)
	}
	if isOwnFetch && node != f.self && response.RequestWallTime != 0 {
		offset := clockOffset{node, response.WallTime - int64(f.env.Now()), response.WallTime - (response.RequestWallTime - f.initialOrigin)}
		f.clock.addOffset(offset, f.site.GetControl().GetNodes())
	}
}

// receiveResponse returns true if response has served a fetch, with its epoch and the time at which it was sent.
func (f *epochFetcher) receiveResponse(response *wire.EpochResponse) (epochSample, bool) {
	number := fetchNumber(response.Sequence - f.sequenceBase)
	if number <= f.finished || number > f.started {
		return epochSample{}, false
	}
	if response.Epoch != 0 {
		f.voters = response.Voters
	}
	answered := f.getFetch(number)
	leader := answered.responses.AddResponse(response)
	if leader == nil {
		return epochSample{}, false
	}
	f.recordRoundTrip(answered, response)
	for f.finished < number {
		f.finished++
		f.answerWorkers(f.getFetch(f.finished), leader, answered.startWallTime)
		for _, requestTime := range f.getFetch(f.finished).requestTimes {
			f.env.RecordStage(stagetime.Epoch, requestTime)
		}
	}
	isOtherTimeline := leader.Timeline != f.site.GetMode().GetTimeline() || leader.Continuation != wire.GetLastContinuation(f.site.GetTimelines()).GetId()
	isStateOutdated := isOtherTimeline || leader.RequiresReadLease && !f.site.RequiresReadLease() ||
		leader.HasShortLease && !f.site.HasShortLease()
	f.unansweredTickCount, f.isPaused = 0, isStateOutdated
	if f.isPaused {
		return epochSample{}, false
	}
	f.served = number
	f.isSequencerFenced = leader.IsFenced
	if leader.WaivesStandbyWait {
		f.waived = max(f.waived, kv.Epoch(leader.Epoch))
	}
	f.handoverAgeMs = leader.HandoverAgeMs
	f.used.RecordEpoch(leader.Timeline, kv.Epoch(leader.Epoch))
	f.recordEpoch(kv.Epoch(leader.Epoch), f.env.Now())
	return epochSample{kv.Epoch(leader.Epoch), answered.startTime}, true
}

// recordRoundTrip takes the response that has completed fetch.
func (f *epochFetcher) recordRoundTrip(fetch *epochFetch, response *wire.EpochResponse) {
	roundTrip := f.env.Now() - fetch.startTime
	switch {
	case response.IsRelayed:
		roundTrip /= 2
	case response.UsesDataLane:
		// Each direction has waited half an interval on average.
		roundTrip -= f.env.GetFlushIntervals().Write
	case fetch.usesDataLane:
		f.dataLaneRetryTime = f.env.Now() + timing.DataLaneRetryDelay
	}
	f.env.RecordRoundTrip(roundTrip)
}

// answerWorkers passes on leader's answer to fetch or to a later one, which was sent at wallTime.
func (f *epochFetcher) answerWorkers(fetch *epochFetch, leader *wire.EpochResponse, wallTime int64) {
	for _, request := range fetch.workers {
		f.env.Send(f.self, &wire.FreshEpoch{
			Worker: request.Worker, Sequence: request.Sequence, Epoch: leader.Epoch, Timeline: leader.Timeline, FetchWallTime: wallTime,
			MinClockOrigin: f.clock.minOrigin, MaxClockOrigin: f.clock.maxOrigin,
		})
	}
	fetch.workers = fetch.workers[:0]
}

// allowsDirectReads is false while a fetch would keep the writers of the keys waiting.
func (f *epochFetcher) allowsDirectReads() bool {
	return f.newest != 0 && f.isHealthy()
}

// isIDExpired reports whether id is too old for a first prepare. An ID expires with its
// timeline, whichever one the request names: later ones lack its abort records and its lost commit. So do restored disks.
func (f *epochFetcher) isIDExpired(id kv.TxnID) bool {
	return id.Epoch() < f.expired || uint64(id.Epoch()) <= max(f.site.EpochFloor, f.site.RestoredEpoch)
}
