package gateway

import (
	"slices"
	"testing"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

func TestOnlyLatePreparesWaitForFreshEpoch(t *testing.T) {
	for name, test := range map[string]struct {
		modify    func(*harness, *pb.CommitRequest)
		lateShard uint32
	}{
		"blind writes": {func(*harness, *pb.CommitRequest) {}, 0},
		"local leader": {func(h *harness, _ *pb.CommitRequest) {
			h.deliver(1, &wire.Leaders{Shards: []uint32{2}, Terms: []uint64{2}})
		}, 0},
		"first mutation": {func(_ *harness, commit *pb.CommitRequest) { slices.Reverse(commit.Mutations) }, 2},
		"condition": {func(_ *harness, commit *pb.CommitRequest) {
			commit.Conditions = []*pb.Condition{{Kind: pb.Condition_ABSENT, Key: findKey(1)}}
		}, 1},
		"bound": {func(_ *harness, commit *pb.CommitRequest) {
			commit.Mutations[2] = &pb.Mutation{Kind: pb.Mutation_ADD, Key: findKey(2), Minimum: new(int64(0))}
		}, 2},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t)
			_, request := h.newCommit(0, 1, 2)
			test.modify(h, request.Commit)
			h.submitWithoutEpoch(request)
			early := takeMessages[*wire.Prepare](h, 2)[0].Message
			h.answerEpochFetch()
			late := takeMessages[*wire.Prepare](h, 1)[0].Message
			requireEqual(t, "late shard", late.Shard, test.lateShard)
			requireEqual(t, "StartTimestamp", late.StartTimestamp, uint64(h.epoch.Timestamp()))
			requireEqual(t, "Priority", late.Priority, early.Priority)
		})
	}
}

func TestNoEarlyPrepareWhileSequencerIsSilent(t *testing.T) {
	h := newHarness(t)
	h.submitWithoutEpoch(newBoundGet())
	h.env.Advance(h.gateway, 2*timing.TickInterval)
	_, request := h.newCommit(0, 1)
	h.submitWithoutEpoch(request)
	takeMessages[*wire.Prepare](h, 0)
}

func TestAbortedCommitSendsNoLatePrepare(t *testing.T) {
	h := newHarness(t)
	key, request := h.newCommit(0, 1)
	result := h.submitWithoutEpoch(request)
	takeMessages[*wire.Prepare](h, 1)
	h.deliverVote(key, 1, aborted, 0)
	h.answerEpochFetch()
	takeMessages[*wire.Prepare](h, 0)
	h.requireError(result, pb.Error_CONFLICT, "")
}
