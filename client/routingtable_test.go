package client

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
)

func TestReinitializedNodeGetsRequestsOnlyUntilThePrimaryAnswers(t *testing.T) {
	newPrimary := func(timeline uint64, awaitsStandby bool) *node {
		return &node{topology: &pb.GetTopologyResponse{Role: pb.SiteRole_PRIMARY, Timelines: []uint64{timeline}, AwaitsStandby: awaitsStandby}}
	}
	reinitialized, serving := newPrimary(1, true), newPrimary(2, false)
	table := buildRoutingTable([]*node{reinitialized}, nil, &routingTable{})
	require.EqualValues(t, 1, table.primary.timeline)
	table = buildRoutingTable([]*node{reinitialized, serving}, nil, table)
	require.EqualValues(t, 2, table.primary.timeline)
}
