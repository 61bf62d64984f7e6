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
	// bounds the packets of a control replica at 10,000 a second in each direction.
	fetchIntervalPerNode = 100 * time.Microsecond
	// busyCallCount is the number of calls past their fetch from which a gateway is
	// busy. Their results then start a postponed fetch long before the next tick.
	busyCallCount = 32
	// transactionIDLifetime leaves at least 20 s of the outcome horizon for Resolve (C4).
	transactionIDLifetime = 10 * time.Second
)

// epochSample pairs an epoch with a time on this node's clock.
type epochSample struct {
	epoch kv.Epoch
	time  time.Duration
}

// epochFetcher has at most one fetch in flight. A fetch serves the calls and
// workers that were waiting when it was first sent (T1). A retransmission keeps
// the sequence number, so a round trip of any length completes.
type epochFetcher struct {
	waiting, served               list[Call]
	waitingWorkers, servedWorkers []*wire.FreshEpochRequest
	// These commits have sent all but their late prepares.
	waitingCommits, servedCommits []*commitOperation

	isInFlight          bool
	sequence            uint64
	startTime, sendTime time.Duration
	// busyInterval is the minimum time between the fetches of a busy gateway.
	busyInterval        time.Duration
	startWallTime       int64
	unansweredTickCount int
	responses           []*wire.EpochResponse
	// isPaused delays the next fetch until a tick, while the sequencer is on another timeline.
	isPaused bool

	// newest is the highest epoch seen in the site's timeline.
	newest kv.Epoch
	// history has about one sample per second, with the time of its receipt.
	history []epochSample
	// expired is an epoch that was issued at least transactionIDLifetime ago.
	expired kv.Epoch
}

func (f *epochFetcher) countWaitingCalls() int { return f.waiting.length + len(f.waitingCommits) }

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

// serveDueWorkers assigns the requests that are due to the fetch that is starting.
func (f *epochFetcher) serveDueWorkers() {
	f.waitingWorkers = slices.DeleteFunc(f.waitingWorkers, func(request *wire.FreshEpochRequest) bool {
		isDue := request.NotBefore <= int64(f.startTime)
		if isDue {
			f.servedWorkers = append(f.servedWorkers, request)
		}
		return isDue
	})
}

// reset forgets the timeline's epochs and the fetch in flight. Workers keep waiting.
func (f *epochFetcher) reset() {
	newerRequests := f.waitingWorkers
	f.waitingWorkers, f.servedWorkers = f.servedWorkers, nil
	for _, request := range newerRequests {
		f.addWorkerRequest(request)
	}
	f.isInFlight, f.unansweredTickCount = false, 0
	f.newest, f.history, f.expired = 0, nil, 0
	f.waitingCommits, f.servedCommits = nil, nil
}

// addResponse returns the leader's response once a majority of its voters has
// reported no higher term, and nil until then. Every response was created after
// the fetch began, so no later leader had issued an epoch by then.
func (f *epochFetcher) addResponse(response *wire.EpochResponse) *wire.EpochResponse {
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

func (f *epochFetcher) countConfirmations(leader *wire.EpochResponse) (count int) {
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
	return f.hasDemand(g.env.Now()) && (!isBusy || g.env.Now()-f.startTime >= f.busyInterval)
}

func (g *Gateway) startEpochFetch() {
	f := &g.epochs
	if f.isInFlight || !g.getRole().IsPrimary() {
		return
	}
	f.isInFlight, f.startTime, f.responses = true, g.env.Now(), f.responses[:0]
	f.startWallTime = g.env.WallTime().UnixNano()
	f.sequence++
	f.waiting.drain(func(call *Call) {
		f.served.pushBack(&call.waitLink, call)
		g.announceBoundRead(call)
	})
	f.servedCommits, f.waitingCommits = f.waitingCommits, f.servedCommits
	f.serveDueWorkers()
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
	case f.isInFlight:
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
	if !f.isInFlight || response.Sequence != f.sequence {
		return
	}
	leader := f.addResponse(response)
	if leader == nil {
		return
	}
	f.isInFlight, f.unansweredTickCount, g.isCutOff = false, 0, false
	for _, request := range f.servedWorkers {
		g.env.Send(g.config.NodeID, &wire.FreshEpoch{
			Worker: request.Worker, Sequence: request.Sequence, Epoch: leader.Epoch, Timeline: leader.Timeline, FetchWallTime: f.startWallTime,
		})
	}
	f.servedWorkers = f.servedWorkers[:0]
	if leader.Timeline != g.getTimeline() {
		f.isPaused = true
		f.served.drain(g.awaitFreshEpoch)
		f.waitingCommits, f.servedCommits = append(f.waitingCommits, f.servedCommits...), nil
		return
	}
	epoch := kv.Epoch(leader.Epoch)
	f.recordEpoch(epoch, g.env.Now())
	g.publishedEpoch.Store(uint64(f.newest))
	g.lag.addSample(epochSample{epoch, f.startTime})
	for _, commit := range f.servedCommits {
		commit.sendLatePrepares(g, epoch)
	}
	clear(f.servedCommits)
	f.servedCommits = f.servedCommits[:0]
	f.served.drain(func(call *Call) { g.useFreshEpoch(call, epoch) })
}
