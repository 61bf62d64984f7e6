package gateway

import (
	"testing"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// newCommitWithoutTimeline returns a repeatable commit on shard 0 that has only id to identify its timeline.
func (h *harness) newCommitWithoutTimeline(id []byte) *pb.Request {
	_, request := h.newCommit(0)
	request.Commit.TransactionId, request.Commit.ReadPoint, request.Commit.Repeatable = id, nil, true
	return request
}

func TestIDFromBeginNeedsNoTimeline(t *testing.T) {
	h := newHarness(t)
	begin := h.submit(&pb.Request{Begin: &pb.BeginRequest{}}).Begin
	h.requirePending(h.submit(h.newCommitWithoutTimeline(begin.TransactionId)))
	takeMessages[*wire.Prepare](h, 1)
}

func TestOtherIDWithoutTimelineIsRefused(t *testing.T) {
	h := newHarness(t)
	commit := h.newCommitWithoutTimeline(kv.NewTxnID(h.epoch, 0, 1).Append(nil))
	for _, request := range []*pb.Request{commit, newResolve(commit)} {
		result := h.submit(request)
		h.requireError(result, pb.Error_INVALID_ARGUMENT, "needs read_point.timeline")
		requireEqual(t, "permanent and aborted", [2]bool{result.Error.Permanent, result.Error.Aborted}, [2]bool{true, false})
	}
	takeMessages[*wire.Prepare](h, 0)
	takeMessages[*wire.Query](h, 0)
}

func TestIDOfUnknownTimelineHasPermanentlyUnknownOutcome(t *testing.T) {
	h := newHarness(t)
	commit := h.newCommitWithoutTimeline(kv.NewTaggedTxnID(h.epoch, testTimeline+1, 1).Append(nil))
	for _, request := range []*pb.Request{commit, newResolve(commit)} {
		result := h.submitWithoutEpoch(request)
		// The node may only be behind the sequencer.
		h.requirePending(result)
		h.answerEpochFetch()
		h.requireError(result, pb.Error_OUTCOME_UNKNOWN, "not in the site's history")
		requireEqual(t, "permanent", result.Error.Permanent, true)
	}
	takeMessages[*wire.Prepare](h, 0)
}
