package gateway

import (
	"testing"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

func newRequestWithAllFields() *pb.CommitRequest {
	return &pb.CommitRequest{
		ReadPoint:  &pb.ReadPoint{Timestamp: 1 << 20, Timeline: 1, Binding: &pb.LeaderBinding{LeaderToken: 2}},
		ReadKeys:   [][]byte{[]byte("a"), []byte("bc")},
		ReadRanges: []*pb.KeyRange{{Start: []byte("d"), End: []byte("e")}},
		Conditions: []*pb.Condition{{Kind: pb.Condition_VALUE_EQUALS, Key: []byte("f"), Value: []byte("g")}},
		Mutations:  []*pb.Mutation{{Kind: pb.Mutation_PUT, Key: []byte("h"), Value: []byte("ij")}, {Kind: pb.Mutation_ADD, Key: []byte("k"), Amount: 3}},
	}
}

// Stored fingerprints must match the requests that a later version receives.
func TestFingerprintIsStable(t *testing.T) {
	request := newRequestWithAllFields()
	request.ReadPoint.Timeline, request.Priority, request.LockOwner = 4, 5, 6
	requireEqual(t, "fingerprint with another timeline, priority and lock owner", computeFingerprint(request), computeFingerprint(newRequestWithAllFields()))
	requireEqual(t, "fingerprint", computeFingerprint(request), 0x6c9875793875209a)
}

func TestFingerprintCoversEveryFieldWithAnEffect(t *testing.T) {
	type request = pb.CommitRequest
	names := map[kv.Fingerprint]string{}
	for name, change := range map[string]func(*request){
		"nothing":           func(*request) {},
		"timestamp":         func(r *request) { r.ReadPoint.Timestamp++ },
		"binding":           func(r *request) { r.ReadPoint.Binding = nil },
		"read key boundary": func(r *request) { r.ReadKeys = [][]byte{[]byte("ab"), []byte("c")} },
		"range start":       func(r *request) { r.ReadRanges[0].Start = nil },
		"range end":         func(r *request) { r.ReadRanges[0].End = nil },
		"range shard 0":     func(r *request) { r.ReadRanges[0].Shard = new(uint32(0)) },
		"range shard 1":     func(r *request) { r.ReadRanges[0].Shard = new(uint32(1)) },
		"condition kind":    func(r *request) { r.Conditions[0].Kind = pb.Condition_ABSENT },
		"condition key":     func(r *request) { r.Conditions[0].Key = []byte("x") },
		"condition value":   func(r *request) { r.Conditions[0].Value = nil },
		"condition version": func(r *request) { r.Conditions[0].Version++ },
		"mutation kind":     func(r *request) { r.Mutations[0].Kind = pb.Mutation_DELETE },
		"mutation key":      func(r *request) { r.Mutations[0].Key = []byte("x") },
		"mutation value":    func(r *request) { r.Mutations[0].Value = []byte("ix") },
		"value boundary":    func(r *request) { r.Mutations[0].Key, r.Mutations[0].Value = []byte("hi"), []byte("j") },
		"amount":            func(r *request) { r.Mutations[1].Amount++ },
		"minimum 0":         func(r *request) { r.Mutations[1].Minimum = new(int64(0)) },
		"minimum 1":         func(r *request) { r.Mutations[1].Minimum = new(int64(1)) },
		"maximum 0":         func(r *request) { r.Mutations[1].Maximum = new(int64(0)) },
		"maximum 1":         func(r *request) { r.Mutations[1].Maximum = new(int64(1)) },
		"mutation order":    func(r *request) { r.Mutations[0], r.Mutations[1] = r.Mutations[1], r.Mutations[0] },
		"mutation count":    func(r *request) { r.Mutations = r.Mutations[:1] },
	} {
		changed := newRequestWithAllFields()
		change(changed)
		fingerprint := computeFingerprint(changed)
		if other, exists := names[fingerprint]; exists {
			t.Errorf("changing %s and changing %s give the same fingerprint", name, other)
		}
		names[fingerprint] = name
	}
}

func TestRequestsWithOneIDAreSeparateTransactions(t *testing.T) {
	h := newHarness(t)
	firstKey, first := h.newCommit(0, 1)
	second := first.CloneVT()
	second.Commit.Mutations[1].Value = []byte("other")
	secondKey := transactionKey{firstKey.id, computeFingerprint(second.Commit)}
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
		computeFingerprint(request.Commit)
	}
}
