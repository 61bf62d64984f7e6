package gateway

import (
	"testing"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/actor/actortest"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// hotShardModel offers commits on shards 0 and 1, and many more on shard 2. Shard 0 handles
// capacityPerTick prepares in arrival order, repeated ones included. The others vote at once.
type hotShardModel struct {
	*harness
	capacityPerTick int
	queue           []transactionKey
	seen            map[transactionKey]bool
	repeatCount     int
}

const hotCommitsPerTick, otherCommitsPerTick = 20, 100

func newHotShardModel(t *testing.T, capacityPerTick int) *hotShardModel {
	return &hotShardModel{harness: newHarness(t), capacityPerTick: capacityPerTick, seen: map[transactionKey]bool{}}
}

func (m *hotShardModel) runTicks(tickCount int) {
	for range tickCount {
		for index := range hotCommitsPerTick + otherCommitsPerTick {
			_, request := m.newCommit(2)
			if index < hotCommitsPerTick {
				_, request = m.newCommit(0, 1)
			}
			m.submitWithoutEpoch(request)
		}
		m.answerEpochFetch()
		m.advance(timing.TickInterval)
		m.receivePrepares()
		for count := 0; count < m.capacityPerTick && len(m.queue) > 0; count, m.queue = count+1, m.queue[1:] {
			m.deliverVote(m.queue[0], 0, prepared, 1)
		}
	}
}

func (m *hotShardModel) receivePrepares() {
	for _, prepare := range actortest.Take[*wire.Prepare](m.env) {
		switch key := getTransactionKey(prepare.Message); prepare.Message.Shard {
		case 0:
			if m.seen[key] {
				m.repeatCount++
			}
			m.seen[key], m.queue = true, append(m.queue, key)
		case 1:
			m.deliverVote(key, 1, prepared, 1)
		default:
			m.deliverVote(key, 2, committed, 1)
		}
	}
	actortest.Take[*wire.Decide](m.env)
}

func TestSaturatedShardKeepsGoodputAndShortQueue(t *testing.T) {
	const capacityPerTick, tickCount = hotCommitsPerTick / 2, 500
	m := newHotShardModel(t, capacityPerTick)
	m.runTicks(tickCount)
	stats := &m.gateway.stats
	hotCount := stats.CrossShardCommitCount.Load()
	t.Logf("%d of a possible %d hot commits, %d repeated prepares, final queue length %d", hotCount, capacityPerTick*tickCount, m.repeatCount, len(m.queue))
	requireEqual(t, "goodput of the saturated shard is above 95%", hotCount > capacityPerTick*tickCount*95/100, true)
	requireEqual(t, "its queue drains within 15 ticks", len(m.queue) < 15*capacityPerTick, true)
	requireEqual(t, "commits of the other shard", stats.OneShardCommitCount.Load(), otherCommitsPerTick*tickCount)
	requireEqual(t, "the excess is refused", stats.ShardRefusalCount.Load() > 0, true)
	requireEqual(t, "unknown outcomes", stats.ErrorCounts[pb.Error_OUTCOME_UNKNOWN].Load(), 0)
	requireEqual(t, "repeated prepares", m.repeatCount, 0)

	m.capacityPerTick = 10 * hotCommitsPerTick
	m.runTicks(30)
	requireEqual(t, "window size after the overload", m.gateway.router.routes[0].window.size, 0)
}

func TestSilentShardIsNotLimited(t *testing.T) {
	m := newHotShardModel(t, hotCommitsPerTick/2)
	m.runTicks(100)
	requireEqual(t, "the window is full", m.gateway.router.routes[0].window.isFull(), true)
	m.capacityPerTick = 0
	m.runTicks(int((maxSampleDuration + 2*minWindowInterval) / timing.TickInterval))
	requireEqual(t, "waiting commits", m.gateway.router.routes[0].waiters.Len(), 0)
}

func TestBacklogPostponesOnlyResolutionWithLiveCoordinator(t *testing.T) {
	m := newHotShardModel(t, hotCommitsPerTick/2)
	m.runTicks(100)
	report := func(age time.Duration) {
		key, _ := m.newCommit()
		participants := kv.ShardList(nil).Append(0).Append(1)
		m.deliver(1, &wire.InDoubt{IdHigh: key.id.High, IdLow: key.id.Low, Participants: participants, Timeline: testTimeline, AgeWithLiveCoordinator: int64(age)})
	}
	report(minWindowInterval)
	takeMessages[*wire.Query](m.harness, 0)
	report(0)
	takeMessages[*wire.Query](m.harness, 2)
	report(resolutionLatencyFactor * maxLatencyEstimate)
	takeMessages[*wire.Query](m.harness, 2)
}

func TestElectionDoesNotLimitNewLeader(t *testing.T) {
	h := newHarness(t)
	key, request := h.newCommit(0)
	h.submit(request)
	h.advance(3 * minWindowInterval)
	h.deliver(3, &wire.Leaders{Shards: []uint32{0}, Terms: []uint64{100}})
	h.deliverVote(key, 0, committed, 1)
	h.advance(minWindowInterval)
	requireEqual(t, "window size", h.gateway.router.routes[0].window.size, 0)
}

func TestPendingPreparesAreBoundedWithoutVotesAndAcrossLeaderChange(t *testing.T) {
	h := newHarness(t)
	h.deliver(2, &wire.Leaders{Shards: []uint32{0}, Terms: []uint64{100}})
	h.advance(2 * minWindowInterval)
	h.deliver(3, &wire.Leaders{Shards: []uint32{0}, Terms: []uint64{101}})
	share := maxSitePendingCount / len(h.gateway.site.ListLocalNodes())
	for range share + 1 {
		_, request := h.newCommit(0)
		h.submitWithoutEpoch(request)
	}
	h.advance(2 * timing.TickInterval)
	requireEqual(t, "prepares sent", len(actortest.Take[*wire.Prepare](h.env)), share)
	requireEqual(t, "waiting commits", h.gateway.router.routes[0].waiters.Len(), 1)
}
