package feed

import (
	"slices"
	"testing"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/actor/actortest"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

const (
	testTimeline              = 7
	testIncarnation           = 11
	remoteNode      kv.NodeID = 4
)

// fixture is the Hub of node 1 in a primary of three nodes and two shards, whose cut is 100.
type fixture struct {
	*testing.T
	env  *actortest.Env
	hub  *Hub
	site *wire.SiteState
	// editReply changes the reply of a node, which has no commit in all of the requested interval. It returns false to drop it.
	editReply    func(node kv.NodeID, request *wire.FetchChanges, reply *wire.Changes) bool
	requestCount int
	// epoch answers every fetch.
	epoch kv.Epoch
}

func newFixture(t *testing.T) *fixture {
	f := &fixture{T: t, env: actortest.NewEnv(1), editReply: func(kv.NodeID, *wire.FetchChanges, *wire.Changes) bool { return true }}
	f.hub = NewHub(f.env, Config{Node: 1, GetLastFetch: func() (kv.Epoch, time.Duration) { return f.epoch, f.env.Now() }})
	placement := &wire.Placement{Nodes: []uint32{2, 1, 3}}
	f.site = &wire.SiteState{
		Site: "east", Shards: []*wire.Placement{placement, placement},
		Mode: &wire.Mode{Role: wire.Role_ROLE_PRIMARY, Timeline: testTimeline}, Timelines: []*wire.Timeline{{Id: testTimeline}},
		Members: []*wire.Member{{Id: 1, Site: "east"}, {Id: 2, Site: "east"}, {Id: 3, Site: "east"}, {Id: uint32(remoteNode), Site: "west"}},
	}
	f.env.Deliver(f.hub, 1, f.site)
	f.setCut(100)
	return f
}

func (f *fixture) setCut(cut uint64) {
	f.env.Deliver(f.hub, 1, &wire.SiteProgress{Timeline: testTimeline, Cut: cut, Watermark: cut + 50})
}

func (f *fixture) open(request *pb.WatchRequest) *Feed {
	f.Helper()
	opened, failure := f.hub.Open(request)
	if failure != nil {
		f.Fatal(failure)
	}
	return opened
}

func (f *fixture) answerAndTick() {
	for _, sent := range actortest.Take[*wire.FetchChanges](f.env) {
		reply := sent.Message.NewReply(wire.Changes_FOUND)
		reply.UpTo, reply.PreviousIncarnation, reply.Incarnation = sent.Message.UpTo, testIncarnation, testIncarnation
		if f.requestCount++; f.editReply(sent.To, sent.Message, reply) {
			f.env.Deliver(f.hub, sent.To, reply)
		}
	}
	f.env.Advance(f.hub, timing.TickInterval)
}

// requireNext requires the next Window to end at expectedEnd or, if that is zero, the feed to fail with expectedCode.
func (f *fixture) requireNext(opened *Feed, expectedEnd kv.Timestamp, expectedCode pb.Error_Code) {
	f.Helper()
	var end kv.Timestamp
	var failure *pb.Error
	opened.Next(func(window *Window, err *pb.Error) {
		if failure = err; window != nil {
			end = window.End.Timestamp
		}
	})
	for deadline := f.env.Clock + 2*timing.FeedSourceTimeout; end == 0 && failure == nil && f.env.Clock < deadline; {
		f.answerAndTick()
	}
	if end != expectedEnd || failure.GetCode() != expectedCode {
		f.Fatalf("the feed reached %d with the error %v, expected %d and %v", end, failure, expectedEnd, expectedCode)
	}
}

func newResumeRequest(timeline, proof uint64, timestamp kv.Timestamp) *pb.WatchRequest {
	return &pb.WatchRequest{ResumeToken: kv.FeedPosition{Timeline: timeline, Proof: proof, Timestamp: timestamp, ID: kv.MaxTxnID}.EncodeToken()}
}

func TestFeedWaitsForStandbyUnlessLimitIsLifted(t *testing.T) {
	f := newFixture(t)
	opened := f.open(&pb.WatchRequest{Timeline: testTimeline})
	f.requireNext(opened, 100, 0)
	f.requireNext(opened, 0, 0)
	if !opened.IsStalled() {
		t.Error("a feed at a constant cut is not stalled")
	}
	f.requireNext(f.open(&pb.WatchRequest{Timeline: testTimeline, Unconfirmed: true}), 150, 0)
	f.site.LimitState = wire.LimitState_LIMIT_SUSPENDED
	f.requireNext(opened, 150, 0)
}

func TestTokenMustBelongToSitesHistory(t *testing.T) {
	const switched, promoted = 5, 6
	f := newFixture(t)
	f.site.Timelines = []*wire.Timeline{{Id: switched}, {Id: promoted, ForkTimestamp: 20, Lossless: true}, {Id: testTimeline, ForkTimestamp: 60}}
	f.requireNext(f.open(newResumeRequest(switched, 2*testIncarnation, 10)), 20, 0)
	f.requireNext(f.open(newResumeRequest(switched, 2*testIncarnation, 70)), 60, 0)
	f.requireNext(f.open(newResumeRequest(switched, 1, 70)), 0, pb.Error_HISTORY_DIVERGED)
	f.requireNext(f.open(newResumeRequest(promoted, 2*testIncarnation, 60)), 100, 0)
	f.requireNext(f.open(newResumeRequest(promoted, 2*testIncarnation, 61)), 0, pb.Error_HISTORY_DIVERGED)
	f.requireNext(f.open(newResumeRequest(testTimeline, 1, 70)), 0, pb.Error_HISTORY_DIVERGED)
	f.site.Timelines[2].KeepsAllCommits = true
	f.requireNext(f.open(newResumeRequest(promoted, 2*testIncarnation, 61)), 100, 0)
}

func TestOnlyAdvancingPrimaryRefusesUnknownPosition(t *testing.T) {
	for _, request := range []*pb.WatchRequest{newResumeRequest(99, 1, 10), newResumeRequest(testTimeline, 1, kv.Epoch(9).Timestamp())} {
		f := newFixture(t)
		f.epoch = 2
		opened := f.open(request)
		f.requireNext(opened, 0, 0)
		// This cut may have been confirmed before the feed was opened.
		f.setCut(uint64(kv.Epoch(1).Timestamp()))
		f.requireNext(opened, 0, 0)
		f.setCut(uint64(f.epoch.Timestamp()))
		f.requireNext(opened, 0, pb.Error_HISTORY_DIVERGED)
	}
}

func TestPrimaryWithLiftedLimitRefusesUnknownTimelineOnlyWithProofFromStandby(t *testing.T) {
	f := newFixture(t)
	f.site.LimitState, f.epoch = wire.LimitState_LIMIT_SUSPENDED, 2
	opened := f.open(newResumeRequest(99, 1, 10))
	for ; f.epoch < 5; f.epoch++ {
		f.env.Deliver(f.hub, 1, &wire.SiteProgress{Timeline: testTimeline, Cut: 100, Watermark: uint64(f.epoch.Timestamp()), LeaseEpoch: 1})
		f.requireNext(opened, 0, 0)
	}
	f.env.Deliver(f.hub, 1, &wire.SiteProgress{Timeline: testTimeline, Cut: 100, Watermark: uint64(f.epoch.Timestamp())})
	if !opened.IsStalled() {
		t.Error("the feed is not stalled, so its client would never ask the other site")
	}
	f.env.Deliver(f.hub, 1, &wire.SiteProgress{Timeline: testTimeline, Cut: 100, LeaseEpoch: 2})
	f.requireNext(opened, 0, pb.Error_HISTORY_DIVERGED)
}

func TestFeedSkipsReplicasThatAreSilentOrOfAnotherHistory(t *testing.T) {
	f := newFixture(t)
	opened := f.open(&pb.WatchRequest{})
	f.requireNext(opened, 100, 0)
	f.editReply = func(node kv.NodeID, _ *wire.FetchChanges, reply *wire.Changes) bool {
		if node == 2 {
			reply.PreviousIncarnation, reply.UpTo = testIncarnation+1, 150
		}
		return node != 1
	}
	f.setCut(200)
	f.requireNext(opened, 200, 0)
}

func TestOtherSiteFillsGapOnlyWithSameHistory(t *testing.T) {
	for name, test := range map[string]struct {
		editRemoteReply func(*wire.Changes)
		expectedEnd     kv.Timestamp
		expectedCode    pb.Error_Code
	}{
		"same history":  {func(*wire.Changes) {}, 40, 0},
		"other history": {func(reply *wire.Changes) { reply.Incarnation++ }, 0, pb.Error_HISTORY_EXPIRED},
		"expired too":   {func(reply *wire.Changes) { reply.Status = wire.Changes_EXPIRED }, 0, pb.Error_HISTORY_EXPIRED},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.editReply = func(node kv.NodeID, _ *wire.FetchChanges, reply *wire.Changes) bool {
				if node == remoteNode {
					test.editRemoteReply(reply)
				} else if reply.After < 40 {
					reply.Status, reply.UpTo = wire.Changes_EXPIRED, 40
				}
				return true
			}
			f.requireNext(f.open(&pb.WatchRequest{Timeline: testTimeline}), test.expectedEnd, test.expectedCode)
		})
	}
}

func TestTokenDoesNotExpireWhileMostReplicasAreSilent(t *testing.T) {
	f := newFixture(t)
	f.editReply = func(node kv.NodeID, _ *wire.FetchChanges, reply *wire.Changes) bool {
		reply.Status = wire.Changes_EXPIRED
		return node == 1
	}
	f.requireNext(f.open(&pb.WatchRequest{Timeline: testTimeline}), 0, pb.Error_UNAVAILABLE)
}

func TestSilentStandbyIsASourceOnlyIfItsCutCoversTheGap(t *testing.T) {
	for gapEnd, isSource := range map[uint64]bool{100: true, 101: false} {
		f := newFixture(t)
		f.editReply = func(node kv.NodeID, _ *wire.FetchChanges, reply *wire.Changes) bool {
			reply.Status, reply.UpTo = wire.Changes_EXPIRED, gapEnd
			return node != remoteNode
		}
		opened := f.open(&pb.WatchRequest{Timeline: testTimeline, Unconfirmed: true})
		if f.requireNext(opened, 0, pb.Error_HISTORY_EXPIRED); opened.failure.HasUnreachableSource != isSource {
			t.Errorf("with a gap up to %d and the cut 100, has_unreachable_source is %t", gapEnd, !isSource)
		}
	}
}

func TestReadAheadOfSlowConsumerIsBounded(t *testing.T) {
	f := newFixture(t)
	f.editReply = func(_ kv.NodeID, request *wire.FetchChanges, reply *wire.Changes) bool {
		if request.AcceptsLargeCommit {
			t.Error("a feed without a waiting consumer asked for a large commit")
		}
		reply.UpTo, reply.Commits, reply.PrecedesLargeCommit = reply.After+1, make([]byte, request.MaxBytes), request.Shard == 1
		return true
	}
	f.open(&pb.WatchRequest{Timeline: testTimeline})
	for range 50 {
		f.answerAndTick()
	}
	if f.requestCount != 3 {
		t.Errorf("the feed sent %d requests, expected two to one shard and one to the shard with a large commit", f.requestCount)
	}
}

func TestFeedCountIsLimited(t *testing.T) {
	f := newFixture(t)
	var last *Feed
	for range minFeedCount {
		last = f.open(&pb.WatchRequest{})
	}
	if _, failure := f.hub.Open(&pb.WatchRequest{}); failure.GetCode() != pb.Error_THROTTLED {
		t.Errorf("feed %d got %v, expected THROTTLED", minFeedCount+1, failure)
	}
	last.Close()
	if count := len(actortest.Take[*wire.EndFetch](f.env)); count != len(f.site.Shards) {
		t.Errorf("Close told %d replicas, expected one per shard", count)
	}
	f.open(&pb.WatchRequest{})
}

func TestInvalidRequestsAreRefused(t *testing.T) {
	token := newResumeRequest(testTimeline, 1, 1).ResumeToken
	for _, request := range []*pb.WatchRequest{
		{ResumeToken: token[1:]}, {ResumeToken: slices.Concat([]byte{2}, token[1:])}, {ResumeToken: token, StartWallTime: 1},
		{AfterTimestamp: 1}, {Partition: 1}, {Partition: 3, PartitionCount: 3}, {EndWallTime: -1},
	} {
		if _, failure := newFixture(t).hub.Open(request); failure.GetCode() != pb.Error_INVALID_ARGUMENT {
			t.Errorf("request {%v} got %v, expected INVALID_ARGUMENT", request, failure)
		}
	}
}

func TestAdvancingStandbyReportsUnknownPositionAsStalled(t *testing.T) {
	f := newFixture(t)
	f.site.Mode.Role = wire.Role_ROLE_STANDBY
	opened := f.open(newResumeRequest(99, 1, 10))
	for cut := range uint64(3) {
		f.env.Deliver(f.hub, 1, &wire.SiteProgress{Timeline: testTimeline, VisibleCut: 100 + cut})
		f.env.Advance(f.hub, timing.FeedStallTimeout/2)
	}
	if !opened.IsStalled() {
		t.Error("the feed is not stalled, so its client would never ask the primary")
	}
}

func TestExpiredTokenOfAnotherHistoryIsDiverged(t *testing.T) {
	f := newFixture(t)
	incarnation := uint64(testIncarnation)
	f.editReply = func(_ kv.NodeID, request *wire.FetchChanges, reply *wire.Changes) bool {
		if request.Shard == 0 {
			reply.Status, reply.PreviousIncarnation = wire.Changes_EXPIRED, incarnation
		} else if f.requestCount < 50 {
			reply.Status = wire.Changes_PENDING
		}
		return true
	}
	f.requireNext(f.open(newResumeRequest(testTimeline, 1, 70)), 0, pb.Error_HISTORY_DIVERGED)
	f.requireNext(f.open(newResumeRequest(testTimeline, 2*testIncarnation, 70)), 0, pb.Error_HISTORY_EXPIRED)
	// A replica that has dropped the incarnation proves nothing.
	incarnation = 0
	f.requireNext(f.open(newResumeRequest(testTimeline, 1, 70)), 0, pb.Error_HISTORY_EXPIRED)
}

func TestPauseOfProcessDoesNotExpireToken(t *testing.T) {
	f, hasPaused := newFixture(t), false
	f.editReply = func(node kv.NodeID, _ *wire.FetchChanges, reply *wire.Changes) bool {
		if node == remoteNode && !hasPaused {
			hasPaused, f.env.Clock = true, f.env.Clock+timing.FeedSourceTimeout
			return false
		}
		if node != remoteNode && reply.After < 40 {
			reply.Status, reply.UpTo = wire.Changes_EXPIRED, 40
		}
		return true
	}
	f.requireNext(f.open(&pb.WatchRequest{Timeline: testTimeline}), 40, 0)
}

func TestUpperBoundStartsAtNewestDeliverablePositionBelowIt(t *testing.T) {
	const promoted = 6
	f := newFixture(t)
	f.site.Timelines = []*wire.Timeline{{Id: promoted}, {Id: testTimeline, ForkTimestamp: 60}}
	for _, test := range []struct{ timeline, bound, expectedStart uint64 }{{testTimeline, 80, 80}, {testTimeline, 500, 100}, {promoted, 70, 60}} {
		opened := f.open(&pb.WatchRequest{Timeline: test.timeline, AfterTimestamp: test.bound, AllowsEarlierStart: true})
		if f.requireNext(opened, 100, 0); uint64(opened.start.Timestamp) != test.expectedStart {
			t.Errorf("the bound %d of timeline %d starts at %d, expected %d", test.bound, test.timeline, opened.start.Timestamp, test.expectedStart)
		}
	}
}

func TestReadPointAboveRestoreIsRefused(t *testing.T) {
	const continuation = 9
	f := newFixture(t)
	f.site.Timelines[0].Continuations = []*wire.Continuation{{Id: continuation, StartTimestamp: 10, KeptTimestamp: new(uint64(5))}}
	f.requireNext(f.open(&pb.WatchRequest{Timeline: testTimeline, AfterTimestamp: 6}), 0, pb.Error_HISTORY_DIVERGED)
	f.requireNext(f.open(&pb.WatchRequest{Timeline: testTimeline, AfterTimestamp: 4}), 5, 0)
	f.requireNext(f.open(&pb.WatchRequest{Timeline: testTimeline, AfterTimestamp: 5}), 100, 0)
	f.requireNext(f.open(&pb.WatchRequest{Timeline: continuation, AfterTimestamp: 20}), 100, 0)
}

func TestUpperBoundIsNotLoweredToStandbyCut(t *testing.T) {
	f := newFixture(t)
	f.site.Mode.Role = wire.Role_ROLE_STANDBY
	f.env.Deliver(f.hub, 1, &wire.SiteProgress{Timeline: testTimeline, VisibleCut: 100})
	opened := f.open(&pb.WatchRequest{Timeline: testTimeline, AfterTimestamp: 500, AllowsEarlierStart: true})
	if f.requireNext(opened, 0, 0); !opened.IsStalled() {
		t.Error("the feed does not report a stall")
	}
}

func TestUpperBoundStartsBeforeLaterContinuation(t *testing.T) {
	f := newFixture(t)
	f.site.Timelines[0].Continuations = []*wire.Continuation{{Id: 9, StartTimestamp: 10}}
	opened := f.open(&pb.WatchRequest{Timeline: testTimeline, AfterTimestamp: 500, AllowsEarlierStart: true})
	if f.requireNext(opened, 100, 0); opened.start.Timestamp != 10 {
		t.Errorf("the feed starts at %d, expected 10", opened.start.Timestamp)
	}
}
