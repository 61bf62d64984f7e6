package shard

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

func TestDependencySaysWhetherAllReadKeysAreWritten(t *testing.T) {
	written, other := [][]byte{[]byte("written")}, [][]byte{[]byte("other")}
	manyWritten := slices.Repeat(written, maxLinearSearchCount+1)
	for index, test := range []struct {
		request  *wire.Prepare
		expected kv.Dependency
	}{
		{&wire.Prepare{}, kv.Unconditional},
		{&wire.Prepare{ReadKeys: written, Conditions: []*pb.Condition{{Key: written[0]}}}, kv.ConditionalOnWrittenKeys},
		{&wire.Prepare{CheckedKeys: written}, kv.ConditionalOnWrittenKeys},
		{&wire.Prepare{ReadKeys: manyWritten}, kv.ConditionalOnWrittenKeys},
		{&wire.Prepare{ReadKeys: slices.Concat(written, other)}, kv.Conditional},
		{&wire.Prepare{ReadKeys: slices.Concat(manyWritten, other)}, kv.Conditional},
		{&wire.Prepare{Conditions: []*pb.Condition{{Key: other[0]}}}, kv.Conditional},
		{&wire.Prepare{ReadRanges: []*pb.KeyRange{{Start: written[0]}}}, kv.Conditional},
	} {
		test.request.Mutations = kv.Mutations(nil).Append(kv.Mutation{Kind: kv.Put, Key: written[0]})
		participants := encodeParticipants(nil, test.request)
		require.Equal(t, test.expected, participants.Dependency(), "case %d", index)
	}
}
