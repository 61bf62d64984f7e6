package gateway

import (
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/actor/actortest"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

func TestIDsFromBeginDoNotFollowFromEarlierOnes(t *testing.T) {
	const idCount = 100
	h, differences, previous := newHarness(t), map[uint32]bool{}, uint32(0)
	for range idCount {
		sequence := binary.BigEndian.Uint32(h.submit(&pb.Request{Begin: &pb.BeginRequest{}}).Begin.TransactionId[kv.TxnIDBytes-4:])
		differences[sequence-previous], previous = true, sequence
	}
	require.Len(t, differences, idCount)
}

func TestSequencesOfOneEpochAreUniqueAcrossNodes(t *testing.T) {
	const nodeCount, sequenceCount = 3, 50_000
	env, sequences := actortest.NewEnv(1), map[uint32]bool{}
	for node := range kv.NodeID(nodeCount) {
		generator := sequenceGenerator{env: env, node: node + 1}
		for range sequenceCount {
			sequences[generator.generateSequence(100)] = true
		}
	}
	require.Equal(t, nodeCount*sequenceCount, len(sequences))
}
