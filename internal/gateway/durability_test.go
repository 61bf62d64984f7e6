package gateway

import (
	"testing"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/version"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

const (
	standbyDurability = pb.Durability_DURABILITY_STANDBY
	primaryDurability = pb.Durability_DURABILITY_PRIMARY
)

// newHarnessWithStandby returns a harness whose standby has confirmed the current epoch.
func newHarnessWithStandby(t *testing.T) *harness {
	h := newHarness(t, withStandbySite)
	h.confirmTimestamp(uint64(h.epoch.Timestamp()))
	return h
}

func (h *harness) confirmTimestamp(timestamp uint64) {
	h.deliver(1, &wire.SiteProgress{Timeline: testTimeline, Cut: timestamp, VisibleCut: timestamp, LeaseEpoch: uint64(h.epoch)})
}

// getNextTimestamp returns a timestamp in the current epoch that the standby has not confirmed.
func (h *harness) getNextTimestamp() uint64 { return uint64(h.epoch.Timestamp()) + 1 }

func (h *harness) changeLimit(limit wire.LimitState, limitReturn *wire.LimitReturn) {
	h.site = h.site.CloneVT()
	h.site.LimitState, h.site.LimitReturn = limit, limitReturn
}

// deliverDurableVote delivers a vote of a leader whose only durable prefix is the key of durableShard.
func (h *harness) deliverDurableVote(key transactionKey, shard uint32, state wire.TxnState, timestamp uint64, durableShard kv.ShardID) {
	vote := newVote(key, shard, state, timestamp)
	vote.DurablePrefixes = [][]byte{findKey(durableShard)}
	h.deliver(2, vote)
}

// startDurableCommit returns the reply to a decided commit that has asked for the standby, and its commit timestamp.
func (h *harness) startDurableCommit() (*reply, uint64) {
	key, request := h.newCommit(0)
	request.Commit.Durability = standbyDurability
	result := h.submit(request)
	h.deliverVote(key, 0, committed, h.getNextTimestamp())
	return result, h.getNextTimestamp()
}

// requireWait checks that result arrives exactly when the standby confirms timestamp.
func (h *harness) requireWait(result *reply, timestamp uint64) {
	h.Helper()
	h.confirmTimestamp(timestamp - 1)
	h.requirePending(result)
	h.confirmTimestamp(timestamp)
	requireEqual(h, "is answered", result.Response != nil, true)
}

func TestDurableCommitWaitsAfterItsDecision(t *testing.T) {
	h := newHarnessWithStandby(t)
	key, request := h.newCommit(0, 1)
	request.Commit.Durability = standbyDurability
	result := h.submit(request)
	h.deliverVote(key, 0, prepared, h.getNextTimestamp())
	h.deliverVote(key, 1, prepared, h.getNextTimestamp()+5)
	takeMessages[*wire.Decide](h, 2)
	h.requireWait(result, h.getNextTimestamp()+5)
	requireEqual(t, "durability", result.Commit.GetDurability(), standbyDurability)
}

func TestCommitWaitsOnlyForItsOwnDurablePrefix(t *testing.T) {
	h := newHarnessWithStandby(t)
	key, request := h.newCommit(0)
	result := h.submit(request)
	h.deliverDurableVote(key, 0, committed, h.getNextTimestamp(), 1)
	requireEqual(t, "commit timestamp", result.GetCommit().GetCommitTimestamp(), h.getNextTimestamp())
	requireEqual(t, "durability", result.Commit.Durability, pb.Durability_DURABILITY_UNSPECIFIED)

	// One shard reports the commit, and the durable key is on the other.
	key, request = h.newCommit(0, 1)
	result = h.submit(request)
	h.deliverDurableVote(key, 0, committed, h.getNextTimestamp(), 1)
	h.requireWait(result, h.getNextTimestamp())
	requireEqual(t, "durability", result.Commit.GetDurability(), standbyDurability)
}

func TestDurableCommitReportsNoVotes(t *testing.T) {
	h := newHarnessWithStandby(t)
	key, request := h.newCommit(0, 1)
	request.Commit.VoteShards = []uint32{0}
	result := h.submit(request)
	h.deliverDurableVote(key, 0, prepared, h.getNextTimestamp(), 0)
	h.deliverVote(key, 1, prepared, h.getNextTimestamp())
	h.requireWait(result, h.getNextTimestamp())
	requireEqual(t, "commit timestamp", result.Commit.GetCommitTimestamp(), h.getNextTimestamp())
}

func TestResolveWaitsForStandby(t *testing.T) {
	for name, test := range map[string]struct {
		requested, expected pb.Durability
		durableShard        kv.ShardID
	}{
		"by request": {standbyDurability, standbyDurability, 2}, "by policy": {0, standbyDurability, 1}, "other prefix": {0, 0, 2},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarnessWithStandby(t)
			key, request := h.newCommit(0, 1)
			request.Commit.Durability = test.requested
			result := h.submit(newResolve(request))
			h.deliverDurableVote(key, 0, committed, h.getNextTimestamp(), test.durableShard)
			if test.expected != 0 {
				h.requireWait(result, h.getNextTimestamp())
			}
			requireEqual(t, "committed", result.GetResolve().GetCommitted(), true)
			requireEqual(t, "durability", result.Resolve.Durability, test.expected)
		})
	}
}

func TestResolveOfAnInvalidRequestSurvivesADurablePrefix(t *testing.T) {
	h := newHarnessWithStandby(t)
	_, request := h.newCommit(0)
	request.Commit.Mutations[0].Amount = 1
	result := h.submit(newResolve(request))
	query := takeMessages[*wire.Query](h, 1)[0].Message
	h.deliverDurableVote(transactionKey{query.TxnID(), kv.Fingerprint(query.Fingerprint)}, 0, aborted, 0, 0)
	requireEqual(t, "the response is a resolution", result.GetResolve() != nil, true)
	requireEqual(t, "committed", result.Resolve.Committed, false)
}

func TestRepeatableCommitReportsDurabilityOfResolution(t *testing.T) {
	h := newHarnessWithStandby(t)
	key, request := h.newCommit(0)
	request.Commit.Repeatable = true
	h.deliver(2, &wire.Leaders{Shards: []uint32{0}, Terms: []uint64{1}, WriteFailure: wire.Failure_FAILURE_LOW_DISK_SPACE})
	result := h.submit(request)
	takeMessages[*wire.Query](h, 1)
	timestamp := h.getNextTimestamp()
	h.deliverDurableVote(key, 0, committed, timestamp, 0)
	h.advance(timing.TickInterval)
	h.requirePending(result)
	h.confirmTimestamp(timestamp)
	h.advance(timing.TickInterval)
	requireEqual(t, "durability", result.GetCommit().GetDurability(), standbyDurability)
}

func TestFailedConditionWaitsForStandby(t *testing.T) {
	h := newHarnessWithStandby(t)
	_, request := h.newCommit(0)
	request.Commit.Conditions = []*pb.Condition{{Kind: pb.Condition_ABSENT, Key: findKey(0)}}
	result := h.submit(request)
	vote := newVote(getTransactionKey(takeMessages[*wire.Prepare](h, 1)[0].Message), 0, aborted, h.getNextTimestamp())
	vote.Failure, vote.Key, vote.DurablePrefixes = wire.Failure_FAILURE_CONDITION, findKey(0), [][]byte{findKey(0)}
	h.deliver(2, vote)
	h.requireWait(result, h.getNextTimestamp())
	h.requireError(result, pb.Error_CONDITION_FAILED, "")
}

func TestImmutableRowErrorWaitsForStandby(t *testing.T) {
	h := newHarnessWithStandby(t)
	_, request := h.newCommit(0)
	result := h.submit(request)
	vote := newVote(getTransactionKey(takeMessages[*wire.Prepare](h, 1)[0].Message), 0, aborted, h.getNextTimestamp())
	vote.Failure, vote.Key, vote.DurablePrefixes = wire.Failure_FAILURE_IMMUTABLE, findKey(0), [][]byte{findKey(0)}
	h.deliver(2, vote)
	h.requireWait(result, h.getNextTimestamp())
	h.requireError(result, pb.Error_PERMISSION_DENIED, "immutable")
}

func TestEmptyDurableCommitWaitsForEarlierCommits(t *testing.T) {
	h := newHarnessWithStandby(t)
	result := h.submit(&pb.Request{Commit: &pb.CommitRequest{Durability: standbyDurability}})
	h.requireWait(result, uint64(h.epoch.Timestamp()))
	requireEqual(t, "durability", result.Commit.GetDurability(), standbyDurability)
}

// answerReadWithUnconfirmedRow answers the only read in flight, and returns the version of its row.
func (h *harness) answerReadWithUnconfirmedRow() uint64 {
	read, version := takeMessages[*wire.Read](h, 1)[0].Message, uint64(h.epoch.Timestamp())
	h.deliver(2, &wire.ReadResult{Shard: read.Shard, RequestId: read.RequestId, Values: []*pb.Value{{Found: true, Version: version}}, UnconfirmedTimestamp: version})
	return version
}

func TestReadWaitsForUnconfirmedRowUnlessDeferred(t *testing.T) {
	h := newHarnessWithStandby(t)
	result := h.submit(&pb.Request{Get: &pb.GetRequest{Keys: [][]byte{findKey(0)}}})
	h.requireWait(result, h.answerReadWithUnconfirmedRow())
	requireEqual(t, "has unconfirmed rows after the wait", result.Get.HasUnconfirmedRows, false)

	result = h.submit(&pb.Request{Get: &pb.GetRequest{Keys: [][]byte{findKey(0)}, DefersStandbyWait: true}})
	h.answerReadWithUnconfirmedRow()
	requireEqual(t, "has unconfirmed rows", result.GetGet().GetHasUnconfirmedRows(), true)
}

func TestBypassLeavesUnconfirmedReadToGateway(t *testing.T) {
	h, request := newBypassHarness(t), newBypassRequest()
	request.Get.DefersStandbyWait = true
	result, sink := h.newReply()
	h.gateway.Bypass.StartReads([]*wire.Read{h.gateway.Bypass.PlanRead(request, sink, &CallOptions{ArrivalTime: h.env.Now()})})
	for range 2 {
		unconfirmed := newDirectResult(takeMessages[*wire.Read](h, 1)[0].Message, (h.epoch + 5).Timestamp())
		unconfirmed.UnconfirmedTimestamp = unconfirmed.Timestamp
		requireEqual(t, "FinishRead", h.gateway.Bypass.FinishRead(unconfirmed, h.env.Now()), false)
		h.deliver(1, unconfirmed)
	}
	requireEqual(t, "has unconfirmed rows", result.GetGet().GetHasUnconfirmedRows(), true)
}

func TestInternalCallsWaitOnlyForCommits(t *testing.T) {
	h := newHarnessWithStandby(t)
	submitInternal := func(request *pb.Request, ignoresLag bool) *reply {
		result, sink := h.newReply()
		h.gateway.Submit(h.gateway.NewCall(request, sink, CallOptions{Internal: true, IgnoresLag: ignoresLag}))
		h.env.Flush(h.gateway)
		h.answerEpochFetch()
		return result
	}
	result := submitInternal(&pb.Request{Get: &pb.GetRequest{Keys: [][]byte{findKey(0)}}}, false)
	h.answerReadWithUnconfirmedRow()
	requireEqual(t, "value count", len(result.GetGet().GetValues()), 1)
	for _, ignoresLag := range []bool{true, false} {
		key, request := h.newCommit(0)
		result = submitInternal(request, ignoresLag)
		h.deliverDurableVote(key, 0, committed, h.getNextTimestamp(), 0)
		requireEqual(t, "is answered", result.Response != nil, ignoresLag)
	}
}

func TestDurableCommitTimesOutAsUnknown(t *testing.T) {
	h := newHarnessWithStandby(t)
	result, _ := h.startDurableCommit()
	h.advance(timing.GatewayCallTimeout + timing.TickInterval)
	h.requireError(result, pb.Error_OUTCOME_UNKNOWN, "the standby")
	requireEqual(t, "has a commit response", result.Commit != nil, false)
}

func TestWaiverCoversOnlyItsEpochs(t *testing.T) {
	h := newHarnessWithStandby(t)
	result, _ := h.startDurableCommit()
	h.changeLimit(wire.LimitState_LIMIT_CATCHING_UP, nil)
	h.deliver(1, h.site)
	h.requirePending(result)
	h.answerEpochFetch()
	requireEqual(t, "durability under a lifted limit", result.GetCommit().GetDurability(), primaryDurability)

	// The sequencer ends the waiver, and the gateway does not get that state.
	h.changeLimit(wire.LimitState_LIMIT_CATCHING_UP, &wire.LimitReturn{})
	result, timestamp := h.startDurableCommit()
	h.advance(5 * timing.TickInterval)
	h.requireWait(result, timestamp)
	requireEqual(t, "durability after the waiver", result.Commit.GetDurability(), standbyDurability)
}

func TestSingleSiteReportsPrimaryDurability(t *testing.T) {
	h := newHarness(t)
	h.deliver(1, &wire.SiteProgress{Timeline: testTimeline, Watermark: uint64(kv.MaxTimestamp)})
	result, _ := h.startDurableCommit()
	requireEqual(t, "durability", result.GetCommit().GetDurability(), primaryDurability)
}

func TestDurabilityNeedsVersion6(t *testing.T) {
	h := newHarness(t, func(_ *Config, site *wire.SiteState) { site.DeploymentVersion = uint32(version.V5) })
	_, request := h.newCommit(0)
	request.Commit.Durability = standbyDurability
	h.requireError(h.submit(request), pb.Error_INVALID_ARGUMENT, "deployment version 6")
	request.Commit.Durability = primaryDurability
	h.requireError(h.submit(request), pb.Error_INVALID_ARGUMENT, "expected DURABILITY_STANDBY")
}
