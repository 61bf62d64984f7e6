package adminclient

import (
	"strings"
	"testing"

	"github.com/jinhai-freight/plimsoll/api/plimsollv1"
)

func TestVerificationFailsOnAnyDifferenceOrAbsence(t *testing.T) {
	for expectedProblem, edit := range map[string]func(digests []*plimsollv1.ReplicaDigest){
		"":                        func([]*plimsollv1.ReplicaDigest) {},
		"shard 0 differs":         func(digests []*plimsollv1.ReplicaDigest) { digests[2].Digest = []byte("c") },
		"node 4 has no digest":    func(digests []*plimsollv1.ReplicaDigest) { digests[2].Failure = "the node is down" },
		"only 1 of 2 shards have": func(digests []*plimsollv1.ReplicaDigest) { digests[1] = digests[0] },
	} {
		digests := []*plimsollv1.ReplicaDigest{
			{Shard: 0, Node: 1, Digest: []byte("a")}, {Shard: 1, Node: 1, Digest: []byte("b")}, {Shard: 0, Node: 4, Digest: []byte("a")},
		}
		edit(digests)
		result := &Verification{ShardCount: 2}
		result.compareDigests(digests)
		if result.IsVerified != (expectedProblem == "") || !strings.Contains(strings.Join(result.Problems, ""), expectedProblem) {
			t.Errorf("verified is %v with problems %q, expected %q", result.IsVerified, result.Problems, expectedProblem)
		}
	}
}
