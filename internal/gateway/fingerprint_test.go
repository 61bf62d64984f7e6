package gateway

import (
	"testing"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/gateway/planning"
)

func TestRequestsWithOneIDAreSeparateTransactions(t *testing.T) {
	h := newHarness(t)
	firstKey, first := h.newCommit(0, 1)
	second := first.CloneVT()
	second.Commit.Mutations[1].Value = []byte("other")
	secondKey := transactionKey{firstKey.id, planning.ComputeFingerprint(second.Commit)}
	firstResult, repeatedResult := h.submit(first), h.submit(first.CloneVT())
	secondResult, resolveResult := h.submit(second), h.submit(newResolve(second))
	takeMessages[*wire.Prepare](h, 4)

	h.deliverVote(firstKey, 0, prepared, 9)
	h.deliverVote(firstKey, 1, prepared, 9)
	requireEqual(t, "commit timestamp", firstResult.GetCommit().GetCommitTimestamp(), 9)
	requireEqual(t, "commit timestamp of the repeated request", repeatedResult.GetCommit().GetCommitTimestamp(), 9)
	h.requirePending(secondResult)
	takeMessages[*wire.Decide](h, 2)

	h.deliverRefusal(secondKey, 0, wire.Failure_FAILURE_ID_IN_USE, nil)
	h.requireError(secondResult, pb.Error_INVALID_ARGUMENT, "in use by a different request")
	h.requireError(resolveResult, pb.Error_INVALID_ARGUMENT, "exactly as it was sent")
	abort := takeMessages[*wire.Decide](h, 1)[0].Message
	requireEqual(t, "aborted fingerprint", kv.Fingerprint(abort.Fingerprint), secondKey.fingerprint)
}

func TestVoteOfAnotherTimelineIsIgnored(t *testing.T) {
	h := newHarness(t)
	key, request := h.newCommit(0)
	result := h.submit(request)
	vote := newVote(key, 0, committed, 9)
	vote.Timeline++
	h.deliver(2, vote)
	h.requirePending(result)
}

// BenchmarkFingerprint hashes a request with one read key, three 256-byte values and an Add.
func BenchmarkFingerprint(b *testing.B) {
	_, request := newHarness(b).newCommit(0, 1, 2)
	request.Commit.ReadKeys = [][]byte{findKey(0)}
	request.Commit.Mutations = append(request.Commit.Mutations, &pb.Mutation{Kind: pb.Mutation_ADD, Key: findKey(3), Amount: -500})
	b.ReportAllocs()
	for b.Loop() {
		planning.ComputeFingerprint(request.Commit)
	}
}
