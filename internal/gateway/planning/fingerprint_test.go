package planning

import (
	"bytes"
	"encoding/binary"
	"testing"

	"github.com/cespare/xxhash/v2"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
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
	require.Equal(t, ComputeFingerprint(newRequestWithAllFields()), ComputeFingerprint(request), "with another timeline, priority and lock owner")
	require.Equal(t, kv.Fingerprint(0x6c9875793875209a), ComputeFingerprint(request))
}

func TestFingerprintCoversEveryFieldWithAnEffect(t *testing.T) {
	type request = pb.CommitRequest
	deleteRange := func(deleted *pb.KeyRange) func(*request) {
		return func(r *request) { r.Mutations[0] = &pb.Mutation{Kind: pb.Mutation_DELETE_RANGE, Range: deleted} }
	}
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
		"deleted start":     deleteRange(&pb.KeyRange{Start: []byte("a")}),
		"deleted end":       deleteRange(&pb.KeyRange{End: []byte("a")}),
		"deleted shard":     deleteRange(&pb.KeyRange{End: []byte("a"), Shard: new(uint32(0))}),
		"mutation order":    func(r *request) { r.Mutations[0], r.Mutations[1] = r.Mutations[1], r.Mutations[0] },
		"mutation count":    func(r *request) { r.Mutations = r.Mutations[:1] },
	} {
		changed := newRequestWithAllFields()
		change(changed)
		fingerprint := ComputeFingerprint(changed)
		if other, exists := names[fingerprint]; exists {
			t.Errorf("changing %s and changing %s give the same fingerprint", name, other)
		}
		names[fingerprint] = name
	}
}

func TestFingerprintDoesNotDependOnTheHashersBuffer(t *testing.T) {
	rapid.Check(t, func(generator *rapid.T) {
		request := &pb.CommitRequest{}
		encoded := make([]byte, 5)
		for _, valueBytes := range rapid.SliceOf(rapid.IntRange(0, 3*len(fieldHasher{}.buffer)/2)).Draw(generator, "value sizes") {
			value := bytes.Repeat([]byte{byte(valueBytes)}, valueBytes)
			request.Mutations = append(request.Mutations, &pb.Mutation{Kind: pb.Mutation_PUT, Key: []byte("k"), Value: value})
			encoded = binary.AppendUvarint(append(encoded, byte(pb.Mutation_PUT), 0, 0, 0, 0, 0, 1), uint64(valueBytes))
			encoded = append(append(encoded, 'k'), value...)
		}
		require.Equal(generator, kv.Fingerprint(xxhash.Sum64(encoded)), ComputeFingerprint(request))
	})
}
