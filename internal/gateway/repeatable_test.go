package gateway

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/actor/actortest"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/gateway/planning"
)

func (h *harness) newRepeatableCommit() (transactionKey, *pb.Request) {
	key, request := h.newCommit(0)
	request.Id, request.Commit.Repeatable = 7, true
	return key, request
}

func TestRepeatableCommitOfEarlierTimelineGetsFinalAnswer(t *testing.T) {
	const lossyParent, losslessParent = 50, 60
	success := &pb.Response{Id: 7, Commit: &pb.CommitResponse{CommitTimestamp: 9}}
	abort := &pb.Response{Id: 7, Error: &pb.Error{Code: pb.Error_SNAPSHOT_EXPIRED, Aborted: true}}
	unknown := &pb.Response{Id: 7, Error: &pb.Error{Code: pb.Error_OUTCOME_UNKNOWN, Permanent: true}}
	for _, test := range []struct {
		timeline uint64
		state    wire.TxnState
		expected *pb.Response
	}{
		{losslessParent, committed, success},
		{losslessParent, aborted, abort},
		{losslessParent, forgotten, unknown},
		{lossyParent, committed, success},
		{lossyParent, aborted, unknown},
		{999, committed, unknown},
	} {
		h := newHarness(t, func(_ *Config, site *wire.SiteState) {
			site.Timelines = []*wire.Timeline{{Id: lossyParent}, {Id: losslessParent}, {Id: testTimeline, Lossless: true}}
		})
		key, request := h.newRepeatableCommit()
		request.Commit.ReadPoint.Timeline, h.site.EpochFloor = test.timeline, uint64(key.id.Epoch())
		result := h.submit(request)
		takeMessages[*wire.Prepare](h, 0)
		for len(actortest.Take[*wire.Query](h.env)) > 0 {
			h.deliverVote(key, 0, test.state, 9)
		}
		h.answerEpochFetch()
		actual := result.CloneVT()
		if actual.GetError() != nil {
			actual.Error.Message = ""
		}
		if !proto.Equal(actual, test.expected) {
			t.Errorf("timeline %d with the state %v gave {%v}, expected {%v}", test.timeline, test.state, result.Response, test.expected)
		}
	}
}

func TestRepeatableCommitReportsVerdictOfShard(t *testing.T) {
	h := newHarness(t, func(_ *Config, site *wire.SiteState) { site.Timelines = []*wire.Timeline{{Id: 50}, {Id: testTimeline}} })
	key, request := h.newRepeatableCommit()
	key.id = kv.NewTaggedTxnID(key.id.Epoch(), testTimeline, 1)
	request.Commit.TransactionId, request.Commit.ReadPoint = key.id.Append(nil), nil
	result := h.submit(request)
	h.deliverRefusal(key, 0, wire.Failure_FAILURE_CONDITION, []byte("key"))
	h.requireError(result, pb.Error_CONDITION_FAILED, "condition")
	requireEqual(t, "aborted", result.Error.Aborted, true)
	takeMessages[*wire.Query](h, 0)
}

func TestRepeatableCommitAtOverloadedNodeIsToBeResent(t *testing.T) {
	h := newHarness(t, func(config *Config, _ *wire.SiteState) { config.MaxInFlightCalls = 4 })
	var result *reply
	for range 5 {
		_, request := h.newRepeatableCommit()
		result = h.submit(request)
	}
	h.requireError(result, pb.Error_OUTCOME_UNKNOWN, "")
	requireEqual(t, "node_overloaded, aborted and permanent", [3]bool{result.Error.NodeOverloaded, result.Error.Aborted, result.Error.Permanent}, [3]bool{true})
	takeMessages[*wire.Query](h, 0)
}

func TestRepeatableCommitNeedsTransactionID(t *testing.T) {
	h := newHarness(t)
	_, request := h.newRepeatableCommit()
	request.Commit.TransactionId = nil
	result := h.submit(request)
	h.requireError(result, pb.Error_INVALID_ARGUMENT, "needs transaction_id")
	requireEqual(t, "aborted", result.Error.Aborted, true)
}

func TestRepeatableCommitWithoutKeysGetsFinalAnswerAfterSwitchover(t *testing.T) {
	const parent = 50
	h := newHarness(t, func(_ *Config, site *wire.SiteState) {
		site.Timelines = []*wire.Timeline{{Id: parent}, {Id: testTimeline, Lossless: true}}
	})
	_, request := h.newRepeatableCommit()
	request.Commit.Mutations, request.Commit.ReadPoint.Timeline = nil, parent
	result := h.submit(request)
	h.requireError(result, pb.Error_SNAPSHOT_EXPIRED, "has been succeeded")
	requireEqual(t, "aborted", result.Error.Aborted, true)
}

func TestRepeatIsAcknowledgedOnlyUnderLease(t *testing.T) {
	h := newHarness(t, withStandbySite)
	key, request := h.newRepeatableCommit()
	h.isStandbySilent = true
	h.advance(timing.DefaultLagLimit + timing.LeaseWaitTimeout)
	// The lag is low, so only the lease can prevent the acknowledgment.
	h.deliver(1, &wire.SiteProgress{Timeline: testTimeline, VisibleCut: uint64(h.epoch.Timestamp())})
	result := h.submit(request)
	h.deliverVote(key, 0, committed, 9)
	h.answerEpochFetch()
	h.requireError(result, pb.Error_OUTCOME_UNKNOWN, "has no read lease")
	requireEqual(t, "aborted and permanent", [2]bool{result.Error.Aborted, result.Error.Permanent}, [2]bool{})

	result = h.submit(newResolve(request))
	h.deliverVote(key, 0, committed, 9)
	requireEqual(t, "Resolve reports the commit", result.GetResolve().GetCommitted(), true)
}

// The lag passes the limit between the resolution and the Begin that follows it.
func TestRepeatIsAcknowledgedOnlyWithinLagLimit(t *testing.T) {
	h := newHarness(t, withStandbySite)
	key, request := h.newRepeatableCommit()
	h.confirmNewestEpoch()
	h.advance(timing.DefaultLagLimit - 200*time.Millisecond)
	result := h.submit(request)
	h.deliverVote(key, 0, committed, uint64(h.epoch.Timestamp()))
	h.requirePending(result)
	h.env.Advance(h.gateway, 300*time.Millisecond)
	h.answerEpochFetch()
	h.requireError(result, pb.Error_OUTCOME_UNKNOWN, "the standby's lag is")
}

// This gateway has not learned of the fence yet.
func TestRepeatIsNotAcknowledgedAfterFence(t *testing.T) {
	for _, idAge := range []time.Duration{0, 2 * timing.TransactionIDLifetime} {
		h := newHarness(t)
		key, request := h.newRepeatableCommit()
		request.Commit.ReadPoint.Timestamp, request.Commit.ReadKeys = uint64(h.epoch.Timestamp()), [][]byte{findKey(0)}
		key.fingerprint = planning.ComputeFingerprint(request.Commit)
		h.advance(idAge)
		h.isSequencerFenced = true
		result := h.submit(request)
		if len(actortest.Take[*wire.Prepare](h.env)) > 0 {
			refusal := newVote(key, 0, wire.TxnState_TXN_STATE_UNKNOWN, 0)
			refusal.Failure = wire.Failure_FAILURE_WRONG_MODE
			h.deliver(2, refusal)
		}
		h.deliverVote(key, 0, committed, 9)
		h.answerEpochFetch()
		h.requireError(result, pb.Error_OUTCOME_UNKNOWN, "has been fenced")
	}
}
