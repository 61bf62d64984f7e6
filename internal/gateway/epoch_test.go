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

func newBegin(point *pb.ReadPoint) *pb.Request {
	return &pb.Request{Begin: &pb.BeginRequest{ReadPoint: point}}
}

func TestFetchServesOnlyEarlierRequests(t *testing.T) {
	h := newHarness(t)
	first := h.submitWithoutEpoch(newBegin(nil))
	second := h.submitWithoutEpoch(newBegin(nil))
	h.deliver(1, &wire.FreshEpochRequest{Worker: 1, Sequence: 8})
	h.deliver(1, &wire.FreshEpochRequest{Worker: 1, Sequence: 9})
	h.answerEpochFetch()
	requireEqual(t, "first timestamp", first.Begin.ReadPoint.Timestamp, uint64(h.epoch.Timestamp()))
	h.requirePending(second)
	takeMessages[*wire.FreshEpoch](h, 0)

	h.answerEpochFetch()
	requireEqual(t, "second timestamp", second.Begin.ReadPoint.Timestamp, uint64(h.epoch.Timestamp()))
	requireEqual(t, "worker sequence", takeMessages[*wire.FreshEpoch](h, 1)[0].Message.Sequence, 9)
}

func TestFetchNeedsMajorityWithoutHigherTerm(t *testing.T) {
	h := newHarness(t)
	result := h.submitWithoutEpoch(newBegin(nil))
	sequence := takeMessages[*wire.EpochRequest](h, 3)[0].Message.Sequence
	newLeaderResponse := func(replica, term, epoch uint64) *wire.EpochResponse {
		return &wire.EpochResponse{Sequence: sequence, ReplicaId: replica, Term: term, Epoch: epoch, Voters: []uint64{1, 2, 3}, Timeline: testTimeline}
	}
	h.deliver(1, newLeaderResponse(1, 1, 200))
	h.deliver(1, newLeaderResponse(1, 1, 201))
	h.deliver(2, &wire.EpochResponse{Sequence: sequence, ReplicaId: 2, Term: 2})
	h.deliver(3, &wire.EpochResponse{Sequence: sequence - 1, ReplicaId: 3, Term: 1})
	h.deliver(4, &wire.EpochResponse{Sequence: sequence, ReplicaId: 4, Term: 1})
	h.requirePending(result)

	h.env.Advance(h.gateway, timing.EpochRetransmitInterval)
	requireEqual(t, "repeated sequence", takeMessages[*wire.EpochRequest](h, 3)[0].Message.Sequence, sequence)
	h.deliver(2, newLeaderResponse(2, 2, 900))
	requireEqual(t, "epoch", result.Begin.ReadPoint.Timestamp>>16, 900)
}

func TestFetchFollowsChangeOfVoters(t *testing.T) {
	h := newHarness(t)
	result := h.submitWithoutEpoch(newBegin(nil))
	sequence := takeMessages[*wire.EpochRequest](h, 3)[0].Message.Sequence
	h.deliver(1, &wire.EpochResponse{Sequence: sequence, ReplicaId: 1, Term: 1, Epoch: 200, Voters: []uint64{1, 2}, Timeline: testTimeline})
	h.requirePending(result)
	h.deliver(1, &wire.EpochResponse{Sequence: sequence, ReplicaId: 1, Term: 1, Epoch: 201, Voters: []uint64{1}, Timeline: testTimeline})
	requireEqual(t, "epoch", result.GetBegin().GetReadPoint().GetTimestamp()>>16, 201)
}

func TestClientTimestampIsCheckedAgainstSequencer(t *testing.T) {
	h := newHarness(t)
	known := h.submitWithoutEpoch(newBegin(&pb.ReadPoint{Timestamp: uint64(h.epoch.Timestamp()), Timeline: testTimeline}))
	requireEqual(t, "known timestamp", known.Begin.ReadPoint.Timestamp, uint64(h.epoch.Timestamp()))
	takeMessages[*wire.EpochRequest](h, 0)

	h.requireError(h.submit(newBegin(&pb.ReadPoint{Timestamp: 1 << 60, Timeline: testTimeline})), pb.Error_INVALID_ARGUMENT, "above the newest")
	h.requireError(h.submit(newBegin(&pb.ReadPoint{Timestamp: 1})), pb.Error_INVALID_ARGUMENT, "without read_point.timeline")
	h.requireError(h.submit(newBegin(&pb.ReadPoint{Standby: true, MinTimestamp: 1})), pb.Error_INVALID_ARGUMENT, "without read_point.timeline")

	h.epoch += 1000
	_, commit := h.newCommit(0)
	h.epoch -= 1000
	h.requireError(h.submit(commit), pb.Error_SNAPSHOT_EXPIRED, "has not issued")
	h.requireError(h.submit(newResolve(commit)), pb.Error_INVALID_ARGUMENT, "has not issued")
	takeMessages[*wire.Prepare](h, 0)
	takeMessages[*wire.Query](h, 0)
}

func TestCutOffNodeFailsFastAndRecovers(t *testing.T) {
	h := newHarness(t)
	_, request := h.newCommit(0)
	inFlight := h.submit(request)
	waiting := h.submitWithoutEpoch(newBegin(nil))
	h.deliver(1, &wire.Liveness{Dead: []uint32{2, 3}})
	h.env.Advance(h.gateway, 200*time.Millisecond)
	h.requireError(inFlight, pb.Error_OUTCOME_UNKNOWN, "majority")
	h.requireError(waiting, pb.Error_UNAVAILABLE, "majority")
	h.requireError(h.submitWithoutEpoch(newBegin(nil)), pb.Error_UNAVAILABLE, "majority")

	h.answerEpochFetch()
	requireEqual(t, "error after recovery", h.submit(newBegin(nil)).GetError(), nil)
}

func TestFencedPrimaryServesWorkersButNotClients(t *testing.T) {
	h := newHarness(t, func(_ *Config, site *wire.SiteState) { site.Mode.Role = wire.Role_ROLE_FENCED_PRIMARY })
	h.requireError(h.submit(newBegin(nil)), pb.Error_WRONG_SITE, "FENCED")
	h.deliver(1, &wire.FreshEpochRequest{Worker: 0, Sequence: 1})
	h.answerEpochFetch()
	requireEqual(t, "answer count", len(actortest.Take[*wire.FreshEpoch](h.env)), 1)
}

func TestOnlyBusyGatewayPostponesFetch(t *testing.T) {
	h := newHarness(t)
	h.env.FlushIntervals.Write = time.Millisecond
	for range busyCallCount {
		_, commit := h.newCommit(0)
		h.submit(commit)
	}
	takeMessages[*wire.Prepare](h, busyCallCount)
	_, commit := h.newCommit(0)
	h.submitWithoutEpoch(commit)
	takeMessages[*wire.EpochRequest](h, 0)
	h.advance(timing.TickInterval)
	takeMessages[*wire.Prepare](h, 1)
}

func TestOverlappingFetchServesItsOwnAndEarlierCalls(t *testing.T) {
	h := newHarness(t)
	var results []*reply
	var sequences []uint64
	for range 3 {
		results = append(results, h.submitWithoutEpoch(newBegin(nil)))
		sequences = append(sequences, takeMessages[*wire.EpochRequest](h, 3)[0].Message.Sequence)
		h.env.Advance(h.gateway, timing.TickInterval)
	}
	answer := func(sequence, epoch uint64) {
		h.deliver(1, &wire.EpochResponse{Sequence: sequence, ReplicaId: 1, Term: 1, Epoch: epoch, Voters: []uint64{1}, Timeline: testTimeline})
	}
	answer(sequences[1], 201)
	answer(sequences[0], 200)
	for _, result := range results[:2] {
		requireEqual(t, "epoch", result.GetBegin().GetReadPoint().GetTimestamp()>>16, 201)
	}
	h.requirePending(results[2])
	answer(sequences[2], 202)
	requireEqual(t, "last epoch", results[2].GetBegin().GetReadPoint().GetTimestamp()>>16, 202)
}

func TestNewPrimaryUsesNoEpochUntilStandbyHasAnswered(t *testing.T) {
	h := newHarness(t, withStandbySite, func(_ *Config, site *wire.SiteState) { site.LimitState = wire.LimitState_LIMIT_AWAITING_STANDBY })
	h.deliver(1, &wire.FreshEpochRequest{Worker: 2, Sequence: 1})
	h.advance(time.Second)
	h.requireError(h.submit(&pb.Request{Get: &pb.GetRequest{Keys: [][]byte{findKey(0)}}}), pb.Error_UNAVAILABLE, "has not heard from its standby")
	takeMessages[*wire.FreshEpoch](h, 0)

	confirmed := h.site.CloneVT()
	confirmed.LimitState = wire.LimitState_LIMIT_ENFORCED
	h.deliver(1, confirmed)
	h.advance(timing.TickInterval)
	takeMessages[*wire.FreshEpoch](h, 1)
}

func TestFetchOnOtherTimelineIsRepeatedAfterTick(t *testing.T) {
	fetcher := newEpochFetcher(actortest.NewEnv(1), 1)
	fetcher.setSite(&wire.SiteState{Mode: &wire.Mode{Role: wire.Role_ROLE_PRIMARY, Timeline: testTimeline}})
	number := fetcher.requestFetch()
	for _, timeline := range []uint64{testTimeline + 1, testTimeline} {
		requireEqual(t, "a fetch starts", fetcher.maybeStartFetch(1), true)
		fetcher.receiveResponse(&wire.EpochResponse{Sequence: fetcher.getSequence(fetcher.started), ReplicaId: 1, Epoch: 7, Voters: []uint64{1}, Timeline: timeline})
		requireEqual(t, "isServed", fetcher.isServed(number), timeline == testTimeline)
		requireEqual(t, "a fetch starts before the tick", fetcher.maybeStartFetch(1), false)
		fetcher.tick()
	}
}

func TestBusyGatewayFetchesOnTheDataLaneUnlessThatStalls(t *testing.T) {
	h := newHarness(t)
	// checkLane answers the fetch that has been sent, unless isLost.
	checkLane := func(name string, expected wire.Lane, isLost bool) {
		t.Helper()
		request := takeMessages[*wire.EpochRequest](h, 3)[0].Message
		if requireEqual(t, "lane "+name, wire.GetLane(request), expected); !isLost {
			h.deliver(1, &wire.EpochResponse{
				Sequence: request.Sequence, UsesDataLane: request.UsesDataLane, ReplicaId: 1, Epoch: uint64(h.epoch), Voters: []uint64{1}, Timeline: testTimeline,
			})
		}
	}
	h.submitWithoutEpoch(newBegin(nil))
	checkLane("at light load", wire.ControlLane, false)
	h.env.FlushIntervals.FetchesShareWrites = true
	h.submitWithoutEpoch(newBegin(nil))
	checkLane("under load", wire.DataLane, true)
	h.env.Advance(h.gateway, timing.EpochRetransmitInterval)
	checkLane("of the retransmission", wire.ControlLane, false)
	h.submitWithoutEpoch(newBegin(nil))
	checkLane("after the stall", wire.ControlLane, false)
	h.advance(timing.DataLaneRetryDelay)
	h.submitWithoutEpoch(newBegin(nil))
	checkLane("after the retry delay", wire.DataLane, false)
}

func TestFetchReachesVoterOutsideThePlacement(t *testing.T) {
	h := newHarness(t, func(_ *Config, site *wire.SiteState) {
		site.Members, site.Control = append(site.Members, &wire.Member{Id: 4, Site: "east"}), &wire.Placement{Nodes: []uint32{1, 2, 4}}
	})
	result := h.submitWithoutEpoch(newBegin(nil))
	voters := []uint64{kv.NewReplicaID(1, 1), kv.NewReplicaID(2, 1), kv.NewReplicaID(3, 1)}
	// Nodes 2 and 4 are down.
	for range 3 {
		for _, sent := range actortest.Take[*wire.EpochRequest](h.env) {
			switch sequence := sent.Message.Sequence; sent.To {
			case 1:
				h.deliver(1, &wire.EpochResponse{Sequence: sequence, ReplicaId: voters[0], Term: 1, Epoch: 200, Voters: voters, Timeline: testTimeline})
			case 3:
				h.deliver(3, &wire.EpochResponse{Sequence: sequence, ReplicaId: voters[2], Term: 1})
			}
		}
		h.env.Advance(h.gateway, timing.EpochRetransmitInterval)
	}
	requireEqual(t, "epoch", result.GetBegin().GetReadPoint().GetTimestamp()>>16, 200)
}
