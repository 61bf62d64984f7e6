package grpccodec_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/grpccodec"
)

func TestElementsOfPackedListAreCounted(t *testing.T) {
	countVoteShards := func(shardCount int) (int, error) {
		request := &pb.CommitRequest{VoteShards: slices.Repeat([]uint32{300}, shardCount)}
		encoded, err := request.MarshalVT()
		require.NoError(t, err)
		return grpccodec.CountElements(encoded, request.ProtoReflect().Descriptor())
	}
	elementCount, err := countVoteShards(grpccodec.MaxElementCount)
	require.NoError(t, err)
	require.Equal(t, grpccodec.MaxElementCount, elementCount)
	_, err = countVoteShards(grpccodec.MaxElementCount + 1)
	require.ErrorIs(t, err, grpccodec.ErrTooManyElements)
}
