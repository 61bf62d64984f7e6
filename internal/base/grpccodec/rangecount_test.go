package grpccodec

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
)

func TestRangeOfMutationCountsAsElement(t *testing.T) {
	request := &pb.CommitRequest{Mutations: []*pb.Mutation{{}, {Range: &pb.KeyRange{}}}}
	encoded, err := request.MarshalVT()
	require.NoError(t, err)
	count, err := CountElements(encoded, request.ProtoReflect().Descriptor())
	require.NoError(t, err)
	require.Equal(t, 3, count)
}
