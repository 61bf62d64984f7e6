package rowdiff

import (
	"slices"
	"testing"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/actor/actortest"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/version"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/storage"
)

const (
	linkRoundTrip  = 120 * time.Millisecond
	linkShardCount = 8
)

// testLink is an actor that copies linkShardCount shards, with two pacers, over a link whose bulk lane is one queue.
type testLink struct {
	env            *actortest.Env
	store          *storage.Store
	pacers         [2]Pacers
	sources        []*Source
	fetchers       []*Fetcher
	results        []error
	bytesPerSecond int
	isCut          bool

	queue                 []queuedResponse
	busyUntil             time.Duration
	valueBytes, sentBytes int
	maxQueueTime          time.Duration
}

type queuedResponse struct {
	*wire.DiffResponse
	arrival time.Duration
}

func startLink(t *testing.T, bytesPerSecond, rowCount, valueBytes int) *testLink {
	l := &testLink{
		env: actortest.NewEnv(1), store: openStore(t, rowCount, valueBytes),
		bytesPerSecond: bytesPerSecond, valueBytes: linkShardCount * rowCount * valueBytes,
	}
	for shard := range uint32(linkShardCount) {
		l.sources = append(l.sources, NewSource(l.env, l.env.Go, &wire.Scratch{Version: version.Latest}))
		l.fetchers = append(l.fetchers, StartFetcher(l.env, l.env.Go, Transfer{
			Source: sourceNode, Request: &wire.DiffRequest{Shard: shard}, Import: openStore(t, 0, 0).NewImport(0),
			Pacer: l.pacers[shard%2].GetCrossSite(), MayWait: func() bool { return true },
			OnResponse: func(*wire.DiffResponse) {}, OnDone: func(err error) { l.results = append(l.results, err) },
		}))
	}
	return l
}

func (*testLink) Receive(kv.NodeID, wire.Message) {}
func (*testLink) Flush()                          {}

func (l *testLink) Tick() {
	for _, sent := range actortest.Take[wire.Message](l.env) {
		if !l.isCut {
			l.transmit(sent.Message)
		}
	}
	for ; len(l.queue) > 0 && l.queue[0].arrival <= l.env.Now(); l.queue = l.queue[1:] {
		l.fetchers[l.queue[0].Shard].Receive(l.queue[0].DiffResponse)
	}
	for shard, source := range l.sources {
		source.Tick()
		l.fetchers[shard].Tick()
	}
}

func (l *testLink) transmit(message wire.Message) {
	switch message := message.(type) {
	case *wire.DiffRequest:
		l.sources[message.Shard].Serve(targetNode, message, func() (Offer, bool) {
			return Offer{Snapshot: l.store.Freeze(), OnProgress: func() {}, OutlastsOutage: true}, true
		})
	case *wire.DiffResponse:
		if message.KeepAlive {
			l.fetchers[message.Shard].Receive(message)
			return
		}
		l.busyUntil = max(l.busyUntil, l.env.Now()) + time.Duration(message.SizeVT())*time.Second/time.Duration(l.bytesPerSecond)
		l.sentBytes, l.maxQueueTime = l.sentBytes+message.SizeVT(), max(l.maxQueueTime, l.busyUntil-l.env.Now())
		l.queue = append(l.queue, queuedResponse{message, l.busyUntil + linkRoundTrip})
	}
}

// finish requires that all transfers succeed with at most 1.1 times their bytes, and returns the useful bytes per second.
func (l *testLink) finish(t *testing.T) float64 {
	t.Helper()
	startTime := l.env.Now()
	for len(l.results) < linkShardCount && l.env.Now()-startTime < time.Hour {
		l.env.Advance(l, timing.TickInterval)
	}
	if !slices.Equal(l.results, make([]error, linkShardCount)) || l.sentBytes > l.valueBytes*11/10 {
		t.Fatalf("the results are %v after %d bytes, expected success with about %d", l.results, l.sentBytes, l.valueBytes)
	}
	rate := float64(l.valueBytes) / (l.env.Now() - startTime).Seconds()
	t.Logf("%.0f of %d bytes per second, longest queue %v", rate, l.bytesPerSecond, l.maxQueueTime)
	return rate
}

func TestTransfersFillLimitedLinkWithShortQueue(t *testing.T) {
	for _, bytesPerSecond := range []int{200_000, 1_000_000, 4_000_000} {
		const valueBytes, seconds = 4000, 30
		l := startLink(t, bytesPerSecond, seconds*bytesPerSecond/linkShardCount/valueBytes, valueBytes)
		if rate := l.finish(t); rate < 0.9*float64(bytesPerSecond) || l.maxQueueTime > time.Second {
			t.Errorf("the rate is %.0f with a queue of %v, expected 90%% of %d and at most 1s", rate, l.maxQueueTime, bytesPerSecond)
		}
	}
}

func TestRowThatTakesLongerThanStallTimeoutIsSentOnce(t *testing.T) {
	startLink(t, 50_000, 2, 1<<20).finish(t)
}

func TestTransfersSurviveSuddenSlowdownAndOutage(t *testing.T) {
	l := startLink(t, 10_000_000, 1000, 4000)
	l.env.Advance(l, 2*time.Second)
	l.bytesPerSecond = 100_000
	l.env.Advance(l, time.Minute)
	l.isCut = true
	l.env.Advance(l, 6*timing.DiffStallTimeout)
	l.isCut = false
	l.finish(t)
}

func TestRateLimitBoundsTransfers(t *testing.T) {
	const limit = 1_000_000
	l := startLink(t, 100_000_000, 1000, 4000)
	for index := range l.pacers {
		l.pacers[index].GetCrossSite().SetLimits(limit/uint64(len(l.pacers)), false)
	}
	if rate := l.finish(t); rate < 0.9*limit || rate > 1.05*limit {
		t.Errorf("the rate is %.0f, expected about %d", rate, limit)
	}
}

func TestYieldingTransfersLeaveLinkAndStillFinish(t *testing.T) {
	l := startLink(t, 1_000_000, 100, 4000)
	for index := range l.pacers {
		l.pacers[index].GetCrossSite().SetLimits(0, true)
	}
	if rate := l.finish(t); rate > 0.1*float64(l.bytesPerSecond) {
		t.Errorf("the rate is %.0f, expected at most 10%% of %d", rate, l.bytesPerSecond)
	}
}

func TestRowsThatExceedTargetDelayFillLinkUnlessYielding(t *testing.T) {
	for _, isYielding := range []bool{false, true} {
		l := startLink(t, 3_000_000, 8, 1_000_000)
		for index := range l.pacers {
			l.pacers[index].GetCrossSite().SetLimits(0, isYielding)
		}
		if share := l.finish(t) / float64(l.bytesPerSecond); isYielding && share > 0.1 || !isYielding && share < 0.9 || l.maxQueueTime > time.Second {
			t.Errorf("with isYielding %t, the transfers used %.0f%% of the link with a queue of %v", isYielding, 100*share, l.maxQueueTime)
		}
	}
}
