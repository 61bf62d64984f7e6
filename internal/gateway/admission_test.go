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

func (h *harness) confirmNewestEpoch() {
	cut := uint64(h.epoch.Timestamp())
	h.deliver(1, &wire.SiteProgress{Timeline: testTimeline, Cut: cut, VisibleCut: cut})
}

func TestCommitThatIgnoresLagIsAdmittedAndAcknowledged(t *testing.T) {
	h := newHarness(t, withStandbySite)
	h.advance(2 * timing.FirstLagMeasurementTimeout)
	key, request := h.newCommit(0)
	var response *pb.Response
	h.gateway.Submit(h.gateway.NewCall(request, SinkFunc(func(reply *pb.Response) { response = reply }), CallOptions{IgnoresLag: true}))
	h.env.Flush(h.gateway)
	h.answerEpochFetch()
	h.deliverVote(key, 0, committed, uint64(h.epoch.Timestamp())+1)
	requireEqual(t, "acknowledged", response.GetCommit() != nil, true)
}

func TestUnmeasuredLagThrottlesOnceNoNodeCanAdmitWrites(t *testing.T) {
	h := newHarness(t, withStandbySite)
	h.advance(7500 * time.Millisecond)
	_, request := h.newCommit(0)
	h.requireError(h.submit(request), pb.Error_UNAVAILABLE, "not measured")
	h.advance(time.Second)
	_, request = h.newCommit(0)
	h.requireError(h.submit(request), pb.Error_THROTTLED, "not measured")
}

func TestLagLimitRefusesWritesAndWithholdsAcknowledgments(t *testing.T) {
	h := newHarness(t, withStandbySite)
	_, request := h.newCommit(0)
	unmeasured := h.submit(request)
	h.requirePending(unmeasured)
	h.advance(timing.FirstLagMeasurementTimeout + 100*time.Millisecond)
	h.requireError(unmeasured, pb.Error_UNAVAILABLE, "not measured")

	h.confirmNewestEpoch()
	h.advance(7500 * time.Millisecond)
	key, request := h.newCommit(0)
	admitted := h.submit(request)
	h.advance(time.Second)
	_, refused := h.newCommit(0)
	h.requireError(h.submit(refused), pb.Error_THROTTLED, "lag is 8.5")
	requireEqual(t, "error of a read", h.submit(newBegin(nil)).GetError(), nil)

	h.advance(1600 * time.Millisecond)
	resolved := h.submit(newResolve(request))
	h.deliverVote(key, 0, committed, uint64(h.epoch.Timestamp())+1)
	h.requirePending(admitted)
	h.requirePending(resolved)
	h.confirmNewestEpoch()
	requireEqual(t, "acknowledged", admitted.GetCommit() != nil && resolved.GetResolve().GetCommitted(), true)
}

func TestCommitWaitsForFirstMeasurement(t *testing.T) {
	h := newHarness(t, withStandbySite)
	key, request := h.newCommit(0)
	result := h.submit(request)
	h.advance(timing.FirstLagMeasurementTimeout / 2)
	h.confirmNewestEpoch()
	h.deliverVote(key, 0, committed, 9)
	requireEqual(t, "commit timestamp", result.GetCommit().GetCommitTimestamp(), 9)
}

func TestLiftedLimitAdmitsWithoutMeasurement(t *testing.T) {
	h := newHarness(t, withStandbySite, func(_ *Config, site *wire.SiteState) { site.LimitState = wire.LimitState_LIMIT_SUSPENDED })
	key, request := h.newCommit(0)
	result := h.submit(request)
	h.deliverVote(key, 0, committed, 9)
	requireEqual(t, "commit timestamp", result.GetCommit().GetCommitTimestamp(), 9)
}

// The standby replica of shard 0 applies a fifth of the offered commits.
func TestSlowShardIsThrottledAlone(t *testing.T) {
	const offeredPerTick, tickCount = 5, 4000
	h := newHarness(t, withStandbySite)
	h.confirmNewestEpoch()
	var backlog []uint64
	var admittedCounts [2]int
	var maxLag time.Duration
	for range tickCount {
		for shard := range kv.ShardID(2) {
			for range offeredPerTick {
				_, request := h.newCommit(shard)
				h.submit(request)
			}
		}
		for _, prepare := range actortest.Take[*wire.Prepare](h.env) {
			admittedCounts[prepare.Message.Shard]++
			h.deliverVote(getTransactionKey(prepare.Message), prepare.Message.Shard, committed, prepare.Message.StartTimestamp+1)
			if prepare.Message.Shard == 0 {
				backlog = append(backlog, prepare.Message.StartTimestamp)
			}
		}
		cut := uint64(h.epoch.Timestamp())
		if len(backlog) > 0 {
			cut, backlog = backlog[0], backlog[1:]
		}
		h.deliver(1, &wire.SiteProgress{Timeline: testTimeline, Cut: cut, VisibleCut: cut, Backlogs: []*wire.ShardBacklog{{Shard: 0, Timestamp: cut}}})
		h.advance(timing.TickInterval)
		maxLag = max(maxLag, time.Duration(h.gateway.stats.LagNanoseconds.Load()))
	}
	t.Logf("admitted %v of %d, maximum lag %v, final lag %v",
		admittedCounts, offeredPerTick*tickCount, maxLag, time.Duration(h.gateway.stats.LagNanoseconds.Load()))
	requireEqual(t, "commits of the other shard", admittedCounts[1], offeredPerTick*tickCount)
	requireEqual(t, "the slow replica is never idle", admittedCounts[0] >= tickCount, true)
}

// The standby replica of shard 0 is down for a while, and then applies twice the offered commits.
func TestStandbyRestartThrottlesNothing(t *testing.T) {
	for _, outage := range []time.Duration{900 * time.Millisecond, 2400 * time.Millisecond, 7 * time.Second} {
		h := newHarness(t, withStandbySite)
		h.confirmNewestEpoch()
		backlog := []uint64{uint64(h.epoch.Timestamp())}
		for elapsed := time.Duration(0); elapsed < 2*outage; elapsed += timing.TickInterval {
			key, request := h.newCommit(0)
			result := h.submit(request)
			h.deliverVote(key, 0, committed, uint64(h.epoch.Timestamp())+1)
			if result.GetCommit() == nil {
				t.Fatalf("%v after the start of an outage of %v, the response is {%v}", elapsed, outage, result)
			}
			if backlog = append(backlog, uint64(h.epoch.Timestamp())); elapsed >= outage {
				backlog = backlog[min(2, len(backlog)-1):]
			}
			cut := backlog[0]
			h.deliver(1, &wire.SiteProgress{Timeline: testTimeline, Cut: cut, VisibleCut: cut, Backlogs: []*wire.ShardBacklog{{Timestamp: cut}}})
			h.advance(timing.TickInterval)
		}
	}
}

// The shard completes a third of the offered commits, in arrival order.
func TestOverloadBoundsQueueAndKeepsGoodput(t *testing.T) {
	const capacityPerTick, tickCount = 100, 400
	h := newHarness(t)
	var queue []*wire.Prepare
	seen := map[transactionKey]bool{}
	for range tickCount {
		for range 3 * capacityPerTick {
			_, request := h.newCommit(0)
			h.submitWithoutEpoch(request)
		}
		h.answerEpochFetch()
		h.advance(timing.TickInterval)
		for _, prepare := range actortest.Take[*wire.Prepare](h.env) {
			if key := getTransactionKey(prepare.Message); !seen[key] {
				seen[key], queue = true, append(queue, prepare.Message)
			}
		}
		for count := 0; count < capacityPerTick && len(queue) > 0; count, queue = count+1, queue[1:] {
			h.deliverVote(getTransactionKey(queue[0]), 0, committed, 1)
		}
	}
	commitCount := h.gateway.stats.OneShardCommitCount.Load()
	t.Logf("%d commits of a possible %d, final queue length %d", commitCount, capacityPerTick*tickCount, len(queue))
	requireEqual(t, "goodput is above 95%", commitCount > capacityPerTick*tickCount*95/100, true)
	requireEqual(t, "the queue drains within 20 ticks", len(queue) < 20*capacityPerTick, true)
}

// The shard has no queue, but for 3 s its disk delays the commits by 150 ms on average.
func TestSlowDisksDoNotCollapseCallLimit(t *testing.T) {
	const commitsPerTick, healthyTickCount, slowTickCount, delayTickCount = 400, 200, 300, 15
	h := newHarness(t)
	dueVotes := map[int][]transactionKey{}
	seen := map[transactionKey]bool{}
	for tick := range healthyTickCount + slowTickCount {
		for range commitsPerTick {
			_, request := h.newCommit(0)
			h.submitWithoutEpoch(request)
		}
		h.answerEpochFetch()
		h.advance(timing.TickInterval)
		for index, prepare := range actortest.Take[*wire.Prepare](h.env) {
			dueTick := tick
			if tick >= healthyTickCount {
				dueTick += delayTickCount/2 + (tick+index)%delayTickCount
			}
			if key := getTransactionKey(prepare.Message); !seen[key] {
				seen[key], dueVotes[dueTick] = true, append(dueVotes[dueTick], key)
			}
		}
		for _, key := range dueVotes[tick] {
			h.deliverVote(key, 0, committed, 1)
		}
	}
	slowCommitCount := h.gateway.stats.OneShardCommitCount.Load() - commitsPerTick*healthyTickCount
	t.Logf("%d of %d commits while slow", slowCommitCount, commitsPerTick*slowTickCount)
	requireEqual(t, "goodput is above half", slowCommitCount > commitsPerTick*slowTickCount/2, true)
}

func TestInFlightBoundSparesResolution(t *testing.T) {
	h := newHarness(t, func(config *Config, _ *wire.SiteState) { config.MaxInFlightCalls = 1 })
	_, request := h.newCommit(0)
	h.requirePending(h.submit(request))
	h.requireError(h.submit(newBegin(nil)), pb.Error_THROTTLED, "in flight")
	h.requirePending(h.submit(newResolve(request)))
	requireEqual(t, "topology role", h.submit(&pb.Request{GetTopology: &pb.GetTopologyRequest{}}).GetTopology.Role, pb.SiteRole_PRIMARY)
}

func TestCommitForFullShardIsRefusedWithoutPrepare(t *testing.T) {
	h := newHarness(t)
	announce := func(writeFailure, validationFailure wire.Failure) {
		h.deliver(2, &wire.Leaders{Shards: []uint32{1}, Terms: []uint64{1}, WriteFailure: writeFailure, ValidationFailure: validationFailure})
	}
	submitWithConditionOnShard1 := func() *reply {
		_, request := h.newCommit(0)
		request.Commit.Conditions = []*pb.Condition{{Kind: pb.Condition_ABSENT, Key: findKey(1)}}
		return h.submit(request)
	}

	announce(wire.Failure_FAILURE_OVERLOADED, wire.Failure_FAILURE_OVERLOADED)
	h.requireError(submitWithConditionOnShard1(), pb.Error_THROTTLED, "overloaded")
	announce(wire.Failure_FAILURE_LOW_DISK_SPACE, wire.Failure_FAILURE_NONE)
	_, request := h.newCommit(0, 1)
	h.requireError(h.submit(request), pb.Error_THROTTLED, "disk space")
	requireEqual(t, "refusals for overload", h.gateway.stats.OverloadRefusalCount.Load(), 1)
	requireEqual(t, "refusals for disk space", h.gateway.stats.DiskRefusalCount.Load(), 1)
	takeMessages[*wire.Prepare](h, 0)
	h.requirePending(submitWithConditionOnShard1())
	takeMessages[*wire.Prepare](h, 2)

	announce(wire.Failure_FAILURE_NONE, wire.Failure_FAILURE_NONE)
	_, request = h.newCommit(1)
	h.requirePending(h.submit(request))
	takeMessages[*wire.Prepare](h, 1)
}

func TestAdmissionEndsBeforeAcknowledgmentsDo(t *testing.T) {
	env, cut := actortest.NewEnv(1), kv.Epoch(7).Timestamp()
	a := newAdmissionControl(env, Config{ShardCount: 1, LagLimit: 10 * time.Second}, &Stats{})
	a.setSite(&wire.SiteState{Site: "east", Members: []*wire.Member{{Id: 4, Site: "west"}}})
	a.lag.addSample(epochSample{epoch: cut.Epoch()})
	a.setProgress(&wire.SiteProgress{Cut: uint64(cut), VisibleCut: uint64(cut)})
	for _, env.Clock = range []time.Duration{7 * time.Second, 9 * time.Second, 11 * time.Second} {
		requireEqual(t, "admitted", a.admitCommit(nil, make([]wire.Prepare, 1), make([]route, 1)) == nil, env.Clock < 8*time.Second)
		requireEqual(t, "acknowledged above the cut", a.mayAcknowledge(cut+1), env.Clock < 10*time.Second)
		requireEqual(t, "acknowledged at the cut", a.mayAcknowledge(cut), true)
	}
}

func TestLagLimitWithholdsVotesFromClient(t *testing.T) {
	h := newHarness(t, withStandbySite)
	h.confirmNewestEpoch()
	h.advance(7500 * time.Millisecond)
	key, request := h.newCommit(0, 1)
	request.Commit.VoteShards = []uint32{0}
	admitted := h.submit(request)
	h.advance(2600 * time.Millisecond)
	vote := uint64(h.epoch.Timestamp()) + 1
	h.deliverVote(key, 0, prepared, vote)
	h.requirePending(admitted)
	h.deliverVote(key, 1, prepared, vote)
	h.answerEpochFetch()
	h.confirmNewestEpoch()
	requireEqual(t, "CommitTimestamp", admitted.GetCommit().GetCommitTimestamp(), vote)
}
