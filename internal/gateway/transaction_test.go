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

func newInDoubt(key transactionKey) *wire.InDoubt {
	return &wire.InDoubt{
		IdHigh: key.id.High, IdLow: key.id.Low, Fingerprint: uint64(key.fingerprint), Timeline: testTimeline, Participants: kv.ShardList{}.Append(0).Append(1),
	}
}

func TestCommitUsesHighestVote(t *testing.T) {
	h := newHarness(t)
	key, request := h.newCommit(2, 0)
	result := h.submit(request)
	prepares := takeMessages[*wire.Prepare](h, 2)
	for _, prepare := range prepares {
		requireEqual(t, "participants", string(prepare.Message.Participants), string(kv.ShardList{}.Append(0).Append(2)))
	}
	requireEqual(t, "start timestamp of the late prepare", prepares[1].Message.StartTimestamp, uint64(h.epoch.Timestamp()))
	h.deliverVote(key, 0, prepared, 9)
	h.deliverVote(key, 0, prepared, 9)
	h.requirePending(result)
	h.deliverVote(key, 2, prepared, 7)
	requireEqual(t, "commit timestamp", result.Commit.CommitTimestamp, 9)
	for _, decision := range takeMessages[*wire.Decide](h, 2) {
		requireEqual(t, "decided timestamp", decision.Message.CommitTimestamp, 9)
	}
	requireEqual(t, "remaining entries", h.gateway.coordinator.transactions.byID.Len()+h.gateway.calls.overload.callCount, 0)
}

func TestAbortReachesParticipantsThatHaveNotVoted(t *testing.T) {
	h := newHarness(t)
	key, request := h.newCommit(0, 1, 2)
	result := h.submit(request)
	h.deliverVote(key, 0, prepared, 9)
	h.deliverRefusal(key, 1, wire.Failure_FAILURE_CONDITION, []byte("k"))
	h.requireError(result, pb.Error_CONDITION_FAILED, "")
	requireEqual(t, "key", string(result.Error.Key), "k")
	for _, decision := range takeMessages[*wire.Decide](h, 2) {
		requireEqual(t, "decided timestamp", decision.Message.CommitTimestamp, 0)
	}
}

func TestTimeoutQueriesAndNeverAborts(t *testing.T) {
	h := newHarness(t)
	key, request := h.newCommit(0, 1)
	result := h.submit(request)
	h.deliverVote(key, 0, prepared, 9)
	h.advance(timing.PrepareTimeout)
	requireEqual(t, "queried shard", takeMessages[*wire.Query](h, 1)[0].Message.Shard, 1)
	h.advance(timing.QueryTimeout)
	h.requireError(result, pb.Error_OUTCOME_UNKNOWN, "shard 1")
	requireEqual(t, "permanent", result.Error.Permanent, false)
	takeMessages[*wire.Decide](h, 0)
}

func TestNewLeaderGetsPendingPreparesAtOnce(t *testing.T) {
	h := newHarness(t)
	_, request := h.newCommit(0)
	h.submit(request)
	original := takeMessages[*wire.Prepare](h, 1)[0]
	h.deliver(3, &wire.Leaders{Shards: []uint32{0}, Terms: []uint64{2}})
	h.deliver(2, &wire.Leaders{Shards: []uint32{0}, Terms: []uint64{1}})
	requireEqual(t, "repeated prepare", takeMessages[*wire.Prepare](h, 1)[0], actortest.Envelope[*wire.Prepare]{To: 3, Message: original.Message})
	requireEqual(t, "leader in topology", h.gateway.GetTopology().ShardLeaders[0], 3)
	h.advance(timing.RequestRetransmitTimeout)
	takeMessages[*wire.Prepare](h, 1)
}

func TestCommitWaitsForAllLeadersBeforePreparing(t *testing.T) {
	h := newHarness(t)
	h.deliver(1, &wire.Liveness{Dead: []uint32{2}})
	h.deliver(3, &wire.Leaders{Shards: []uint32{0}, Terms: []uint64{2}})
	_, first := h.newCommit(0, 1)
	_, second := h.newCommit(0, 2)
	h.submit(first)
	withoutLeader := h.submit(second)
	takeMessages[*wire.Prepare](h, 0)
	h.deliver(3, &wire.Leaders{Shards: []uint32{1}, Terms: []uint64{2}})
	h.answerEpochFetch()
	takeMessages[*wire.Prepare](h, 2)
	h.advance(timing.GatewayCallTimeout)
	h.requireError(withoutLeader, pb.Error_UNAVAILABLE, "leader")
}

func TestInDoubtDoesNotRefuseCoordinatedTransaction(t *testing.T) {
	h := newHarness(t)
	key, request := h.newCommit(0, 1)
	h.submit(request)
	h.deliver(1, newInDoubt(key))
	takeMessages[*wire.Query](h, 0)
}

func TestInDoubtResolution(t *testing.T) {
	for _, test := range []struct {
		second            wire.TxnState
		decisionCount     int
		expectedTimestamp uint64
	}{{prepared, 2, 12}, {committed, 1, 12}, {aborted, 1, 0}, {forgotten, 1, 0}} {
		h := newHarness(t, withStandbySite)
		key := transactionKey{kv.NewTxnID(5000, 0, 1), 7}
		h.deliver(1, newInDoubt(key))
		h.deliver(1, newInDoubt(key))
		takeMessages[*wire.Query](h, 2)
		h.deliverVote(key, 0, prepared, 9)
		h.deliverVote(key, 1, test.second, 12)
		requireEqual(t, test.second.String(), takeMessages[*wire.Decide](h, test.decisionCount)[0].Message.CommitTimestamp, test.expectedTimestamp)
	}
}

func TestDestroyedShardLeavesTransactionUnresolvableUnlessSurvivorKnows(t *testing.T) {
	for _, second := range []wire.TxnState{prepared, committed} {
		h := newHarness(t, withStandbySite)
		site := h.gateway.site.CloneVT()
		site.DestroyedShards = []uint32{2}
		h.deliver(1, site)
		key := transactionKey{kv.NewTxnID(5000, 0, 1), 7}
		inDoubt := newInDoubt(key)
		inDoubt.Participants = kv.ShardList(inDoubt.Participants).Append(2)
		h.deliver(1, inDoubt)
		h.deliverVote(key, 0, prepared, 9)
		takeMessages[*wire.Decide](h, 0)
		h.deliverVote(key, 1, second, 12)
		for _, decision := range takeMessages[*wire.Decide](h, 2) {
			requireEqual(t, "unresolvable after "+second.String(), decision.Message.Unresolvable, second == prepared)
		}
	}
}

func TestResolveDecidesItsRequest(t *testing.T) {
	h := newHarness(t)
	key, request := h.newCommit(0, 1, 2)
	result := h.submit(newResolve(request))
	h.deliverVote(key, 0, prepared, 9)
	h.deliverVote(key, 2, aborted, 0)
	requireEqual(t, "aborted", result.Resolve != nil && !result.Resolve.Committed, true)
	for _, decision := range takeMessages[*wire.Decide](h, 2) {
		requireEqual(t, "decided fingerprint", kv.Fingerprint(decision.Message.Fingerprint), key.fingerprint)
	}
}

func TestResolveAcrossTimelines(t *testing.T) {
	const lossyParent, losslessParent = 68, 69
	for _, test := range []struct {
		timeline uint64
		state    wire.TxnState
		code     pb.Error_Code
	}{
		{testTimeline, aborted, 0},
		{testTimeline, forgotten, pb.Error_OUTCOME_UNKNOWN},
		{losslessParent, aborted, 0},
		{lossyParent, committed, 0},
		{lossyParent, aborted, pb.Error_OUTCOME_UNKNOWN},
		{999, aborted, pb.Error_OUTCOME_UNKNOWN},
	} {
		h := newHarness(t, func(_ *Config, site *wire.SiteState) {
			site.Timelines = []*wire.Timeline{{Id: lossyParent}, {Id: losslessParent}, {Id: testTimeline, Lossless: true}}
		})
		key, request := h.newCommit(0)
		request.Commit.ReadPoint.Timeline = test.timeline
		result := h.submit(newResolve(request))
		h.deliverVote(key, 0, test.state, 9)
		h.answerEpochFetch()
		h.requireError(result, test.code, "")
		requireEqual(t, "permanent", result.GetError().GetPermanent(), test.code == pb.Error_OUTCOME_UNKNOWN)
		requireEqual(t, "committed", result.GetResolve().GetCommitted(), test.state == committed)
	}
}

func TestOldIDIsResolvedInsteadOfPrepared(t *testing.T) {
	h := newHarness(t)
	repeatedKey, repeated := h.newCommit(0)
	unusedKey, unused := h.newCommit(0)
	h.advance(timing.TransactionIDLifetime + 2*time.Second)
	repeatedResult, unusedResult := h.submit(repeated), h.submit(unused)
	takeMessages[*wire.Prepare](h, 0)
	h.deliverVote(repeatedKey, 0, committed, 9)
	h.deliverVote(unusedKey, 0, aborted, 0)
	requireEqual(t, "commit timestamp", repeatedResult.Commit.CommitTimestamp, 9)
	h.requireError(unusedResult, pb.Error_SNAPSHOT_EXPIRED, "too old")
}

func TestOnlyACallWithoutPreparesSaysSoOfAForgottenTransaction(t *testing.T) {
	h := newHarness(t)
	preparedKey, prepared := h.newCommit(0)
	expiredKey, expired := h.newCommit(0)
	preparedResult := h.submit(prepared)
	h.deliverVote(preparedKey, 0, forgotten, 0)
	h.advance(timing.TransactionIDLifetime + 2*time.Second)
	expiredResult := h.submit(expired)
	h.deliverVote(expiredKey, 0, forgotten, 0)
	h.answerEpochFetch()
	h.requireError(preparedResult, pb.Error_OUTCOME_UNKNOWN, "older than")
	h.requireError(expiredResult, pb.Error_OUTCOME_UNKNOWN, "older than")
	requireEqual(t, "not_prepared after a prepare", preparedResult.Error.NotPrepared, false)
	requireEqual(t, "not_prepared of an expired ID", expiredResult.Error.NotPrepared, true)
}

func TestIDOfEarlierTimelineIsResolvedInsteadOfPrepared(t *testing.T) {
	h := newHarness(t)
	key, request := h.newCommit(0)
	request.Commit.ReadPoint, h.site.EpochFloor = &pb.ReadPoint{Timeline: testTimeline}, uint64(key.id.Epoch())
	result := h.submit(request)
	takeMessages[*wire.Prepare](h, 0)
	h.deliverVote(key, 0, aborted, 0)
	h.requireError(result, pb.Error_SNAPSHOT_EXPIRED, "too old")
}

func TestIDThatAReplacedPrimaryMayCommitIsNotReportedAsAborted(t *testing.T) {
	h := newHarness(t, func(_ *Config, site *wire.SiteState) {
		site.Timelines = []*wire.Timeline{{Id: 50}, {Id: testTimeline}}
	})
	key, request := h.newCommit(0)
	request.Commit.ReadPoint, h.site.EpochFloor = &pb.ReadPoint{Timeline: 50}, uint64(key.id.Epoch())
	result := h.submit(request)
	h.deliverVote(key, 0, aborted, 0)
	h.requireError(result, pb.Error_SNAPSHOT_EXPIRED, "has been succeeded")
	requireEqual(t, "aborted", result.Error.Aborted, false)
}

func TestTimelineChangeLeavesOutcomeUnknown(t *testing.T) {
	h := newHarness(t)
	_, request := h.newCommit(0, 1)
	result := h.submit(request)
	h.site = &wire.SiteState{Site: "east", Mode: &wire.Mode{Version: 3, Role: wire.Role_ROLE_STANDBY, Timeline: testTimeline + 1}}
	h.deliver(1, h.site)
	h.requireError(result, pb.Error_OUTCOME_UNKNOWN, "changed")
	requireEqual(t, "epoch", h.gateway.GetEpoch(), 0)
}

// BenchmarkCommit covers NewCall, Submit and the votes of a three-shard commit, in batches of 100.
func BenchmarkCommit(b *testing.B) {
	h := newHarness(b)
	_, request := h.newCommit(0, 1, 2)
	request.Commit.TransactionId = nil
	sink := SinkFunc(func(response *pb.Response) { requireEqual(b, "error", response.Error, nil) })
	for count := 1; b.Loop(); count++ {
		h.gateway.Submit(h.gateway.NewCall(request, sink, CallOptions{}))
		if count%100 == 0 {
			h.gateway.Flush()
			h.answerEpochFetch()
			for _, sent := range actortest.Take[*wire.Prepare](h.env) {
				prepare := sent.Message
				h.gateway.Receive(2, newVote(getTransactionKey(prepare), prepare.Shard, prepared, 1))
			}
			h.env.Sent = h.env.Sent[:0]
		}
	}
}

// BenchmarkResolveOrphans resolves 50,000 two-shard transactions per iteration.
func BenchmarkResolveOrphans(b *testing.B) {
	h := newHarness(b)
	for b.Loop() {
		for number := range uint64(50_000) {
			h.gateway.Receive(1, newInDoubt(transactionKey{id: kv.NewTxnID(1, 0, number)}))
		}
		for _, sent := range h.env.Sent {
			query := sent.Message.(*wire.Query)
			h.gateway.Receive(2, newVote(transactionKey{id: query.TxnID()}, query.Shard, prepared, 1))
		}
		h.env.Sent = h.env.Sent[:0]
	}
}
