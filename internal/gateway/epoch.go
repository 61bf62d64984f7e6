package gateway

import (
	"slices"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/kv"
	"github.com/jinhai-freight/plimsoll/internal/wire"
)

const (
	// epochRetransmitInterval bounds the delay after the election of a control leader.
	epochRetransmitInterval = 20 * time.Millisecond
	// idleFetchInterval keeps the lag measurement current without traffic. It equals
	// the interval of idle close records, so that both use one fetch in the same tick.
	idleFetchInterval = 80 * time.Millisecond
	// A busy gateway waits this long between fetches for each node of the site, which
	// bounds the packets of a control replica at 5,000 a second in each direction.
	fetchIntervalPerNode = 200 * time.Microsecond
	// busyCallCount is the number of calls past their fetch from which a gateway is
	// busy. Their results then start a postponed fetch long before the next tick.
	busyCallCount = 32
	// With one fetch at a time, a call would wait for the rest of the previous fetch
	// first. So a fetch that has taken overlapDelay no longer holds back the next.
	overlapDelay = 1500 * time.Microsecond
	// maxFetchCount is a power of two, because sequence numbers may wrap around.
	maxFetchCount = 4
	// transactionIDLifetime leaves at least 20 s of the outcome horizon for Resolve (C4).
	transactionIDLifetime = 10 * time.Second
)

// epochSample pairs an epoch with a time on this node's clock.
type epochSample struct {
	epoch kv.Epoch
	time  time.Duration
}

// epochFetch serves the calls and workers that were waiting when it was first sent (T1).
type epochFetch struct {
	calls   list[Call]
	workers []*wire.FreshEpochRequest
	commits []*commitOperation

	startTime     time.Duration
	startWallTime int64
	responses     []*wire.EpochResponse
}

// epochFetcher tracks the fetches in flight. The result of one also serves the
// earlier ones. A retransmission keeps the sequence number, so a round trip of
// any length completes.
type epochFetcher struct {
	waiting        list[Call]
	waitingWorkers []*wire.FreshEpochRequest
	// waitingCommits have sent all but their late prepares.
	waitingCommits []*commitOperation

	// The fetches in (servedSequence, sequence] are in flight. While a fetch
	// resumes its calls, servedSequence is its number.
	servedSequence, sequence uint64
	fetches                  [maxFetchCount]epochFetch
	sendTime                 time.Duration
	// busyInterval is the minimum time between the fetches of a busy gateway.
	busyInterval        time.Duration
	unansweredTickCount int
	// isPaused delays the next fetch until a tick, while the sequencer is on another timeline.
	isPaused bool

	// newest is the highest epoch seen in the site's timeline.
	newest kv.Epoch
	// history has about one sample per second, with the time of its receipt.
	history []epochSample
	// expired is an epoch that was issued at least transactionIDLifetime ago.
	expired kv.Epoch
}

func (f *epochFetcher) getFetch(sequence uint64) *epochFetch {
	return &f.fetches[sequence%maxFetchCount]
}

func (f *epochFetcher) countInFlight() uint64 { return f.sequence - f.servedSequence }

// isAwaited reports whether call waits for an epoch.
func (f *epochFetcher) isAwaited(call *Call) bool {
	for index := range f.fetches {
		if call.waitLink.getList() == &f.fetches[index].calls {
			return true
		}
	}
	return call.waitLink.getList() == &f.waiting
}

func (f *epochFetcher) countWaitingCalls() int { return f.waiting.Len() + len(f.waitingCommits) }

func (f *epochFetcher) hasDemand(now time.Duration) bool {
	return !f.isPaused && (f.countWaitingCalls() > 0 || slices.ContainsFunc(f.waitingWorkers, func(request *wire.FreshEpochRequest) bool {
		return request.NotBefore <= int64(now)
	}))
}

func (f *epochFetcher) addWorkerRequest(request *wire.FreshEpochRequest) {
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
		isDue := request.NotBefore <= int64(fetch.startTime)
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
		f.servedSequence++
		fetch := f.getFetch(f.servedSequence)
		requests, fetch.workers, fetch.commits = append(requests, fetch.workers...), nil, nil
	}
	requests, f.waitingWorkers = append(requests, f.waitingWorkers...), nil
	for _, request := range requests {
		f.addWorkerRequest(request)
	}
	f.unansweredTickCount, f.waitingCommits = 0, nil
	f.newest, f.history, f.expired = 0, nil, 0
}

// addResponse returns the leader's response once a majority of its voters has
// reported no higher term, and nil until then. Every response was created after
// the fetch began, so no later leader had issued an epoch by then.
func (f *epochFetch) addResponse(response *wire.EpochResponse) *wire.EpochResponse {
	// Within a term, a leader's later response may name other voters, so it replaces the earlier one.
	index := slices.IndexFunc(f.responses, func(known *wire.EpochResponse) bool {
		return known.ReplicaId == response.ReplicaId && known.Term == response.Term
	})
	if index < 0 {
		f.responses = append(f.responses, response)
	} else if response.Epoch > f.responses[index].Epoch {
		f.responses[index] = response
	}
	for _, leader := range f.responses {
		if leader.Epoch != 0 && f.countConfirmations(leader) > len(leader.Voters)/2 {
			return leader
		}
	}
	return nil
}

func (f *epochFetch) countConfirmations(leader *wire.EpochResponse) (count int) {
	for _, voter := range leader.Voters {
		if slices.ContainsFunc(f.responses, func(response *wire.EpochResponse) bool {
			return response.ReplicaId == voter && response.Term <= leader.Term
		}) {
			count++
		}
	}
	return count
}

func (f *epochFetcher) recordEpoch(epoch kv.Epoch, now time.Duration) {
	f.newest = max(f.newest, epoch)
	if len(f.history) == 0 || now-f.history[len(f.history)-1].time >= time.Second {
		f.history = append(f.history, epochSample{epoch, now})
	}
	for now-f.history[0].time >= transactionIDLifetime {
		f.expired, f.history = f.history[0].epoch, f.history[1:]
	}
}

// awaitFreshEpoch resumes call after a fetch that has not been sent yet.
func (g *Gateway) awaitFreshEpoch(call *Call) { g.epochs.waiting.pushBack(&call.waitLink, call) }

// isFetchDue reports whether a fetch should start in this batch.
func (g *Gateway) isFetchDue() bool {
	f := &g.epochs
	isBusy := g.overload.callCount-f.countWaitingCalls() >= busyCallCount
	elapsed := g.env.Now() - f.getFetch(f.sequence).startTime
	mayStart := f.countInFlight() == 0 || f.countInFlight() < maxFetchCount && elapsed >= overlapDelay
	return mayStart && (!isBusy || elapsed >= f.busyInterval) && f.hasDemand(g.env.Now())
}

func (g *Gateway) startEpochFetch() {
	f := &g.epochs
	// Without epochs the shards close nothing, so any cut of an awaited standby comes from an earlier primary.
	if !g.getRole().IsPrimary() || g.site.IsAwaitingStandby() {
		return
	}
	f.sequence++
	fetch := f.getFetch(f.sequence)
	fetch.startTime, fetch.startWallTime, fetch.responses = g.env.Now(), g.env.WallTime().UnixNano(), fetch.responses[:0]
	f.waiting.drain(func(call *Call) {
		fetch.calls.pushBack(&call.waitLink, call)
		g.announceBoundRead(call)
	})
	fetch.commits, f.waitingCommits = f.waitingCommits, fetch.commits
	f.assignDueWorkers(fetch)
	g.sendEpochRequest()
}

func (g *Gateway) sendEpochRequest() {
	g.epochs.sendTime = g.env.Now()
	request := &wire.EpochRequest{Sequence: g.epochs.sequence}
	for _, node := range g.site.GetControl().GetNodes() {
		g.env.Send(kv.NodeID(node), request)
	}
}

func (g *Gateway) tickEpochFetch() {
	f := &g.epochs
	f.isPaused = false
	switch elapsed := g.env.Now() - f.sendTime; {
	case f.countInFlight() > 0:
		f.unansweredTickCount++
		if elapsed >= epochRetransmitInterval {
			g.sendEpochRequest()
		}
	case g.env.Now().Truncate(idleFetchInterval) > f.sendTime || f.newest == 0:
		g.startEpochFetch()
	}
}

func (g *Gateway) handleEpochResponse(response *wire.EpochResponse) {
	f := &g.epochs
	if f.sequence-response.Sequence >= f.countInFlight() {
		return
	}
	answered := f.getFetch(response.Sequence)
	leader := answered.addResponse(response)
	if leader == nil {
		return
	}
	f.unansweredTickCount, g.isCutOff = 0, false
	if f.isPaused = leader.Timeline != g.getTimeline(); !f.isPaused {
		f.recordEpoch(kv.Epoch(leader.Epoch), g.env.Now())
		g.publishedEpoch.Store(uint64(f.newest))
		g.lag.addSample(epochSample{kv.Epoch(leader.Epoch), answered.startTime})
	}
	for f.servedSequence != response.Sequence {
		f.servedSequence++
		g.serveFetch(f.getFetch(f.servedSequence), leader, answered.startWallTime)
	}
}

// serveFetch empties fetch with leader's answer to it or to a later fetch, which was sent at wallTime.
func (g *Gateway) serveFetch(fetch *epochFetch, leader *wire.EpochResponse, wallTime int64) {
	for _, request := range fetch.workers {
		g.env.Send(g.config.NodeID, &wire.FreshEpoch{
			Worker: request.Worker, Sequence: request.Sequence, Epoch: leader.Epoch, Timeline: leader.Timeline, FetchWallTime: wallTime,
		})
	}
	if f, epoch := &g.epochs, kv.Epoch(leader.Epoch); f.isPaused {
		fetch.calls.drain(g.awaitFreshEpoch)
		f.waitingCommits = append(f.waitingCommits, fetch.commits...)
	} else {
		for _, commit := range fetch.commits {
			commit.sendLatePrepares(g, epoch)
		}
		fetch.calls.drain(func(call *Call) { g.useFreshEpoch(call, epoch) })
	}
	clear(fetch.commits)
	fetch.workers, fetch.commits = fetch.workers[:0], fetch.commits[:0]
}
